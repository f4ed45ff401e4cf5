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
  wary_ = false;
}

void Meetings::greet_if_first() {
  if (reached() != 0) return;
  wary_ = true;
  series(Lane::calls).reported_at = context_.now;
  for (const auto* nodes : {&place_.children, &place_.equals}) {
    for (const NodeId node : *nodes) links_.post(node, msg::Depart{attempt_, Lane::calls, 0, {}});
  }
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

bool Meetings::others_have_come(Lane lane) const {
  const auto has_come = [&](NodeId node) { return has_arrived(series(lane), node); };
  return std::ranges::all_of(place_.children, has_come) && std::ranges::all_of(place_.equals, has_come);
}

void Meetings::advance(Series& series) {
  if (series.passed == series.reached) return;
  if (series.reported < series.reached) {
    if ((series.reported == 0 && !strangers().empty()) || !collect(series, place_.children, series.ours))
      return;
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
  const auto& arrivals = series.arrivals.at((series.passed + 1) % 2);
  const auto arrival = arrivals.find(node);
  return arrival != arrivals.end() && arrival->second.attempt == attempt_ &&
         arrival->second.number == series.passed + 1;
}

bool Meetings::has_forgotten(NodeId node) const {
  const auto partner = partners_.find(node);
  return partner != partners_.end() && partner->second.first == attempt_ &&
         links_.superseded(partner->second.second);
}

// A partner could pass the first meeting, lose its only word to us and restart, and we would never know that
// it had been there. So it learns of our arrival only once we know which start of it takes part.
std::vector<NodeId> Meetings::strangers() const {
  if (!wary_) return {};
  std::vector<NodeId> nodes = place_.equals;
  if (place_.parent) nodes.push_back(*place_.parent);
  std::erase_if(nodes, [&](NodeId node) {
    const auto partner = partners_.find(node);
    return partner != partners_.end() && partner->second.first >= attempt_;
  });
  return nodes;
}

bool Meetings::hear_from(Peer from, std::uint32_t attempt) {
  auto& partner = partners_[from.node];
  // A node that has restarted counts its meetings from one again, and would be given an earlier one's result.
  if (attempt == partner.first && from != partner.second) {
    context_.learn({.ended = attempt});
    return false;
  }
  if (attempt > partner.first) {
    partner = {attempt, from};
    for (Series& series : series_) advance(series);
  }
  return true;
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
  if (!hear_from(from, arrive.attempt)) return;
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
  if (!hear_from(from, depart.attempt)) return;
  Series& series = this->series(depart.lane);
  if (depart.attempt == attempt_ && depart.number == series.reported && series.passed < series.reported)
    pass(series, std::move(depart.whole));
}

void Meetings::ask_strangers(Series& series) {
  const bool due = context_.now - series.reported_at >= context_.lease_over(6);
  for (const NodeId node : strangers()) {
    if (due) series.reported_at = context_.now;
    links_.keep_in_touch(node);
    if (due) links_.post(node, msg::Arrive{attempt_, series.lane, 0, {}});
  }
}

void Meetings::tick() {
  if (attempt_ <= context_.era.ended) return;
  for (Series& series : series_) {
    if (series.reported == 0 && series.reached != 0) ask_strangers(series);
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
