#include "paging/process_handle.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <string>

namespace fdsm {

ProcessHandle::ProcessHandle(int pid)
    : pid_(pid), handle_(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))) {}

bool ProcessHandle::kill(std::string_view last_words) const {
  // Opened first, because it goes with the process. A signal that gets through proves the pid still its own.
  const Fd output = open_standard_error();
  if (!handle_ || ::syscall(SYS_pidfd_send_signal, fd(), SIGKILL, nullptr, 0) != 0) return false;
  [[maybe_unused]] const ssize_t written = ::write(output.get(), last_words.data(), last_words.size());
  return true;
}

Fd ProcessHandle::open_standard_error() const {
  const std::string path = "/proc/" + std::to_string(pid_) + "/fd/2";
  struct stat link{};
  if (::lstat(path.c_str(), &link) != 0 || (link.st_mode & S_IWUSR) == 0) return {};
  // A file is written at the process's own offset where that is allowed, or later lines would cover these.
  Fd shared{static_cast<int>(::syscall(SYS_pidfd_getfd, fd(), STDERR_FILENO, 0))};
  if (struct stat file{}; shared && ::fstat(shared.get(), &file) == 0 && S_ISREG(file.st_mode)) return shared;
  return Fd{::open(path.c_str(), O_WRONLY | O_APPEND | O_NONBLOCK | O_NOCTTY | O_CLOEXEC)};
}

}  // namespace fdsm
