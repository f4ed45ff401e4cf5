// A process may close its family's file and call exec, and then meet a node that has never heard of it. So
// while it may have stores to answer for, it also says so in its soft limit on file locks. That outlasts
// both, and Linux makes no use of it.
#pragma once

#include <sys/resource.h>

#include <cstdint>

namespace fdsm::stake {

inline constexpr rlim_t none = RLIM_INFINITY;

/// Children inherit the limit, so it holds the pid. The rest keeps it far above any count of locks.
[[nodiscard]] constexpr rlim_t of(int pid, std::uint64_t family) {
  return rlim_t{0x7fd5} << 48 | static_cast<rlim_t>(pid) << 24 | (family & 0xff'ffff);
}

[[nodiscard]] constexpr bool is_of(int pid, rlim_t stake) { return stake >> 24 == of(pid, 0) >> 24; }

/// A `pid` of zero is the caller's.
inline void set(int pid, rlim_t stake) {
  if (rlimit limit{}; ::prlimit(pid, RLIMIT_LOCKS, nullptr, &limit) == 0) {
    limit.rlim_cur = stake;
    ::prlimit(pid, RLIMIT_LOCKS, &limit, nullptr);
  }
}

[[nodiscard]] inline rlim_t own() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_LOCKS, &limit) == 0 ? limit.rlim_cur : none;
}

}  // namespace fdsm::stake
