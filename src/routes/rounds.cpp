#include "routes/rounds.h"

#include <algorithm>

namespace fdsm {

void Rounds::follow_hosts() {
  const std::size_t direct = context_.settings.direct_peers;
  const std::size_t hosts = context_.hosts.size();
  width_ = static_cast<std::uint32_t>(context_.group_width());
  roomy_ = context_.nodes_on_this_machine() * hosts <= direct * direct;
  distant_.resize(hosts);
  for (std::size_t node = 0; node < hosts; ++node)
    distant_[node] = hosts > direct && !in_line(context_.self.node, static_cast<NodeId>(node));
  all_distant_ = static_cast<std::size_t>(std::ranges::count(distant_, 1));
}

Duration Rounds::gap(Duration round_trip) const {
  // A wait lengthens the round trips of programs too, so it is worth little until the network has a queue.
  const Duration queue = std::max(round_trip - context_.lease_over(roomy_ ? 20 : 75), Duration{});
  return std::clamp(std::min(round_trip / 3 + 3 * queue, 2 * context_.timing.hold + round_trip / 2),
                    context_.timing.hold / 100, context_.timing.heartbeat);
}

bool Rounds::in_line(NodeId one, NodeId other) const {
  const auto is_an_end = [&](std::optional<NodeId> corner) { return corner == one || corner == other; };
  return is_an_end(corner(one, other)) || is_an_end(corner(other, one));
}

void Rounds::hurry(NodeId node) {
  if (std::ranges::find(hurried_, node) == hurried_.end()) hurried_.push_back(node);
}

std::optional<NodeId> Rounds::corner(NodeId row, NodeId column) const {
  std::size_t index = raw(row) - raw(row) % width_ + raw(column) % width_;
  if (index >= context_.hosts.size() && index >= width_) index -= width_;  // The last row is short.
  if (index >= context_.hosts.size() || context_.hosts[index].lost) return std::nullopt;
  return static_cast<NodeId>(index);
}

bool Rounds::begins() {
  if (!active_) return false;
  const bool due = context_.now >= next_round_;
  if (due) next_round_ = context_.now + context_.timing.heartbeat;
  context_.wake_at(next_round_);
  return due;
}

void Rounds::notice_round() {
  if (next_round_ - context_.now < context_.timing.reply) next_round_ = context_.now;
}

void Rounds::forward_soon(NodeId node) {
  waiting_.insert(node);
  // An overloaded row straggles, and has the least time for extra packets.
  const Duration wait = std::min(context_.timing.hold + context_.grace / 16, context_.timing.reply);
  forward_at_ = std::min(forward_at_, context_.now + wait);
}

boost::container::flat_set<NodeId> Rounds::take_due() {
  if (context_.now < forward_at_) {
    context_.wake_at(forward_at_);
    return {};
  }
  forward_at_ = never;
  return std::exchange(waiting_, {});
}

}  // namespace fdsm
