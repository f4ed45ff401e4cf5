// What Slurm tells a task, in its environment.
#pragma once

#include "cluster/host_list.h"
#include "launch/order.h"
#include "system/cores.h"

namespace fdsm::launch::slurm {

/// The hosts of our step or job. Each has `slots`, or with zero one for each of its tasks, but no more than
/// its share of `nodes_needed`.
[[nodiscard]] Result<HostList> hosts(unsigned slots, std::size_t nodes_needed);
/// Of our step, on all hosts. Zero if unknown.
[[nodiscard]] std::uint32_t tasks();
/// Empty outside a job array. Also under the other batch systems whose host files we read.
[[nodiscard]] std::string_view array_index();
/// Slurm sets that only in an array, and passes on the submitting job's. The first call may ask the
/// controller.
[[nodiscard]] bool index_is_inherited();
/// How often our job has been requeued. The first call may ask the controller.
[[nodiscard]] std::uint32_t restarts();
[[nodiscard]] BatchJob batch_job();
/// The job whose batch script has started this process, or zero.
[[nodiscard]] std::uint32_t job_of_script();
/// For the command in a batch script. A `chain` is one batch job, of which each member is another start.
[[nodiscard]] BatchJob submission(bool chain);
/// Tells one srun from any other, unless they have the same $FDSM_LAUNCH.
[[nodiscard]] std::string step();
/// A --port for our job. Jobs get the same only if their numbers differ by a multiple of 307. Zero outside a
/// job.
[[nodiscard]] std::uint16_t base_port();
/// The slurmstepd among this process's ancestors, which ends with the step. Zero if there is none.
[[nodiscard]] int step_daemon();

/// A host needs one launcher. True in its first task, which takes over the processors of the others, and
/// outside Slurm. The others have nothing to do.
[[nodiscard]] bool act_for_host();
/// The processors to which Slurm has bound each of this host's tasks. Empty if it does not say.
[[nodiscard]] std::vector<Cores> masks_of_tasks();

}  // namespace fdsm::launch::slurm
