// Where the time of a node's ranks has gone.
#pragma once

#include "core/fallback.h"

namespace fdsm {

/// The ways in which a rank can be kept from computing.
enum class Stall : std::uint8_t { fault, other_ranks, checkpoint, call };
inline constexpr std::size_t stall_kinds = 4;

/// A fault that stands for `weight` of all the time that threads have spent in faults.
struct FaultSample {
  PageId page{};
  std::uint32_t rank = 0;
  Access access = Access::read;
  Duration weight{};
};

struct Profile {
  Duration total{};  ///< Summed over the ranks. What is not `stalled` is computing.
  std::array<Duration, stall_kinds> stalled{};
  std::vector<FaultSample> samples;
  std::vector<SlowEdge> slow_edges;  ///< The worst of each rank that has any.
};

/// Of one rank, over some stretch of its life.
struct RankTimes {
  Duration total{};
  std::array<Duration, stall_kinds> stalled{};
  Duration processor{};  ///< Of all its threads.
  /// It was stopped, or waited for a processor. This overlaps the stalls and computing.
  Duration starved{};

  [[nodiscard]] RankTimes since(const RankTimes& earlier) const {
    RankTimes rest{total - earlier.total, stalled, processor - earlier.processor, starved - earlier.starved};
    for (std::size_t kind = 0; kind < stall_kinds; ++kind) rest.stalled.at(kind) -= earlier.stalled.at(kind);
    return rest;
  }
  [[nodiscard]] double share(Duration part) const {
    return total > Duration{} ? static_cast<double>(part.count()) / static_cast<double>(total.count()) : 0;
  }
  [[nodiscard]] double share(Stall stall) const { return share(stalled.at(raw(stall))); }
  /// The share in which it did not wait for the others. The slowest rank has the largest.
  [[nodiscard]] double busy() const { return 1 - share(Stall::other_ranks) - share(Stall::checkpoint); }
  [[nodiscard]] double computing() const { return busy() - share(Stall::fault) - share(Stall::call); }
};

/// How a rank is doing, or how it did.
struct RankProgress {
  std::uint32_t rank = 0;
  std::uint32_t attempt = 0;
  NodeId node{};
  std::int32_t pid = 0;  ///< Of its first process that is still attached, or was last.
  bool attached = false;
  bool has_step = false;
  std::uint64_t step = 0;  ///< As last given to fdsm_step or a checkpoint, or by fdsm_restore.
  /// Its rate: so many steps in so long.
  std::uint64_t steps_made = 0;
  Duration steps_took{};
  RankTimes in_all;
  RankTimes lately;  ///< Like the rate: in the last whole steps that cover 10 s, or in all once it has gone.
};

struct NodeProgress {
  std::vector<RankProgress> ranks;
  /// The last checkpoint whose commit the node has seen, or zero.
  std::uint32_t checkpoint = 0;
  Duration checkpoint_age{};
};

}  // namespace fdsm
