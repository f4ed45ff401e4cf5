#pragma once

#include <array>
#include <cstdint>

namespace fdsm {

/// How another rank reaches a process without the nodes. Only direct/lanes.h's implementations look inside.
struct LaneAddress {
  std::uint64_t name = 0;  ///< Random, and zero for none.
  std::array<std::uint64_t, 7> way{};
  bool operator==(const LaneAddress&) const = default;
};

}  // namespace fdsm
