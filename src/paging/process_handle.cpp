#include "paging/process_handle.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <charconv>
#include <csignal>
#include <cstdint>
#include <string>

namespace fdsm {
namespace {

/// The kernel's pidfd_info, which a system's headers may lack.
struct PidInfo {
  std::uint64_t mask = 0;
  std::array<std::uint32_t, 13> others{};
  std::int32_t wait_status = 0;
};
constexpr std::uint64_t info_on_exit = 1 << 3;
constexpr unsigned long get_info = _IOWR(0xFF, 11, PidInfo);

/// The last field of its line.
std::optional<int> status_of_zombie(int pid) {
  const Fd file{::open(("/proc/" + std::to_string(pid) + "/stat").c_str(), O_RDONLY | O_CLOEXEC)};
  std::array<char, 2048> bytes{};
  const ssize_t length = ::read(file.get(), bytes.data(), bytes.size());
  if (length <= 0) return std::nullopt;
  const std::string_view line{bytes.data(), static_cast<std::size_t>(length)};
  int status = 0;
  std::from_chars(line.data() + line.rfind(' ') + 1, line.data() + line.size(), status);
  return status;
}

}  // namespace

ProcessHandle::ProcessHandle(int pid)
    : pid_(pid), handle_(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))) {}

bool ProcessHandle::kill(std::string_view last_words) const {
  // Opened first, because it goes with the process. A signal that gets through proves the pid still its own.
  const Fd output = open_standard_error();
  if (!handle_ || ::syscall(SYS_pidfd_send_signal, fd(), SIGKILL, nullptr, 0) != 0) return false;
  [[maybe_unused]] const ssize_t written = ::write(output.get(), last_words.data(), last_words.size());
  return true;
}

std::optional<Exit> ProcessHandle::exit() const {
  std::optional<int> status = status_of_zombie(pid_);
  // Once it has been reaped, that may have been another process's.
  if (!status || ::syscall(SYS_pidfd_send_signal, fd(), 0, nullptr, 0) != 0) {
    PidInfo info{.mask = info_on_exit};
    if (::ioctl(fd(), get_info, &info) != 0 || (info.mask & info_on_exit) == 0) return std::nullopt;
    status = info.wait_status;
  }
  return WIFSIGNALED(*status) ? Exit{.signal = WTERMSIG(*status)} : Exit{.code = WEXITSTATUS(*status)};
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
