// Claiming a cluster that exists for the hosts and ports that a command has.
#pragma once

#include "cluster/site.h"

namespace fdsm::launch {

/// Null if another command has come first, and the folder must be looked at again.
[[nodiscard]] Result<std::shared_ptr<FolderClaim>> claim_as_described(const ClusterFolder& folder,
                                                                      const ClusterConfig& config);
/// The same, but it is also null after each change that the list calls for. The folder may then be blank.
[[nodiscard]] Result<std::shared_ptr<FolderClaim>> claim_for_listed_hosts(
    const ClusterFolder& folder, const std::vector<HostConfig>& listed, const ClusterKey& key,
    const SiteOptions& options);
/// The first of `nodes` that is not lost, and whose host is not in `from`.
[[nodiscard]] const HostConfig* first_missing(const std::vector<HostConfig>& nodes,
                                              const std::vector<HostConfig>& from);

}  // namespace fdsm::launch
