#pragma once

#include <cstddef>
#include <cstdint>

namespace fdsm {

/// The memory that the node's thread allocates. It touches a few bytes each of many scattered records, and
/// with small pages most of those miss the TLB, which is costly in a virtual machine. An idle node keeps to
/// small pages, because it would waste most of a huge one.
class Heap {
 public:
  /// On the node's thread, before it allocates what it will use.
  Heap();
  /// A few times a second, with the node's count of turns.
  void tend(std::uint64_t turns);

 private:
  std::byte* small_pages_ = nullptr;  ///< Where the heap starts, until it has huge ones.
  std::uint64_t turns_ = 0;
};

}  // namespace fdsm
