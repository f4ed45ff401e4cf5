// A drained node gives up its seats, until it is told otherwise or starts again.
#pragma once

#include "launch/processes/supervisor.h"

namespace fdsm::launch {

/// Returns those that have heard. The `patience` is as in reports_from().
job::NodeSet set_drained(const Site& site, const job::NodeSet& nodes, bool drained,
                         std::optional<Duration> patience = {});

/// Keeps this host's nodes as the job record has them. So a new run ends an earlier drain.
class DrainedNodes {
 public:
  DrainedNodes(const Site& site, const job::NodeSet& adopted) : site_(site), told_(adopted) {}

  /// Call it with each new record or situation.
  void follow(const job::JobRecord& record, const Situation& situation);

 private:
  const Site& site_;
  job::NodeSet told_;  ///< They may take themselves for drained.
};

}  // namespace fdsm::launch
