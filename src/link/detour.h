// The search for a relay to one node whose direct route is broken.
#pragma once

#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "core/types.h"

namespace fdsm {

class Detour {
 public:
  [[nodiscard]] std::optional<NodeId> relay() const { return relay_; }
  void use(NodeId relay) { relay_ = relay; }

  /// Moves on to `guess` if that is untried, or else to the next `usable` one of the first `nodes`. Each gets
  /// its turn, so one that works is found in a bounded time.
  void try_next(std::optional<NodeId> guess, std::size_t nodes, const std::function<bool(NodeId)>& usable,
                std::mt19937_64& random);
  /// A batch is leaving through the relay.
  void note_use(Time now);
  /// That relay is in use, and only since then.
  [[nodiscard]] bool began(NodeId relay, Time since) const {
    return relay_ == relay && !tried_.empty() && tried_.back().second == relay &&
           tried_.back().first >= since;
  }
  /// The relayed batch from that time got through. The search may have moved on since, so this goes back to
  /// the relay that took it. False if that is forgotten.
  bool confirm(Time sent_at);

 private:
  std::optional<NodeId> relay_;
  std::size_t turn_ = 0;
  std::vector<std::pair<Time, NodeId>> tried_;  ///< The last few, and when each was first used.
};

}  // namespace fdsm
