// Which of a portion's pieces are on their way to or from one other node, and when to give that node up.
#pragma once

#include <boost/container/flat_set.hpp>
#include <functional>

#include "link/links.h"

namespace fdsm {

class Transfer {
 public:
  Transfer(const Context& context, NodeId other, std::uint32_t pieces)
      : other_(other), pieces_(pieces), heard_at_(context.now), asked_at_(context.now) {}

  [[nodiscard]] NodeId other() const { return other_; }
  [[nodiscard]] bool done() const { return next_ == pieces_ && open_.empty(); }
  /// False if that piece was not awaited.
  bool settle(const Context& context, std::uint32_t index) {
    if (open_.erase(index) == 0) return false;
    heard_at_ = asked_at_ = context.now;
    return true;
  }
  /// Calls `send` for each piece that is due, until that says that it has no room. False if the other node
  /// has been silent for too long.
  [[nodiscard]] bool advance(Context& context, const Links& links,
                             const std::function<bool(std::uint32_t)>& send) {
    // More would only stand in a ring's backlog, ahead of the ranks' messages.
    const std::size_t window = context.same_machine(other_) ? 4 : 16;
    const Duration patience = context.lease_over(2) + 16 * context.round_trip + links.grace(other_);
    if (open_.empty()) heard_at_ = asked_at_ = context.now;
    if (context.now - heard_at_ > patience) return false;
    if (context.now - asked_at_ > patience / 4) {
      asked_at_ = context.now;
      std::ignore = std::ranges::all_of(open_, send);
    }
    while (open_.size() < window && next_ < pieces_ && send(next_)) open_.insert(next_++);
    return true;
  }

 private:
  NodeId other_;
  std::uint32_t pieces_;
  std::uint32_t next_ = 0;
  boost::container::flat_set<std::uint32_t> open_;
  Time heard_at_;
  Time asked_at_;
};

}  // namespace fdsm
