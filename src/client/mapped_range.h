// Which addresses are the block's, for the functions that the library stands in front of. Safe in signal
// handlers.
#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <span>
#include <string_view>

#include "core/layout.h"
#include "paging/userfault.h"

namespace fdsm {

/// Zero while the block is not mapped.
inline constinit std::atomic<std::uint64_t> mapped_bytes{0};

inline bool block_is_mapped() { return mapped_bytes != 0; }

inline bool in_block(std::uintptr_t address) { return address - block_address < mapped_bytes; }

inline bool in_block(const void* buffer) { return in_block(reinterpret_cast<std::uintptr_t>(buffer)); }

inline bool overlaps_block(std::uintptr_t start, std::size_t bytes) {
  return in_block(start) ||
         (start < block_address && bytes > block_address - start && in_block(block_address));
}

/// Whether a buffer has some of the block's bytes from offset `first` up to `end`.
inline bool overlaps_offsets(const void* buffer, std::size_t bytes, std::uint64_t first, std::uint64_t end) {
  const auto start = reinterpret_cast<std::uintptr_t>(buffer);
  return start < block_address + end && block_address + first < start + bytes;
}

using Buffers = std::span<const iovec>;

/// None while the block is not mapped, or if the kernel would refuse the list.
inline Buffers buffers_of(const iovec* list, std::int64_t count, std::int64_t most = IOV_MAX) {
  const bool possible = block_is_mapped() && list != nullptr && count > 0 && count <= most;
  return possible ? Buffers{list, static_cast<std::size_t>(count)} : Buffers{};
}

inline bool in_block(Buffers buffers) {
  return std::ranges::any_of(buffers, [](const iovec& buffer) { return in_block(buffer.iov_base); });
}

/// Sets errno, says why on standard error the first few times, and returns false.
bool refuse(int code, std::string_view what, std::string_view why);

}  // namespace fdsm
