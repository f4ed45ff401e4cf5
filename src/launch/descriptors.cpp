#include "launch/descriptors.h"

#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <xxhash.h>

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

Fd reopen(int fd, int flags) { return Fd{::open(path_of_descriptor(fd).c_str(), flags | O_CLOEXEC)}; }

bool is_named_pipe(int fd) {
  struct stat status{};
  struct statfs system{};
  return ::fstat(fd, &status) == 0 && S_ISFIFO(status.st_mode) && ::fstatfs(fd, &system) == 0 &&
         system.f_type != PIPEFS_MAGIC;
}

off_t offset_of(int fd) { return ::lseek(fd, 0, SEEK_CUR); }

Fd watch_for_reads(int fd) {
  Fd notices{::inotify_init1(IN_CLOEXEC | IN_NONBLOCK)};
  if (notices && ::inotify_add_watch(notices.get(), path_of_descriptor(fd).c_str(), IN_ACCESS) >= 0)
    return notices;
  return Fd{};
}

std::optional<std::uint64_t> digest_of_pieces(int file) {
  constexpr std::size_t piece_size = std::size_t{64} << 10;
  constexpr std::size_t most_pieces = 256;
  struct stat status{};
  if (::fstat(file, &status) != 0) return std::nullopt;
  const auto size = static_cast<std::size_t>(status.st_size);
  const std::size_t stride = std::max(piece_size, size / most_pieces);
  std::string piece(piece_size, '\0');
  std::uint64_t digest = size;
  for (std::size_t at = 0; at < size; at += stride) {
    const ssize_t count = ::pread(file, piece.data(), piece.size(), static_cast<off_t>(at));
    if (count < 0) return std::nullopt;
    digest = XXH3_64bits_withSeed(piece.data(), static_cast<std::size_t>(count), digest);
  }
  return digest;
}

std::size_t bytes_waiting(int fd) {
  int count = 0;
  ::ioctl(fd, FIONREAD, &count);
  return static_cast<std::size_t>(count);
}

}  // namespace fdsm::launch
