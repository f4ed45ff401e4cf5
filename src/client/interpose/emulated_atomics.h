// Atomics that a compiler's runtime emulates with a lock of its own process. See channel/emulation.h.
#pragma once

#include <cstddef>

#include "client/connection/node_link.h"

namespace fdsm::emulated_atomics {

/// For as long as the block is mapped.
void share(const NodeLink& link);
/// Waits for the sections that are under way.
void stop_sharing();

/// Inside the runtime's own lock.
void begin_section();
void end_section();

/// For libatomic. Ends the process if that would take a lock for an object in the block.
void check_object(const void* object, std::size_t bytes);

}  // namespace fdsm::emulated_atomics
