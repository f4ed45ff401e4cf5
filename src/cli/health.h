#pragma once

#include "config/config.h"
#include "core/calls.h"

namespace fdsm::cli {

/// If not, shards that look whole may depend on a host that was retired elsewhere.
[[nodiscard]] inline bool host_lists_agree(const Health& health) {
  return health.oldest_edition == health.newest_edition;
}

[[nodiscard]] inline bool is_healthy(const Health& health) {
  return health.shards != 0 && health.whole == health.shards && host_lists_agree(health);
}

/// Asks this machine's nodes until the cluster is healthy or `wait` has passed, and at least once. Returns
/// the last answer.
[[nodiscard]] Result<Health> survey(const ClusterFolder& folder, const ClusterConfig& config, Duration wait);

}  // namespace fdsm::cli
