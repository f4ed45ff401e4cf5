#pragma once

#include <sched.h>

#include <bit>
#include <bitset>

namespace fdsm {

/// Processors, by the kernel's numbers.
using Cores = std::bitset<CPU_SETSIZE>;

/// Those that this thread may run on. None if the machine has too many.
[[nodiscard]] inline Cores own_cores() {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  return std::bit_cast<Cores>(allowed);
}

/// By default for this thread. Failure only costs speed.
inline void keep_on(const Cores& cores, int thread = 0) {
  const auto allowed = std::bit_cast<cpu_set_t>(cores);
  ::sched_setaffinity(thread, sizeof allowed, &allowed);
}

}  // namespace fdsm
