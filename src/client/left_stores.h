// The stores of a mapping whose detach failed to save them. Its node goes on saving them, and the process's
// next call that confirms stores answers for them, on whichever handle.
#pragma once

#include "client/node_link.h"

namespace fdsm {

/// Thread-safe.
class LeftStores {
 public:
  /// While the mapping's link is still open.
  explicit LeftStores(const NodeLink& mapping);
  LeftStores(const LeftStores&) = delete;
  LeftStores& operator=(const LeftStores&) = delete;
  ~LeftStores();

  /// Waits until they are saved, and gives their node's era. `fenced` means that they may be gone. Limited by
  /// the Caller::Whole around it, which is that of `asker`.
  [[nodiscard]] tl::expected<Era, Outcome> save(NodeLink& asker) const;
  /// If so, save() does not wait.
  [[nodiscard]] bool known_lost() const { return heir_ != nullptr && !heir_.load()->usable(); }

 private:
  [[nodiscard]] tl::expected<Era, Outcome> save_through(NodeLink& link) const;

  std::filesystem::path socket_;
  NodeId node_;
  Time safe_since_;
  /// Owned. Null until the node has given one. It is kept, since the socket may be out of reach later, and
  /// the node tells of a loss only once, even to a call that has timed out.
  mutable std::atomic<NodeLink*> heir_{nullptr};
};

}  // namespace fdsm
