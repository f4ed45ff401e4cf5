#include "link/clocks.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// The longest that another clock can count meanwhile, with room to spare.
Duration at_most(Duration counted) { return counted + counted / 16; }

}  // namespace

// Both of the peer's readings lie between ours, however long the batches took.
Duration Clocks::shortfall(const Batch& batch, Time now) const {
  const Duration counted = now - last_echoed();
  return last_echoed_ ? batch.sent_at - last_echoed_->there - counted - counted / 32 : Duration{};
}

bool Clocks::disputes(const Batch& batch, const Context& context, Time clock_ran_until) {
  const Duration missed = shortfall(batch, context.now);
  // After a long silence the allowance for drift leaves only a part of a leap, which is no short standstill.
  const Duration standstill = context.timing.standstill;
  const Duration least =
      planted("old-leap-passes-for-short-stop") || missed > standstill ? standstill : context.timing.hold;
  if (missed <= least || missed - (batch.gaps - peers_gaps_) > least) return false;
  disputed_since_ = std::min(disputed_since_, context.now);
  if (!planted("standstill-passes-for-leap") && clock_ran_until < disputed_since_)
    return context.now < disputed_since_ + context.timing.lease;
  // The comparison begins anew, with a reading from after the leap.
  if (batch.echo < disputed_since_) return true;
  last_echoed_.reset();
  disputed_since_ = never;
  return false;
}

Duration Clocks::missed_here(const Batch& batch, const Context& context) {
  const Time now = context.now;
  // Over a longer one, the allowance for drift could hide a standstill.
  const Duration longest_gap = 2 * context.timing.lease;
  const Duration missed = shortfall(batch, now);
  if (!last_echoed_ ||
      (!planted("stopped-clock-old-acquaintances") && now - last_echoed_->here > longest_gap))
    compared_since_ = now;
  if (batch.echo != Time{} && (!last_echoed_ || batch.echo > last_echoed_->here)) {
    last_echoed_ = {.here = batch.echo, .there = batch.sent_at - batch.held};
    peers_gaps_ =
        batch.held > context.timing.standstill ? std::max(peers_gaps_, batch.gaps - batch.held) : batch.gaps;
    if (batch.echo >= disputed_since_) disputed_since_ = never;
  }
  return planted("stopped-clock-unnoticed") ? Duration{} : missed;
}

bool Clocks::admits(const Batch& batch, const Context& context, Duration patience) {
  const Time now = context.now;
  if (last_heard_ && batch.echo < doubted_since_) {
    const Duration silence = now - std::max(last_heard_->here, pulsed_at_);
    const Duration missed = now - last_heard_->here - at_most(batch.sent_at - last_heard_->there);
    // Over so long, the allowance for drift could hide a standstill.
    const bool long_quiet =
        pulsed_at_ > last_heard_->here + context.timing.lease && !planted("quiet-hides-standstill");
    // A pulse may come well after the peer's last sign of life, so its absence counts sooner.
    const Duration absence =
        planted("patience-hides-standstill") ? context.timing.stranded + patience : context.timing.standstill;
    const bool doubtful =
        long_quiet ? silence > absence
                   : silence > context.timing.stranded + patience && missed > context.timing.standstill;
    if (doubtful && !planted("stopped-clock-saves")) {
      doubted_since_ = std::min(doubted_since_, now);
      return false;
    }
  }
  // With an echo of this node's answer to its doubt, the sender has checked its clock.
  if (!last_heard_ || batch.sent_at > last_heard_->there) {
    last_heard_ = {.here = now, .there = batch.sent_at};
    doubted_since_ = never;
  }
  return true;
}

void ShortStop::note(Time from, Duration missed, const Context& context) {
  if (missed <= context.timing.hold) return;
  std::erase_if(stops_, [&](const Stop& stop) { return !stop.matters(context); });
  if (planted("short-stops-add-up") && !stops_.empty() && from >= stops_.back().found_at)
    missed += stops_.back().missed;
  if (stops_.empty() || from >= stops_.back().found_at) return stops_.push_back({from, context.now, missed});
  // Every peer shows the same standstill.
  if (Stop& last = stops_.back(); missed > last.missed + context.timing.hold)
    last = {std::min(last.from, from), context.now, missed};
}

std::optional<Duration> ShortStop::outran(Time renewed, const Context& context) const {
  const Time end = renewed + context.timing.lease;
  Duration missed{};
  for (const Stop& stop : stops_)
    missed += renewed < stop.found_at && end > stop.from ? stop.missed : Duration{};
  return missed != Duration{} && context.now + missed > end ? std::optional{missed} : std::nullopt;
}

}  // namespace fdsm
