#include "storage/frame.h"

#include "core/hashing.h"

namespace fdsm::storage {
namespace {

std::uint64_t checksum(std::span<const std::byte> bytes, std::uint64_t seed) {
  const auto covered = bytes.subspan(sizeof(std::uint64_t));
  return XXH3_64bits_withSeed(covered.data(), covered.size(), seed);
}

}  // namespace

std::uint64_t stamp_checksum(std::span<std::byte> bytes, std::uint64_t seed) {
  const std::uint64_t sum = checksum(bytes, seed);
  std::memcpy(bytes.data(), &sum, sizeof sum);
  return sum;
}

bool checksum_holds(std::span<const std::byte> bytes, std::uint64_t seed) {
  const std::uint64_t sum = checksum(bytes, seed);
  return std::memcmp(bytes.data(), &sum, sizeof sum) == 0;
}

std::optional<ParsedFrame> parse_frame(std::span<const std::byte> bytes, std::uint64_t position,
                                       std::uint64_t salt) {
  FrameHeader header;
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.position != position || header.durable >= header.sequence || header.length() > bytes.size() ||
      !checksum_holds(bytes.first(header.length()), salt)) {
    return std::nullopt;
  }
  return split_frame(bytes);
}

ParsedFrame split_frame(std::span<const std::byte> bytes) {
  const auto header = header_of<FrameHeader>(bytes);
  return {header, bytes.subspan(sizeof header, header.map_bytes),
          bytes.subspan(sizeof header + header.map_bytes, header.piece_bytes)};
}

Piece parse_piece(std::span<const std::byte> bytes) {
  PieceHeader header;
  if (bytes.size() < sizeof header) throw Damage("a piece of the log is cut short");
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.size > bytes.size() - sizeof header || header.index >= header.count) {
    throw Damage("a piece of the log has an impossible header");
  }
  return {header, bytes.subspan(sizeof header, header.size)};
}

}  // namespace fdsm::storage
