#include "storage/repair.h"

#include <algorithm>

namespace fdsm::storage {
namespace {

/// About a second of hashing. Single bits may take five times that, which is enough for the longest piece.
constexpr std::uint64_t most_work = std::uint64_t{8} << 30;

/// Zero if it does not fit.
std::size_t piece_length(std::span<const std::byte> bytes) {
  if (bytes.size() < sizeof(PieceHeader)) return 0;
  const std::size_t length = sizeof(PieceHeader) + header_of<PieceHeader>(bytes).size;
  return length <= bytes.size() ? length : 0;
}

/// It stops at one that it cannot correct, which may only mean that the frame's header is wrong.
void correct_pieces(std::span<std::byte> rest, std::uint64_t salt) {
  const auto sound = [&] {
    const std::size_t length = piece_length(rest);
    return length != 0 && checksum_holds(rest.first(length), salt);
  };
  while (rest.size() >= sizeof(PieceHeader)) {
    if (!sound() && !correct_one_byte(rest.first(sizeof(PieceHeader)), block_size, sound) &&
        !correct_one_byte(rest.first(piece_length(rest)), piece_length(rest), sound)) {
      return;
    }
    rest = rest.subspan(piece_length(rest));
  }
}

bool correct_frame(std::span<std::byte> bytes, std::uint64_t position, std::uint64_t salt) {
  const auto sound = [&] { return parse_frame(bytes, position, salt).has_value(); };
  const auto header = header_of<FrameHeader>(bytes);
  const bool fits = header.length() <= bytes.size();
  if (fits) correct_pieces(bytes.subspan(sizeof header + header.map_bytes, header.piece_bytes), salt);
  return sound() || correct_one_byte(bytes.first(sizeof header), block_size, sound) ||
         (fits && correct_one_byte(bytes.subspan(sizeof header, header.map_bytes), header.length(), sound));
}

/// Otherwise the segment's frames have just ended.
bool seems_a_frame(std::span<const std::byte> bytes, std::uint64_t position) {
  const auto header = header_of<FrameHeader>(bytes);
  const std::uint64_t difference = header.position ^ position;
  const auto wrong = std::as_bytes(std::span(&difference, 1));
  return header.checksum != 0 && std::ranges::count(wrong, std::byte{0}) >= std::ssize(wrong) - 1;
}

}  // namespace

bool correct_one_byte(std::span<std::byte> suspects, std::size_t cost, const std::function<bool()>& sound) {
  const std::uint64_t work = std::uint64_t{suspects.size()} * cost;
  for (const bool single : {true, false}) {
    if (single ? 8 * work > 5 * most_work : 255 * work > most_work) break;
    for (unsigned bits = 1; bits < 256; ++bits) {
      if (std::has_single_bit(bits) != single) continue;
      for (std::byte& byte : suspects) {
        byte ^= static_cast<std::byte>(bits);
        if (sound()) return true;
        byte ^= static_cast<std::byte>(bits);
      }
    }
  }
  return false;
}

Corrected correct_segment(Device& device, const Geometry& geometry, std::uint32_t segment) {
  Corrected corrected;
  const std::uint64_t start = geometry.start_of(segment);
  AlignedBuffer buffer(geometry.segment_size);
  device.read_patiently(start, buffer.bytes());
  for (std::size_t offset = 0; offset < geometry.segment_size;) {
    const auto bytes = buffer.bytes().subspan(offset);
    const bool sound = parse_frame(bytes, start + offset, geometry.salt).has_value();
    if (!sound && !seems_a_frame(bytes, start + offset)) break;
    corrected.failed = !sound && !correct_frame(bytes, start + offset, geometry.salt);
    if (corrected.failed) break;
    const std::size_t length = round_up(header_of<FrameHeader>(bytes).length(), block_size);
    if (!sound) {
      device.write(start + offset, bytes.first(length));
      ++corrected.frames;
    }
    offset += length;
  }
  if (corrected.frames != 0) device.sync();
  return corrected;
}

std::size_t repair_log(Device& device, const Geometry& geometry) {
  std::size_t frames = 0;
  int failures = 0;
  for (std::uint32_t segment = 0;
       geometry.start_of(segment) < device.size() && failures < most_failed_corrections; ++segment) {
    try {
      const Corrected corrected = correct_segment(device, geometry, segment);
      frames += corrected.frames;
      failures += corrected.failed ? 1 : 0;
    } catch (const Unreadable&) {
      ++failures;  // Recovery may not need those bytes, as in the ring.
    }
  }
  return frames;
}

}  // namespace fdsm::storage
