// Makes the usual file calls work on the block. For an ordinary user the kernel cannot wait for an absent
// page, and fails with EFAULT or stops short; with O_DIRECT it stores behind the write protection. So a
// buffer in the block is copied through ordinary memory, by plain loads and stores.
#undef _FORTIFY_SOURCE  // It would define some of these functions inline.

#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <span>

#include "client/interposed.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

// Larger calls are made in pieces. It is a multiple of any block size, and larger than any datagram.
constexpr std::size_t longest_piece = std::size_t{4} << 20;

/// Page-aligned for O_DIRECT, and from mmap because these calls are allowed in signal handlers.
class Scratch {
 public:
  explicit Scratch(std::size_t bytes)
      : bytes_(std::max<std::size_t>(bytes, 1)),
        data_(::mmap(nullptr, bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {}
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() {
    if (data() != nullptr) ::munmap(data_, bytes_);
  }

  [[nodiscard]] char* data() const { return data_ == MAP_FAILED ? nullptr : static_cast<char*>(data_); }

 private:
  std::size_t bytes_;
  void* data_;
};

enum class Way : std::uint8_t { in, out };

/// Copies `bytes` between `scratch` and the buffers, from `skip` bytes into them.
void copy(Way way, Buffers buffers, std::size_t skip, char* scratch, std::size_t bytes) {
  for (const iovec& buffer : buffers) {
    const std::size_t start = std::min(skip, buffer.iov_len);
    const std::size_t count = std::min(bytes, buffer.iov_len - start);
    char* const place = static_cast<char*>(buffer.iov_base) + start;
    std::copy_n(way == Way::in ? scratch : place, count, way == Way::in ? place : scratch);
    skip -= start;
    scratch += count;
    bytes -= count;
  }
}

/// Calls `transfer(scratch, bytes, done)` until all is done or it falls short. Returns as read and write do.
template <class Transfer>
ssize_t bounce(Way way, Buffers buffers, Transfer&& transfer) {
  std::size_t total = 0;
  for (const iovec& buffer : buffers) total += buffer.iov_len;
  const Scratch scratch{std::min(total, longest_piece)};
  if (scratch.data() == nullptr) return -1;
  std::size_t done = 0;
  do {
    const std::size_t wanted = std::min(total - done, longest_piece);
    if (way == Way::out) copy(way, buffers, done, scratch.data(), wanted);
    const ssize_t result = transfer(scratch.data(), wanted, static_cast<off_t>(done));
    if (result < 0) return done > 0 ? static_cast<ssize_t>(done) : result;
    const std::size_t moved = std::min(static_cast<std::size_t>(result), wanted);
    if (way == Way::in) copy(way, buffers, done, scratch.data(), moved);
    done += static_cast<std::size_t>(result);
    if (static_cast<std::size_t>(result) != wanted) break;
  } while (done < total);
  return static_cast<ssize_t>(done);
}

/// `transfer` is as for bounce(), and gets the caller's own buffer if that is outside the block.
template <class Transfer>
ssize_t pass(Way way, const void* buffer, std::size_t bytes, Transfer&& transfer) {
  const iovec whole{.iov_base = const_cast<void*>(buffer), .iov_len = bytes};
  return in_block(buffer) ? bounce(way, {&whole, 1}, transfer) : transfer(whole.iov_base, bytes, 0);
}

template <class NextCall>
std::size_t pass_items(Way way, NextCall& next, const void* buffer, std::size_t size, std::size_t count,
                       FILE* file) {
  std::size_t bytes = 0;
  if (!in_block(buffer) || __builtin_mul_overflow(size, count, &bytes) || bytes == 0) {
    return next(const_cast<void*>(buffer), size, count, file);
  }
  // Other threads' items must not land between the pieces.
  ::flockfile(file);
  const ssize_t done = pass(way, buffer, bytes, [&](void* piece, std::size_t length, off_t) {
    return static_cast<ssize_t>(next(piece, std::size_t{1}, length, file));
  });
  ::funlockfile(file);
  return static_cast<std::size_t>(std::max<ssize_t>(done, 0)) / size;
}

template <class NextCall>
ssize_t pass_flagged(Way way, NextCall& next, int fd, const iovec* list, int count, off_t offset, int flags) {
  if (!in_block(buffers_of(list, count))) return next(fd, list, count, offset, flags);
  return bounce(way, buffers_of(list, count), [&](void* piece, size_t length, off_t done) {
    const iovec one{.iov_base = piece, .iov_len = length};
    return next(fd, &one, 1, offset < 0 ? offset : offset + done, flags);  // -1 is the file's position.
  });
}

using ItemCall = std::size_t(void*, std::size_t, std::size_t, FILE*);
constinit Next<ssize_t(int, void*, std::size_t)> next_read{"read"}, next_write{"write"};
constinit Next<ssize_t(int, void*, std::size_t, off_t)> next_pread{"pread"}, next_pwrite{"pwrite"};
constinit Next<ssize_t(int, const iovec*, int)> next_readv{"readv"}, next_writev{"writev"};
constinit Next<ssize_t(int, const iovec*, int, off_t)> next_preadv{"preadv"}, next_pwritev{"pwritev"};
using FlaggedCall = ssize_t(int, const iovec*, int, off_t, int);
constinit Next<FlaggedCall> next_preadv2{"preadv2"}, next_pwritev2{"pwritev2"};
constinit Next<ssize_t(int, void*, std::size_t, int)> next_recv{"recv"}, next_send{"send"};
constinit Next<ItemCall> next_fread{"fread"}, next_fwrite{"fwrite"};
constinit Next<ItemCall> next_fread_unlocked{"fread_unlocked"}, next_fwrite_unlocked{"fwrite_unlocked"};

[[maybe_unused]] const bool looked_up_early =
    look_up_early(next_preadv2, next_pwritev2, next_read, next_write, next_pread, next_pwrite, next_readv,
                  next_writev, next_preadv, next_pwritev, next_recv, next_send, next_fread, next_fwrite,
                  next_fread_unlocked, next_fwrite_unlocked);

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t read(int fd, void* buffer, size_t bytes) {
  return pass(Way::in, buffer, bytes,
              [&](void* piece, size_t length, off_t) { return next_read(fd, piece, length); });
}

ssize_t write(int fd, const void* buffer, size_t bytes) {
  return pass(Way::out, buffer, bytes,
              [&](void* piece, size_t length, off_t) { return next_write(fd, piece, length); });
}

ssize_t pread(int fd, void* buffer, size_t bytes, off_t offset) {
  return pass(Way::in, buffer, bytes, [&](void* piece, size_t length, off_t done) {
    return next_pread(fd, piece, length, offset + done);
  });
}

ssize_t pwrite(int fd, const void* buffer, size_t bytes, off_t offset) {
  return pass(Way::out, buffer, bytes, [&](void* piece, size_t length, off_t done) {
    return next_pwrite(fd, piece, length, offset + done);
  });
}

ssize_t recv(int fd, void* buffer, size_t bytes, int flags) {
  return pass(Way::in, buffer,
              (flags & MSG_PEEK) != 0 && in_block(buffer) ? std::min(bytes, longest_piece) : bytes,
              [&](void* piece, size_t length, off_t) { return next_recv(fd, piece, length, flags); });
}

ssize_t send(int fd, const void* buffer, size_t bytes, int flags) {
  return pass(Way::out, buffer, bytes,
              [&](void* piece, size_t length, off_t) { return next_send(fd, piece, length, flags); });
}

ssize_t readv(int fd, const iovec* list, int count) {
  if (!in_block(buffers_of(list, count))) return next_readv(fd, list, count);
  return bounce(Way::in, buffers_of(list, count),
                [&](void* piece, size_t length, off_t) { return next_read(fd, piece, length); });
}

ssize_t writev(int fd, const iovec* list, int count) {
  if (!in_block(buffers_of(list, count))) return next_writev(fd, list, count);
  return bounce(Way::out, buffers_of(list, count),
                [&](void* piece, size_t length, off_t) { return next_write(fd, piece, length); });
}

ssize_t preadv(int fd, const iovec* list, int count, off_t offset) {
  if (!in_block(buffers_of(list, count))) return next_preadv(fd, list, count, offset);
  return bounce(Way::in, buffers_of(list, count), [&](void* piece, size_t length, off_t done) {
    return next_pread(fd, piece, length, offset + done);
  });
}

ssize_t pwritev(int fd, const iovec* list, int count, off_t offset) {
  if (!in_block(buffers_of(list, count))) return next_pwritev(fd, list, count, offset);
  return bounce(Way::out, buffers_of(list, count), [&](void* piece, size_t length, off_t done) {
    return next_pwrite(fd, piece, length, offset + done);
  });
}

ssize_t preadv2(int fd, const iovec* list, int count, off_t offset, int flags) {
  return pass_flagged(Way::in, next_preadv2, fd, list, count, offset, flags);
}

ssize_t pwritev2(int fd, const iovec* list, int count, off_t offset, int flags) {
  return pass_flagged(Way::out, next_pwritev2, fd, list, count, offset, flags);
}

size_t fread(void* buffer, size_t size, size_t count, FILE* file) {
  return pass_items(Way::in, next_fread, buffer, size, count, file);
}

size_t fwrite(const void* buffer, size_t size, size_t count, FILE* file) {
  return pass_items(Way::out, next_fwrite, buffer, size, count, file);
}

size_t(fread_unlocked)(void* buffer, size_t size, size_t count, FILE* file) {
  return pass_items(Way::in, next_fread_unlocked, buffer, size, count, file);
}

size_t(fwrite_unlocked)(const void* buffer, size_t size, size_t count, FILE* file) {
  return pass_items(Way::out, next_fwrite_unlocked, buffer, size, count, file);
}

// Programs built with 64-bit file offsets call these, which are the same on a 64-bit machine.
[[gnu::alias("pread")]] ssize_t pread64(int, void*, size_t, off64_t);
[[gnu::alias("pwrite")]] ssize_t pwrite64(int, const void*, size_t, off64_t);
[[gnu::alias("preadv")]] ssize_t preadv64(int, const iovec*, int, off64_t);
[[gnu::alias("pwritev")]] ssize_t pwritev64(int, const iovec*, int, off64_t);
[[gnu::alias("preadv2")]] ssize_t preadv64v2(int, const iovec*, int, off64_t, int);
[[gnu::alias("pwritev2")]] ssize_t pwritev64v2(int, const iovec*, int, off64_t, int);

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
