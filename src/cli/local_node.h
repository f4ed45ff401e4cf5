// Asking a cluster something through one of this machine's nodes.
#pragma once

#include "client/connection/connection.h"
#include "config/config.h"
#include "launch/story.h"

namespace fdsm::cli {

/// Attaches to a node of that folder that runs here. Each `turn` starts the search at a different one, so
/// that a node that is cut off does not have the last word.
[[nodiscard]] Result<std::unique_ptr<Connection>> attach_locally(const ClusterFolder& folder,
                                                                 const ClusterConfig& config,
                                                                 std::size_t turn = 0);

/// The same, but its calls wait for a silent host as the job's own do, and so never end an attempt.
[[nodiscard]] Result<std::unique_ptr<Connection>> attach_for_job(const ClusterFolder& folder,
                                                                 const ClusterConfig& config);

[[nodiscard]] inline std::vector<unsigned> numbers_of(const std::vector<NodeId>& nodes) {
  std::vector<unsigned> numbers(nodes.size());
  std::ranges::transform(nodes, numbers.begin(), raw<NodeId>);
  return numbers;
}

using launch::ranges_of;

}  // namespace fdsm::cli
