// A file beside the log from which a few bad blocks in a row can be worked out again, in each segment.
// Nothing rests on it: it may lag or be missing, and what it gives must pass the frames' own checksums.
#pragma once

#include <array>
#include <optional>

#include "storage/log_reader.h"

namespace fdsm::storage {

/// It passes over errors of its own file.
class Parity {
 public:
  /// So many bad blocks in a row can be worked out.
  static constexpr std::size_t stripes = 4;

  /// What the witness says too.
  struct Note {
    std::uint64_t salt = 0;
    std::uint64_t durable = 0;
  };

  /// Keeps none.
  Parity() = default;
  /// `owner` is a hash of the node's identity.
  Parity(std::unique_ptr<Device> device, std::uint64_t owner) : device_(std::move(device)), owner_(owner) {}

  /// Frames go to that segment from now on.
  void begin(std::uint32_t segment);
  /// The next frame, with its padding.
  void add(std::span<const std::byte> frame, std::uint64_t checksum);
  /// Writes what has been added, and does not wait for the disk.
  void store(Note note);
  void discard(std::uint32_t segment);
  /// Makes it cover just what a start has found, so that it never brings back a frame that was given up.
  void follow(Device& log, const Geometry& geometry, const Scan& scan);

  /// Rewrites the segment's wrong or unreadable blocks, if they can be worked out. True if it did. Throws
  /// Unreadable if too many cannot be read, or if they still read wrong afterwards.
  bool repair(Device& log, const Geometry& geometry, std::uint32_t segment);
  [[nodiscard]] std::optional<Note> newest_note();

 private:
  struct Slot {
    std::uint64_t checksum = 0;
    Note note;
    std::uint64_t last_checksum = 0;  ///< Of the last frame that it covers.
    std::uint64_t blocks = 0;         ///< From the segment's start.
    /// Each is the exclusive or of every fourth block.
    std::array<std::byte, stripes * block_size> sums{};

    [[nodiscard]] std::span<std::byte> stripe(std::size_t block) {
      return std::span(sums).subspan(block % stripes * block_size, block_size);
    }
  };

  [[nodiscard]] std::uint32_t slots();
  /// Null unless it is sound.
  [[nodiscard]] std::unique_ptr<Slot> read(std::uint32_t segment);

  std::unique_ptr<Device> device_;
  std::uint64_t owner_ = 0;
  std::uint32_t segment_ = 0;
  std::unique_ptr<Slot> slot_;  ///< That segment's.
  bool stored_ = true;
};

}  // namespace fdsm::storage
