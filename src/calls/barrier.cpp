#include "calls/barrier.h"

namespace fdsm {

void Barrier::join(const Membership& membership) {
  if (membership.attempt <= attempt_) return;
  attempt_ = membership.attempt;
  reached_ = reported_ = passed_ = 0;
  local_ranks_ = static_cast<std::size_t>(std::ranges::count(membership.nodes, context_.self.node));
  // Nodes may disagree about hosts that were added later, and different trees could leave a rank out.
  place_ = barrier_place(context_.self.node, membership.nodes, [&](NodeId node) {
    return raw(node) < context_.settings.founders ? context_.host(node).domain : ~std::uint32_t{raw(node)};
  });
}

void Barrier::reach() {
  ++reached_;
  advance();
}

void Barrier::advance() {
  if (passed_ == reached_) return;
  const auto here = [&](NodeId node) {
    const auto arrival = arrivals_.find(node);
    return arrival != arrivals_.end() && arrival->second.attempt == attempt_ &&
           arrival->second.barrier >= reached_;
  };
  if (reported_ < reached_) {
    if (!std::ranges::all_of(place_.children, here)) return;
    reported_ = reached_;
    report();
  }
  if (!place_.parent && std::ranges::all_of(place_.equals, here)) pass();
}

void Barrier::report() {
  reported_at_ = context_.now;
  if (place_.parent) links_.post(*place_.parent, msg::Arrive{attempt_, reported_});
  for (const NodeId node : place_.equals) links_.post(node, msg::Arrive{attempt_, reported_});
}

void Barrier::pass() {
  passed_ = reported_;
  context_.met = context_.beat;
  ++context_.counters.barriers;
  for (const NodeId child : place_.children) links_.post(child, msg::Depart{attempt_, passed_});
}

void Barrier::on(Peer from, const msg::Arrive& arrive) {
  if (arrive.attempt == attempt_ && arrive.barrier <= passed_) {
    return links_.post(from.node, msg::Depart{attempt_, passed_});
  }
  msg::Arrive& known = arrivals_[from.node];
  if (std::pair(arrive.attempt, arrive.barrier) > std::pair(known.attempt, known.barrier)) known = arrive;
  advance();
}

void Barrier::on(Peer /*from*/, const msg::Depart& depart) {
  if (depart.attempt == attempt_ && depart.barrier == reported_ && passed_ < reported_) pass();
}

void Barrier::tick() {
  if (passed_ == reported_ || attempt_ <= context_.era.ended) return;
  if (place_.parent) links_.keep_in_touch(*place_.parent);
  for (const NodeId node : place_.equals) links_.keep_in_touch(node);
  if (context_.now - reported_at_ >= context_.lease_over(6)) report();
}

}  // namespace fdsm
