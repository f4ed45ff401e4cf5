// Carrying a stopped cluster over to other hosts, as in a batch system's next allocation.
#pragma once

#include "cluster/folder_claim.h"
#include "config/config.h"

namespace fdsm::launch {

/// The cluster with its nodes on the hosts of `listed`. A host that is still listed keeps its nodes, the
/// others' go to the hosts that have fewest, and hosts that are left over get new nodes.
/// Unless their `data_follows`, nodes that share a listed host all stay there.
[[nodiscard]] ClusterConfig moved_to(ClusterConfig config, const std::vector<HostConfig>& listed,
                                     bool data_follows = true);

/// The cluster with all its ports shifted, so that the lowest follows `base_port`.
[[nodiscard]] ClusterConfig with_ports_after(ClusterConfig config, std::uint16_t base_port);
/// By the folder's locks, and the answers of a few hosts. May take 2 s.
[[nodiscard]] bool may_be_running(const ClusterFolder& folder, const ClusterConfig& config,
                                  const ClusterKey& key);

/// moved_to() with a new `move`, if the folder holds the files of every founder, the data of each node that
/// moves can follow it, and no node runs. With `fresh`, hosts that are all new need no data, if they can
/// found the cluster again.
[[nodiscard]] Result<std::optional<ClusterConfig>> plan_move(const ClusterFolder& folder,
                                                             const ClusterConfig& config,
                                                             const std::vector<HostConfig>& listed,
                                                             const ClusterKey& key, bool fresh);
/// Writes that description and holds the claim. False if the folder's is no longer `config`, or another
/// command is starting the cluster. `prepare` is called once neither can be so.
[[nodiscard]] Result<bool> carry_out_move(const ClusterFolder& folder, const ClusterConfig& config,
                                          const ClusterConfig& moved, const FolderClaim& claim,
                                          const std::function<Result<>()>& prepare = {});
/// How many of the first nodes a host list has brought in, at formatting or by a move. `cluster add` gave the
/// rest.
[[nodiscard]] std::size_t nodes_from_lists(const ClusterFolder& folder, const ClusterConfig& config);

}  // namespace fdsm::launch
