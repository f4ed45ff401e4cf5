// Which node each rank uses. It follows from the job record, so every launcher and rank finds the same.
#pragma once

#include "record/record.h"

namespace fdsm::job {

/// Each rank has a home among the record's first `homes` nodes. If that is not usable, it goes to the usable
/// node with the fewest ranks, so spares are taken first. Among those it goes to the machine with the fewest
/// extra ranks, since the slowest machine sets the pace, and then as near to its home as it can. Empty if no
/// node is usable.
///
/// With JobRecord::sockets, the ranks of each machine have their homes on so many of its nodes. The ranks of
/// one home move together, and stay on their machine if it has a usable node.
[[nodiscard]] std::vector<NodeId> place_ranks(const JobRecord& record, const NodeSet& usable);

/// For the record's current attempt.
[[nodiscard]] inline std::vector<NodeId> placement(const JobRecord& record) {
  return place_ranks(record, record.placed);
}

/// From how many nodes each machine has, in order. If there are too many different counts, the last machines
/// are taken for as large as the largest of them, which still keeps extra ranks apart.
[[nodiscard]] HostRuns host_runs_of(std::span<const std::size_t> slots);

/// Those nodes, and the others of their machines.
[[nodiscard]] NodeSet whole_hosts(const JobRecord& record, const NodeSet& nodes);

/// The most ranks that share one node.
[[nodiscard]] std::uint32_t crowding(std::span<const NodeId> placement);

/// Those of `nodes` that an attempt would use. See JobRecord::drained and `slow`.
[[nodiscard]] NodeSet preferred(const JobRecord& record, const NodeSet& nodes);
/// Whether starting again would relieve nodes that have several ranks.
[[nodiscard]] bool could_spread(const JobRecord& record, const NodeSet& nodes);
[[nodiscard]] bool has_ranks_on(const JobRecord& record, const NodeSet& nodes);

[[nodiscard]] std::vector<NodeId> members(const NodeSet& set);
[[nodiscard]] NodeSet set_of(std::span<const NodeId> nodes);
/// The nodes at which a range of the set begins, and those that follow one.
[[nodiscard]] inline NodeSet edges_of(const NodeSet& set) { return set ^ (set << 1); }

}  // namespace fdsm::job
