// A restart of all hosts finds every disk's rot at once, when no copy can be made. So a start first tries to
// undo it: a checksum shows which one byte of a piece has changed.
#pragma once

#include "storage/frame.h"

namespace fdsm::storage {

/// Changes one of the `suspects` so that `sound` holds, or else leaves them all. Each call of that
/// reads `cost` bytes. Where trying every value would take many seconds, it tries only single bits.
[[nodiscard]] bool correct_one_byte(std::span<std::byte> suspects, std::size_t cost,
                                    const std::function<bool()>& sound);

struct Corrected {
  std::size_t frames = 0;
  bool failed = false;  ///< The next one is beyond that.
};

/// Each takes seconds. A torn tail is one, and a log with more is beyond this kind of repair.
inline constexpr int most_failed_corrections = 3;

/// Corrects frames that have at most one wrong byte in each piece and one in the rest, and makes that
/// durable.
Corrected correct_segment(Device& device, const Geometry& geometry, std::uint32_t segment);
/// The same for all segments. Returns how many frames.
std::size_t repair_log(Device& device, const Geometry& geometry);

}  // namespace fdsm::storage
