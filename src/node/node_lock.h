#pragma once

#include "config/config.h"
#include "system/fd.h"

namespace fdsm {

/// The right to run a node from its folder: a lock on its pid file, which the kernel frees when the process
/// dies.
class NodeLock {
 public:
  [[nodiscard]] static Result<NodeLock> take(const ClusterFolder& folder, NodeId node);
  NodeLock(NodeLock&&) = default;
  NodeLock& operator=(NodeLock&&) = delete;
  /// Removes the pid file, so that nobody signals a stranger who later has the same pid.
  ~NodeLock();

  /// For a node that starts again, which must not pass for stopped meanwhile. No other thread may be running.
  void keep_through_exec();

  /// The last holder was killed. The kernel frees its ports only after its lock.
  [[nodiscard]] bool follows_a_crash() const { return follows_a_crash_; }
  /// For system/pid_file.h.
  [[nodiscard]] int file() const { return file_.get(); }

 private:
  NodeLock(const ClusterFolder& folder, std::filesystem::path path, Fd file, bool follows_a_crash);

  std::filesystem::path path_;
  Fd file_;
  Fd root_;
  bool follows_a_crash_;
};

}  // namespace fdsm
