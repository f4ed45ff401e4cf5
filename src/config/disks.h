// What a node's saved pages really lie on, and so what would take them away.
#pragma once

#include "config/config.h"

namespace fdsm {

struct Backing {
  enum class Kind : std::uint8_t { local_disk, memory, network };
  Kind kind = Kind::local_disk;
  /// What must not fail: a network file system's server, or else this machine. Nodes that have the same one
  /// lose their copies together, whatever the host list says.
  std::string holder;
};

/// Of the nearest folder on that path that exists.
[[nodiscard]] Backing backing_of(const std::filesystem::path& path);
/// With memory durability that is the node's own memory, wherever its folder is.
[[nodiscard]] Backing backing_of(const ClusterFolder& folder, const ClusterConfig& config, NodeId node);

/// False for a network file system, unless its kind and mount options show that they do.
[[nodiscard]] bool locks_reach_all_hosts(const std::filesystem::path& path);
/// On that network file system, no host finds a name in its cache after another has removed it.
[[nodiscard]] bool names_reach_all_hosts_at_once(const std::filesystem::path& path);

/// Refuses to begin a data folder with disk durability in memory. One that holds data already is let be, and
/// so is one that was mounted for just that node, as a test of a full disk does.
[[nodiscard]] Result<> check_durable(const ClusterFolder& folder, const ClusterConfig& config, NodeId node);

}  // namespace fdsm
