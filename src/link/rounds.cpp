#include "link/rounds.h"

namespace fdsm {

void Rounds::count_peers(std::size_t peers) { active_ = peers > context_.settings.direct_peers; }

std::optional<NodeId> Rounds::courier(NodeId node) const {
  const std::size_t width = context_.group_width();
  const std::size_t self = raw(context_.self.node);
  std::size_t index = self - self % width + raw(node) % width;
  if (index >= context_.hosts.size() && index >= width) index -= width;  // The last row is short.
  if (index >= context_.hosts.size() || context_.hosts[index].lost) return std::nullopt;
  return static_cast<NodeId>(index);
}

bool Rounds::begins() {
  if (!active_) return false;
  const bool due = context_.now >= next_round_;
  if (due) next_round_ = context_.now + context_.lease_over(5);
  context_.wake_at(next_round_);
  return due;
}

void Rounds::notice_round() {
  if (next_round_ - context_.now < context_.lease_over(10)) next_round_ = context_.now;
}

void Rounds::forward_soon(NodeId node) {
  waiting_.insert(node);
  // An overloaded row straggles, and has the least time for extra packets.
  const Duration wait = std::min(hold() + context_.grace / 16, context_.lease_over(10));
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
