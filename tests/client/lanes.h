// Ranks' lanes in the test's own process, over loopback.
#pragma once

#include "client/connection/process.h"
#include "client/lanes/rank_lanes.h"

namespace fdsm::test {

using Data = std::vector<std::byte>;

inline constexpr HostAddress loopback{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127, 0, 0, 1};

/// Those of one `machine` share memory and trunks, unless that is zero.
inline std::unique_ptr<RankLanes> start_lanes(std::uint64_t machine, const Roster& roster) {
  auto lanes =
      std::make_unique<RankLanes>(Neighbourhood{machine, loopback}, ClusterName{process_name()}, roster);
  return lanes->start() ? std::move(lanes) : nullptr;
}

}  // namespace fdsm::test
