#include "record/older_formats.h"

#include <cstring>
#include <utility>

namespace fdsm::job {
namespace {

constexpr std::uint64_t first_format = 0x3162'6f6a'6d73'6466;   // "fdsmjob1"
constexpr std::uint64_t second_format = 0x3262'6f6a'6d73'6466;  // "fdsmjob2"
constexpr std::uint64_t third_format = 0x3362'6f6a'6d73'6466;   // "fdsmjob3"

/// Format 3's values of Block.
enum StoredBlock : std::uint8_t { settled, held, resumable, restoring, erasing, loading, keeping };

/// The page as it lay in memory. Each format is the start of the next, with zeros after it.
struct Stored {
  std::uint64_t revision, format, cluster, command_digest, step;
  std::uint32_t run, attempt, checkpoint, restore, exclusive, ranks, homes, attempts, stalls;
  std::uint8_t status;
  State state;
  std::uint8_t previous_status;
  State previous_state;
  bool restores, has_checkpoint, moved_cells, kept_unrestored, after_loss, fresh, begun, unlaunched;
  NodeSet launchers, usable, placed;
  Text<512> command;
  Text<252> reason;
  std::uint32_t changes_at_checkpoint;

  // From format 2.
  std::uint64_t program_digest, last_command_digest, last_program_digest;
  std::uint32_t last_ranks;
  bool finished, took_over, needs_resume, unused;
  std::uint64_t batch_job;
  std::uint32_t requeues, erasures;
  HostRuns host_runs;
  std::uint32_t lender, settled, pin_number, pin_checkpoint;
  bool strict, rewinding, uses_block_early;

  // From format 3.
  bool wrote_unrestored;
  std::uint32_t block_changes;
  StoredBlock block;
  std::uint8_t block_tries;
  std::uint16_t block_unused;
  bool mid_step, beyond_recall, overwritten, follows_restorer;
  std::uint32_t load_target;
  std::uint16_t names_before;
  Load::Names names;
  bool disowns;
  std::uint32_t terms, surroundings, input, erased_for;
};
static_assert(sizeof(Stored) == page_size);

// A run then took the block over at once.
void upgrade_first(Stored& old) {
  old.format = second_format;
  old.begun = true;
  old.last_command_digest = old.command_digest;
  old.last_ranks = old.ranks;
  old.finished = old.state == State::finished;
}

// It did not say what state the block was in, so it gets the most careful that fits.
void upgrade_second(Stored& old) {
  old.format = third_format;
  const bool erases = std::exchange(old.moved_cells, false);  // That byte said so then.
  old.reason.letters.back() = 0;
  old.changes_at_checkpoint = 0;
  const bool unfinished = !erases && old.last_ranks != 0 && !old.finished;
  const bool unsettled = old.settled < old.lender;
  old.beyond_recall = unfinished && !old.has_checkpoint;
  old.wrote_unrestored = unfinished && !old.restores;
  old.mid_step = old.has_checkpoint && ((unfinished && old.restores) || unsettled);
  old.rewinding = old.rewinding && old.mid_step;
  // Only giving its job up settled a last attempt that had lent, and writes after that left no note.
  old.overwritten = old.mid_step && old.lender != 0 && old.lender == old.attempt && !unsettled;
  old.block_changes = erases || old.mid_step ? 1 : 0;
  old.block = erases ? erasing : old.mid_step && !old.overwritten ? held : settled;
}

Contents contents_of(const Stored& old) {
  const bool changed = !old.finished && (old.beyond_recall || (old.wrote_unrestored && !old.restores));
  if (!old.has_checkpoint) return changed ? Contents::beyond_recall : Contents::whole;
  if (old.block == held) return old.overwritten ? Contents::overwritten : Contents::mid_step;
  if (old.block == loading && old.mid_step) return Contents::mid_step;
  // Formats 1 and 2 did not say whose the checkpoint is, so it is never taken for the job's own.
  if (changed) return Contents::unrestored;
  const bool would_restore = old.restores || old.took_over || old.needs_resume;
  return would_restore && old.last_ranks != 0 && !old.finished ? Contents::given_up : Contents::whole;
}

// Formats 1 and 2 had no count. Only an unfinished job that restores is known to have taken the checkpoint
// itself, when none of its ranks held a lock.
std::uint32_t changes_at_checkpoint_of(const Stored& old) {
  const bool known = old.changes_at_checkpoint != 0 || !old.has_checkpoint || (old.restores && !old.finished);
  return known ? old.changes_at_checkpoint : Rewind::cut_anywhere;
}

BlockState block_of(const Stored& old) {
  // Keepers remember that state, and only a later one replaces it.
  if (old.block == resumable) return {old.block_changes + 1, Block::settled};
  return {old.block_changes, static_cast<Block>(old.block), old.block_tries};
}

}  // namespace

std::optional<JobRecord> decode_older(std::span<const std::byte, page_size> page) {
  Stored old{};
  std::memcpy(static_cast<void*>(&old), page.data(), sizeof old);
  if (old.format == first_format) upgrade_first(old);
  if (old.format == second_format) upgrade_second(old);
  if (old.format != third_format) return std::nullopt;
  return JobRecord{
      .revision = old.revision,
      .run = old.run,
      .attempt = old.attempt,
      .checkpoint = old.checkpoint,
      .restore = old.restore,
      .exclusive = old.exclusive,
      .lender = old.lender,
      .settled = old.settled,
      .pinned = {old.pin_number, old.pin_checkpoint},
      .state = old.state,
      .status = old.status,
      .previous_state = old.previous_state,
      .previous_status = old.previous_status,
      .cluster = old.cluster,
      .command_digest = old.command_digest,
      .program_digest = old.program_digest,
      .terms = old.terms,
      .ranks = old.ranks,
      .homes = old.homes,
      .host_runs = old.host_runs,
      .attempts = old.attempts,
      .stalls = old.stalls,
      .fresh = old.fresh,
      .begun = old.begun,
      .unlaunched = old.unlaunched,
      .strict = old.strict,
      .after_loss = old.after_loss,
      .launchers = old.launchers,
      .usable = old.usable,
      .placed = old.placed,
      .reason = old.reason,
      .last_job = {old.last_command_digest, old.last_program_digest, old.last_ranks, old.finished},
      .command = old.command,
      .surroundings = old.surroundings,
      .input = old.input,
      .erasures = {old.batch_job, old.requeues, old.erasures},
      .erased_for = old.erased_for,
      .restores = old.restores,
      .moved_cells = old.moved_cells,

      .block = block_of(old),
      .contents = contents_of(old),
      .has_checkpoint = old.has_checkpoint,
      .step = old.step,
      .changes_at_checkpoint = changes_at_checkpoint_of(old),
      .rewinding = old.rewinding,
      .load = {old.load_target, old.names_before, old.names}};
}

}  // namespace fdsm::job
