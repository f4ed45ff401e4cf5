#include "packing/residues.h"

#include <bit>
#include <cstring>

#include "packing/wide_residues.h"

namespace fdsm {
namespace {

using Word = std::uint64_t;

constexpr std::size_t words = page_size / sizeof(Word);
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

unsigned length_of(Word residue) { return static_cast<unsigned>(std::bit_width(residue) + 7) / 8; }

bool starts_smoothly(const PageBytes& page) {
  std::size_t size = trial_words / 2;
  Line line;
  for (std::size_t index = 0; index < trial_words; ++index) {
    const Word word = load(&page[index * sizeof(Word)]);
    if (word == 0) continue;
    size += length_of(fold(word - line.guess()));
    line.pass(word);
  }
  return size < trial_words * sizeof(Word);
}

std::size_t pack_words(const PageBytes& page, std::byte* const packed) {
  std::byte* next = packed + residue_lengths_size;
  Line line;
  const auto put = [&](std::size_t index) -> unsigned {
    const Word word = load(&page[index * sizeof(Word)]);
    if (word == 0) return zero_word;
    const Word residue = fold(word - line.guess());
    std::memcpy(next, &residue, sizeof residue);
    next += length_of(residue);
    line.pass(word);
    return length_of(residue);
  };
  for (std::size_t index = 0; index < words; index += 2) {
    const unsigned low = put(index);
    packed[index / 2] = static_cast<std::byte>(low | put(index + 1) << 4);
  }
  return static_cast<std::size_t>(next - packed);
}

std::size_t unpack_words(const std::byte* const packed, PageBytes& page) {
  std::size_t next = residue_lengths_size;
  Line line;
  for (std::size_t index = 0; index < words; ++index) {
    const unsigned length = std::to_integer<unsigned>(packed[index / 2]) >> (index % 2 * 4) & 15U;
    Word word = 0;
    if (length != zero_word) {
      if (length > sizeof(Word)) return 0;
      const Word mask = length == 0 ? 0 : ~Word{0} >> (64 - 8 * length);
      word = line.guess() + unfold(load(packed + next) & mask);
      next += length;
      line.pass(word);
    }
    std::memcpy(&page[index * sizeof(Word)], &word, sizeof word);
  }
  return next;
}

}  // namespace

const ResidueCoder& portable_residue_coder() {
  static constexpr ResidueCoder coder{pack_words, unpack_words};
  return coder;
}

const ResidueCoder& fastest_residue_coder() {
  const ResidueCoder* const wide = wide_residue_coder();
  return wide != nullptr ? *wide : portable_residue_coder();
}

std::size_t pack_residues(const PageBytes& page, std::span<std::byte, residues_room> out,
                          const ResidueCoder& coder) {
  return starts_smoothly(page) ? coder.pack(page, out.data()) : residues_room;
}

bool unpack_residues(std::span<const std::byte> packed, PageBytes& page, const ResidueCoder& coder) {
  if (packed.size() < residue_lengths_size || packed.size() > page_size) return false;
  // Whole words can then be read, whatever the lengths claim.
  std::array<std::byte, residues_room> padded{};
  std::memcpy(padded.data(), packed.data(), packed.size());
  return coder.unpack(padded.data(), page) == packed.size();
}

}  // namespace fdsm
