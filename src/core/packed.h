// A version in the form in which it goes to its keepers and lies on their disks.
#pragma once

#include <span>

#include "core/types.h"

namespace fdsm {

/// docs/storage-format.md describes each.
enum class Packing : std::uint8_t { plain, lz4, residues };

/// Room for packed pages, not cleared.
[[nodiscard]] inline std::shared_ptr<std::byte> make_slab(std::size_t size) {
  const auto slab = std::make_shared_for_overwrite<std::byte[]>(size);  // NOLINT(*-avoid-c-arrays)
  return {slab, slab.get()};
}

}  // namespace fdsm
