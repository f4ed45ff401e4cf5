// Keeps a rank and its node on the same cores. They take turns anyway, and waking a thread or flushing a TLB
// on another core costs more than the work between them.
#pragma once

#include <sched.h>

#include <optional>

#include "cluster/site.h"

namespace fdsm::launch {

/// The rank's share of this host's cores, if the ranks fill the host so well that the scheduler has no idle
/// cores to offer them.
[[nodiscard]] std::optional<cpu_set_t> cores_for(const Site& site, std::span<const NodeId> placement,
                                                 std::uint32_t rank);
/// Moves all of a running process's threads. Failure only costs speed.
void bind_process(int pid, const cpu_set_t& cores);

/// With more nodes here than cores, a process that wakes mostly interrupts another that is about to sleep,
/// and both lose their caches. Nodes and ranks then wait for a core instead.
[[nodiscard]] bool crowds_cores(const Site& site);

}  // namespace fdsm::launch
