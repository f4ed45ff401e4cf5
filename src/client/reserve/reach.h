#pragma once

#include <span>

namespace fdsm {

/// Whether other processes may store there: it is a shared mapping, or the program has MPI windows or
/// coarrays.
[[nodiscard]] bool others_can_reach(std::span<const std::byte> memory);

}  // namespace fdsm
