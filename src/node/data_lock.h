// Keeps two hosts from using one node's data, on a network file system whose locks may not reach other hosts.
// Nothing on the network proves that a holder has ended. So it holds a lease in the folder itself, and one
// who ends that lease also takes the files from under it. See
// journal/bugs/launching/two-allocations-move-one-folder.md.
#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "config/config.h"

namespace fdsm {

class DataLock {
 public:
  /// The node must listen on its port already, and for as long as it has the lock. Null where the file
  /// system's own locks suffice. To follow another host that did not let go takes ten seconds and two leases,
  /// and a copy of the data.
  [[nodiscard]] static Result<std::unique_ptr<DataLock>> take(const ClusterFolder& folder,
                                                              const ClusterConfig& config, NodeId node,
                                                              const ClusterKey& key);
  DataLock(std::filesystem::path entry, std::filesystem::path lease, std::filesystem::path data)
      : entry_(std::move(entry)), lease_(std::move(lease)), data_(std::move(data)) {}
  ~DataLock();
  DataLock(const DataLock&) = delete;
  DataLock& operator=(const DataLock&) = delete;

  /// The only path by which the node may open its data.
  [[nodiscard]] const std::filesystem::path& data() const { return data_; }
  /// Call it once the node will open no more of the data's files. Until then another host can take over only
  /// where it can take that path away.
  [[nodiscard]] Result<> begin_lease();
  /// Call it before acting on what was read or written until `time`. Blocks while the file server is late.
  [[nodiscard]] Result<> confirm(Time time) const;

 private:
  /// Zero, or why it failed.
  int renew();

  std::filesystem::path entry_;
  std::filesystem::path lease_;  ///< Its extension counts the renewals.
  std::filesystem::path data_;
  std::filesystem::path way_;  ///< A link on that path, which the next holder removes. It may be empty.
  std::uint64_t renewals_ = 0;
  std::atomic<Time> until_{};
  std::atomic<int> lost_by_ = 0;
  std::jthread renewer_;
};

}  // namespace fdsm
