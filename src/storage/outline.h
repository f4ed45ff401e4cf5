// A file beside the log with all of its frames but the pages' bytes. After damage of any width it says just
// which versions are gone, so the rest can be trusted. A commit waits until its sketches are durable,
// here or in the ring. Either may be damaged or missing: what they give must pass the checks of a start.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "storage/log_reader.h"
#include "storage/sketch_ring.h"

namespace fdsm::storage {

/// It passes over errors of its own file.
class Outline {
 public:
  /// Keeps none.
  Outline() = default;
  Outline(std::unique_ptr<Device> device, Geometry geometry)
      : device_(std::move(device)), geometry_(geometry) {}

  [[nodiscard]] bool is_kept() const { return device_ != nullptr; }
  /// Frames go to that segment from now on.
  void begin(std::uint32_t segment);
  /// The next frame, which must be sound.
  void add(std::span<const std::byte> frame);
  /// The sketches that have been added since the last call. None if they are so long that a sync of their own
  /// costs less than writing them twice.
  [[nodiscard]] std::vector<std::byte> take_recent();
  /// Writes what has been added, and does not wait for the disk, except for room. Throws if that wait is
  /// given up, so that no commit and no witness counts on those frames.
  void store(const AwaitRoom& await_room);
  /// If that fails, the segments that it was for become gaps.
  void sync();
  void discard(std::uint32_t segment);
  /// Makes it cover a segment's `frames`, which must be sound and all that it has. False if its file fails.
  bool cover(std::uint32_t segment, std::span<const std::byte> frames, bool urgent = false);
  /// A segment with frames that it could not store. The caller must have it covered, or forget it.
  [[nodiscard]] std::optional<std::uint32_t> first_gap() const;
  void forget_gap(std::uint32_t segment);
  /// A full disk has left a gap that is urgent: nothing may count on its frames until it is filled.
  [[nodiscard]] bool needs_room() const { return !urgent_.empty(); }
  /// Only then.
  [[nodiscard]] std::system_error lack_of_room() const { return urgent_.begin()->second; }
  /// At a start: counts that record's sketches as its own, until forget_ring(). Gives the last one's header.
  FrameHeader learn(const SketchRing::Record& record);
  void forget_ring() { from_ring_.clear(); }
  /// Makes it cover just what a start has found.
  void follow(Device& log, const Scan& scan, std::uint64_t witnessed);

  [[nodiscard]] std::uint32_t segments();
  /// That segment's frames, with their pieces cut short.
  void visit(std::uint32_t segment, const std::function<void(const ParsedFrame&)>& visit);
  /// What it has of the piece at that position of the log, or nothing.
  [[nodiscard]] std::vector<std::byte> piece_at(std::uint64_t position);
  /// How much of a piece is kept. It looks at no more than that.
  [[nodiscard]] static std::size_t kept_of(std::span<const std::byte> piece);
  /// Makes each broken frame in a segment's `bytes` again, with a stand-in for every version that reads
  /// wrong. Returns their headers. They keep their old checksums, and so may fail them.
  [[nodiscard]] std::vector<FrameHeader> rebuild(std::uint32_t segment, std::span<std::byte> bytes);

 private:
  struct Sketch {
    FrameHeader header;
    std::vector<std::byte> bytes;  ///< As stored.

    explicit Sketch(std::span<const std::byte> stored);
    /// The map, and the pieces, cut short.
    [[nodiscard]] std::span<const std::byte> rest() const;
    [[nodiscard]] bool follows(const Sketch& last) const;
  };

  /// A sketch is at most 16 bytes longer than its frame, and 16 more follow the last.
  [[nodiscard]] std::uint64_t slot_size() const {
    return geometry_.segment_size + round_up(geometry_.segment_size / 128, block_size);
  }
  [[nodiscard]] std::size_t most_recent() const { return geometry_.segment_size / 16; }
  void sketch(std::span<const std::byte> frame, std::vector<std::byte>& to) const;
  void write(std::uint64_t offset, std::vector<std::byte> sketches, const AwaitRoom& await_room = {});
  void note_gap(std::uint32_t segment, const std::system_error& error, bool urgent);
  [[nodiscard]] bool read_bytes(std::uint64_t offset, std::span<std::byte> bytes);
  /// Those that follow one another from the segment's start.
  [[nodiscard]] std::vector<Sketch> read(std::uint32_t segment);
  /// The same, brought up to date by the ring.
  [[nodiscard]] std::vector<Sketch> read_with_ring(std::uint32_t segment);
  /// Keeps its sketches of that segment, and adds the later ones from the ring, and then from the log.
  void extend(Device& log, std::uint32_t segment, std::uint64_t last_sequence);
  void redraw(const Sketch& sketch, std::span<std::byte> frame) const;

  std::unique_ptr<Device> device_;
  Geometry geometry_;
  std::uint64_t end_ = 0;  ///< Of what is stored for the segment in hand.
  std::vector<std::byte> unstored_;
  std::vector<std::byte> recent_;
  /// By segment and sequence number.
  std::map<std::uint32_t, std::map<std::uint64_t, Sketch>> from_ring_;
  std::set<std::uint32_t> gaps_;
  std::map<std::uint32_t, std::system_error> urgent_;  ///< Some of those.
  std::set<std::uint32_t> unsynced_;
  std::uint32_t failed_reads_ = 0;
};

}  // namespace fdsm::storage
