// The log's first segment, once it holds no frames. A commit puts its frames' sketches there, under the sync
// of the frames themselves, and so need not wait for the outline's file.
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

  explicit SketchRing(const Geometry& geometry) : geometry_(geometry) {}

  /// Starts to write them, so that the log's next sync covers them. False if they do not fit, or that fails.
  [[nodiscard]] bool write(Device& log, std::span<const std::byte> sketches);
  /// Once the outline's file has all that was written.
  void rewind() { end_ = 0; }

 private:
  Geometry geometry_;
  std::uint64_t end_ = 0;
  std::vector<std::byte> record_;
};

}  // namespace fdsm::storage
