// Before the first write after formatting or a move, stewards get a moment to spread their keepers.
#pragma once

#include "client/connection/connection.h"
#include "system/clock.h"

namespace fdsm::launch {

/// A cluster with much data takes longer, and serves meanwhile.
[[nodiscard]] inline Time spreading_deadline(Duration patience) {
  return boot_time() + std::min<Duration>(patience / 2, std::chrono::seconds{30});
}

/// Some of those shards have keepers that fail together, and are moving them apart.
[[nodiscard]] inline bool keepers_are_spreading(Connection& connection, call::Survey share, Timeout timeout) {
  const Answer answer = connection.call(share, timeout);
  const auto* health = std::get_if<Health>(&answer.report);
  return health != nullptr && health->crowded != 0;
}

}  // namespace fdsm::launch
