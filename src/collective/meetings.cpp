#include "collective/meetings.h"

#include "collective/tally.h"
#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {

void Meetings::begin(const Membership& membership) {
  attempt_ = membership.attempt;
  ranks_ = static_cast<std::uint32_t>(membership.nodes.size());
  // Other nodes may have begun the attempt first, so their arrivals stay.
  for (Series& series : series_) series = {.lane = series.lane, .arrivals = std::move(series.arrivals)};
  std::vector<NodeId> nodes = membership.nodes;
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  attendees_.clear();
  for (const NodeId node : nodes) attendees_.push_back({node, machine_of(node)});
  courses_ = {{tree_shape, course_of(context_.self.node, attendees_, tree_shape)}};
  const bool leads = membership.nodes.front() == context_.self.node;
  trials_ = leads ? ShapeTrials{shapes_for(attendees_), nodes.size()} : ShapeTrials{};
  share_memory_ = context_.settings.tuning.shared_memory &&
                  std::ranges::all_of(nodes, [&](NodeId node) { return context_.same_machine(node); });
  wary_ = false;
}

// Nodes may disagree about hosts that were added later, and different courses could leave a rank out.
std::uint32_t Meetings::machine_of(NodeId node) const {
  return raw(node) < context_.settings.founders ? context_.host(node).machine : ~std::uint32_t{raw(node)};
}

const Course& Meetings::course(Shape shape) {
  const auto [entry, fresh] = courses_.try_emplace(shape);
  if (fresh) entry->second = course_of(context_.self.node, attendees_, shape);
  return entry->second;
}

void Meetings::greet_if_first() {
  if (reached() != 0) return;
  wary_ = true;
  series(Lane::calls).reported_at = context_.now;
  const auto greet = [&](NodeId node) { links_.post(node, msg::Depart{attempt_, Lane::calls, 0, {}}); };
  const Course& first = course(tree_shape);
  std::ranges::for_each(first.children, greet);
  for (const Course::Round& round : first.rounds) std::ranges::for_each(round.sources, greet);
}

void Meetings::meet(Tally ours, Lane lane) {
  Series& series = this->series(lane);
  INVARIANT(series.passed == series.reached, "a node went to a meeting before the last had passed");
  ++series.reached;
  series.course = &course(series.whole.next_shape);
  series.told.clear();
  series.ours = std::move(ours);
  if (lane == Lane::calls)
    series.ours.next_shape = trials_.next(context_.now, context_.settings.meetings_a_lap, context_.random);
  if (series.ours.first.rank == 0 && series.ours.next_shape != series.whole.next_shape)
    ++context_.counters.meetings_reshaped;
  advance(series);
}

const Tally* Meetings::passed(Lane lane) const {
  const Series& series = this->series(lane);
  return series.passed == series.reached ? &series.whole : nullptr;
}

bool Meetings::others_have_come(Lane lane) const {
  const auto has_come = [&](NodeId node) { return has_arrived(series(lane), node); };
  const Course& tree = courses_.at(tree_shape);
  return std::ranges::all_of(tree.children, has_come) &&
         (tree.rounds.empty() || std::ranges::all_of(tree.rounds.front().sources, has_come));
}

bool Meetings::others_object(Lane lane) const {
  const Series& own = series(lane);
  return std::ranges::any_of(own.arrivals.at((own.passed + 1) % 2), [&](const auto& entry) {
    return has_arrived(own, entry.first) && entry.second.tally.objections != 0;
  });
}

void Meetings::advance(Series& series) {
  if (series.passed == series.reached) return;
  const Course& course = *series.course;
  if (series.passed == 0 && series.told.empty() && !strangers().empty()) return;
  for (std::size_t round = series.told.size(); round == 0 || !course.parent; ++round) {
    if (!collect(series, round == 0 ? course.children : course.rounds[round - 1].sources, series.ours))
      return;
    if (round == course.rounds.size()) return pass(series, std::move(series.ours));
    series.told.push_back(series.ours);
    tell(series, round);
  }
}

bool Meetings::collect(Series& series, const std::vector<NodeId>& nodes, Tally& into) const {
  auto& arrivals = series.arrivals.at(series.reached % 2);
  if (!std::ranges::all_of(nodes, [&](NodeId node) {
        return has_arrived(series, node) || (planted("round-skips-a-source") && arrivals.contains(node));
      }))
    return false;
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
  const Course& first = courses_.at(tree_shape);
  std::vector<NodeId> nodes = first.rounds.empty() ? std::vector<NodeId>{} : first.rounds.front().sources;
  if (first.parent) nodes.push_back(*first.parent);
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

bool Meetings::may_remind(Series& series, NodeId node) {
  return series.reminders.admit(context_, links_, node, context_.timing.resend);
}

void Meetings::tell(Series& series, std::size_t round, bool again) {
  series.reported_at = context_.now;
  for (const NodeId node : series.course->rounds[round].targets) {
    if (again && !may_remind(series, node)) continue;
    links_.post(node,
                msg::Arrive{attempt_, series.lane, series.reached,
                            planted("reminder-says-too-much") ? series.told.back() : series.told[round]});
  }
}

void Meetings::pass(Series& series, Tally whole) {
  series.passed = series.reached;
  series.whole = std::move(whole);
  if (series.lane == Lane::calls) ++context_.counters.barriers;
  const auto release = [&](NodeId node) {
    links_.post(node, msg::Depart{attempt_, series.lane, series.passed, series.whole});
  };
  std::ranges::for_each(series.course->children, release);
  for (const Course::Round& skipped : std::span{series.course->rounds}.subspan(series.told.size()))
    std::ranges::for_each(skipped.targets, release);
}

void Meetings::on(Peer from, msg::Arrive arrive) {
  if (!hear_from(from, arrive.attempt)) return;
  Series& series = this->series(arrive.lane);
  // The meeting before did not pass without this node, so it was an earlier start of it that took part.
  if (!planted("restarted-partner-keeps-quiet") && arrive.number > 1 &&
      (arrive.attempt > attempt_ || (arrive.attempt == attempt_ && series.reached == 0)))
    return context_.learn({.ended = arrive.attempt});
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
  if (depart.attempt == attempt_ && depart.number == series.reached && series.passed < series.reached &&
      !series.told.empty())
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

// A node that has passed answers any arrival with the whole, and one that has not reminds its own targets.
void Meetings::remind(Series& series) {
  const Course& course = *series.course;
  const Course::Round& latest = course.rounds[series.told.size() - 1];
  // Its ranks may have finished, so that nothing else ends the attempt, while its last word was lost.
  const auto in_vain = [&](NodeId node) { return !has_arrived(series, node) && has_forgotten(node); };
  if ((course.parent && has_forgotten(*course.parent)) || std::ranges::any_of(latest.sources, in_vain))
    return context_.learn({.ended = attempt_});
  const bool due = context_.now - series.reported_at >= context_.lease_over(6);
  for (std::size_t round = 0; round < series.told.size(); ++round) {
    for (const NodeId node : course.rounds[round].targets) links_.keep_in_touch(node);
    if (due) tell(series, round, true);
  }
  for (const NodeId node : latest.sources) {
    links_.keep_in_touch(node);
    if (due && std::ranges::count(latest.targets, node) == 0 && may_remind(series, node))
      links_.post(node, msg::Arrive{attempt_, series.lane, series.reached, series.told.back()});
  }
}

void Meetings::tick() {
  if (attempt_ <= context_.era.ended) return;
  for (Series& series : series_) {
    if (series.passed == series.reached) continue;
    if (series.passed == 0 && series.told.empty()) ask_strangers(series);
    if (!series.told.empty()) remind(series);
  }
}

}  // namespace fdsm
