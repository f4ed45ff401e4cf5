// The changes that launchers make to the job record. Any launcher may try any of them, and the first wins.
#pragma once

#include "config/config.h"
#include "launch/order.h"

namespace fdsm::launch {

/// Changes nothing that outlasts the run: see begin_job().
void begin_run(job::JobRecord& record, const Order& order, const ClusterConfig& config);
/// Whether the run began with as many nodes on each host as that list has.
[[nodiscard]] bool has_same_hosts(const job::JobRecord& record, const ClusterConfig& config);
/// `ended` is the nodes' Era::ended, which they may have raised by themselves.
/// `suspects` get no ranks if other nodes can take them.
void begin_attempt(job::JobRecord& record, std::uint32_t ended, const job::NodeSet& suspects = {});
/// A rank is gone through no fault of its own. The job starts again if it can, and otherwise fails.
void lose_attempt(job::JobRecord& record, const Order& order, int status, const std::string& why);

/// The host takes part, with the `usable` ones of its `nodes`. If that relieves crowded nodes, a job that
/// restores starts again.
void offer_nodes(job::JobRecord& record, NodeId host, const job::NodeSet& nodes, const job::NodeSet& usable);
void remove_host(job::JobRecord& record, const Order& order, NodeId host, const job::NodeSet& nodes,
                 int status, const std::string& why);

/// Whether starting again would relieve nodes that have several ranks.
[[nodiscard]] bool could_spread(const job::JobRecord& record, const job::NodeSet& nodes);
[[nodiscard]] bool has_ranks_on(const job::JobRecord& record, const job::NodeSet& nodes);

}  // namespace fdsm::launch
