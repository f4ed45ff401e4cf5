#include "launch/processes/source.h"

#include <linux/kcmp.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "launch/processes/descriptors.h"
#include "launch/processes/process.h"

namespace fdsm::launch {
namespace {

// For the writer of a short input to close it.
constexpr int milliseconds_to_end = 200;
// Of a file, beside its size.
constexpr std::size_t most_marked = std::size_t{64} << 20;

// The low bits of a mark that is a digest.
constexpr std::uint32_t of_bytes = 1;
constexpr std::uint32_t of_file = 2;

struct stat status_of(int fd) {
  struct stat status{};
  ::fstat(fd, &status);
  return status;
}

Fd duplicate(int fd) { return Fd{::fcntl(fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1)}; }

/// A named pipe has no end, since anyone can open it at any time.
bool has_ended(int fd) {
  struct statfs system{};
  pollfd end{.fd = fd};
  return ::fstatfs(fd, &system) == 0 && system.f_type == PIPEFS_MAGIC &&
         ::poll(&end, 1, bytes_waiting(fd) != 0 ? milliseconds_to_end : 0) > 0;
}

Result<Pipe> make_pipe_like(int fd) {
  Result<Pipe> pipe = make_pipe();
  if (pipe) ::fcntl(pipe->inlet.get(), F_SETPIPE_SZ, ::fcntl(fd, F_GETPIPE_SZ));
  return pipe;
}

std::optional<std::string> copy_of_pipe(int fd) {
  std::string bytes(bytes_waiting(fd), '\0');
  if (bytes.empty()) return bytes;
  const Result<Pipe> copy = make_pipe_like(fd);
  if (!copy || ::tee(fd, copy->inlet.get(), bytes.size(), SPLICE_F_NONBLOCK) != std::ssize(bytes))
    return std::nullopt;
  for (std::size_t have = 0; have < bytes.size();) {
    const ssize_t count = ::read(copy->outlet.get(), &bytes[have], bytes.size() - have);
    if (count <= 0) return std::nullopt;
    have += static_cast<std::size_t>(count);
  }
  return bytes;
}

InputMark mark_of(std::string_view bytes, std::uint64_t size, std::uint32_t kind) {
  if (bytes.empty()) return InputMark::empty;
  const auto digest = static_cast<std::uint32_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), size));
  return InputMark{(digest & ~of_file) | of_bytes | kind};
}

}  // namespace

// A program that has had a file may ask for its size, and then read nothing from a pipe.
bool can_stand_for(InputMark offered, InputMark had) {
  return had != InputMark::unrepeatable && (offered == had || raw(offered) == (raw(had) | of_file));
}

bool is_of_file(InputMark mark) { return (raw(mark) & of_file) != 0; }

Source::Source(int fd) : fd_(duplicate(fd)), start_(::lseek(fd, 0, SEEK_CUR)) {
  const struct stat status = status_of(fd);
  if (!fd_ || ::isatty(fd) != 0) return;
  if (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode)) {
    kind_ = Kind::stream;
    if (has_ended(fd)) copy_ = copy_of_pipe(fd);
    if (!copy_) reads_ = watch_for_reads(fd);
  } else if (S_ISREG(status.st_mode) || S_ISBLK(status.st_mode)) {
    kind_ = Kind::file;
  } else if (status.st_rdev != status_of(null_device()).st_rdev) {
    kind_ = Kind::device;
  }
}

Fd Source::from_start(bool used) const {
  if (kind_ == Kind::none) return duplicate(null_device());
  if (kind_ == Kind::file && ::lseek(fd_.get(), 0, SEEK_CUR) != start_) {
    Fd anew = reopen(fd_.get());
    return anew && ::lseek(anew.get(), start_, SEEK_SET) == start_ ? std::move(anew) : Fd{};
  }
  if (kind_ != Kind::stream || !used) return duplicate(fd_.get());
  if (!copy_) return {};
  Result<Pipe> pipe = make_pipe_like(fd_.get());
  const bool filled = pipe && ::write(pipe->inlet.get(), copy_->data(), copy_->size()) == std::ssize(*copy_);
  return filled ? std::move(pipe->outlet) : Fd{};
}

InputMark Source::mark() const {
  if (kind_ == Kind::none) return InputMark::empty;
  if (kind_ == Kind::device) return InputMark::device;
  if (kind_ == Kind::stream) return copy_ ? mark_of(*copy_, copy_->size(), 0) : InputMark::unrepeatable;
  // A file with the size zero may have bytes all the same, as those of /proc do.
  std::string bytes(std::clamp<std::uint64_t>(size(), page_size, most_marked), '\0');
  const ssize_t count = ::pread(fd_.get(), bytes.data(), bytes.size(), start_);
  bytes.resize(static_cast<std::size_t>(std::max<ssize_t>(count, 0)));
  return mark_of(bytes, size(), of_file);
}

bool Source::consumed() const {
  return kind_ == Kind::stream && !copy_ && (!reads_ || bytes_waiting(reads_.get()) != 0);
}

std::uint64_t Source::size() const {
  if (kind_ != Kind::file) return 0;
  return static_cast<std::uint64_t>(std::max<off_t>(status_of(fd_.get()).st_size - start_, 0));
}

bool Source::is_twin_of(const Source& other) const {
  if (kind_ == Kind::stream && other.kind_ == Kind::stream) {
    const struct stat one = status_of(fd_.get());
    const struct stat two = status_of(other.fd_.get());
    return one.st_dev == two.st_dev && one.st_ino == two.st_ino;
  }
  return ::syscall(SYS_kcmp, ::getpid(), ::getpid(), KCMP_FILE, fd_.get(), other.fd_.get()) == 0;
}

}  // namespace fdsm::launch
