// The job record: all that launchers, ranks and their nodes must agree on, in one control page. Only apply(),
// in events.h, changes it.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <span>
#include <string>
#include <vector>

#include "core/calls.h"
#include "record/build.h"
#include "record/pages.h"

namespace fdsm::job {

inline constexpr std::size_t most_nodes = 8192;
inline constexpr std::uint32_t most_ranks = 65535;
using NodeSet = std::bitset<most_nodes>;

enum class State : std::uint8_t {
  none,       ///< No job has run on this cluster.
  starting,   ///< Before the first attempt, or between two.
  running,    ///< The ranks of `attempt` may run.
  abandoned,  ///< No launcher was found alive. One that is may take the job up again.
  finished,
  failed,
};

/// What the block holds, and so how the next run or dump may use it.
enum class Contents : std::uint8_t {
  /// Nothing half done, and nothing that an unfinished job would undo.
  whole,
  /// The unfinished job needs leave to go on. Its restore would undo what others may have written, or it had
  /// leave for one run only.
  given_up,
  /// A job that restores has run since its checkpoint.
  mid_step,
  /// Such a job's checkpoint. It was put back for the next run, which has not changed it.
  at_checkpoint,
  /// That checkpoint, with the changes of a run that has finished without restoring.
  overwritten,
  /// The changes of an unfinished job that has not restored. It has put none of them in a checkpoint.
  unrestored,
  /// The same, but it has. Others may have written since, so only the user can say whether to go back.
  kept,
  /// The changes of an unfinished job, and there is no checkpoint.
  beyond_recall,
};

/// How far an attempt has come in a clean stop.
enum class Stop : std::uint8_t {
  none,
  asked,  ///< Its next checkpoint is its last.
  saved,  ///< Its ranks never leave that checkpoint.
};
/// Who has asked for it. Each overrules those before it.
enum class Stopper : std::uint8_t {
  nobody,
  signal,
  time_limit,
  script,  ///< Its own batch script has given `fdsm stop`, and so decides what a requeue means.
  user,
};
/// What a run's failure is put down to. Each explains those before it.
enum class Blame : std::uint8_t {
  unknown,
  other_rank,  ///< One is gone, and has not said how.
  program,
  loss,
};
/// EX_TEMPFAIL: the same command, with --continue, will get further.
inline constexpr int stopped_status = 75;

/// Text of a fixed size. What does not fit is cut off.
template <std::size_t size>
struct Text {
  std::array<char, size> letters{};

  void set(std::string_view text) {
    letters.fill(0);
    text.copy(letters.data(), size - 1);
  }
  [[nodiscard]] std::string get() const { return {letters.begin(), std::ranges::find(letters, '\0')}; }
};

/// The job whose work the block holds. A run changes it only when its job starts.
struct LastJob {
  std::uint64_t command_digest = 0;
  std::uint64_t program_digest = 0;  ///< Zero if unknown.
  std::uint32_t ranks = 0;           ///< Zero if there has been no job.
  bool finished = false;
};

/// The last job that has taken or restored a checkpoint, until it finishes. It outlasts that job's being
/// given up, a load, and runs that do neither, since any later run may yet restore.
struct Stake {
  enum class Kind : std::uint8_t { none, checkpoints, restores };

  Kind kind = Kind::none;
  std::uint64_t command_digest = 0;
  /// The run has found the block open to others, and has no leave to undo their writes. So it may restore
  /// only while the block is `watched`.
  bool guarded = false;

  explicit operator bool() const { return kind != Kind::none; }
};

/// What one batch job, as Slurm numbers them, has erased with --fresh.
struct Erasures {
  std::uint64_t batch_job = 0;
  std::uint32_t requeues = 0;  ///< How often it had been requeued at its last --fresh.
  std::uint32_t count = 0;
};

/// What a load that has not finished may have changed.
struct Load {
  enum class Names : std::uint8_t {
    kept,
    added,
    replaced,
    set_aside,  ///< Replaced, and the directory has a copy of the old ones.
  };

  std::uint32_t target = 0;        ///< A digest of the range that it writes, or zero for the whole block.
  std::uint16_t names_before = 0;  ///< Unless `kept`: how many old names still come first, or lie aside.
  Names names = Names::kept;

  /// Unless `kept`: how many of the directory's first names are the old ones.
  [[nodiscard]] std::size_t names_left() const { return names == Names::set_aside ? 0 : names_before; }
};

/// So many hosts in a row, with so many nodes each.
struct HostRun {
  std::uint16_t hosts = 0;
  std::uint16_t slots = 0;
  bool operator==(const HostRun&) const = default;
};
using HostRuns = std::array<HostRun, 16>;

/// Why one of a run's attempts was followed by another.
struct Restart {
  std::uint32_t number = 0;  ///< From one.
  std::uint64_t step = 0;    ///< That the job went on from.
  bool planned = false;      ///< It was a move, and lost no step.
  std::string cause;
};
/// The checkpoints that one run has taken, or that processes outside any job have taken between two runs.
struct Leg {
  std::uint64_t run_id = 0;
  std::uint64_t from = 0;  ///< The JobRecord::distance() of the checkpoint that it went on from.
  bool operator==(const Leg&) const = default;
};
inline constexpr std::size_t most_legs = 64;

/// The run's memory checkpoints. The first two say which ones a restore may use, and the rest is only news.
struct Remembered {
  std::uint32_t line = 0;  ///< The last restore that ranks may have gone on from.
  MemoryId taken_up;       ///< By that.
  bool in_use = false;
  bool ahead = false;  ///< One of this step is later than the synced checkpoint.
  std::uint64_t step = 0;

  /// Any other is from work that a restore has given up.
  [[nodiscard]] bool allows(MemoryId id) const { return id.restore == line || id == taken_up; }
};

/// Of a run's last restarts.
inline constexpr std::size_t most_restarts_kept = 16;
/// Of consecutive nodes, in JobRecord::drained and in `slow`. More would not fit in the page.
inline constexpr std::size_t most_node_ranges = 30;

/// The default is the record of a new cluster. A *run* is one `fdsm run`, on all its hosts. It has one
/// *attempt* for each time that it starts the ranks. A new field must be listed in encoding.cpp too.
struct JobRecord {
  std::uint64_t revision = 0;  ///< Rises with each event.

  // These never fall either, whatever job comes next.
  std::uint32_t run = 0;
  std::uint32_t attempt = 0;
  std::uint32_t checkpoint = 0;
  std::uint32_t restore = 0;
  std::uint32_t exclusive = 0;  ///< These four are as in Era.
  std::uint32_t lender = 0;
  std::uint32_t settled = 0;
  Pin pinned;

  // The run.
  State state = State::none;
  std::uint8_t status = 0;  ///< Its exit status, once it has ended.
  State previous_state = State::none;
  std::uint8_t previous_status = 0;  ///< Of the run before, for a launcher that was slow to see its end.
  /// Drawn when its job begins, and odd. A checkpoint outside any job makes it even.
  std::uint64_t run_id = 0;
  std::uint64_t cluster = 0;  ///< Tells a rank's own cluster from another that it attaches to.
  std::uint64_t command_digest = 0;
  std::uint64_t program_digest = 0;
  std::uint32_t terms = 0;  ///< A digest of what all its launchers must share, beside the job.
  std::uint32_t ranks = 0;
  std::uint32_t homes = 0;  ///< How many nodes the cluster had when it began.
  HostRuns host_runs{};     ///< Which of those share a machine. See placement.h.
  /// Of each machine's nodes only so many take ranks, which share them. Zero if all do.
  std::uint16_t sockets = 0;
  std::uint32_t attempts = 0;
  std::uint32_t stalls = 0;        ///< Restarts since the last checkpoint.
  std::uint16_t fewest_hosts = 0;  ///< At any of those.
  bool fresh = false;              ///< It erases the block when its job starts.
  bool begun = false;              ///< Its job has started. Until then it has changed nothing that lasts.
  bool unlaunched = false;         ///< The ranks were started by another program, such as mpirun.
  bool strict = false;             ///< Its job saves each store before another node sees it.
  bool after_loss = false;         ///< The last attempt was ended by a failure, and not to spread the ranks.
  /// One more than a rank of the last attempt that has exited with zero and never attached, or zero.
  std::uint32_t unattached = 0;
  Stop stop = Stop::none;  ///< For good. Once it is saved, the run has `stopped_status`, however it ends.
  Stopper stopper = Stopper::nobody;
  Blame blame = Blame::unknown;  ///< If it is `unlaunched`, or has an `unattached` wrapper.
  Stop move = Stop::none;        ///< To start again on other nodes.
  NodeSet launchers;             ///< The hosts that take part, each named by its first node.
  NodeSet usable;                ///< The nodes that could take ranks now.
  NodeSet placed;                ///< Those that could when the attempt began. See placement.h.
  NodeSet drained;               ///< These get ranks only if no other node is left.
  NodeSet slow;                  ///< These only if other nodes would be more crowded.
  Text<252> reason;              ///< Why the last attempt ended, or this one is to stop.
  std::vector<Restart> restarts;
  MemoryPolicy memory_policy{};
  Remembered memory;

  // The job.
  LastJob last_job;
  /// The `run_id` of its first run. Runs that only continue it keep this, on whichever cluster.
  std::uint64_t job_id = 0;
  Text<512> command;
  std::uint32_t surroundings = 0;  ///< A digest of its working folder and array index, or zero.
  std::uint32_t input = 0;         ///< One of what rank 0 has been offered as its standard input.
  Build build;
  std::uint32_t build_noted_in = 0;  ///< The attempt that has set it, or zero for another run's.
  Erasures erasures;
  std::uint32_t erased_for = 0;  ///< Goes with `erasures`: the last one's job, and whether that came before.
  bool restores = false;         ///< It has called fdsm_restore, so it can be started again.
  /// It has tiled a plain array, or moved tiles in place. Its next attempt may use that array before its
  /// restore.
  bool moved_cells = false;
  /// It has kept a file, which only a checkpoint can leave to the user. So a loss is no clean stop for it.
  bool keeps_files = false;
  Cadence cadence;
  /// Drawn when work begins on an empty block, and kept wherever it goes on. An archive serves one.
  std::uint64_t lineage = 0;
  std::uint64_t origin = 0;  ///< A digest of the --from with which it began, or zero.
  /// The number of the archive's copy that has yet to be loaded, or zero. Attempts run the loader until then.
  std::uint32_t filling = 0;
  bool branches = false;  ///< That copy is the one of --from.
  /// Only from format 4: the number of the archive's newest when a job last began beside it.
  std::uint32_t copy_seen = 0;

  // The block.
  BlockState block;
  Contents contents = Contents::whole;
  bool has_checkpoint = false;
  std::uint64_t step = 0;  ///< Of the last checkpoint.
  /// Makes up for each time that the lineage's steps have not risen, since programs number them as they like.
  std::uint64_t steps_before = 0;
  /// How the checkpoint came about, oldest first. Only the last `most_legs` are kept, and with over 6,000
  /// nodes fewer.
  std::vector<Leg> legs;
  bool at_start =
      false;  ///< That is the block as the job found it: a first restore or a loader has taken it.
  std::uint32_t changes_at_checkpoint = 0;  ///< Of `block`.
  bool resumed = false;                     ///< The run's job was begun with --resume.
  bool rewinding = false;  ///< Shards may have heard of `restore`. All must run it before a write.
  Load load;               ///< Only while the block is `loading`.
  Stake stake;

  [[nodiscard]] bool active() const { return state == State::starting || state == State::running; }
  [[nodiscard]] bool runs(std::uint32_t which) const { return state == State::running && attempt == which; }
  [[nodiscard]] bool stopped() const { return state == State::failed && stop == Stop::saved; }
  /// Rises with each checkpoint of a lineage, on whichever cluster.
  [[nodiscard]] std::uint64_t distance() const { return steps_before + step; }
  [[nodiscard]] bool held() const { return block.now == Block::held || half_filled(); }
  /// See ReserveBlock.
  [[nodiscard]] bool reserved() const {
    return state == State::starting && !begun && block.now == (has_checkpoint ? Block::keeping : Block::held);
  }
  [[nodiscard]] bool watched() const { return block.now == Block::watched; }
  [[nodiscard]] bool half_filled() const { return block.now == Block::filling; }
  [[nodiscard]] bool erasing() const { return block.now == Block::erasing; }
  [[nodiscard]] bool loading() const { return block.now == Block::loading; }
  /// As a loader's do, which says nothing of the job's.
  [[nodiscard]] bool ranks_restore() const { return restores || filling != 0; }
  /// The job calls fdsm_restore, and that would undo all that its attempts have done.
  [[nodiscard]] bool can_restart() const {
    return filling != 0 || (restores && contents != Contents::beyond_recall);
  }
  /// Its ranks can be taken to other nodes.
  [[nodiscard]] bool can_move() const { return can_restart() && !unlaunched; }
  /// A job has lent under an earlier version, and others may have seen stores that are on no keeper.
  [[nodiscard]] bool unsettled() const { return settled < lender; }
  /// The last attempt has finished a restore.
  [[nodiscard]] bool attempt_restored() const { return settled == attempt; }
  [[nodiscard]] Milestones milestones() const { return {attempt, checkpoint, restore}; }
  [[nodiscard]] Era era() const;
  [[nodiscard]] Stake stake_of_last_job() const {
    return {restores ? Stake::Kind::restores : Stake::Kind::checkpoints, last_job.command_digest};
  }

  /// What the block holds once the running job has changed it.
  [[nodiscard]] Contents contents_once_changed() const;
  /// The job's first change to the block would alter this record.
  [[nodiscard]] bool awaits_change() const { return contents_once_changed() != contents; }
  /// A job that restores has not finished, and the block may differ from its checkpoint.
  [[nodiscard]] bool half_done() const;
  /// The last job did not finish, and its next run would not undo all that it has changed.
  [[nodiscard]] bool left_unrestorable() const;
  /// The next run begins by putting the checkpoint back, unless it erases the block or accepts it as it is.
  [[nodiscard]] bool starts_from_checkpoint() const;
  /// What every shard must have run before the ranks go on, or the next attempt begins. Its number is zero if
  /// there is nothing.
  [[nodiscard]] Rewind rewind_due() const;
};

/// For a block that has been written since its job was given up.
[[nodiscard]] std::string why_not_restore(const JobRecord& record);

/// The invariant: what is wrong with the record, or nothing.
[[nodiscard]] std::string_view flaw_in(const JobRecord& record);

/// In a cluster's life. Stored versions have 32 bits for the number, and after a wrap a restore would choose
/// the wrong ones.
inline constexpr std::uint32_t most_checkpoints = 4'290'000'000;

template <class T>
[[nodiscard]] std::vector<std::byte> bytes_of(const T& value) {
  const auto bytes = std::as_bytes(std::span{&value, 1});
  return {bytes.begin(), bytes.end()};
}

}  // namespace fdsm::job
