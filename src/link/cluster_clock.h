// A clock that all nodes pass on, so that even a stranger's batch shows a standstill of this node's own. It
// follows the fastest clock, and so may also leap when two parts of a cluster meet. A leap is therefore only
// a suspicion, which any witness can clear.
#pragma once

#include "core/context.h"
#include "core/messages.h"

namespace fdsm {

class ClusterClock {
 public:
  explicit ClusterClock(const Context& context) : context_(context) {}

  [[nodiscard]] ClusterTime now() const { return {origin_, context_.now - zero_}; }
  /// For each batch that is meant for this start of this node.
  void take(const Batch& batch);
  /// This node's own clock is known to have run until then.
  void vouch(Time until);
  /// Since that was last known, this clock has gained more on it than drift explains. Zero if not.
  [[nodiscard]] Duration leap() const;

 private:
  struct Mark {
    Time at{};
    Duration gained{};
  };

  const Context& context_;
  Incarnation origin_ = context_.self.incarnation;
  Time zero_ = context_.now;
  Duration gained_{};
  Mark vouched_{context_.now};
  Mark next_ = vouched_;
};

}  // namespace fdsm
