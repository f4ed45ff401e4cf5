#pragma once

#include "world/cluster.h"

namespace fdsm::sim {

/// Programs that keep a cluster busy and check what it tells them. They act in bursts, on a common beat, so
/// that they collide with each other and with faults although a run has few operations.
class Workload {
 public:
  virtual ~Workload() = default;
  /// Begins no more work than it needs to come to an end.
  virtual void wind_down() = 0;
  [[nodiscard]] virtual bool finished() const = 0;
  /// Reads everything back through this process, and passes judgement.
  virtual Task audit(Process& auditor) = 0;

  /// Told how long each read, write, sync, lock or mapped access took, or a rank's subcycle.
  std::function<void(NodeId node, Duration waited, bool for_lock)> on_wait;
  /// Told when a rank goes on from a checkpoint that is not saved yet.
  std::function<void()> on_half_saved;
  /// Told when a memory checkpoint may be about to be taken, or put back.
  std::function<void()> on_memory_work;
};

[[nodiscard]] inline Duration until_next_beat(World& world, Duration beat) {
  return beat - world.now() % beat + world.random.scaled(1ms);
}

}  // namespace fdsm::sim
