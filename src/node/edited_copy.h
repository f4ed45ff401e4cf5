// A copy of a cluster's folder has the original's id, key and `move`. If addresses are then edited, a node
// that keeps its own would take the original's nodes for its peers, wherever those have kept theirs too.
#pragma once

#include "config/config.h"

namespace fdsm {

/// Refuses such a node. Otherwise notes where it starts, and with which hosts.
[[nodiscard]] Result<> check_is_no_edited_copy(const ClusterFolder& folder, const ClusterConfig& config,
                                               NodeId node);

}  // namespace fdsm
