// A restart of all hosts finds every disk's rot at once, when no copy can be made. So a start first tries to
// undo it: a checksum shows which one byte of a piece has changed.
#pragma once

#include "storage/frame.h"

namespace fdsm::storage {

/// Changes one of the `suspects` so that `sound` holds, or else leaves them all. Each call of that
/// reads `cost` bytes. Where trying every value would take many seconds, it tries only single bits.
[[nodiscard]] bool correct_one_byte(std::span<std::byte> suspects, std::size_t cost,
                                    const std::function<bool()>& sound);

/// Corrects frames that have at most one wrong byte in each piece and one in the rest, and makes that
/// durable. Returns how many.
std::size_t repair_log(Device& device, const Geometry& geometry);

}  // namespace fdsm::storage
