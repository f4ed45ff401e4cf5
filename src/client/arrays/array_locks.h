// The control locks that openings of tiles take.
#pragma once

#include "arrays/array.h"
#include "client/connection/caller.h"

namespace fdsm {

/// Lets go of its locks when it is destroyed, without waiting. Whatever is written under them must have ended
/// by then.
class ArrayLocks {
 public:
  explicit ArrayLocks(NodeLink& link) : link_(link) {}
  ArrayLocks(const ArrayLocks&) = delete;
  ArrayLocks& operator=(const ArrayLocks&) = delete;
  ~ArrayLocks();

  /// No other job or process opens a tile.
  [[nodiscard]] arrays::Checked<void> keep_out_openings();
  /// Waits for those control locks at once, but no longer than `patience`. Returns the ids that it got.
  [[nodiscard]] std::vector<std::uint32_t> try_each(std::span<const std::uint32_t> ids, Timeout patience);

  /// Waits for one, which is the caller's to let go of.
  [[nodiscard]] static arrays::Checked<void> take(NodeLink& link, std::uint32_t id);

 private:
  NodeLink& link_;
  std::vector<std::uint32_t> held_;
};

}  // namespace fdsm
