// Looks in /proc whether one process waits for another through a pipe.
#pragma once

#include <sys/stat.h>
#include <sys/syscall.h>

#include <sstream>

#include "system/files.h"

namespace fdsm {

/// Zero, unless a thread of `reader` sleeps in a read of a pipe that `writer` has open for writing. It then
/// stays the same until that thread has read something.
[[nodiscard]] inline std::uint64_t pipe_wait(int reader, int writer) {
  namespace fs = std::filesystem;
  const auto folder = [](int pid) { return fs::path{"/proc"} / std::to_string(pid); };
  const auto entries = [](const fs::path& path) {
    std::vector<fs::path> all;
    std::error_code gone;
    for (fs::directory_iterator next{path, gone}; !gone && next != fs::directory_iterator{};
         next.increment(gone))
      all.push_back(*next);
    return all;
  };
  for (const fs::path& thread : entries(folder(reader) / "task")) {
    std::istringstream call{read_file(thread / "syscall").value_or("")};
    long number = -1;
    unsigned fd = 0;
    if (!(call >> number >> std::hex >> fd) || number != SYS_read) continue;
    // By name, since a look at a file itself may hang.
    std::error_code closed;
    const fs::path pipe = fs::read_symlink(folder(reader) / "fd" / std::to_string(fd), closed);
    if (!pipe.native().starts_with("pipe:")) continue;
    const auto feeds_it = [&](const fs::path& link) {
      struct stat status{};
      return fs::read_symlink(link, closed) == pipe && ::lstat(link.c_str(), &status) == 0 &&
             (status.st_mode & S_IWUSR) != 0;
    };
    if (std::ranges::any_of(entries(folder(writer) / "fd"), feeds_it)) {
      const std::string counts = read_file(thread / "io").value_or("");
      return std::hash<std::string>{}(thread.native() + counts.substr(0, counts.find('\n'))) | 1;
    }
  }
  return 0;
}

}  // namespace fdsm
