// Deciding whether hosts with blank disks form a new cluster. Formatting a host of a cluster that exists
// would pass off zeros as its pages, so it takes every host's word. No node starts until every host has been
// formatted, so hosts that are stopped on the way can begin again.
#pragma once

#include "cluster/site.h"

namespace fdsm::launch {

struct Verdict {
  enum class Kind : std::uint8_t {
    format,  ///< And then report again.
    start,   ///< Every host has been formatted.
    join,    ///< Some node is running. A host that was not formatted for it catches up from the others.
  } kind{};
  /// The new cluster's id, or the running one's.
  std::uint64_t cluster = 0;
};

/// The id of a running cluster that this host cannot find by its own host list, if there is one.
using Invitation = std::function<std::optional<std::uint64_t>()>;

/// For a founder on which no node has started. `formatted`: all its nodes are, for the site's id. The first
/// host collects the reports, on the port below its first node's.
[[nodiscard]] Result<Verdict> report_unused(const Site& site, bool formatted, const ClusterKey& key,
                                            const SiteOptions& options, const Invitation& invitation);

}  // namespace fdsm::launch
