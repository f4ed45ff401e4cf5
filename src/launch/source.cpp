#include "launch/source.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <random>

#include "launch/descriptors.h"
#include "launch/process.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

std::uint32_t mark_of(std::string_view start, std::uint64_t size) {
  return size == 0 ? Source::empty
                   : static_cast<std::uint32_t>(XXH3_64bits_withSeed(start.data(), start.size(), size)) | 1;
}

}  // namespace

Source::Source(int fd) : fd_(fd), start_(offset_of(fd)) {
  struct stat status{};
  struct stat null{};
  ::fstat(null_device(), &null);
  // Reading a terminal from another process group would stop the rank.
  if (::fstat(fd, &status) != 0 || ::isatty(fd) != 0) return;
  if (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode)) {
    kind_ = Kind::stream;
  } else if (S_ISREG(status.st_mode)) {
    kind_ = Kind::file;
  } else if (status.st_rdev != null.st_rdev) {
    kind_ = Kind::device;
  }
}

std::uint64_t Source::size() const {
  struct stat status{};
  if (kind_ != Kind::file || ::fstat(fd_, &status) != 0) return 0;
  return static_cast<std::uint64_t>(std::max<off_t>(status.st_size - start_, 0));
}

std::uint64_t Source::sample() const { return size() > most_kept ? digest_of_pieces(fd_).value_or(0) : 0; }

void Source::rewind(bool with_caller) {
  if (kind_ == Kind::file && !callers_offset_.rewind(fd_, start_) && with_caller)
    ::lseek(fd_, start_, SEEK_SET);
}

std::optional<std::uint32_t> Source::mark(Duration patience) {
  if (kind_ == Kind::none) return empty;
  if (kind_ == Kind::device) return mark_of("", 1);
  if (kind_ == Kind::file) {
    const std::uint64_t whole = size();
    std::string bytes(std::min<std::uint64_t>(whole, most_kept), '\0');
    const ssize_t count = read_unnoticed(fd_, bytes, start_);
    return mark_of(bytes, count > 0 ? whole : 0);
  }
  if (stream_mark_ || !is_ready(POLLIN)) return stream_mark_;
  const bool ended = is_ready(POLLRDHUP, patience);
  const std::string bytes = peek();
  if (!ended || bytes.size() < bytes_waiting(fd_)) return stream_mark_ = (std::random_device{}() | 4) & ~1U;
  whole_stream_ = bytes;
  return stream_mark_ = mark_of(bytes, bytes.size());
}

bool Source::surely_is(const InputStart& expected) {
  if (expected.says_nothing()) return true;
  InputDigest found;
  if (kind_ == Kind::stream) {
    if (!mark(time_to_end) || !whole_stream_) return false;
    found.add(std::string_view{*whole_stream_}.substr(0, expected.length));
  } else if (kind_ == Kind::file) {
    found.extend(fd_, start_, expected.length);
  }
  const std::uint64_t whole = whole_stream_ ? whole_stream_->size() : size();
  return kind_ != Kind::device && (expected.sample == 0 || expected.sample == sample()) &&
         expected.size.value_or(whole) == whole && expected.begins_as(found.so_far());
}

bool Source::is_ready(short events, Duration patience) const {
  pollfd input{.fd = fd_, .events = events};
  const timespec limit = to_timespec(patience);
  return ::ppoll(&input, 1, &limit, nullptr) > 0;
}

std::string Source::peek() const {
  std::string bytes(most_peeked, '\0');
  ssize_t count = ::recv(fd_, bytes.data(), bytes.size(), MSG_PEEK | MSG_DONTWAIT);
  if (count < 0 && errno == ENOTSOCK) {
    const Result<Pipe> copy = make_pipe();
    if (copy && ::tee(fd_, copy->inlet.get(), bytes.size(), SPLICE_F_NONBLOCK) > 0)
      count = ::read(copy->outlet.get(), bytes.data(), bytes.size());
  }
  bytes.resize(static_cast<std::size_t>(std::max<ssize_t>(count, 0)));
  return bytes;
}

std::uint64_t glance_at(int fd, Duration patience) {
  Source source{fd};
  if (source.kind() == Source::Kind::file && source.size() == 0) {
    std::string bytes(Source::most_peeked, '\0');
    const ssize_t count = ::pread(fd, bytes.data(), bytes.size(), source.start());
    if (count > 0) return XXH3_64bits(bytes.data(), static_cast<std::size_t>(count));
  }
  if (fd == STDIN_FILENO) return 0;
  if (source.kind() == Source::Kind::stream && !source.is_ready(POLLRDHUP, patience)) return 0;
  const std::uint32_t mark = source.mark({}).value_or(0);
  // A named pipe's bytes may be yet to come.
  if (mark == Source::empty && !is_named_pipe(fd)) return mark;
  return Source::outlasts_run(mark) ? mark + source.sample() : 0;
}

}  // namespace fdsm::launch
