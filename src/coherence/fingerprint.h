// Tells whether a writable page was written, without keeping a copy of it. A page that keeps its fingerprint
// is not saved, so two that share one would cost an acknowledged write.
#pragma once

#include <random>

#include "core/types.h"

namespace fdsm {

/// Zero for a page of zeros. It means nothing to another node.
struct Fingerprint {
  std::uint64_t low = 0;
  std::uint64_t high = 0;
  bool operator==(const Fingerprint&) const = default;
};

/// One pass of XXH3, whatever its width, misses one in 2^32 of some ordinary changes, such as an amount moved
/// between two counters. So there are two, and their keys are random so that no data can be made to suit
/// them.
class Fingerprinter {
 public:
  explicit Fingerprinter(std::mt19937_64 random);

  [[nodiscard]] Fingerprint operator()(const PageBytes& bytes) const;
  [[nodiscard]] Fingerprint operator()(const SharedBytes& bytes) const {
    return bytes ? (*this)(*bytes) : Fingerprint{};
  }

 private:
  using Key = std::array<std::uint64_t, 24>;
  std::array<Key, 2> keys_{};
};

}  // namespace fdsm
