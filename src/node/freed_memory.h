#pragma once

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <ctime>
#include <sstream>

#include "system/files.h"

namespace fdsm {

/// Gives the system back what the heap has freed. Copies of pages lie in the heap, and pages in shared
/// memory, so a copy that is dropped makes no room for a page until then. While the node is within its limit,
/// freed memory stays for the next copies.
class FreedMemory {
 public:
  /// So much may stay in any case.
  static constexpr std::int64_t least_kept = 16 << 20;

  /// After each turn, with the bytes that pages leave of the node's limit. It makes no system call while the
  /// whole heap fits in those.
  void tend(std::chrono::nanoseconds now, std::int64_t room) {
    if (now < next_look_ || top() - start_ <= std::max<std::int64_t>(room, 0) + least_kept) return;
    const auto began = time_used();
    const struct mallinfo2 heap = ::mallinfo2();
    const auto in_use = static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
    const std::int64_t unused = private_bytes() - in_use;
    gaps_ = std::clamp<std::int64_t>(unused, 0, gaps_);
    if (unused - gaps_ > std::max(room - in_use, least_kept)) {
      ::malloc_trim(0);
      gaps_ = std::max<std::int64_t>(private_bytes() - in_use, 0);
    }
    next_look_ = now + std::max(least_pause, pause_for_each_look * (time_used() - began));
  }

  /// What this process has in memory, and shares with no other.
  [[nodiscard]] static std::int64_t private_bytes() {
    std::istringstream pages{read_file("/proc/self/statm").value_or("")};
    std::int64_t mapped = 0;
    std::int64_t resident = 0;
    std::int64_t shared = 0;
    pages >> mapped >> resident >> shared;
    return (resident - shared) * ::sysconf(_SC_PAGESIZE);
  }

 private:
  static constexpr std::chrono::nanoseconds least_pause = std::chrono::milliseconds{10};
  /// A look goes through all free blocks, so its cost sets the pause.
  static constexpr int pause_for_each_look = 20;

  static std::byte* top() { return static_cast<std::byte*>(::sbrk(0)); }
  static std::chrono::nanoseconds time_used() {
    timespec used{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    return std::chrono::seconds{used.tv_sec} + std::chrono::nanoseconds{used.tv_nsec};
  }

  std::byte* start_ = top();
  std::int64_t gaps_ = 0;  ///< Unused, but too small to go back, or no part of the heap.
  std::chrono::nanoseconds next_look_{};
};

}  // namespace fdsm
