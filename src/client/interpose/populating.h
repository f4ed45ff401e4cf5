// The kernel keeps a process's address space locked for the whole of a call that populates memory, and the
// node needs that lock for each page of the block that it moves. So large calls are made in pieces.
#pragma once

#include <cstddef>

namespace fdsm {

/// Whether a call that populates that range should use the functions below.
[[nodiscard]] bool populates_for_long(const void* start, std::size_t bytes);

/// As madvise with MADV_POPULATE_READ or MADV_POPULATE_WRITE.
int populate_in_pieces(void* start, std::size_t bytes, bool for_writing);
/// As mlock.
int lock_in_pieces(const void* start, std::size_t bytes);

/// A system's headers may be older than its kernel.
inline constexpr int advice_populate_read = 22;
inline constexpr int advice_populate_write = 23;

}  // namespace fdsm
