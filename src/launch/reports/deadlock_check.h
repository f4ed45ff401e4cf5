// Whether every rank of a job waits in a call that only another process can end.
#pragma once

#include <map>

#include "cluster/site.h"
#include "launch/reports/narrator.h"
#include "transport/report.h"

namespace fdsm::launch {

/// From those of the nodes that answer within `patience`, or by default a third of a lease.
[[nodiscard]] std::map<NodeId, NodeReport> reports_from(const Site& site, const std::vector<NodeId>& nodes,
                                                        Question question = {},
                                                        std::optional<Duration> patience = {});

class DeadlockCheck {
 public:
  DeadlockCheck(const Site& site, std::uint32_t ranks) : site_(site), ranks_(ranks) {}

  /// Finds an obstacle if all ranks are in the same calls as at the last look.
  [[nodiscard]] Obstacle look();
  void reset() { waits_.clear(); }

 private:
  using Waits = std::map<std::uint32_t, RankWait>;
  /// Empty unless every rank on those nodes waits.
  [[nodiscard]] std::optional<Waits> waits_on(const std::vector<NodeId>& nodes) const;

  const Site& site_;
  std::uint32_t ranks_;
  Waits waits_;
};

}  // namespace fdsm::launch
