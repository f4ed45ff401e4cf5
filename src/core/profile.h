// Where the time of a node's ranks has gone.
#pragma once

#include "core/types.h"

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
};

}  // namespace fdsm
