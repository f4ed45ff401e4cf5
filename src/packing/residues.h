// Packs a page of numbers that change smoothly, as a simulation's fields do. LZ4 finds no repeats in those,
// but each word's top bytes follow from the two words before it. See journal/parcels.md.
#pragma once

#include <span>

#include "core/types.h"

namespace fdsm {

inline constexpr std::size_t residue_lengths_size = page_size / sizeof(std::uint64_t) / 2;
inline constexpr std::size_t residues_room = residue_lengths_size + page_size + sizeof(std::uint64_t);

/// Returns the length, which is over a page if the page does not lend itself to this.
[[nodiscard]] std::size_t pack_residues(const PageBytes& page, std::span<std::byte, residues_room> out);
/// Accepts any bytes, up to a page of them. False if they are no packed page.
[[nodiscard]] bool unpack_residues(std::span<const std::byte> packed, PageBytes& page);

}  // namespace fdsm
