#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace fdsm {

/// Lets this process open as many files as it may. Returns that number.
inline std::uint64_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return ::setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

/// Call it before a second thread starts. After that, each doubling of the table of descriptors stops its
/// caller for tens of milliseconds.
inline void reserve_descriptors(std::uint64_t limit) {
  constexpr std::uint64_t wanted = 8192;
  const int highest = ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(std::min(limit, wanted)) - 1);
  if (highest >= 0) ::close(highest);
}

}  // namespace fdsm
