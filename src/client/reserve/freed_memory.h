// Tells when the program frees memory that it has protected. It need not know that it does: gfortran moves an
// allocatable in `u = cshift(w, 1)`, and a vector moves as it grows.
#pragma once

#include <cstdint>
#include <span>

namespace fdsm {

/// Sees `free`, `realloc` and `delete` in the objects that are loaded by the time that it is made.
class FreeWatch {
 public:
  explicit FreeWatch(std::span<const std::byte> memory);
  ~FreeWatch();
  FreeWatch(const FreeWatch&) = delete;
  FreeWatch& operator=(const FreeWatch&) = delete;

  [[nodiscard]] bool freed() const;

 private:
  std::uintptr_t start_;
  bool freed_ = false;
};

}  // namespace fdsm
