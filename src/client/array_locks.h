// The control locks that keep puts and rearrangements of arrays apart.
//
// A put takes one of several, so that puts seldom wait for each other. A rearrangement takes them all.
#pragma once

#include "arrays/array.h"
#include "client/node_link.h"

namespace fdsm {

/// Lets go of its locks when it is destroyed, without waiting.
class ArrayLocks {
 public:
  explicit ArrayLocks(NodeLink& link) : link_(link) {}
  ArrayLocks(const ArrayLocks&) = delete;
  ArrayLocks& operator=(const ArrayLocks&) = delete;
  ~ArrayLocks();

  /// No array is rearranged.
  [[nodiscard]] arrays::Checked<void> keep_cuts();
  /// No other job or process opens a tile.
  [[nodiscard]] arrays::Checked<void> keep_out_openings();
  /// Only after keep_out_openings().
  [[nodiscard]] arrays::Checked<void> keep_out_puts();
  /// Waits for those control locks at once, but no longer than `patience`. Returns the ids that it got.
  [[nodiscard]] std::vector<std::uint32_t> try_each(std::span<const std::uint32_t> ids, Timeout patience);

  /// Waits for one, which is the caller's to let go of.
  [[nodiscard]] static arrays::Checked<void> take(NodeLink& link, std::uint32_t id);

 private:
  [[nodiscard]] arrays::Checked<void> hold(std::uint32_t id);

  NodeLink& link_;
  std::vector<std::uint32_t> held_;
};

}  // namespace fdsm
