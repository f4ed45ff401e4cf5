#include "launch/processes/descriptors.h"

#include <sys/inotify.h>
#include <sys/ioctl.h>

#include <array>

namespace fdsm::launch {

Result<Pipe> make_pipe() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  Pipe pipe{Fd{ends[0]}, Fd{ends[1]}};
  if (::fcntl(pipe.inlet.get(), F_SETFL, O_NONBLOCK) != 0) return fail_errno("cannot prepare a pipe");
  return pipe;
}

std::string path_of_descriptor(int fd) { return "/dev/fd/" + std::to_string(fd); }

Fd reopen(int fd) { return Fd{::open(path_of_descriptor(fd).c_str(), O_RDONLY | O_CLOEXEC)}; }

Fd watch_for_reads(int fd) {
  Fd notices{::inotify_init1(IN_CLOEXEC | IN_NONBLOCK)};
  if (notices && ::inotify_add_watch(notices.get(), path_of_descriptor(fd).c_str(), IN_ACCESS) >= 0)
    return notices;
  return Fd{};
}

std::size_t bytes_waiting(int fd) {
  int count = 0;
  ::ioctl(fd, FIONREAD, &count);
  return static_cast<std::size_t>(count);
}

}  // namespace fdsm::launch
