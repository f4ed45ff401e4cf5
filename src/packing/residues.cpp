#include "packing/residues.h"

#include <bit>
#include <cstring>

namespace fdsm {
namespace {

using Word = std::uint64_t;

constexpr std::size_t words = page_size / sizeof(Word);
/// In place of a length. Masked cells are zeros, and the guess goes on from the words before them.
constexpr unsigned zero_word = 15;
/// A page is given up if this many words at its start gain nothing.
constexpr std::size_t trial_words = 32;

Word load(const std::byte* at) {
  Word word = 0;
  std::memcpy(&word, at, sizeof word);
  return word;
}

/// A straight line through the last two words. Doubles of one sign and exponent lie on it as integers too.
struct Line {
  Word last = 0;
  Word slope = 0;

  [[nodiscard]] Word guess() const { return last + slope; }
  void pass(Word word) {
    slope = word - last;
    last = word;
  }
};

// The sign goes to the lowest bit, so that small errors of either sign have no top bytes.
Word fold(Word error) { return error << 1 ^ (0 - (error >> 63)); }
Word unfold(Word folded) { return folded >> 1 ^ (0 - (folded & 1)); }

}  // namespace

std::size_t pack_residues(const PageBytes& page, std::span<std::byte, residues_room> out) {
  std::byte* next = out.data() + residue_lengths_size;
  Line line;
  const auto put = [&](std::size_t index) -> unsigned {
    const Word word = load(&page[index * sizeof(Word)]);
    if (word == 0) return zero_word;
    const Word residue = fold(word - line.guess());
    const auto length = static_cast<unsigned>(std::bit_width(residue) + 7) / 8;
    std::memcpy(next, &residue, sizeof residue);
    next += length;
    line.pass(word);
    return length;
  };
  const auto put_all = [&](std::size_t first, std::size_t end) {
    for (std::size_t index = first; index < end; index += 2) {
      const unsigned low = put(index);
      out[index / 2] = static_cast<std::byte>(low | put(index + 1) << 4);
    }
    return static_cast<std::size_t>(next - out.data());
  };
  if (put_all(0, trial_words) - residue_lengths_size + trial_words / 2 >= trial_words * sizeof(Word))
    return residues_room;
  return put_all(trial_words, words);
}

bool unpack_residues(std::span<const std::byte> packed, PageBytes& page) {
  if (packed.size() < residue_lengths_size || packed.size() > page_size) return false;
  // Whole words can then be read, whatever the lengths claim.
  std::array<std::byte, residues_room> padded{};
  std::memcpy(padded.data(), packed.data(), packed.size());
  std::size_t next = residue_lengths_size;
  Line line;
  for (std::size_t index = 0; index < words; ++index) {
    const unsigned length = std::to_integer<unsigned>(padded[index / 2]) >> (index % 2 * 4) & 15U;
    Word word = 0;
    if (length != zero_word) {
      if (length > sizeof(Word)) return false;
      const Word mask = length == 0 ? 0 : ~Word{0} >> (64 - 8 * length);
      word = line.guess() + unfold(load(&padded[next]) & mask);
      next += length;
      line.pass(word);
    }
    std::memcpy(&page[index * sizeof(Word)], &word, sizeof word);
  }
  return next == packed.size();
}

}  // namespace fdsm
