// Refuses the atomics in the block that a runtime emulates with a lock, which only one process's threads
// take.
#pragma once

#include <cstdint>
#include <span>

namespace fdsm::emulated_atomics {

/// For a call of libatomic. Ends the process if that would take a lock for an object in the block.
void check_object(std::uintptr_t object, std::uintptr_t bytes);

/// Once GOMP_atomic_start has taken its lock for the code at `site`, which has those `registers`.
void begin_section(const void* site, std::span<const std::uintptr_t> registers);
/// Before GOMP_atomic_end. Ends the process if the thread was seen to store to the block in between.
void end_section();

}  // namespace fdsm::emulated_atomics
