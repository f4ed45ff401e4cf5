// Finds the end of a log after a crash, and tells a torn tail from damage.
#pragma once

#include <array>
#include <vector>

#include "storage/frame.h"

namespace fdsm::storage {

class Outline;

/// The start of an entry: enough to tell what it is without reading it again.
using EntryHead = std::array<std::byte, 32>;

struct ScannedPiece {
  PieceHeader header;
  std::uint64_t position = 0;
  EntryHead head{};
};

struct ScannedSegment {
  bool in_use = false;
  std::uint32_t allocated = 0;  ///< Bytes from its start that have space on the disk.
  std::uint64_t last_sequence = 0;
  std::uint64_t last_checksum = 0;
  bool rebuilt = false;  ///< In use, and its pieces are those that the outline makes of it.
  bool unread = false;   ///< It may be damaged, or if it is free, hold orphans.
};

struct Scan {
  std::uint64_t last_sequence = 0;
  std::vector<ScannedSegment> segments;
  /// Of the segments in use. A piece that compaction has moved may be here twice.
  std::vector<ScannedPiece> pieces;
  /// Positions of whole frames beyond the end, which a crash let through while it lost an earlier one.
  std::vector<std::uint64_t> orphans;
};

struct FramesEnd {
  std::size_t offset = 0;
  std::uint64_t checksum = 0;  ///< The last frame's.
};

/// How far a start would get in those bytes, which were read at `start`.
[[nodiscard]] FramesEnd end_of_frames(std::span<const std::byte> segment, std::uint64_t start,
                                      std::uint64_t salt);

/// The positions of the whole frames there whose number is at least `sequence`.
[[nodiscard]] std::vector<std::uint64_t> frames_from(std::uint64_t sequence,
                                                     std::span<const std::byte> segment, std::uint64_t start,
                                                     std::uint64_t salt);

/// What the witness and the ring say of a log.
struct Known {
  std::uint64_t durable = 0;  ///< The frames up to this one were synced.
  bool has_ring = false;
};

/// Reads and checks the whole log. Throws Damage if anything is missing that was ever synced, as far as the
/// log's own frames and what is `known` can tell. Given an `outline`, it takes broken frames as that rebuilds
/// them. It changes nothing.
[[nodiscard]] Scan scan_log(Device& device, const Geometry& geometry, Known known,
                            Outline* outline = nullptr);
/// The same, but it reads only the segments that may have been written since the frame that is `known`, and
/// takes the outline's word for the others.
[[nodiscard]] Scan skim_log(Device& device, const Geometry& geometry, Known known, Outline& outline);

}  // namespace fdsm::storage
