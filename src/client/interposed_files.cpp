// Makes the usual file calls work on the block: see bounce.h.
#undef _FORTIFY_SOURCE  // It would define some of these functions inline.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <span>

#include "client/bounce.h"
#include "client/interposed.h"

namespace fdsm {
namespace {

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

Buffers buffers_in(const msghdr* message) {
  return !block_is_mapped() || message == nullptr
             ? Buffers{}
             : buffers_of(message->msg_iov, static_cast<std::int64_t>(message->msg_iovlen));
}

/// `next(message)` is sendmsg or recvmsg. The address and the ancillary data go with the first piece.
template <class NextCall>
ssize_t pass_message(Way way, const msghdr* whole, int flags, NextCall&& next) {
  auto* const message = const_cast<msghdr*>(whole);
  if (!in_block(buffers_in(message))) return next(message);
  return bounce(way, buffers_in(message), [&](void* piece, size_t length, off_t done) -> ssize_t {
    if (done > 0 && way == Way::in && (flags & (MSG_WAITALL | MSG_PEEK)) != MSG_WAITALL) return 0;
    iovec one{.iov_base = piece, .iov_len = length};
    msghdr part = done == 0 ? *message : msghdr{};
    part.msg_iov = &one;
    part.msg_iovlen = 1;
    const ssize_t result = next(&part);
    if (way == Way::in && done == 0) {
      message->msg_namelen = part.msg_namelen;
      message->msg_controllen = part.msg_controllen;
      message->msg_flags = part.msg_flags;
    }
    return result;
  });
}

/// A second piece would see the same bytes again.
std::size_t to_receive(const void* buffer, std::size_t bytes, int flags) {
  return (flags & MSG_PEEK) != 0 && in_block(buffer) ? std::min(bytes, longest_piece) : bytes;
}

/// The system calls whose second and third arguments are a buffer, or a list of them.
struct FileCall {
  long number;
  Way way;
  bool takes_list = false;
  bool takes_offset = false;  ///< As its fourth argument.
};

constexpr std::array file_calls{FileCall{SYS_read, Way::in},
                                FileCall{SYS_write, Way::out},
                                FileCall{SYS_recvfrom, Way::in},
                                FileCall{SYS_sendto, Way::out},
                                FileCall{SYS_pread64, Way::in, false, true},
                                FileCall{SYS_pwrite64, Way::out, false, true},
                                FileCall{SYS_readv, Way::in, true},
                                FileCall{SYS_writev, Way::out, true},
                                FileCall{SYS_preadv, Way::in, true, true},
                                FileCall{SYS_pwritev, Way::out, true, true},
                                FileCall{SYS_preadv2, Way::in, true, true},
                                FileCall{SYS_pwritev2, Way::out, true, true}};

using ItemCall = std::size_t(void*, std::size_t, std::size_t, FILE*);
constinit Next<ssize_t(int, void*, std::size_t)> next_read{"read"}, next_write{"write"};
constinit Next<ssize_t(int, void*, std::size_t, off_t)> next_pread{"pread"}, next_pwrite{"pwrite"};
constinit Next<ssize_t(int, const iovec*, int)> next_readv{"readv"}, next_writev{"writev"};
constinit Next<ssize_t(int, const iovec*, int, off_t)> next_preadv{"preadv"}, next_pwritev{"pwritev"};
using FlaggedCall = ssize_t(int, const iovec*, int, off_t, int);
constinit Next<FlaggedCall> next_preadv2{"preadv2"}, next_pwritev2{"pwritev2"};
constinit Next<ssize_t(int, void*, std::size_t, int)> next_recv{"recv"}, next_send{"send"};
constinit Next<ssize_t(int, void*, std::size_t, int, sockaddr*, socklen_t*)> next_recvfrom{"recvfrom"};
constinit Next<ssize_t(int, void*, std::size_t, int, const sockaddr*, socklen_t)> next_sendto{"sendto"};
constinit Next<ssize_t(int, msghdr*, int)> next_recvmsg{"recvmsg"}, next_sendmsg{"sendmsg"};
constinit Next<ItemCall> next_fread{"fread"}, next_fwrite{"fwrite"};
constinit Next<ItemCall> next_fread_unlocked{"fread_unlocked"}, next_fwrite_unlocked{"fwrite_unlocked"};

[[maybe_unused]] const bool looked_up_early = look_up_early(
    next_preadv2, next_pwritev2, next_read, next_write, next_pread, next_pwrite, next_readv, next_writev,
    next_preadv, next_pwritev, next_recv, next_send, next_fread, next_fwrite, next_fread_unlocked,
    next_fwrite_unlocked, next_recvfrom, next_sendto, next_recvmsg, next_sendmsg);

}  // namespace

std::optional<long> file_call_on_block(long number, const Arguments& arguments) {
  Arguments changed = arguments;
  if (number == SYS_recvmsg || number == SYS_sendmsg) {
    return pass_message(number == SYS_recvmsg ? Way::in : Way::out, at<msghdr>(arguments[1]),
                        static_cast<int>(arguments[2]), [&](msghdr* message) {
                          changed[1] = word(message);
                          return unchecked_syscall(number, changed);
                        });
  }
  const auto* const call = std::ranges::find(file_calls, number, &FileCall::number);
  if (call == file_calls.end()) return std::nullopt;
  iovec whole{.iov_base = at<void>(arguments[1]), .iov_len = arguments[2]};
  if (number == SYS_recvfrom)
    whole.iov_len = to_receive(whole.iov_base, whole.iov_len, static_cast<int>(arguments[3]));
  const Buffers buffers = call->takes_list
                              ? buffers_of(at<const iovec>(arguments[1]), static_cast<int>(arguments[2]))
                              : Buffers{&whole, 1};
  if (!in_block(buffers)) return std::nullopt;
  return bounce(call->way, buffers, [&](void* piece, size_t length, off_t done) {
    const iovec one{.iov_base = piece, .iov_len = length};
    changed[1] = call->takes_list ? word(&one) : word(piece);
    changed[2] = call->takes_list ? 1 : length;
    if (call->takes_offset && static_cast<off_t>(arguments[3]) >= 0)
      changed[3] = arguments[3] + static_cast<std::size_t>(done);
    return unchecked_syscall(number, changed);
  });
}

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
  return pass(Way::in, buffer, to_receive(buffer, bytes, flags),
              [&](void* piece, size_t length, off_t) { return next_recv(fd, piece, length, flags); });
}

ssize_t send(int fd, const void* buffer, size_t bytes, int flags) {
  return pass(Way::out, buffer, bytes,
              [&](void* piece, size_t length, off_t) { return next_send(fd, piece, length, flags); });
}

ssize_t recvfrom(int fd, void* buffer, size_t bytes, int flags, sockaddr* from, socklen_t* size) {
  return pass(Way::in, buffer, to_receive(buffer, bytes, flags), [&](void* piece, size_t length, off_t) {
    return next_recvfrom(fd, piece, length, flags, from, size);
  });
}

ssize_t sendto(int fd, const void* buffer, size_t bytes, int flags, const sockaddr* to, socklen_t size) {
  return pass(Way::out, buffer, bytes, [&](void* piece, size_t length, off_t) {
    return next_sendto(fd, piece, length, flags, to, size);
  });
}

ssize_t recvmsg(int fd, msghdr* message, int flags) {
  return pass_message(Way::in, message, flags, [&](msghdr* part) { return next_recvmsg(fd, part, flags); });
}

ssize_t sendmsg(int fd, const msghdr* message, int flags) {
  return pass_message(Way::out, message, flags, [&](msghdr* part) { return next_sendmsg(fd, part, flags); });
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
