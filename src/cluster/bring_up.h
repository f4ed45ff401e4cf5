// Starting nodes that stay, for `fdsm cluster`.
#pragma once

#include <span>

#include "cluster/site.h"

namespace fdsm::launch {

/// Starts those of `nodes` that are not running, and waits until they accept programs.
[[nodiscard]] Result<> start_nodes(const Site& site, std::span<const NodeId> nodes, Duration patience);
/// Waits until this host's share of the shards serves. The shares of all hosts make up the block.
[[nodiscard]] Result<> await_service(const Site& site, Duration patience);

}  // namespace fdsm::launch
