// Brings a shard's seats, one at a time, to the hosts that should have them: one that is back, one that was
// added, or the rest of its writer's group. No promise depends on this, since each is an ordinary
// replacement.
#pragma once

#include "keeping/keeper.h"

namespace fdsm {

class Homing {
 public:
  Homing(const Context& context, Links& links, const Directory& directory)
      : context_(context), links_(links), directory_(directory) {}

  /// The move that this node should begin now, if any. Ask about each shard that serves, once a heartbeat.
  /// `idle`: it is running no reset.
  [[nodiscard]] std::optional<Replacement> next(ShardId shard, const KeptShard& kept, bool idle);
  /// A move has ended, and its shard stood still for so long.
  void rest_after(Duration stall);

 private:
  struct Probation {
    Time looked_at{};
    Time prompt_since{};
    int relapses = 0;
  };

  /// That host has been prompt for long enough to be worth the copying.
  [[nodiscard]] bool proved(NodeId node);

  const Context& context_;
  Links& links_;
  const Directory& directory_;
  std::map<NodeId, Probation> probations_;
  Time rests_until_{};
};

}  // namespace fdsm
