// All that a node holds in memory, as a function of its limit for pages. See docs/sizing.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace fdsm {

/// For its tables and messages, and for what its heap has freed.
constexpr std::uint64_t node_own_memory = 64 << 20;

/// The default limit, for a node that has that share of its machine or cgroup. Snapshots and memory
/// checkpoints take only what pages leave of it, and unsaved versions half as much again. With the node's own
/// memory, that leaves programs an eighth of a small share, and nearly a quarter of a large one.
[[nodiscard]] constexpr std::uint64_t memory_for_pages(std::uint64_t share) {
  constexpr std::uint64_t least = 16 << 20;
  const std::uint64_t budget = std::max(share - share / 8, node_own_memory);
  return std::max(std::min(share / 2, (budget - node_own_memory) / 3 * 2), least);
}

}  // namespace fdsm
