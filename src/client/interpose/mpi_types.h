// Where the bytes of MPI's datatypes lie.
#pragma once

#include "client/interpose/mpi_library.h"

namespace fdsm {

inline std::uintptr_t as_word(std::int64_t number) { return static_cast<std::uintptr_t>(number); }

/// Of one element of a datatype, in bytes.
struct TypeShape {
  std::int64_t size = 0;
  std::int64_t stride = 0;
  std::int64_t first = 0;
  std::int64_t span = 0;

  TypeShape(const MpiLibrary& mpi, std::uintptr_t type);

  [[nodiscard]] bool has_gaps(std::int64_t count) const {
    return size != span || (count != 1 && stride != size);
  }
  /// Where so many elements begin and end, from the first one's address.
  [[nodiscard]] std::int64_t low(std::int64_t count) const {
    return first + std::min<std::int64_t>((count - 1) * stride, 0);
  }
  [[nodiscard]] std::int64_t high(std::int64_t count) const {
    return first + span + std::max<std::int64_t>((count - 1) * stride, 0);
  }
};

[[nodiscard]] bool is_predefined(const MpiLibrary& mpi, std::uintptr_t type);

/// False only if no byte of those elements lies in the block. Their span may still cover it.
[[nodiscard]] bool may_touch_block(const MpiLibrary& mpi, std::uintptr_t address, std::int64_t count,
                                   std::uintptr_t type);

}  // namespace fdsm
