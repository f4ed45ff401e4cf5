// What the loss of some hosts means for a cluster that cannot be asked.
#pragma once

#include <set>

#include "config/config.h"

namespace fdsm::launch {

/// The hosts with these addresses have three of the keepers that some shard is meant to have.
[[nodiscard]] bool costs_a_shard(const ClusterConfig& config, const std::set<std::string>& gone);
/// Fewer than three nodes are left without them, so no move of seats can have saved a shard.
[[nodiscard]] bool leaves_no_quorum(const ClusterConfig& config, const std::set<std::string>& gone);
/// They are over half of the hosts. A blank host then starts no node, so the cluster never learns what it
/// lacks.
[[nodiscard]] bool are_most_hosts(const ClusterConfig& config, const std::set<std::string>& gone);

}  // namespace fdsm::launch
