// What call::ReadPinned gives for a page of programs' locks: those that a restore would not simply free.
#pragma once

#include <array>

#include "core/types.h"

namespace fdsm {

struct MarkedLocks {
  struct Lock {
    std::uint32_t id = 0;
    /// Its next holder is told of a death, unless the checkpoint's Rewind::changes are fewer than these.
    std::uint32_t from_changes = 0;
  };

  std::uint64_t count = 0;
  std::array<Lock, page_size / sizeof(Lock) - 1> locks{};
};
static_assert(sizeof(MarkedLocks) == page_size);

}  // namespace fdsm
