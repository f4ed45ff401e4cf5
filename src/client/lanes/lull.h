// What a rank does between two looks, while it waits for other ranks without its node.
#pragma once

#include <immintrin.h>
#include <sched.h>

#include "core/types.h"
#include "system/clock.h"

namespace fdsm {

/// Lets a moment pass. False, at once, if the thread should sleep instead.
[[nodiscard]] inline bool lull(Duration waited, Duration longest_poll) {
  using namespace std::chrono_literals;
  static constinit thread_local Time crowded_until{};
  if (waited >= longest_poll) return false;
  if (waited < 2us) return _mm_pause(), true;
  const Time now = boot_time();
  if (now < crowded_until) return waited < 50us;
  // Its node or another rank may need the core. But whatever just computes there keeps it for a whole slice,
  // where a sleeper would get it back at once.
  ::sched_yield();
  if (const Duration away = boot_time() - now; away > 1ms)
    crowded_until = now + std::min<Duration>(10 * away, 100ms);
  return true;
}

}  // namespace fdsm
