// How many nodes each host runs. One for each rank is fastest, until there are too many to start and to keep
// in touch: see journal/nodes-on-a-host.md.
#pragma once

#include "cluster/host_list.h"

namespace fdsm::launch {

inline constexpr std::size_t most_default_nodes = 1000;

struct NodeNeeds {
  unsigned slots = 0;  ///< As --slots. If it is given, the list stands as it is.
  std::size_t ranks = 0;
  std::string suffix;
  std::vector<HostConfig> existing;  ///< The cluster's nodes, if there is one already.
};

/// Hosts whose lines give no count get enough slots for the ranks.
[[nodiscard]] Result<HostList> hosts_for_ranks(std::string_view text, const std::string& origin,
                                               const NodeNeeds& needs);
/// Each host keeps its part of most_default_nodes, and at least one. In a cluster that exists, it keeps as
/// many as it has there.
[[nodiscard]] HostList thinned(HostList hosts, const NodeNeeds& needs);

/// Whether a host's ranks share one node for each socket, as $FDSM_NODES says. Otherwise they fill its nodes.
[[nodiscard]] Result<bool> ranks_share_nodes(const ClusterConfig& config);

}  // namespace fdsm::launch
