// Copies a buffer in the block through ordinary memory, by plain loads and stores, for the kernel to use. For
// an ordinary user the kernel cannot wait for an absent page, and fails with EFAULT or stops short; with
// O_DIRECT it stores behind the write protection.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <optional>

#include "client/mapped_range.h"

namespace fdsm {

enum class Way : std::uint8_t { in, out };

// A multiple of any block size, and larger than any datagram.
inline constexpr std::size_t small_piece = std::size_t{4} << 20;
// The kernel moves no more in one call.
inline constexpr std::size_t largest_transfer = INT_MAX & ~(page_size - 1);

/// What a call does with its buffer.
struct Use {
  Way way{};
  int fd = -1;
  bool at_offset = false;  ///< It does not go by the descriptor's position.
  bool whole = false;      ///< Its flags make two calls differ from one.

  /// Pieces save memory, and copying what a socket has no room for. But another's record could land between
  /// two of them, and a second read could wait for bytes that never come.
  [[nodiscard]] bool allows_pieces() const {
    if (whole) return false;
    if (fd < 0) return true;
    if (at_offset) return way == Way::in || (::fcntl(fd, F_GETFL) & O_APPEND) == 0;
    struct stat status{};
    return way == Way::out && ::fstat(fd, &status) == 0 && !S_ISREG(status.st_mode);
  }

  /// Pieces would differ only for another user of the same position.
  [[nodiscard]] bool tolerates_pieces() const {
    struct stat status{};
    return ::fstat(fd, &status) == 0 && S_ISREG(status.st_mode) &&
           (way == Way::in || (::fcntl(fd, F_GETFL) & O_APPEND) == 0);
  }
};

/// Page-aligned for O_DIRECT, and from mmap because these calls are allowed in signal handlers.
class Scratch {
 public:
  explicit Scratch(std::size_t bytes)
      : bytes_(std::max<std::size_t>(bytes, 1)),
        data_(map_beyond_lock_limit(nullptr, bytes_, PROT_READ | PROT_WRITE,
                                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1)) {}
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

/// Copies `bytes` between `scratch` and the buffers, from `skip` bytes into them.
inline void copy(Way way, Buffers buffers, std::size_t skip, char* scratch, std::size_t bytes) {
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
ssize_t bounce(Use use, Buffers buffers, Transfer&& transfer) {
  const Way way = use.way;
  std::size_t total = 0;
  for (const iovec& buffer : buffers) total += buffer.iov_len;
  const bool in_pieces = total > small_piece && use.allows_pieces();
  if (!in_pieces) total = std::min(total, largest_transfer);
  std::size_t longest_piece = in_pieces ? small_piece : total;
  std::optional<Scratch> room{std::in_place, longest_piece};
  // As under a limit on address space. What cannot go in pieces falls short, and so says what it has done.
  if (room->data() == nullptr && !use.whole && longest_piece > small_piece) {
    room.emplace(longest_piece = small_piece);
    if (!use.tolerates_pieces()) total = small_piece;
  }
  const Scratch& scratch = *room;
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
ssize_t pass(Use use, const void* buffer, std::size_t bytes, Transfer&& transfer) {
  const iovec whole{.iov_base = const_cast<void*>(buffer), .iov_len = bytes};
  return in_block(buffer) ? bounce(use, {&whole, 1}, transfer) : transfer(whole.iov_base, bytes, 0);
}

}  // namespace fdsm
