#pragma once

#include <cstddef>

namespace fdsm {

/// The size of the kernel's transparent huge pages, where ordinary ones have 4 KiB.
inline constexpr std::ptrdiff_t huge_page = 2 << 20;

}  // namespace fdsm
