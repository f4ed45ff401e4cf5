// A process may close its family's file and call exec, and then meet a node that has never heard of it. So
// while it may have stores to answer for, it also says so in its soft limit on file locks. That outlasts
// both, and Linux makes no use of it.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <cstdint>
#include <optional>

namespace fdsm::stake {

inline constexpr rlim_t family_bits = 0xff'ffff;

/// Children inherit the limit, so it holds the pid. Under a hard limit there is room for only a part of that,
/// so now and then a spawned program is fenced for nothing.
[[nodiscard]] constexpr rlim_t value(int pid, std::uint64_t family, rlim_t hard) {
  const auto own = static_cast<rlim_t>(pid);
  if (hard == RLIM_INFINITY) return rlim_t{0x7fd5} << 48 | own << 24 | (family & family_bits);
  return hard == 0 ? RLIM_INFINITY : own % hard;
}

/// `process` is zero for the caller. `pid` is in that process's own namespace.
inline void put(int process, int pid, std::uint64_t family) {
  if (rlimit limit{}; ::prlimit(process, RLIMIT_LOCKS, nullptr, &limit) == 0) {
    limit.rlim_cur = value(pid, family, limit.rlim_max);
    ::prlimit(process, RLIMIT_LOCKS, &limit, nullptr);
  }
}

inline void withdraw() {
  if (rlimit limit{}; ::getrlimit(RLIMIT_LOCKS, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_LOCKS, &limit);
  }
}

/// Whether the caller has one in that family, or else in any.
[[nodiscard]] inline bool held(std::optional<std::uint64_t> family = {}) {
  rlimit limit{};
  return ::getrlimit(RLIMIT_LOCKS, &limit) == 0 &&
         limit.rlim_cur == value(::getpid(), family.value_or(limit.rlim_cur), limit.rlim_max);
}

}  // namespace fdsm::stake
