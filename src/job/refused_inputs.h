// A launcher gives its ranks a stand-in for an input that it cannot give them, and has the kernel kill the
// process group of one that reads it. That misses a load through a mapping, and a reader that has left the
// group. Nothing that they make from it may reach a checkpoint.
#pragma once

#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <string_view>

#include "system/fd.h"

namespace fdsm::job {

/// Has paths that may lead to stand-ins, with colons between them.
inline constexpr const char* refused_inputs_variable = "FDSM_REFUSED_INPUTS";
/// Marks a stand-in. A file is made with an access time of zero, and a pipe with a byte in it.
inline constexpr mode_t stand_in_mode = S_ISVTX | S_IRUSR | S_IRGRP | S_IROTH;

[[nodiscard]] inline bool was_used(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 || (status.st_mode & ALLPERMS) != stand_in_mode) return false;
  if (!S_ISFIFO(status.st_mode)) return status.st_atim.tv_sec != 0 || status.st_blocks != 0;
  const Fd pipe{::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  int waiting = 0;
  return ::ioctl(pipe.get(), FIONREAD, &waiting) == 0 && waiting == 0;
}

[[nodiscard]] inline bool used_refused_input() {
  const char* paths = std::getenv(refused_inputs_variable);
  for (std::string_view rest = paths == nullptr ? "" : paths; !rest.empty();) {
    const std::string path{rest.substr(0, rest.find(':'))};
    if (was_used(path)) return true;
    rest.remove_prefix(std::min(rest.size(), path.size() + 1));
  }
  return false;
}

}  // namespace fdsm::job
