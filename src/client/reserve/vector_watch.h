// Tells when a protected std::vector has been swapped with another. That frees nothing.
#pragma once

#include <array>

#include "client/reserve/freed_memory.h"

namespace fdsm {

class VectorWatch {
 public:
  /// The object may go before the watch does, if its elements are moved into another.
  explicit VectorWatch(const void* vector);

  /// Whether it had those elements at first, and now has as many others, while a vector beside it has those.
  [[nodiscard]] bool has_exchanged(std::span<const std::byte> elements) const;
  [[nodiscard]] bool has_lost_them() const { return read().begin != first_.begin; }

 private:
  /// A vector's first two words.
  struct Bounds {
    std::uintptr_t begin = 0;
    std::uintptr_t end = 0;
  };

  /// The words to both sides of it.
  using Surroundings = std::array<std::uintptr_t, 256>;

  [[nodiscard]] Bounds read() const;
  [[nodiscard]] Surroundings look_around() const;

  const void* vector_;
  FreeWatch watch_;
  Bounds first_;
  Surroundings first_surroundings_;
};

}  // namespace fdsm
