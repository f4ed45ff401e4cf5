#pragma once

#include "config/config.h"
#include "core/calls.h"

namespace fdsm::cli {

/// Asks this machine's nodes until the cluster is healthy or `wait` has passed, and at least once. Returns
/// the last answer.
[[nodiscard]] Result<Health> survey(const ClusterFolder& folder, const ClusterConfig& config, Duration wait);

}  // namespace fdsm::cli
