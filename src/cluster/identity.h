// Telling one cluster from another that was formatted with the same key, hosts and settings.
#pragma once

#include <optional>

#include "cluster/site.h"

namespace fdsm::launch {

/// The upper half of a cluster id is its plan: a keyed hash of the founding description, which hosts work out
/// without talking. Hosts that were told different things have different plans, and cannot join each other.
[[nodiscard]] std::uint64_t plan_of(ClusterConfig config, const ClusterKey& key);
[[nodiscard]] bool same_plan(std::uint64_t id, std::uint64_t other);
/// The id for a new formatting: the same plan, and a lower half that is drawn afresh.
[[nodiscard]] std::uint64_t redrawn(std::uint64_t id);

struct Sighting {
  std::optional<std::uint64_t> cluster;
  std::string doubt;  ///< Why nodes that answered are taken for another cluster's.
};

/// For a blank host: the cluster that runs on the listed hosts, if it is this folder's. An error if the nodes
/// that answer have another key or plan.
[[nodiscard]] Result<Sighting> running_cluster(const Site& site, const ClusterKey& key);
/// For a host with data: an error if most hosts run another cluster. Nodes refuse such a host in any case;
/// this only spares the user a long wait.
[[nodiscard]] Result<> check_not_left_over(const ClusterFolder& folder, const ClusterConfig& config,
                                           NodeId self, const ClusterKey& key);

}  // namespace fdsm::launch
