// The log's bytes: a segment is a run of frames, and a frame holds pieces of entries.
#pragma once

#include <bit>
#include <cstring>
#include <optional>

#include "storage/device.h"

namespace fdsm::storage {

static_assert(std::endian::native == std::endian::little, "stored numbers are little-endian");

struct Geometry {
  /// Seeds every frame's checksum, so that neither a page's contents nor another log can pass for a frame.
  std::uint64_t salt = 0;
  std::uint32_t segment_size = 1U << 20;

  /// Longer entries are cut up, so that at most this much is wasted at the end of a segment.
  [[nodiscard]] constexpr std::uint32_t longest_piece() const { return segment_size / 16; }
  [[nodiscard]] constexpr std::uint64_t start_of(std::uint32_t segment) const {
    return std::uint64_t{segment} * segment_size;
  }
};

/// Followed by the map, the pieces, and zeros up to the end of a block.
struct FrameHeader {
  std::uint64_t checksum = 0;
  std::uint64_t position = 0;  ///< In the file.
  std::uint64_t sequence = 0;  ///< From one, with no gaps.
  std::uint64_t durable = 0;   ///< All frames up to this one were synced before this frame was written.
  std::uint64_t digest = 0;    ///< The sum of the last checksums of the other segments in the map.
  std::uint32_t map_bytes = 0;
  std::uint32_t piece_bytes = 0;

  [[nodiscard]] std::uint64_t length() const { return sizeof(FrameHeader) + map_bytes + piece_bytes; }
};
static_assert(sizeof(FrameHeader) == 48);

/// Followed by `size` bytes of an entry. Compaction copies both unchanged.
struct PieceHeader {
  std::uint64_t checksum = 0;
  std::uint64_t entry = 0;  ///< Later entries have higher numbers.
  std::uint32_t size = 0;
  std::uint16_t index = 0;
  std::uint16_t count = 0;
};
static_assert(sizeof(PieceHeader) == 24);

struct ParsedFrame {
  FrameHeader header;
  std::span<const std::byte> map;  ///< One bit for each segment in use.
  std::span<const std::byte> pieces;
};

struct Piece {
  PieceHeader header;
  std::span<const std::byte> payload;
};

/// Unchecked.
template <class Header>
[[nodiscard]] Header header_of(std::span<const std::byte> bytes) {
  Header header;
  std::memcpy(&header, bytes.data(), sizeof header);
  return header;
}

/// Checksums cover all of `bytes` but the first word, where they are kept.
std::uint64_t stamp_checksum(std::span<std::byte> bytes, std::uint64_t seed);
[[nodiscard]] bool checksum_holds(std::span<const std::byte> bytes, std::uint64_t seed);

/// The frame at the start of `bytes`, which were read at `position`, if there is a whole one.
[[nodiscard]] std::optional<ParsedFrame> parse_frame(std::span<const std::byte> bytes, std::uint64_t position,
                                                     std::uint64_t salt);
/// The same, unchecked.
[[nodiscard]] ParsedFrame split_frame(std::span<const std::byte> bytes);
/// The piece at the start of `bytes`, with its checksum unchecked. Throws Damage.
[[nodiscard]] Piece parse_piece(std::span<const std::byte> bytes);

}  // namespace fdsm::storage
