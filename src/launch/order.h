// What the user asked for, and what that lets a job do with the block that it finds.
#pragma once

#include "config/config.h"
#include "job/record.h"
#include "launch/archive_order.h"
#include "launch/clean_stop.h"
#include "system/result.h"

namespace fdsm::launch {

/// The batch job that we run in. A requeued one runs its script again from the top.
struct BatchJob {
  std::uint64_t id = 0;  ///< Zero outside one. A chain's members all have their array's.
  /// Zero in its first start, and another number in each later one. In a chain they need not rise.
  std::uint32_t requeues = 0;
  std::string array_index;  ///< Empty outside a job array.
  /// The program may read it, so it tells jobs apart. But the job may go on where it has another, or none.
  bool index_is_inherited = false;
  /// An earlier start gave this command for several jobs in this folder, which may have been removed between
  /// them.
  bool made_series = false;
  bool has_run_here = false;  ///< An earlier start has run this command in this folder.
};

/// It is the same on every host.
struct Order {
  std::vector<std::string> command;
  std::uint64_t program_digest = 0;
  std::uint32_t surroundings = 0;  ///< See digest_of_surroundings().
  std::string step;                ///< What srun or mpirun calls this start of the job. Empty if unknown.
  std::vector<int> inherited;      ///< See inherited_inputs(). Hosts may differ in these.
  std::uint32_t ranks = 0;
  /// As in JobRecord. Hosts may differ in this, and the one that begins the run decides.
  std::uint16_t sockets = 0;
  bool continues = false;   ///< The same job may go on from its checkpoint.
  bool uses_block = false;  ///< --continue was given, and not only implied.
  bool unasked = false;     ///< It was `fdsm batch` that gave it, and not the user.
  bool is_batch = false;    ///< `fdsm batch` has started this launcher.
  /// A systemd unit gives this command, again at each boot. It implies `continues`.
  bool is_unit = false;
  bool resume = false;  ///< Whatever job the block holds may go on.
  bool fresh = false;
  bool accept_loss = false;  ///< Implies `resume`.
  /// No lending: no rank then loads another node's unsaved store. It is off because it makes a job that
  /// exchanges pages up to four times as slow. See journal/lending.md.
  bool strict = false;
  bool blank = false;  ///< This launcher has just formatted the whole cluster, so there is nothing to erase.
  BatchJob batch_job;
  /// Why the job must not start on a cluster that has had none: see Whereabouts. Hosts may differ in this.
  std::string missing_work;
  /// Why it must not go on from this cluster's checkpoint: see LastRun. Hosts may differ in this too.
  std::string later_run;
  std::string later_job;  ///< The same, for a run that builds on another job, and so on whichever ran last.
  std::vector<std::string> may_change;  ///< Patterns of files that the job reads, and that are no inputs.
  /// The JobRecord::job_id of a job that this command has run already, on a cluster that was then lost.
  std::uint64_t own_job = 0;
  /// Shared with the copies that this command gives to its later clusters.
  std::shared_ptr<bool> has_started_ranks = std::make_shared<bool>();
  std::uint32_t most_stalls = 10;
  Duration max_lost = Cadence{}.max_lost;
  MemoryPolicy memory_policy{};
  StopOptions stop;
  /// Called whenever this host has read the record of its run.
  std::function<void(const job::JobRecord&)> on_record = [](const job::JobRecord&) {};
  /// Asked in each round once this host's ranks are done, if the job could start again.
  std::function<bool()> may_finish = [] { return true; };
  ArchiveOptions archive;
  ArchiveFindings archived;       ///< Hosts may differ in these.
  std::uint64_t block_bytes = 0;  ///< Zero until the cluster is known.
  /// It has writes that the record does not tell of. The leader finds that out before a copy replaces the
  /// block, and before --resume takes up a job that was given up.
  bool block_is_written = false;
  bool block_is_as_given_up = false;  ///< It has looked, for that --resume, and found none.
};

inline constexpr const char* work_is_elsewhere =
    "this job was left unfinished on the hosts' own disks, and these have none of its work. To continue it, "
    "ask for those hosts, or carry its checkpoint over. To start over, give --fresh in a new submission";

[[nodiscard]] std::uint64_t digest_of(const std::vector<std::string>& command);
/// Whether the record's run has this command and rank count.
[[nodiscard]] bool is_same_command(const job::JobRecord& record, const Order& order);
/// And this build of the program.
[[nodiscard]] bool is_same_job(const job::JobRecord& record, const Order& order);

[[nodiscard]] std::uint32_t terms_of(const Order& order);
/// And the same surroundings, step and options, so that its launchers may work together.
[[nodiscard]] bool is_same_run(const job::JobRecord& record, const Order& order);

/// By --continue or --resume, as a systemd unit, or as the requeued batch job that began the record's.
[[nodiscard]] bool asks_to_continue(const job::JobRecord& record, const Order& order);
/// True with --accept-loss, unless this start only repeats the one that it was given for.
[[nodiscard]] bool accepts_loss(const job::JobRecord& record, const Order& order);
/// For a run whose job has begun. Somebody has just asked it to go on, and so has had a chance to think of
/// its inputs.
[[nodiscard]] bool was_asked_by_hand(const job::JobRecord& record, const Order& order);
/// True with --fresh, unless a requeued script would erase its own progress.
[[nodiscard]] bool erases(const job::JobRecord& record, const Order& order);
[[nodiscard]] bool has_had_no_job(const job::JobRecord& record);
/// Refuses to let a job build on the record's last one by accident. That is the cluster's, or a copy's in
/// `archive`.
[[nodiscard]] Result<> check_may_build_on(const job::JobRecord& record, const Order& order,
                                          std::string_view archive = {});
/// Whether choose_start() lets this host take part.
[[nodiscard]] Result<> check_may_follow(const job::JobRecord& record, const Order& order);
/// What the user is told before job_start(). Empty if the job takes over no earlier work.
[[nodiscard]] std::string describe_start(const job::JobRecord& record, const Order& order);
/// For a run whose job is about to begin: the batch job may have erased the block for the same command
/// before.
[[nodiscard]] job::Tried<bool> repeats_erasure(Connection& connection, const job::JobRecord& record,
                                               const Order& order, Timeout timeout);

/// The event that begins this order's run after the record's.
[[nodiscard]] job::BeginRun run_start(const job::JobRecord& record, const Order& order,
                                      const ClusterConfig& config);
/// Whether the run began with as many nodes on each host as that list has.
[[nodiscard]] bool has_same_hosts(const job::JobRecord& record, const ClusterConfig& config);
/// Before this host answers the roll: tells the run's leader if it knows of work that the cluster lacks. Were
/// it to leave instead, hosts that know less would start without it.
[[nodiscard]] job::Tried<> object_to_starting_over(Connection& connection, const job::JobRecord& record,
                                                   const Order& order, Timeout timeout);
/// Once the hosts have gathered: takes such an objection into `missing_work`.
[[nodiscard]] job::Tried<> hear_objection(Connection& connection, const job::JobRecord& record,
                                          std::string& missing_work, Timeout timeout);
/// Likewise, for ArchiveFindings::others_see_more.
[[nodiscard]] job::Tried<bool> others_see_a_copy(Connection& connection, const job::JobRecord& record,
                                                 Timeout timeout);
/// The event that begins its job, or else ends the run with a refusal.
[[nodiscard]] job::Event job_start(const job::JobRecord& record, const Order& order,
                                   bool erasure_repeats = false);

}  // namespace fdsm::launch
