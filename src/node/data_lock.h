// Keeps two hosts from opening one node's data, on a network file system whose locks may not reach other
// hosts. It rests on link() and on the holder's port, and on no clock. See
// journal/bugs/launching/two-allocations-move-one-folder.md.
#pragma once

#include <memory>

#include "config/config.h"

namespace fdsm {

class DataLock {
 public:
  /// The node must listen on its port already, and for as long as it has the lock. Null where the file
  /// system's own locks suffice. Fails unless the last holder has let go, or is known to have ended. May take
  /// 2 s.
  [[nodiscard]] static Result<std::unique_ptr<DataLock>> take(const ClusterFolder& folder,
                                                              const ClusterConfig& config, NodeId node,
                                                              const ClusterKey& key);
  explicit DataLock(std::filesystem::path entry) : entry_(std::move(entry)) {}
  ~DataLock();
  DataLock(const DataLock&) = delete;
  DataLock& operator=(const DataLock&) = delete;

 private:
  std::filesystem::path entry_;
};

}  // namespace fdsm
