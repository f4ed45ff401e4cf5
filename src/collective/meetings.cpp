#include "collective/meetings.h"

#include "collective/tally.h"
#include "core/invariant.h"

namespace fdsm {

void Meetings::begin(const Membership& membership) {
  attempt_ = membership.attempt;
  ranks_ = static_cast<std::uint32_t>(membership.nodes.size());
  // Other nodes may have begun the attempt first, so their arrivals stay.
  for (Series& series : series_) series = {.lane = series.lane, .arrivals = std::move(series.arrivals)};
  // Nodes may disagree about hosts that were added later, and different trees could leave a rank out.
  place_ = tree_place(context_.self.node, membership.nodes, [&](NodeId node) {
    return raw(node) < context_.settings.founders ? context_.host(node).machine : ~std::uint32_t{raw(node)};
  });
}

void Meetings::meet(Tally ours, Lane lane) {
  Series& series = this->series(lane);
  INVARIANT(series.passed == series.reached, "a node went to a meeting before the last had passed");
  ++series.reached;
  series.ours = std::move(ours);
  advance(series);
}

const Tally* Meetings::passed(Lane lane) const {
  const Series& series = this->series(lane);
  return series.passed == series.reached ? &series.whole : nullptr;
}

void Meetings::advance(Series& series) {
  if (series.passed == series.reached) return;
  if (series.reported < series.reached) {
    if (!collect(series, place_.children, series.ours)) return;
    series.reported = series.reached;
    report(series);
  }
  if (!place_.parent && collect(series, place_.equals, series.ours)) pass(series, std::move(series.ours));
}

bool Meetings::collect(Series& series, const std::vector<NodeId>& nodes, Tally& into) const {
  auto& arrivals = series.arrivals.at(series.reached % 2);
  if (!std::ranges::all_of(nodes, [&](NodeId node) { return has_arrived(series, node); })) return false;
  for (const NodeId node : nodes) merge(into, std::move(arrivals.at(node).tally), ranks_);
  return true;
}

bool Meetings::has_arrived(const Series& series, NodeId node) const {
  const auto& arrivals = series.arrivals.at(series.reached % 2);
  const auto arrival = arrivals.find(node);
  return arrival != arrivals.end() && arrival->second.attempt == attempt_ &&
         arrival->second.number == series.reached;
}

bool Meetings::has_forgotten(NodeId node) const {
  const auto partner = partners_.find(node);
  return partner != partners_.end() && partner->second.first == attempt_ &&
         links_.superseded(partner->second.second);
}

void Meetings::report(Series& series) {
  series.reported_at = context_.now;
  const auto tell = [&](NodeId node) {
    links_.post(node, msg::Arrive{attempt_, series.lane, series.reported, series.ours});
  };
  if (place_.parent) tell(*place_.parent);
  std::ranges::for_each(place_.equals, tell);
}

void Meetings::pass(Series& series, Tally whole) {
  series.passed = series.reported;
  series.whole = std::move(whole);
  if (series.lane == Lane::calls) {
    ++context_.counters.barriers;
  }
  for (const NodeId child : place_.children)
    links_.post(child, msg::Depart{attempt_, series.lane, series.passed, series.whole});
}

void Meetings::on(Peer from, msg::Arrive arrive) {
  partners_[from.node] = {arrive.attempt, from};
  Series& series = this->series(arrive.lane);
  if (arrive.attempt == attempt_ && arrive.number <= series.passed) {
    // No meeting passes without its sender, so an older arrival is only a late copy.
    if (arrive.number == series.passed)
      links_.post(from.node, msg::Depart{attempt_, series.lane, series.passed, series.whole});
    return;
  }
  Arrival& known = series.arrivals.at(arrive.number % 2)[from.node];
  if (std::pair(arrive.attempt, arrive.number) > std::pair(known.attempt, known.number))
    known = {arrive.attempt, arrive.number, std::move(arrive.tally)};
  advance(series);
}

void Meetings::on(Peer from, msg::Depart depart) {
  partners_[from.node] = {depart.attempt, from};
  Series& series = this->series(depart.lane);
  if (depart.attempt == attempt_ && depart.number == series.reported && series.passed < series.reported)
    pass(series, std::move(depart.whole));
}

void Meetings::tick() {
  if (attempt_ <= context_.era.ended) return;
  for (Series& series : series_) {
    if (series.passed == series.reported) continue;
    // Its ranks may have finished, so that nothing else ends the attempt, while its last word was lost.
    const auto in_vain = [&](NodeId node) { return !has_arrived(series, node) && has_forgotten(node); };
    if ((place_.parent && has_forgotten(*place_.parent)) || std::ranges::any_of(place_.equals, in_vain))
      return context_.learn({.ended = attempt_});
    if (place_.parent) links_.keep_in_touch(*place_.parent);
    for (const NodeId node : place_.equals) links_.keep_in_touch(node);
    if (context_.now - series.reported_at >= context_.lease_over(6)) report(series);
  }
}

}  // namespace fdsm
