// What a rank does between two looks, while it waits for other ranks without its node.
#pragma once

#include <immintrin.h>
#include <sched.h>

#include "core/types.h"
#include "system/clock.h"

namespace fdsm {

/// Lets a moment pass. False, at once, if the thread should sleep instead.
[[nodiscard]] inline bool lull(Duration waited, Duration longest_poll, bool node_awake) {
  using namespace std::chrono_literals;
  static constinit thread_local Time crowded_until{};
  static constinit thread_local Time next_yield{};
  if (waited >= longest_poll) return false;
  if (waited < 2us) return _mm_pause(), true;
  const Time now = boot_time();
  if (now < crowded_until) return waited < 50us;
  if (now < next_yield && !node_awake) return _mm_pause(), true;
  // Its node or another rank may need the core. But whatever just computes there keeps it for a whole slice,
  // where a sleeper would get it back at once.
  ::sched_yield();
  const Duration away = boot_time() - now;
  // The node's turns do not count, nor mostly does a host that takes the whole processor away.
  if (away > 1ms && !node_awake) crowded_until = now + std::min<Duration>(10 * away, 100ms);
  next_yield = away < 2us ? now + 20us : Time{};
  return true;
}

}  // namespace fdsm
