#pragma once

#include <cstdint>

namespace fdsm {

/// A hash of the innermost return addresses, which tells one place in a program from another even if both
/// call through the same wrapper. Only ever a hint.
[[nodiscard]] std::uint32_t call_site();

}  // namespace fdsm
