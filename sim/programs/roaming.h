// The load that makes every node a tenant of every shard, and a peer of every other node.
#pragma once

#include "world/process.h"

namespace fdsm::sim {

/// Loads one page after another from all over the block, and counts them. Now and then it stores to a page in
/// its host's share of the block, so a host that loses a lease has its process fenced.
Task roam(Process& process, std::uint64_t& loads);

}  // namespace fdsm::sim
