// Carrying a stopped cluster over to other hosts, as in a batch system's next allocation.
#pragma once

#include "config/config.h"

namespace fdsm::launch {

/// The cluster with its nodes on the hosts of `listed`. A host that is still listed keeps its nodes, the
/// others' go to the hosts that have fewest, and hosts that are left over get new nodes.
[[nodiscard]] ClusterConfig moved_to(ClusterConfig config, const std::vector<HostConfig>& listed);

/// Does so to the folder's description, if the folder holds the files of every founder, the data of
/// each node that moves can follow it, no node runs, and the description is still `config`. It draws a new
/// `move`. With `fresh`, hosts that are all new need no data, if they can found the cluster again.
[[nodiscard]] Result<> move_if_stopped(const ClusterFolder& folder, const ClusterConfig& config,
                                       const std::vector<HostConfig>& listed, const ClusterKey& key,
                                       bool fresh);
/// How many of the first nodes a host list has brought in, at formatting or by a move. `cluster add` gave the
/// rest.
[[nodiscard]] std::size_t nodes_from_lists(const ClusterFolder& folder, const ClusterConfig& config);

}  // namespace fdsm::launch
