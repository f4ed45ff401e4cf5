// Deciding whether hosts with blank disks form a new cluster. Formatting a host of a cluster that exists
// would pass off zeros as its pages, so it takes every host's word.
#pragma once

#include "config/config.h"

namespace fdsm::launch {

struct Verdict {
  /// Then format. Otherwise some node is running: start unformatted, and catch up from the others.
  bool all_blank = false;
  /// The new cluster's id, or the running one's.
  std::uint64_t cluster = 0;
};

/// For a founder that is blank. The first host collects the reports, on the port below its first node's.
[[nodiscard]] Result<Verdict> report_blank(const ClusterConfig& config, NodeId self, const ClusterKey& key,
                                           Duration patience);

}  // namespace fdsm::launch
