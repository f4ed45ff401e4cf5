// Asks nodes about themselves, on any machine, through the port and key that they use for each other.
#pragma once

#include <functional>

#include "config/config.h"
#include "transport/report.h"

namespace fdsm {

/// Asks the nodes at once, and returns a result for every host within `patience`. Lost ones are not asked,
/// nor those that `chosen` rejects.
[[nodiscard]] Result<std::vector<Result<NodeReport>>> observe(
    const ClusterConfig& config, const ClusterKey& key, Question question, Duration patience,
    const std::function<bool(NodeId)>& chosen = [](NodeId) { return true; });

}  // namespace fdsm
