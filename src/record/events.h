// All that can happen to the job record. Anybody may try any event, and the first wins: each names what its
// sender took for granted, and is refused if that no longer holds.
#pragma once

#include <optional>
#include <tl/expected.hpp>
#include <variant>

#include "record/record.h"

namespace fdsm::job {

// From launchers.

/// Changes nothing that outlasts the run: see BeginJob.
struct BeginRun {
  std::uint32_t last_run = 0;
  bool gathers_again = false;  ///< That run is active, has no job yet, and is replaced.
  std::uint64_t cluster = 0;
  std::uint64_t command_digest = 0;
  std::uint64_t program_digest = 0;
  std::uint32_t terms = 0;
  std::uint32_t ranks = 0;
  std::uint32_t homes = 0;
  HostRuns host_runs{};
  std::uint16_t sockets = 0;
  NodeSet launchers;
  NodeSet usable;
  bool fresh = false;
  bool strict = false;
  bool unlaunched = false;
  Duration max_lost = Cadence{}.max_lost;
  MemoryPolicy memory_policy{};
};

/// Others may not write until the run has begun its job or ended, so that it can make sure that it undoes
/// nothing of theirs. The block has no checkpoint, or its job was given up. A writer can call the second off.
struct ReserveBlock {
  std::uint64_t revision = 0;
};

/// A copy that is to be loaded.
struct Filling {
  std::uint32_t number = 0;
  std::uint64_t steps_before = 0;  ///< These two are as in its record, unless the job branches from it.
  std::vector<Leg> legs{};
};

/// The block passes to the run's job, and an erasure can no longer be called off. For when the hosts have
/// gathered and the cluster serves.
struct BeginJob {
  enum class Start : std::uint8_t {
    in_turn,      ///< The first job, or the unfinished one, which nothing has disturbed.
    resume,       ///< Whatever came before.
    accept_loss,  ///< The same, but on the block as it stands.
    erase,
    blank,  ///< As `erase`, on a cluster that has just been formatted.
  };

  std::uint64_t revision = 0;  ///< Of the record by which the launcher has allowed it.
  Start start = Start::in_turn;
  bool same_job = false;  ///< As the last, and so it restores if that did.
  std::string command;
  std::uint32_t surroundings = 0;
  Erasures erasures;
  std::uint32_t erased_for = 0;
  std::uint64_t run_id = 1;
  std::uint64_t job_id = 1;
  std::uint64_t lineage = 0;  ///< Unless it goes on with the block's work. Likewise the next.
  std::uint64_t origin = 0;
  Filling filling;  ///< Only with an erasure.
  bool branches = false;
  bool restores = false;   ///< That copy is of this job, which restores.
  bool guarded = false;    ///< See Stake.
  bool untouched = false;  ///< Nobody has written to the reserved block since its job was given up.
  bool resumes = false;    ///< --resume was given, although the job starts from a copy.
  Build build{};           ///< That its ranks must have.
};

/// From a loader that has found the copy damaged, and takes an earlier one.
struct FallBack {
  std::uint32_t attempt = 0;
  Filling filling;
};

/// Every shard has run the rewind_due() of the record that had these numbers.
struct BeginAttempt {
  std::uint32_t run = 0;
  std::uint32_t last_attempt = 0;
  std::uint32_t restore = 0;
  std::uint32_t ended = 0;   ///< The nodes' Era::ended, which they may have raised by themselves.
  NodeSet suspects;          ///< These get no ranks if other nodes can take them.
  bool opens_block = false;  ///< Only a loader has held it: it has a finished job's result.
};

/// How far a launcher has seen its run come.
struct Stage {
  State state = State::none;
  std::uint32_t attempt = 0;
  bool operator==(const Stage&) const = default;
};

/// Why ranks are gone through no fault of their own.
struct Loss {
  int status = 1;  ///< The run's, if it cannot go on.
  std::string why;
  std::uint32_t most_stalls = 0;
};

/// The job starts again if it can, and otherwise fails. This also ends a move that has been saved.
struct LoseAttempt {
  std::uint32_t run = 0;
  Stage at;
  Loss loss;
};

/// The host takes part, with the `usable` ones of its `nodes`. If that relieves crowded nodes, a job that
/// restores moves.
struct OfferNodes {
  std::uint32_t run = 0;
  NodeId host{};
  NodeSet nodes;
  NodeSet usable;
  bool may_rejoin = true;  ///< If the host has been removed.
  bool returns = false;    ///< Its launcher is new, as after a reboot. That ends a drain.
};

/// From anybody. The job moves off these nodes, or may use them again.
struct Drain {
  std::uint32_t run = 0;
  NodeSet nodes;
  std::string why;
  bool undo = false;
};

/// The job moves off these nodes, if that crowds no others.
struct ReplaceStraggler {
  std::uint32_t attempt = 0;
  NodeSet nodes;
  std::string why;
};

/// Later attempts get no ranks there.
struct WithdrawNodes {
  std::uint32_t run = 0;
  NodeSet nodes;
};

struct RemoveHost {
  std::uint32_t run = 0;
  NodeId host{};
  NodeSet nodes;
  Loss loss;
  bool by_itself = false;  ///< Otherwise another has missed it, and it must be in a run that is active.
};

/// The job has finished if the status is zero and every rank has attached. If they were loaders, it starts.
struct EndRun {
  std::uint32_t run = 0;
  int status = 0;
  std::string why;
  std::optional<Stage> only_at;
  Blame blame = Blame::unknown;  ///< A run that has failed already takes only this, if it explains more.
};

/// None of these launchers was found alive.
struct Abandon {
  std::uint32_t run = 0;
  std::uint32_t attempt = 0;
  NodeSet launchers;
};

/// From anybody. `why` is a clause, such as "SIGUSR1 has come".
struct AskToStop {
  std::uint32_t run = 0;
  std::string why;
  Stopper by = Stopper::user;
};

/// A rank calls MPI_Abort. The run goes on until MPI has ended it, so that its last words get out.
struct NoteAbort {
  std::uint32_t attempt = 0;
};

struct NoteInput {
  std::uint32_t attempt = 0;
  std::uint32_t mark = 0;
};

/// See JobRecord::unattached. Its program may never have started, so the run cannot finish the job.
struct NoteUnattached {
  std::uint32_t attempt = 0;
  std::uint32_t rank = 0;
  bool was_wrapper = false;  ///< Its status may hide that of a program, so the run fails in the end.
};

// From ranks and their nodes. Those with an `attempt` are refused unless it runs.

/// The job is about to change the block.
struct NoteChange {
  std::uint32_t attempt = 0;
};
/// See JobRecord::moved_cells .
struct NoteMove {};
/// See JobRecord::keeps_files.
struct NoteKeeping {};

/// The job's build grows by the rank's. If the two conflict, that node's host is drained instead.
struct NoteBuild {
  std::uint32_t attempt = 0;
  NodeId node{};
  Build build;
};
/// From a rank whose build conflicts. The job starts again on the other hosts, or fails if too few are left.
struct ShunHosts {
  std::uint32_t attempt = 0;
  std::string why;
  bool at_restore = true;  ///< Every rank has noted its build, and none has made a step.
};

/// The three steps of a job's restore: its first rank has called, all have come to rest, and every shard has
/// run it.
struct HoldBlock {
  std::uint32_t attempt = 0;
};
struct OrderRestore {
  std::uint32_t attempt = 0;
};
struct ConcludeRestore {
  std::uint32_t attempt = 0;
  MemoryCheckpoint taken_up{};  ///< If it has a name, the ranks go on from it.
};
/// The ranks have taken it. Only some are noted.
struct NoteMemoryCheckpoint {
  std::uint32_t attempt = 0;
  MemoryCheckpoint taken;
  /// As in Cadence, if it is new, and such checkpoints have served the job so far. It then counts as
  /// progress.
  std::optional<Duration> uptime{};
};

// From any node. Attempt zero is a process outside any job, which is refused while one runs.

/// Has others wait in that state, `keeping` or `restoring`, if they could write until now.
struct CloseBlock {
  std::uint32_t attempt = 0;
  Block state = Block::keeping;
  std::uint8_t tries = 0;
  std::uint8_t seniority = 0;  ///< It takes the place of a checkpoint that has less.
};
/// Calls off the checkpoint or restore that has closed it so, unless a shard may have heard of the restore.
/// Or ends a watch, for a process outside the job that is about to write.
struct ReopenBlock {
  BlockState closed;
};

/// A checkpoint has been taken.
struct Commit {
  std::uint32_t attempt = 0;
  std::uint64_t step = 0;
  bool lent = false;                 ///< By an attempt that lends.
  bool for_restore = false;          ///< A first restore has taken it, and shards have yet to run that.
  std::optional<BlockState> closed;  ///< As CloseBlock has left it, if others could write.
  std::optional<Cadence> cadence{};  ///< If the job calls fdsm_step.
  bool stops = false;                ///< No rank has gone on from it, because the run is to stop.
  bool by_restorer = false;  ///< A process outside any job that has restored, and so took the job's place.
  bool unchanged = false;    ///< The job has got nowhere since its restore.
  /// A load takes the block's first. It counts as a checkpoint only from that load's BeginLoad.
  bool way_back = false;
  bool adds_variables = false;  ///< It is the last checkpoint again, with the variables that that one lacked.
};

/// A process outside any job goes back to the checkpoint, or takes the first. That gives the last job up.
struct OrderLoneRestore {
  BlockState closed;
};
/// Every shard has run that restore.
struct Rewound {
  std::uint32_t restore = 0;
};

// From dumps and loads.

/// With no job running: gives up the last one, and takes the block as it stands.
struct AcceptLoss {};

/// Has keepers hold the versions of the running job's checkpoint. If it has none of its own, they hold none.
struct PinCheckpoint {
  std::uint32_t found = 0;  ///< The checkpoint that there was when the dump came.
};
/// The same for that run's last checkpoint, also once it has ended.
struct PinForArchive {
  std::uint32_t run = 0;
};
struct Unpin {
  Pin pin;
};

/// With no job running: only raises the revision, which voids any event that an earlier loader still has on
/// its way.
struct FenceLoader {};

/// What a loader has seen. Its events are refused if a job, a checkpoint, a restore or a load has come since.
struct Seen {
  Milestones milestones;
  BlockState block;
  [[nodiscard]] static Seen in(const JobRecord& record) { return {record.milestones(), record.block}; }
};
/// Every shard has run rewind_due().
struct BeginLoad {
  Seen seen;
  std::uint32_t target = 0;
  bool has_way_back = false;  ///< Nothing has come between that Commit and `seen`.
};
/// It has written nothing, and the block is again as it was `found`.
struct CancelLoad {
  Seen seen;
  Block found = Block::settled;
  std::uint32_t target = 0;  ///< Of an earlier load that was cut short.
  /// If the only checkpoint is the one that it has just taken for its way back: the contents before that. A
  /// restore would otherwise undo all later writes.
  std::optional<Contents> before_checkpoint{};
};
/// It is about to change the arrays' names.
struct NoteNames {
  Seen seen;
  Load::Names names = Load::Names::added;
  std::uint16_t names_before = 0;
};
/// A load was cut short, and a restore has been carried out since that was seen.
struct UndoLoad {
  Seen seen;
};

struct Event
    : std::variant<BeginRun, BeginJob, FallBack, BeginAttempt, LoseAttempt, OfferNodes, Drain,
                   ReplaceStraggler, WithdrawNodes, RemoveHost, EndRun, Abandon, AskToStop, NoteAbort,
                   NoteInput, NoteUnattached, NoteBuild, ShunHosts, NoteChange, NoteMove, NoteKeeping,
                   HoldBlock, OrderRestore, ConcludeRestore, CloseBlock, ReopenBlock, Commit,
                   OrderLoneRestore, Rewound, AcceptLoss, PinCheckpoint, PinForArchive, Unpin, FenceLoader,
                   BeginLoad, CancelLoad, NoteNames, UndoLoad, ReserveBlock, NoteMemoryCheckpoint> {
  using variant::variant;
};

enum class Refused : std::uint8_t {
  overtaken,  ///< The record is no longer as the event's sender took it to be.
  needless,   ///< It says so already.
};

/// The record after the event, at its next revision. It keeps the invariant of flaw_in().
[[nodiscard]] tl::expected<JobRecord, Refused> apply(const JobRecord& record, const Event& event);

/// What has come of an event that was sent to the cluster.
struct Submitted {
  JobRecord record;  ///< As the event has left it, or else the one that has refused it.
  bool applied = false;
};

}  // namespace fdsm::job
