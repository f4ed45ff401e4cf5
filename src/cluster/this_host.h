// Which of a cluster's hosts we are on.
#pragma once

#include "config/config.h"

namespace fdsm::launch {

/// One of this machine's nodes. A `name` from the user decides, with or without `suffix`. Otherwise the
/// machine's own name does, and failing that its addresses.
[[nodiscard]] Result<NodeId> this_host(const ClusterConfig& config, const ClusterFolder& folder,
                                       const std::string& name, const std::string& suffix);

}  // namespace fdsm::launch
