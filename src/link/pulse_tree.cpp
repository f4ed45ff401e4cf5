#include "link/pulse_tree.h"

#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::size_t children_a_node = 4;
constexpr int leases_between_probes = 4;

std::size_t parent_of(std::size_t node) { return (node - 1) / children_a_node; }

int depth_of(std::size_t node) {
  int depth = 0;
  for (; node != 0; node = parent_of(node)) ++depth;
  return depth;
}

}  // namespace

void PulseTree::take(NodeId from, Pulse pulse) {
  if (!active()) return;
  if (pulse.id.number == 0) return take_report(from, pulse);
  if (from == parent_ && (pulse.id.root != last_.root || pulse.id.number > last_.number))
    leave(std::move(pulse));
}

void PulseTree::take_report(NodeId from, const Pulse& report) {
  if (from < context_.self.node) return;
  Child& child = children_[from];
  child.heard_at = context_.now;
  if (!planted("pulse-loses-strikes") && entered_at_ == never) gathered_.struck.add(report.struck);
  // Its renewals were for those who were present in some other pulse. If it has crossed the last one on the
  // way, a better report will come. Not to wait for that would cross the next one too, and so on for ever.
  if (report.after != last_ && !planted("pulse-counts-any-report")) {
    child.reported = child.reported || planted("crossed-report-ends-the-wait");
    return;
  }
  if (std::exchange(child.reported, true) || entered_at_ != never || report.entry == Time{}) return;
  child.entry = report.entry;
  gathered_.present.add(report.present);
  oldest_entry_ = std::min(oldest_entry_, context_.now - std::clamp(report.age, {}, context_.timing.lease));
  gather(report.stake);
}

void PulseTree::gather(Stake stake) {
  Stake& lowest = gathered_.stake;
  if (stake.attempt > lowest.attempt || (stake.attempt == lowest.attempt && stake.cost < lowest.cost))
    lowest = stake;
}

// Each level waits longer than the one below, so a silent node costs only its own subtree a pulse.
Duration PulseTree::patience() const {
  const int levels = depth_of(context_.hosts.size() - 1) - (parent_ ? depth_of(raw(context_.self.node)) : 0);
  return levels * (context_.timing.hold + context_.round_trip);
}

void PulseTree::advance(Stake stake) {
  if (!active()) return;
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  if (awaited_ && now >= left_at_ + timing.pulse_late) {
    awaited_ = false;
    hooks_.miss();
  }
  const auto awaited = [&](const auto& child) {
    return !child.second.reported && child.second.heard_at > left_at_ - timing.pulse_late;
  };
  const auto due = [&] {
    if (entered_at_ != never) return reported_at_ + timing.heartbeat;
    return left_at_ + timing.pulse + (std::ranges::any_of(children_, awaited) ? patience() : Duration{});
  };
  if (now >= due()) enter(stake);
  context_.wake_at(due());
  if (awaited_) context_.wake_at(left_at_ + timing.pulse_late);
}

// A repeat only asks for the next pulse. Those whom the first report named may have died since.
void PulseTree::enter(Stake stake) {
  const Time now = context_.now;
  Pulse pulse;
  if (entered_at_ == never) {
    entered_at_ = now;
    if ((renewed_ || planted("pulse-vouches-unrenewed")) &&
        (now >= absent_until_ || planted("pulse-outlasts-keeper")))
      gathered_.present.add(context_.self.node);
    gather(stake);
    pulse = std::exchange(gathered_, {});
    pulse.entry = now;
    pulse.age = now - std::min(oldest_entry_, now);
  }
  pulse.after = last_;
  reported_at_ = now;
  parent_ = choose_parent();
  if (parent_) return hooks_.send(*parent_, std::move(pulse));

  pulse.id = {context_.self, ++pulses_begun_};
  pulse.present.remove(std::exchange(pulse.struck, {}));
  // Nobody is to be renewed from later than a heartbeat would have come, so the way up and down counts too.
  pulse.age += context_.timing.hold + depth_of(context_.hosts.size() - 1) * context_.round_trip;
  leave(std::move(pulse));
}

void PulseTree::leave(Pulse pulse) {
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  const bool counted = pulse.entry == entered_at_;
  if (!counted && !planted("pulse-entry-unchecked")) pulse.present.remove(context_.self.node);
  pulse.age = std::clamp(pulse.age, {}, timing.lease);

  for (auto child = children_.begin(); child != children_.end();)
    child = now - child->second.heard_at > timing.lease ? children_.erase(child) : std::next(child);
  for (auto& [node, child] : children_) {
    Pulse copy = pulse;
    copy.entry = counted ? child.entry : Time{};
    hooks_.send(node, std::move(copy));
    child = {.heard_at = child.heard_at};
  }

  // A late one would renew nodes that died long ago.
  renewed_ = pulse.after == last_ && (now < left_at_ + timing.pulse_late || planted("late-pulse-renews"));
  const bool present = renewed_ && pulse.present.has(context_.self.node);
  const std::optional<Time> from = std::exchange(renewable_, std::nullopt);
  if (present) renewable_ = entered_at_ - (planted("pulse-age-ignored") ? Duration{} : pulse.age);
  last_ = pulse.id;
  left_at_ = now;
  awaited_ = renewed_;
  gathered_ = {.struck = std::move(gathered_.struck)};
  entered_at_ = oldest_entry_ = never;
  renewed_ ? hooks_.leave(pulse, present ? from : std::nullopt) : hooks_.miss();
}

std::optional<NodeId> PulseTree::choose_parent() {
  const bool probes = context_.now - probed_at_ > leases_between_probes * context_.timing.lease;
  if (probes) probed_at_ = context_.now;
  const auto serves = [&](std::size_t index, bool probe) {
    const auto node = static_cast<NodeId>(index);
    if (context_.host(node).lost) return false;
    if (!hooks_.silent(node)) return true;
    if (probe) hooks_.ping(node);
    return false;
  };
  const std::size_t self = raw(context_.self.node);
  for (std::size_t node = self; node != 0;) {
    node = parent_of(node);
    if (serves(node, probes)) return static_cast<NodeId>(node);
  }
  // In a split, most of these may be silent, so only a few are asked again.
  for (std::size_t node = 1; node < self; ++node) {
    if (serves(node, probes && context_.random() % self < children_a_node)) return static_cast<NodeId>(node);
  }
  return std::nullopt;
}

}  // namespace fdsm
