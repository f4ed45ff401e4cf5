// Which cores a host's ranks and nodes run on.
#pragma once

#include <map>

#include "cluster/site.h"
#include "launch/processes/topology.h"

namespace fdsm::launch {

struct Binding {
  std::vector<Cores> ranks;
  std::map<NodeId, Cores> nodes;  ///< Of those that have ranks.
};

/// Each rank gets cores of its own if there are enough, and otherwise a socket. `nodes` has the node of each
/// of this host's ranks. They take Slurm's `masks`, if there is one for each.
///
/// A node stays on its ranks' sockets, since their pages lie where it first touches them. If the host is
/// `full` and has no idle cores to offer, it stays on their very cores. They take turns anyway, and waking a
/// thread or flushing a TLB on another core costs more than the work between them.
[[nodiscard]] Binding bind_ranks(const Topology& topology, std::span<const NodeId> nodes,
                                 std::vector<Cores> masks, bool full);
struct RankCores {
  Cores cores;
  std::vector<std::string> environment;
};
/// Makes each of a host's `shares` as large as its rank's count (see job/core_counts.h), as far as the host
/// goes. A rank that needs other cores takes the least used ones, near its share first.
[[nodiscard]] std::vector<RankCores> keep_counts(const Topology& topology, std::span<const Cores> shares,
                                                 std::span<const std::size_t> counts);
/// It has the whole cluster, and nearly a rank for each node. Between machines, a bound node that polls takes
/// its core from the network's own work.
[[nodiscard]] bool is_full(const Site& site, std::size_t ranks);
/// Moves all of a running process's threads. Failure only costs speed.
void bind_process(int pid, const Cores& cores);

/// With more nodes here than cores, a process that wakes mostly interrupts another that is about to sleep,
/// and both lose their caches. Nodes and ranks then wait for a core instead.
[[nodiscard]] bool crowds_cores(const Site& site);

}  // namespace fdsm::launch
