// A node treats the handles of one process as one. But a process may map the block through one node, and sync
// or lock through another of the same machine. The library ties those together.
#pragma once

#include "client/caller.h"

namespace fdsm {

/// Each handle has one. Failures are in last_error().
class Sibling {
 public:
  explicit Sibling(NodeLink& link);
  Sibling(const Sibling&) = delete;
  Sibling& operator=(const Sibling&) = delete;
  ~Sibling();

  /// Before a call that saves the process's stores, in case another node has them.
  [[nodiscard]] Outcome save_stores(Timeout timeout) const;
  /// The guard follows this handle's deadline too, for as long as it has a lock.
  [[nodiscard]] Outcome lock(Caller& caller, LockName name);
  [[nodiscard]] Outcome unlock(Caller& caller, LockName name);

  /// The process maps the block through this link from now on, or with null no longer.
  static void set_mapper(NodeLink* link);
  /// For the guard's thread. Ends the process if it has lost a lock.
  [[nodiscard]] static Time deadline_of_mapping(const NodeLink& link);

 private:
  /// It leads to the mapping's cluster, by another node.
  [[nodiscard]] bool apart() const;

  NodeLink& link_;
  std::size_t node_;
  std::size_t cluster_;
  std::atomic<int> locks_{0};  ///< Held or asked for. A restore can leave it too high.
  Sibling* next_ = nullptr;
};

}  // namespace fdsm
