// Running under `ulimit -v` and `ulimit -s`.
#pragma once

#include "config/config.h"

namespace fdsm::launch {

/// Refuses a limit under which the launcher, a node or a rank could not map what it needs. Call it before any
/// thread is started.
[[nodiscard]] Result<> check_address_space(const ClusterConfig& config, std::uint32_t ranks);

/// How many nodes this process may visit at a time. Each connection takes address space.
[[nodiscard]] std::size_t connections_at_once();

}  // namespace fdsm::launch
