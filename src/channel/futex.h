// Sleeping on a word, also across processes. Safe in signal handlers, but for errno.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>

#include "core/types.h"
#include "system/clock.h"

namespace fdsm {

/// Returns when woken, interrupted or out of time, and at once unless `word` holds `expected`.
inline void futex_wait(std::atomic<std::uint32_t>& word, std::uint32_t expected, Duration limit = never) {
  const timespec time = to_timespec(limit);
  // The library would give an untimed FUTEX_WAIT a limit: see client/interpose/interposed_futex.cpp.
  ::syscall(SYS_futex, &word, limit == never ? FUTEX_WAIT_BITSET : FUTEX_WAIT, expected,
            limit == never ? nullptr : &time, nullptr, FUTEX_BITSET_MATCH_ANY);
}

inline void futex_wake(std::atomic<std::uint32_t>& word) { ::syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX); }

}  // namespace fdsm
