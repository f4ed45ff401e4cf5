// The job record: all that launchers, ranks and their nodes must agree on, in one control page.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstring>
#include <span>
#include <utility>

#include "core/calls.h"

namespace fdsm::job {

inline constexpr std::size_t most_nodes = 8192;
inline constexpr std::uint32_t most_ranks = 65535;
using NodeSet = std::bitset<most_nodes>;

/// Indices for Layout::control_page. Those from 64 on hold the names of arrays.
inline constexpr std::uint64_t record_page = 0;
inline constexpr std::uint64_t bell_page = 1;
inline constexpr std::uint64_t first_roll_page = 2;
inline constexpr std::uint64_t erasures_page = 58;
inline constexpr std::uint64_t inputs_page = 59;

enum class State : std::uint8_t {
  none,       ///< No job has run on this cluster.
  starting,   ///< Before the first attempt, or between two.
  running,    ///< The ranks of `attempt` may run.
  abandoned,  ///< No launcher was found alive. One that is may take the job up again.
  finished,
  failed,
};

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
  bool took_over = false;  ///< It was given --resume on a checkpoint, so it may have a restore yet to make.
  /// Only --resume let it follow another job, a finished one or other inputs, and it has yet to restore,
  /// checkpoint or set `wrote_unrestored`.
  bool needs_resume = false;
  std::uint8_t unused = 0;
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
  bool disowns = false;  ///< Its user takes the result for no job's half-done work.

  /// Unless `kept`: how many of the directory's first names are the old ones.
  [[nodiscard]] std::size_t names_left() const { return names == Names::set_aside ? 0 : names_before; }
};

/// So many hosts in a row, with so many nodes each.
struct HostRun {
  std::uint16_t hosts = 0;
  std::uint16_t slots = 0;
};
using HostRuns = std::array<HostRun, 16>;

/// Stored as it lies in memory; a page of zeros is the record of a new cluster. A *run* is one `fdsm run`, on
/// all its hosts. It has one *attempt* for each time that it starts the ranks.
struct JobRecord {
  static constexpr std::uint64_t first_format = 0x3162'6f6a'6d73'6466;    // "fdsmjob1"
  static constexpr std::uint64_t second_format = 0x3262'6f6a'6d73'6466;   // "fdsmjob2"
  static constexpr std::uint64_t current_format = 0x3362'6f6a'6d73'6466;  // "fdsmjob3"

  std::uint64_t revision = 0;  ///< The word that every change compares.
  std::uint64_t format = 0;
  std::uint64_t cluster = 0;  ///< Tells a rank's own cluster from another that it attaches to.
  std::uint64_t command_digest = 0;
  std::uint64_t step = 0;  ///< Of the last checkpoint.

  // These never fall, whatever job comes next.
  std::uint32_t run = 0;
  std::uint32_t attempt = 0;
  std::uint32_t checkpoint = 0;
  std::uint32_t restore = 0;
  std::uint32_t exclusive = 0;

  std::uint32_t ranks = 0;
  std::uint32_t homes = 0;     ///< How many nodes the cluster had when the run began.
  std::uint32_t attempts = 0;  ///< Of this run.
  std::uint32_t stalls = 0;    ///< Restarts since the last checkpoint.

  std::uint8_t status = 0;  ///< The exit status of a run that has ended.
  State state = State::none;
  std::uint8_t previous_status = 0;  ///< Of the run before, for a launcher that was slow to see its end.
  State previous_state = State::none;
  bool restores = false;  ///< The job has called fdsm_restore, so it can be started again.
  bool has_checkpoint = false;
  /// The job has tiled a plain array, or moved tiles in place. Its next attempt may use that array before its
  /// restore. From format 3.
  bool moved_cells = false;
  bool kept_unrestored = false;  ///< The checkpoint has what `wrote_unrestored` tells of. From format 3.
  bool after_loss = false;       ///< The last attempt was ended by a failure, and not to spread the ranks.
  bool fresh = false;            ///< This run erases the block when its job starts.
  bool begun = false;  ///< This run's job has started. Until then the run has changed nothing that lasts.
  bool unlaunched = false;  ///< The ranks were started by another program, such as mpirun.

  NodeSet launchers;                        ///< The hosts that take part, each named by its first node.
  NodeSet usable;                           ///< The nodes that could take ranks now.
  NodeSet placed;                           ///< Those that could when the attempt began. See placement.h.
  Text<512> command;                        ///< Of `last_job`.
  Text<252> reason;                         ///< Why the last attempt ended.
  std::uint32_t changes_at_checkpoint = 0;  ///< Of `block`. The end of `reason` until format 2.

  // Format 1 ends here.
  std::uint64_t program_digest = 0;
  LastJob last_job;
  Erasures erasures;
  HostRuns host_runs{};      ///< Which of the first `homes` nodes share a machine. See placement.h.
  std::uint32_t lender = 0;  ///< These three are as in Era.
  std::uint32_t settled = 0;
  Pin pinned;
  bool strict = false;            ///< This run's job saves each store before another node sees it.
  bool rewinding = false;         ///< Shards may have heard of `restore`. All must run it before a write.
  bool uses_block_early = false;  ///< A rank of this job has needed a lost page before its restore.

  // Format 2 ends here, but for one unused byte.
  bool wrote_unrestored = false;  ///< The last job changed the block before it had called fdsm_restore.
  BlockState block;
  bool mid_step =
      false;  ///< A job has restored and not finished, and nothing has made the block whole since.
  bool beyond_recall = false;  ///< An unfinished job has changed the block, and there is no checkpoint.
  bool overwritten = false;    ///< Others have written what the unfinished job's restore would undo.
  /// The job has the command, or else the program and rank count, of one that restores, so it may be put back
  /// if it needs a lost page.
  bool follows_restorer = false;
  Load load;  ///< Only while the block is `loading`.

  // Digests that launchers compare. Zero is unknown.
  std::uint32_t terms = 0;         ///< What all launchers of this run must share, beside the job.
  std::uint32_t surroundings = 0;  ///< Of `last_job`: its working folder, libraries and modules.
  std::uint32_t input = 0;         ///< What rank 0 has been offered as its standard input.
  std::uint32_t erased_for = 0;  ///< Goes with `erasures`: the last one's job, and whether that came before.

  [[nodiscard]] bool active() const { return state == State::starting || state == State::running; }
  [[nodiscard]] bool runs(std::uint32_t which) const { return state == State::running && attempt == which; }
  [[nodiscard]] bool erasing() const { return block.now == Block::erasing; }
  [[nodiscard]] bool loading() const { return block.now == Block::loading; }
  /// The job calls fdsm_restore, and that would undo all that its attempts have done.
  [[nodiscard]] bool can_restart() const { return restores && !beyond_recall; }
  /// The job's first change to the block would alter this record.
  [[nodiscard]] bool awaits_change() const {
    return (!has_checkpoint && !beyond_recall) || (!restores && !wrote_unrestored);
  }
  /// The running job is about to change the block. False if the record says so already.
  bool note_change();
  /// What every shard must have run before the ranks go on, or the next attempt begins. Its number is zero if
  /// there is nothing.
  [[nodiscard]] Rewind rewind_due() const;
  /// Stores that other nodes have seen may be on no keeper.
  [[nodiscard]] bool unsettled() const { return settled < lender; }
  /// Says that no attempt so far has left anything out of the block.
  void settle() { settled = attempt; }
  /// Has keepers hold that checkpoint's versions, or with zero no longer any.
  void pin(std::uint32_t which) { pinned = {pinned.number + 1, which}; }
  [[nodiscard]] Era era() const;
  [[nodiscard]] Milestones milestones() const { return {attempt, checkpoint, restore}; }
  /// The last job did not finish, and no restore of its own would undo what it has changed.
  [[nodiscard]] bool left_unrestorable() const {
    return !last_job.finished && (beyond_recall || (wrote_unrestored && !restores));
  }
  void set_exclusive(bool wanted);
  void set_block(Block next);
  /// No job or restore has the block any longer.
  void release_block();
  /// A checkpoint has been taken, and has the number that comes so many after the last.
  void commit(std::uint64_t at_step, std::uint32_t numbers);
  /// Every shard has run that restore, which was not a job's own. False if the record knows, or has a later.
  bool rewound(std::uint32_t number);
  /// With no job running: gives up the last one, and takes the block as it stands.
  void accept_loss();
  /// Every shard has run rewind_due(). The load replaces any lost pages, or its user accepts their loss.
  void begin_load(std::uint32_t target);
  /// Every shard has run rewind_due(), and an attempt is about to begin.
  void hand_block_to_attempt();
  /// Ends the run. Other processes may write again, unless the job's next restore would undo that.
  void close(State final_state, int exit_status, std::string_view why);

  /// The record that a page holds, in this format or an earlier one. Empty if it is of a later one.
  [[nodiscard]] static std::optional<JobRecord> from(std::span<const std::byte, page_size> page);
  /// Gives an edited record its next revision. Returns the call that stores it, unless another has come
  /// first: the answer is the revision that it found.
  [[nodiscard]] call::Modify swap_in(const Layout& layout);
};
static_assert(sizeof(JobRecord) == page_size, "another layout needs another current_format");
static_assert(std::has_unique_object_representations_v<JobRecord>);

inline constexpr std::string_view loss_accepted =
    "pages that were lost with the last job now give their last saved bytes. Those have every acknowledged "
    "write, but may lack stores that other ranks had seen";

/// In a cluster's life. Stored versions have 32 bits for the number, and after a wrap a restore would choose
/// the wrong ones.
inline constexpr std::uint32_t most_checkpoints = 4'290'000'000;

template <class T>
[[nodiscard]] std::vector<std::byte> bytes_of(const T& value) {
  const auto bytes = std::as_bytes(std::span{&value, 1});
  return {bytes.begin(), bytes.end()};
}

inline Era JobRecord::era() const {
  return {.ended = state == State::running ? attempt - 1 : attempt,
          .checkpoint = checkpoint,
          .exclusive = exclusive,
          .informed = true,
          .lender = lender,
          .settled = settled,
          .pin = pinned,
          .block = block,
          .arrangement = {.recuts = 0, .restores = restore},
          .rewound = rewinding ? restore - 1 : restore};
}

inline Rewind JobRecord::rewind_due() const {
  if (erasing()) return {.number = restore};
  return rewinding ? Rewind{restore, checkpoint, 0, changes_at_checkpoint} : Rewind{};
}

inline void JobRecord::set_block(Block next) {
  if (block.now == next) return;
  const bool has_job = begun || attempts != 0 || block.now == Block::held;
  block = block.followed_by(next);
  // Its launchers may be alive after all, and must not take up a job whose block has gone to others.
  // A run that still gathers has no job yet, and looks at the block before it begins one.
  if (state == State::abandoned && has_job) state = State::failed;
}

inline void JobRecord::release_block() {
  // A running job that has not restored shares the block with others.
  const bool may_restore = restores || (last_job.took_over && !(active() && begun));
  const bool would_resume = may_restore && has_checkpoint && last_job.ranks != 0 && !last_job.finished;
  set_block(would_resume && !overwritten ? Block::resumable : Block::settled);
}

inline void JobRecord::commit(std::uint64_t at_step, std::uint32_t numbers) {
  checkpoint += numbers;
  changes_at_checkpoint = block.changes;
  step = at_step;
  has_checkpoint = true;
  stalls = 0;
  beyond_recall = overwritten = false;
  if (state == State::running) last_job.needs_resume = false;
  if (loading() && load.disowns) wrote_unrestored = false;
  kept_unrestored = wrote_unrestored;
  mid_step = block.now == Block::held;
}

inline bool JobRecord::rewound(std::uint32_t number) {
  if (!rewinding || restore != number) return false;
  rewinding = moved_cells = false;
  if (block.now == Block::held) return true;
  settle();
  mid_step = overwritten = false;
  wrote_unrestored = wrote_unrestored && kept_unrestored;
  if (block.now == Block::restoring) release_block();
  return true;
}

inline bool JobRecord::note_change() {
  if (!awaits_change()) return false;
  if (!has_checkpoint) beyond_recall = true;
  if (!restores) {
    wrote_unrestored = true;
    last_job.needs_resume = false;  // The change now has it refused, until it is given up.
  }
  if (!restores && has_checkpoint && block.now == Block::held) overwritten = true;
  return true;
}

inline void JobRecord::accept_loss() {
  settle();
  if (block.now != Block::held) return;
  rewinding ? set_block(Block::restoring) : release_block();
}

inline void JobRecord::begin_load(std::uint32_t target) {
  if (!loading()) load = {.names = erasing() ? Load::Names::replaced : Load::Names::kept};
  load.target = target;
  settle();
  set_block(Block::loading);
  ++block.changes;  // Also after another load, whose last change may still be on its way.
}

inline void JobRecord::hand_block_to_attempt() {
  if (erasing()) settle();
  rewound(restore);
  if (block.now != Block::held) set_block(block.now == Block::resumable ? Block::held : Block::settled);
}

inline void JobRecord::set_exclusive(bool wanted) {
  if ((exclusive % 2 == 1) != wanted) ++exclusive;
}

inline void JobRecord::close(State final_state, int exit_status, std::string_view why) {
  if (final_state == State::finished) last_job.finished = true;
  // An attempt that never restored has not made good what an earlier one lost.
  if (final_state == State::finished && lender == attempt) settle();
  const bool restored = lender == attempt || settled == attempt;
  if (final_state == State::finished) beyond_recall = moved_cells = false;
  const bool owes_restore = !restored && block.now == Block::held;
  if (!has_checkpoint || (final_state == State::finished && !owes_restore)) mid_step = false;
  if (block.now == Block::held && !mid_step && (!has_checkpoint || final_state == State::finished))
    set_block(Block::settled);
  state = final_state;
  status = static_cast<std::uint8_t>(exit_status);
  reason.set(why);
  set_exclusive(false);
}

inline std::optional<JobRecord> JobRecord::from(std::span<const std::byte, page_size> page) {
  JobRecord record;
  std::memcpy(static_cast<void*>(&record), page.data(), sizeof record);
  // Format 1 is the start of today's, with zeros after it. A run then took the block over at once.
  if (record.format == first_format) {
    record.format = second_format;
    record.begun = true;
    record.last_job = {.command_digest = record.command_digest,
                       .ranks = record.ranks,
                       .finished = record.state == State::finished};
  }
  // Format 2 did not say what state the block was in, so it gets the most careful that fits.
  if (record.format == second_format) {
    record.format = current_format;
    const bool erasing = std::exchange(record.moved_cells, false);  // That byte said so then.
    record.reason.letters.back() = 0;
    record.changes_at_checkpoint = 0;
    const bool unfinished = !erasing && record.last_job.ranks != 0 && !record.last_job.finished;
    record.beyond_recall = unfinished && !record.has_checkpoint;
    record.wrote_unrestored = record.kept_unrestored = unfinished && !record.restores;
    record.mid_step = record.has_checkpoint && ((unfinished && record.restores) || record.unsettled());
    record.rewinding = record.rewinding && record.mid_step;
    if (erasing || record.mid_step) record.block = {1, erasing ? Block::erasing : Block::held};
    // Only giving its job up settled a last attempt that had lent, and writes after that left no note.
    record.overwritten =
        record.mid_step && record.lender != 0 && record.lender == record.attempt && !record.unsettled();
    if (record.overwritten) record.block = {1, Block::settled};
  }
  if (record.revision != 0 && record.format != current_format) return std::nullopt;
  return record;
}

inline call::Modify JobRecord::swap_in(const Layout& layout) {
  format = current_format;
  const std::uint64_t known = revision++;
  return {layout.control_page(record_page),
          {.kind = Operation::Kind::compare_write, .operand = known, .data = bytes_of(*this)}};
}

}  // namespace fdsm::job
