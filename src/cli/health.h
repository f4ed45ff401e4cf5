#pragma once

#include "config/config.h"
#include "core/calls.h"

namespace fdsm::cli {

/// While host lists differ, shards that look whole may depend on a host that was retired elsewhere.
[[nodiscard]] inline bool is_healthy(const Health& health) {
  return health.shards != 0 && health.whole == health.shards && !health.lists_differ;
}

/// Asks this machine's nodes until the cluster is healthy or `wait` has passed, and at least once. Returns
/// the last answer.
[[nodiscard]] Result<Health> survey(const ClusterFolder& folder, const ClusterConfig& config, Duration wait);

}  // namespace fdsm::cli
