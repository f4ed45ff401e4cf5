// Nodes that have moved to other hosts without their data, until the cluster is healthy again. Each is as
// good as a lost disk meanwhile, in later allocations too, so notes list them. See Replacement.
#pragma once

#include <map>

#include "client/connection/connection.h"
#include "config/config.h"

namespace fdsm::launch {

/// For each node, the host that last had all its data.
using Origins = std::map<NodeId, std::string>;

/// Tells commands that know only the cluster's folder where those notes are, if there are any.
void point_to_notes(const ClusterFolder& folder, const ClusterConfig& config,
                    const std::filesystem::path& notes);
/// Empty if none has.
[[nodiscard]] std::filesystem::path notes_pointed_to(const ClusterFolder& folder);

/// Of the move that led to one description.
class Succession {
 public:
  /// With an empty path, no node is ever behind.
  Succession(const std::filesystem::path& notes, const ClusterConfig& config);

  /// Before any host takes that description.
  [[nodiscard]] Result<> begin(const Origins& behind, const Origins& held) const;
  [[nodiscard]] Origins behind() const;
  /// Those whose origin keeps their data, and gets them back if it is listed. No program has run without it.
  [[nodiscard]] Origins held() const;
  [[nodiscard]] const std::filesystem::path& note() const { return behind_; }

  /// Programs are about to run, so what is held gets out of date.
  void release_origins() const;
  void end() const;
  /// Ends it if the cluster is healthy. False while it lasts.
  [[nodiscard]] bool has_ended(Connection& connection, Timeout timeout) const;

 private:
  std::filesystem::path behind_;
  std::filesystem::path held_;
};

}  // namespace fdsm::launch
