#include "launch/descriptors.h"

#include <linux/kcmp.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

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

// The kernel copies out of the mapping, so a file that shrinks raises no signal.
ssize_t read_unnoticed(int file, std::string& bytes, off_t at) {
  struct stat status{};
  if (::fstat(file, &status) == 0 && status.st_size > at) {
    const std::size_t length = std::min(bytes.size(), static_cast<std::size_t>(status.st_size - at));
    const off_t skipped = at % ::getpagesize();
    const std::size_t mapped = length + static_cast<std::size_t>(skipped);
    if (void* const start = ::mmap(nullptr, mapped, PROT_READ, MAP_SHARED, file, at - skipped);
        start != MAP_FAILED) {
      const iovec to{bytes.data(), length};
      const iovec from{static_cast<char*>(start) + skipped, length};
      const ssize_t count = ::process_vm_readv(::getpid(), &to, 1, &from, 1, 0);
      ::munmap(start, mapped);
      if (std::cmp_equal(count, length)) return count;
    }
  }
  return ::pread(file, bytes.data(), bytes.size(), at);
}

bool are_twins(int one, int other) {
  return ::syscall(SYS_kcmp, ::getpid(), ::getpid(), KCMP_FILE, one, other) == 0;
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
    const ssize_t count = read_unnoticed(file, piece, static_cast<off_t>(at));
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
