// The log's first segment, once it holds no frames. A commit puts its frames' sketches there, under the sync
// of the frames themselves, and so need not wait for the outline's file. One hole could take both the ring
// and its frames, so all of it is also written to a file of its own, the mirror.
#pragma once

#include <vector>

#include "storage/frame.h"

namespace fdsm::storage {

class SketchRing {
 public:
  /// A log that is cut short keeps it longest.
  static constexpr std::uint32_t segment = 0;

  /// What one commit wrote.
  struct Record {
    std::uint64_t position = 0;
    std::vector<std::byte> sketches;
  };

  /// All that are sound, of any age and in any order. None if the log has no ring.
  [[nodiscard]] static std::vector<Record> read(Device& log, const Geometry& geometry);

  SketchRing(const Geometry& geometry, Device& log, Device& mirror)
      : geometry_(geometry), log_(&log), mirror_(&mirror) {}

  /// Once the outline's file has all. Nothing is written before this succeeds, or after the mirror has
  /// failed.
  void open();
  /// Starts to write them. False if they do not fit, or that fails.
  [[nodiscard]] bool write(std::span<const std::byte> sketches);
  /// Has the log's next sync cover what was written. False if that fails.
  [[nodiscard]] bool finish();
  /// Once the outline's file has all that was written.
  void rewind() { end_ = 0; }

 private:
  Geometry geometry_;
  Device* log_;
  Device* mirror_;
  bool open_ = false;
  std::uint64_t end_ = 0;
  std::vector<std::byte> record_;
};

}  // namespace fdsm::storage
