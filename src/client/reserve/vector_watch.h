// Tells when a protected std::vector has been swapped with another. That frees nothing.
#pragma once

#include "client/reserve/freed_memory.h"

namespace fdsm {

class VectorWatch {
 public:
  /// The object may go before the watch does, if its elements are moved into another.
  explicit VectorWatch(const void* vector);

  /// Whether it had those elements at first, and now has as many others.
  [[nodiscard]] bool has_exchanged(std::span<const std::byte> elements) const;

 private:
  /// A vector's first two words.
  struct Bounds {
    std::uintptr_t begin = 0;
    std::uintptr_t end = 0;
  };

  [[nodiscard]] Bounds read() const;

  const void* vector_;
  FreeWatch watch_;
  Bounds first_;
};

}  // namespace fdsm
