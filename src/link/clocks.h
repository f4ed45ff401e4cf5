// This node's clock beside one peer's. A host that is frozen with its clock takes its leases for good when
// it wakes, and its programs load what has since been rewritten. Nothing can prevent those loads, but the
// time that it has missed shows in the first batch that passes either way.
#pragma once

#include <optional>

#include "core/context.h"
#include "core/messages.h"

namespace fdsm {

class Clocks {
 public:
  /// For each batch that is meant for this start of this node. True if it shows either a standstill here or a
  /// leap there, and must be dropped. A witness settles that within a lease, or it counts as a standstill.
  [[nodiscard]] bool disputes(const Batch& batch, const Context& context, Time clock_ran_until);
  [[nodiscard]] bool disputed() const { return disputed_since_ != never; }
  /// For each of those that is not dropped. How much time this node's clock has missed
  /// for certain, since it sent the last batch that the peer had echoed.
  [[nodiscard]] Duration missed_here(const Batch& batch, const Context& context);
  /// When that batch left.
  [[nodiscard]] Time last_echoed() const { return last_echoed_ ? last_echoed_->here : Time{}; }
  /// This peer can tell nothing of a standstill before then.
  [[nodiscard]] Time compared_since() const { return compared_since_; }

  /// For each batch. False for one that by its stamp is from the start of a long silence. It is a straggler,
  /// or its sender has yet to learn that it has missed that time.
  [[nodiscard]] bool admits(const Batch& batch, const Context& context, Duration patience);

  /// The peer is alive, though it has sent nothing to compare.
  void note_pulse(Time now) { pulsed_at_ = now; }

  /// This node stood still for so long, with its clock running, while batches waited for it.
  void forgive(Duration gap) {
    if (last_heard_) last_heard_->here += gap;
    pulsed_at_ += gap;
  }

 private:
  struct Readings {
    Time here{};
    Time there{};
  };

  [[nodiscard]] Duration shortfall(const Batch& batch, Time now) const;

  std::optional<Readings> last_echoed_;  ///< Ours was taken first.
  std::optional<Readings> last_heard_;   ///< The peer's was, for the newest batch that was admitted.
  Duration peers_gaps_{};                ///< At least so many were before its reading in `last_echoed_`.
  Time compared_since_ = never;
  Time disputed_since_ = never;
  Time doubted_since_ = never;
  Time pulsed_at_{};
};

/// A standstill that is too short to cost a node which is in touch its leases. It still makes them look
/// longer than they are, so none of them may come near its end before it is renewed.
class ShortStop {
 public:
  /// The clock has missed that much since `from`.
  void note(Time from, Duration missed, const Context& context);
  /// Some lease from before it may yet be in use.
  [[nodiscard]] bool matters(const Context& context) const {
    return !stops_.empty() && stops_.back().matters(context);
  }
  /// What the clock has missed of a lease that counts from then, if that has ended for its giver before it
  /// did for this node.
  [[nodiscard]] std::optional<Duration> outran(Time renewed, const Context& context) const;

 private:
  struct Stop {
    Time from{};
    Time found_at{};
    Duration missed{};

    [[nodiscard]] bool matters(const Context& context) const {
      return context.now < found_at + 2 * context.timing.lease;
    }
  };
  std::vector<Stop> stops_;
};

}  // namespace fdsm
