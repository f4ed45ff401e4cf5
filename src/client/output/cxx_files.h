// C++'s file buffers, as in a std::ofstream. No library has a list of them. In a shared libstdc++, gates
// stand before the calls by which one gets a file, hands it on or closes it. Any other is found at its
// `fopen`.
#pragma once

#include <array>
#include <cstdint>
#include <cstdio>

#include "system/result.h"

namespace fdsm::cxx_files {

// Each makes the call, and returns its result.
long open(std::uintptr_t function, long file, long path, long mode, long permissions);
long close(std::uintptr_t function, long file);
/// A buffer's move or swap.
long move(std::uintptr_t function, long buffer, long other);

/// Those that a call must preserve. A buffer keeps its address in one, to store the FILE there.
using Registers = std::array<std::uintptr_t, 6>;
/// Only for a function that has begun with __builtin_unwind_init(), which puts them below the return address.
[[nodiscard]] Registers callers_registers(const void* frame);
/// After an `fopen` for writing. Whether a buffer has made the call is checked at the next flush.
void note_opener(FILE* file, const Registers& registers);

/// Goes on after a failure, and returns the first.
[[nodiscard]] Result<> flush_all();

}  // namespace fdsm::cxx_files
