// The file buffers of a shared libstdc++, as in a std::ofstream. That library has no list of them, so gates
// stand before the calls by which one gets a file, hands it on or closes it.
#pragma once

#include <cstdint>

#include "system/result.h"

namespace fdsm::cxx_files {

// Each makes the call, and returns its result.
long open(std::uintptr_t function, long file, long path, long mode, long permissions);
long close(std::uintptr_t function, long file);
/// A buffer's move or swap.
long move(std::uintptr_t function, long buffer, long other);

/// Goes on after a failure, and returns the first.
[[nodiscard]] Result<> flush_all();

}  // namespace fdsm::cxx_files
