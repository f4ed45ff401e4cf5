// Editing the host list of a cluster that exists. Running nodes follow their folder's description.
#pragma once

#include "cluster/host_list.h"
#include "system/files.h"

namespace fdsm::launch {

/// Whoever replaces the description holds this, and reads the file again under it. A process must not take it
/// twice: closing either descriptor would release it.
[[nodiscard]] Result<Fd> lock_description(const ClusterFolder& folder);

/// Each returns the nodes that it has added or marked.
[[nodiscard]] Result<std::vector<NodeId>> add_hosts(const ClusterFolder& folder, const HostList& hosts);
/// For a cluster on one machine.
[[nodiscard]] Result<std::vector<NodeId>> add_local_nodes(const ClusterFolder& folder, unsigned count);
/// `names` are node numbers, and host names that stand for all of the host's nodes.
[[nodiscard]] Result<std::vector<NodeId>> nodes_named(const ClusterConfig& config,
                                                      const std::vector<std::string>& names);
[[nodiscard]] Result<std::vector<NodeId>> mark_nodes(const ClusterFolder& folder,
                                                     const std::vector<std::string>& names,
                                                     bool HostConfig::* mark);

}  // namespace fdsm::launch
