// Packs a page of numbers that change smoothly, as a simulation's fields do. LZ4 finds no repeats in those,
// but each word's top bytes follow from the two words before it. See journal/parcels.md.
#pragma once

#include <span>

#include "core/types.h"

namespace fdsm {

inline constexpr std::size_t residue_lengths_size = page_size / sizeof(std::uint64_t) / 2;
/// With room for a whole vector at the end.
inline constexpr std::size_t residues_room = residue_lengths_size + page_size + 64;
/// In place of a length. Masked cells are zeros, and the guess goes on from the words before them.
inline constexpr unsigned zero_word = 15;

/// Each may touch `residues_room` packed bytes, and returns how many count. Zero if a length is impossible.
struct ResidueCoder {
  std::size_t (*pack)(const PageBytes& page, std::byte* packed);
  std::size_t (*unpack)(const std::byte* packed, PageBytes& page);
};
[[nodiscard]] const ResidueCoder& portable_residue_coder();
[[nodiscard]] const ResidueCoder& fastest_residue_coder();

/// Returns the length, which is over a page if the page does not lend itself to this.
[[nodiscard]] std::size_t pack_residues(const PageBytes& page, std::span<std::byte, residues_room> out,
                                        const ResidueCoder& coder = fastest_residue_coder());
/// Accepts any bytes, up to a page of them. False if they are no packed page.
[[nodiscard]] bool unpack_residues(std::span<const std::byte> packed, PageBytes& page,
                                   const ResidueCoder& coder = fastest_residue_coder());

}  // namespace fdsm
