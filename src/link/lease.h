// Heartbeats between this node and one other, and the leases that they renew in both directions. Every batch
// is a heartbeat, and the answer to one. Which way it came makes no difference to a promise.
#pragma once

#include "core/context.h"
#include "core/messages.h"

namespace fdsm {

/// The tenant's side: the keeper honours registrations of that session until `until`.
struct Promise {
  Incarnation incarnation{};
  std::uint64_t session = 0;
  Time until{};
  Time dropped_at{};  ///< When this node heard that an earlier session had been closed.
};

/// How much later than usual a node's answers may be. It only ever makes this node wait longer.
struct Leeway {
  Duration grace{};  ///< Because one of the two is overloaded.
  Duration slack{};  ///< Because others carry their batches, or those stand in a queue.
};

class Lease {
 public:
  explicit Lease(const Context& context) : context_(context) {}

  /// The peer has started, or started again. What was given to its last start is still waited out.
  void meet(Incarnation incarnation);
  /// Any batch from the peer.
  void take_heartbeat(const Batch& batch, Leeway leeway);
  /// One that was meant for this start of this node. False if its echo is news but renews nothing, so that a
  /// fresh heartbeat should go.
  [[nodiscard]] bool take_answer(const Batch& batch, Leeway leeway);
  /// Makes a batch a heartbeat, as it leaves.
  void stamp(Batch& batch, Leeway leeway);
  /// As a keeper. False if the peer's leases have run out, and then no pulse renews them.
  [[nodiscard]] bool renew_by_pulse(Time from);
  /// As a tenant. The peer has done that in a pulse which this node entered no sooner than `from`.
  [[nodiscard]] bool prolong_by_pulse(Time from);
  /// This node stood still for so long, so the peer's silence meanwhile says nothing.
  void forgive(Duration gap);
  /// For this node's lease with itself.
  void renew_own();

  /// So long has passed since then that a working node would have been heard.
  [[nodiscard]] bool overdue(Time since, Leeway leeway) const {
    return since != never && context_.now - since > context_.timing.silence + leeway.grace + leeway.slack;
  }
  /// When the peer's newest batch left, by its own clock.
  [[nodiscard]] Time echo() const { return echo_; }
  [[nodiscard]] Time heard_at() const { return heard_at_; }
  /// When the newest batch left that the peer has echoed.
  [[nodiscard]] Time answered() const { return answered_; }
  /// When the first batch left that has had no answer.
  [[nodiscard]] Time waiting_since() const { return waiting_since_; }
  [[nodiscard]] Time sent_at() const { return sent_at_; }
  [[nodiscard]] Time met_at() const { return met_at_; }
  /// When it first answered after a long silence.
  [[nodiscard]] Time mended_at() const { return mended_at_; }
  /// It is heard, but does not hear this node.
  [[nodiscard]] bool deaf() const { return deaf_; }
  /// It has asked for its leases to run out.
  [[nodiscard]] bool stands_aside() const { return stands_aside_; }

  /// As a tenant.
  [[nodiscard]] Promise promise() const { return promise_; }
  [[nodiscard]] Time prolonged_from() const { return prolonged_from_; }

  /// As a keeper. A session covers all the registrations that the peer made while it was open.
  [[nodiscard]] std::uint64_t session() const { return session_; }
  [[nodiscard]] Time renewed_at() const { return renewed_at_; }
  /// When the leases of closed sessions and earlier starts end.
  [[nodiscard]] Time closed_end() const { return closed_end_; }
  void close_session();

 private:
  void wait_out();

  const Context& context_;
  Time echo_{};  ///< By the peer's clock. All other times are by ours.
  Time heard_at_{};
  Time answered_{};
  Time waiting_since_ = never;
  Time unechoed_since_ = never;  ///< The same among all batches, whether they asked for an answer or not.
  Time sent_at_{};
  Time met_at_{};
  Time mended_at_{};
  bool deaf_ = false;
  bool stands_aside_ = false;

  Promise promise_;
  Time leased_from_{};     ///< When the peer had the newest batch that it has renewed, by its clock.
  Time unbroken_since_{};  ///< The promise has not run out since then.
  Time prolonged_from_{};  ///< By a pulse.
  Time forgone_before_{};  ///< Older echoes renew nothing.

  std::uint64_t session_ = 1;
  Time renewed_at_{};
  Time forgiven_to_{};  ///< The gap may have been a leap, so readings from before it shorten no lease.
  Time closed_end_{};
  Time pulsed_from_{};  ///< The peer may count on that renewal, whatever it has heard from this node.
};

}  // namespace fdsm
