#include "checkpoint/procedure.h"

#include <bit>

#include "core/planted.h"
#include "record/events.h"

namespace fdsm {
namespace {

/// It must fit in four bits, however many nodes compete.
std::uint8_t seniority_after(std::uint32_t overtakers) {
  return static_cast<std::uint8_t>(std::bit_width(std::min(overtakers, 1U << 14)));
}

}  // namespace

void Procedure::enter(Phase next) {
  const Phase last = std::exchange(phase_, next);
  if (last == next) return;
  if (last == Phase::frozen || next == Phase::frozen) {
    next == Phase::frozen ? ++parts_.freezes : --parts_.freezes;
    parts_.coherence.local().freeze(parts_.freezes > 0);
    if (parts_.freezes == 0) parts_.users.thawed();
  }
  if (next == Phase::draining) parts_.users.close_sections();
  if (last == Phase::draining || next == Phase::over) parts_.users.open_sections();
}

void Procedure::abort() {
  stop();
  answer = {Outcome::fenced};
  enter(Phase::over);
}

bool Procedure::has_a_number_left() {
  if (parts_.context.era.checkpoint < job::most_checkpoints) return true;
  answer = refusal("this cluster has used up its checkpoint numbers; `fdsm dump` it, and load a new one");
  return false;
}

Task Procedure::cut(Saving saving) {
  Coherence& coherence = parts_.coherence;
  Frames& frames = coherence.frames();
  Debts& debts = coherence.debts();
  const bool overlap = saving == Saving::overlapped;
  const Sweep::Pays early = yields(saving) ? Sweep::Pays::none : Sweep::Pays::what_fits;

  enter(Phase::frozen);
  if (saving != Saving::unlent) coherence.sweep().begin(overlap ? early : Sweep::Pays::all);
  while (!coherence.sweep().done()) co_await pause();
  const std::uint64_t mark = overlap ? frames.snapshot_all() : frames.flush();
  if (!overlap) debts.call_in_unmoved();
  while ((!frames.cleaned(mark) && !planted("meeting-before-snapshot")) ||
         coherence.local().block_bundles_pending())
    co_await pause();
  debts.close_interval();
}

Task Procedure::replicate(Saving saving) {
  Debts& debts = parts_.coherence.debts();
  debts.pay_interval(yields(saving));
  while (!planted("commit-before-debts-are-paid") && !debts.interval_paid()) co_await pause();
}

// Any node that takes no part may have stores that belong in the checkpoint, and would take its next writes
// for part of it.
// Its checkpoint may have been given up.
Task Procedure::await_end_of(BlockState closing) {
  const Context& context = parts_.context;
  const int leases = 1 << std::min(closing.tries(), most_doublings_of_a_wait);
  for (const Time until = context.now + leases * context.timing.lease;
       context.era.block == closing && context.now < until;)
    co_await pause();
  co_await read_record();
}

Task Procedure::commit(job::Commit& commit, bool others_write, const Change& change, const Check& check) {
  // Their stores wait meanwhile, or one could be in it without an earlier one. A restore has stopped them.
  const bool closes = others_write && !commit.for_restore;
  const Call flush = call::Flush{};
  job::Submitted closed;
  job::Submitted committed;
  const std::uint32_t came_after = parts_.record.checkpoint;
  for (std::uint8_t tries = 0; going() && !committed.applied;) {
    const std::uint8_t seniority =
        planted("checkpoints-in-no-order") ? 0 : seniority_after(parts_.record.checkpoint - came_after);
    const job::Event close = job::CloseBlock{commit.attempt, Block::keeping, tries, seniority};
    if (closes) co_await change(close, closed);
    // Of those that share a closing only the quickest commits, which could be another each time.
    if (going() && closed.record.block.seniority() > seniority) {
      co_await await_end_of(closed.record.block);
      if (parts_.record.block != closed.record.block) continue;
    }
    if (closes) commit.closed = closed.record.block;
    if (going() && others_write) co_await make(flush);
    if (going() && closes) {
      co_await check();
      const job::Event call_off = job::ReopenBlock{closed.record.block};
      if (!going()) co_await submit(call_off, committed);
    }
    const job::Event conclude = commit;
    if (going()) co_await change(conclude, committed);
    const bool too_slow = parts_.record.checkpoint == closed.record.checkpoint &&
                          parts_.record.block.seniority() <= closed.record.block.seniority();
    if (planted("overtaken-checkpoint-counts") && closes && !too_slow) break;
    if (too_slow && tries < most_doublings_of_a_wait) ++tries;
  }
  // This node knows of the commit, and need not wait until all do.
  enter(Phase::over);
  const Call spread = call::Spread{};
  if (going() && closes) co_await make(spread);
}

}  // namespace fdsm
