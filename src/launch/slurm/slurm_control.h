// What Slurm's controller is asked and told, through its commands. Each call may block for 20 s.
#pragma once

#include <ctime>
#include <stop_token>

#include "cluster/host_list.h"

namespace fdsm::launch::slurm {

/// False where Slurm's variables were only set by hand.
[[nodiscard]] bool has_controller();
/// Whether a call has failed because Slurm, in ending our job, has ended its command.
[[nodiscard]] bool was_ended_with_job(const Error& error);
/// When our job's time is up. `never` if it has no limit.
[[nodiscard]] Result<Time> time_limit(const std::stop_token& dismissed = {});
/// Those that our job still has. Slurm takes away a host that it has marked down.
[[nodiscard]] Result<HostList> allocated_hosts();
/// Slurm then ends all our processes, and later runs the script again.
[[nodiscard]] Result<> requeue();
/// Requeues a batch job whose script's host is down, or has booted after `since`, or cancels one that forbids
/// that. True if it has, or if Slurm is ending the job already.
[[nodiscard]] bool end_job_if_batch_host_is_lost(std::time_t since);

struct JobStatus {
  bool running = true;          ///< Slurm has not begun to end or requeue it.
  bool may_be_requeued = true;  ///< It is a batch job that allows that.
  bool preempted = false;
  bool in_array = false;
  std::uint32_t restarts = 0;
  Duration time_left{};
};
[[nodiscard]] Result<JobStatus> job_status();

/// Gives each host its leaf switch or block as its domain, if the site has a topology and they are on
/// several.
[[nodiscard]] Result<> add_domains(HostList& hosts);
/// The same, from what `scontrol show topology` has printed.
void add_domains(HostList& hosts, const std::string& topology);

}  // namespace fdsm::launch::slurm
