// How much longer than a lease to wait for one node. Silence does not tell a starved node from a dead one,
// but its deputy does: a thread with so little to do that it answers when the node cannot. Only waits depend
// on this, never a lease, so a wrong answer costs time and nothing else.
#pragma once

#include "core/context.h"

namespace fdsm {

class Patience {
 public:
  /// `own` is what this node adds because it is overloaded itself.
  [[nodiscard]] Duration grace(Duration own) const { return gone_ ? Duration{} : std::max(own, grace_); }
  /// It has grace, and it or its deputy has been heard lately.
  [[nodiscard]] bool overloaded(const Context& context) const {
    return grace({}) > Duration{} &&
           context.now - std::max(heard_at_, answered_at_) < context.timing.lease + grace({});
  }

  /// It has said since then that it is short of processor time, or its deputy says so of its present absence.
  [[nodiscard]] bool busy(const Context& context, Time since) const {
    return (heard_at_ >= since && grace_ > Duration{}) ||
           (answered_at_ > heard_at_ && context.now < vouched_until_);
  }

  /// The node's newest batch has come, and asks for so much. Its deputy may be `known` to answer others.
  void take_request(const Context& context, Duration wanted, bool known);
  /// Call it at every tick, with how long the node has been missed. True if its deputy should be asked now.
  /// `slowest` is how long deputies have lately taken to answer. One that has answered is left alone for
  /// `thrift` times as long as usual.
  [[nodiscard]] bool review(const Context& context, Duration missed, Duration slowest, int thrift);
  /// Its silence will mean nothing until it has answered once. Its neighbours find that out for the rest.
  [[nodiscard]] bool needs_greeting(const Context& context, bool neighbour) const;
  [[nodiscard]] bool deputy_heard() const { return answered_at_ != Time{}; }
  [[nodiscard]] bool ignored_greeting(const Context& context, bool neighbour) const {
    return unproved(neighbour) && context.now - context.lease_over(3) > first_asked_at_;
  }
  /// A deputy that can be reached has let two questions pass.
  [[nodiscard]] bool unanswered() const {
    return reachable_ && unanswered_since_ != never && unanswered_ > 1;
  }
  [[nodiscard]] bool awaits_answer() const { return unanswered_since_ != never; }
  [[nodiscard]] Time asked_at() const { return asked_at_; }
  void note_question(Time now);
  /// False if it is out of date.
  bool take_answer(const Context& context, const DeputyAnswer& answer, Duration missed);
  /// This node stood still for so long.
  void forgive(Duration gap);

 private:
  [[nodiscard]] bool unproved(bool neighbour) const {
    return !reachable_ || (neighbour && answered_at_ == Time{});
  }

  Duration grace_{};
  Duration excused_{};  ///< The part of this absence in which a program's call was seen to get on.
  Time first_asked_at_ = never;
  Time asked_at_{};
  Time unanswered_since_ = never;
  int unanswered_ = 0;
  Time answered_at_{};
  Time answered_question_{};
  Time heard_at_{};
  Time vouched_until_{};
  bool reachable_ = false;  ///< Its deputy has shown that; a firewall may prevent it.
  bool gone_ = false;       ///< The node and its deputy are both silent, so load is not the cause.
};

}  // namespace fdsm
