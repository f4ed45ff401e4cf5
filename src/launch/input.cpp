#include "launch/input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <bit>
#include <csignal>
#include <random>

#include "launch/process.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

constexpr std::size_t least_pipe_size = 4096;
constexpr std::size_t most_peeked = std::size_t{1} << 16;
// Between looks at a pipe that the rank has begun to read, since nothing tells when it is empty.
constexpr Duration shortest_pause = std::chrono::microseconds{10};
constexpr Duration longest_pause = std::chrono::milliseconds{10};
// Of a stream, for the next attempt. Of a file, so much is compared, and its size.
constexpr std::size_t most_kept = std::size_t{64} << 20;

bool is_ready(short events, Duration patience) {
  pollfd input{.fd = STDIN_FILENO, .events = events};
  const timespec limit = to_timespec(patience);
  return ::ppoll(&input, 1, &limit, nullptr) > 0;
}

/// The next bytes of a pipe or socket that is ready, which stay in it. None at its end.
std::string peek(std::size_t most) {
  std::string bytes(most, '\0');
  ssize_t count = ::recv(STDIN_FILENO, bytes.data(), most, MSG_PEEK | MSG_DONTWAIT);
  if (std::array<int, 2> ends{};
      count < 0 && errno == ENOTSOCK && ::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) == 0) {
    const Fd outlet{ends[0]};
    const Fd inlet{ends[1]};
    if (::tee(STDIN_FILENO, inlet.get(), most, SPLICE_F_NONBLOCK) > 0)
      count = ::read(outlet.get(), bytes.data(), most);
  }
  bytes.resize(static_cast<std::size_t>(std::max<ssize_t>(count, 0)));
  return bytes;
}

std::size_t bytes_waiting(int fd) {
  int count = 0;
  ::ioctl(fd, FIONREAD, &count);
  return static_cast<std::size_t>(count);
}

std::uint32_t mark_of(std::string_view start, std::uint64_t size) {
  return size == 0 ? Input::empty
                   : static_cast<std::uint32_t>(XXH3_64bits_withSeed(start.data(), start.size(), size)) | 1;
}

std::uint32_t mark_of_file(off_t start) {
  struct stat status{};
  ::fstat(STDIN_FILENO, &status);
  const auto size = static_cast<std::size_t>(std::max<off_t>(status.st_size - start, 0));
  std::string bytes(std::min(size, most_kept), '\0');
  const ssize_t count = ::pread(STDIN_FILENO, bytes.data(), bytes.size(), start);
  return mark_of(bytes, count > 0 ? size : 0);
}

}  // namespace

Input::Input(Wakeup& wakeup) : wakeup_(wakeup), start_(::lseek(STDIN_FILENO, 0, SEEK_CUR)) {
  struct stat status{};
  struct stat null{};
  ::fstat(null_device(), &null);
  // Reading a terminal from another process group would stop the rank.
  if (::fstat(STDIN_FILENO, &status) != 0 || ::isatty(STDIN_FILENO) != 0) return;
  if (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode)) {
    kind_ = Kind::stream;
  } else if (S_ISREG(status.st_mode)) {
    kind_ = Kind::file;
  } else if (status.st_rdev != null.st_rdev) {
    kind_ = Kind::device;
  }
}

std::optional<std::uint32_t> Input::mark(Duration patience) {
  if (kind_ == Kind::none) return empty;
  if (kind_ == Kind::device) return mark_of("", 1);
  if (kind_ == Kind::file) return mark_of_file(start_);
  if (stream_mark_ || !is_ready(POLLIN, {})) return stream_mark_;
  const bool ended = is_ready(POLLRDHUP, patience);
  const std::string bytes = peek(most_peeked);
  const bool whole = ended && bytes.size() >= bytes_waiting(STDIN_FILENO);
  return stream_mark_ = whole ? mark_of(bytes, bytes.size()) : (std::random_device{}() | 4) & ~1U;
}

void Input::expect(InputStart start) {
  stop();
  expected_ = start;
}

Result<int> Input::open(std::uint32_t agreed) {
  stop();
  held_ = trapped_ = false;
  work_ = nullptr;
  const bool streams = kind_ == Kind::stream && agreed != empty;
  const bool differs = expected_.length != 0 && !streams && (agreed == empty || !file_starts_as_expected());
  if (agreed == empty && !differs) return null_device();
  if (differs || (agreed != 0 && (mark({}) != agreed || taken_.size() < taken_count_)))
    return make_pipe(&Input::set_trap);
  if (kind_ != Kind::stream) {
    ::lseek(STDIN_FILENO, start_, SEEK_SET);
    return kind_ == Kind::none ? null_device() : STDIN_FILENO;
  }
  held_ = agreed == 0;
  return make_pipe(held_ ? &Input::await_first_byte : &Input::relay);
}

void Input::begin(int group) {
  if (work_ == nullptr) return;
  ::fcntl(inlet_.get(), F_SETOWN, -group);
  thread_ = std::thread{work_, this};
}

void Input::release() {
  stop();
  held_ = false;
  thread_ = std::thread{&Input::relay, this};
}

bool Input::misread() const {
  const std::lock_guard guard{trap_mutex_};
  return trapped_ && unread() == 0;
}

InputStart Input::start_read() {
  if (const off_t reached = ::lseek(STDIN_FILENO, 0, SEEK_CUR); kind_ == Kind::file && reached > start_)
    digest_.extend(STDIN_FILENO, start_, static_cast<std::uint64_t>(reached - start_));
  return trapped_ ? InputStart{} : digest_.so_far();
}

bool Input::file_starts_as_expected() const {
  InputDigest found;
  found.extend(STDIN_FILENO, start_, kind_ == Kind::file ? expected_.length : 0);
  return found.so_far() == expected_;
}

std::optional<bool> Input::stream_starts_as_expected() {
  if (expected_.length > most_kept) return false;
  while (taken_count_ < expected_.length) {
    if (!await(STDIN_FILENO, POLLIN)) return std::nullopt;
    if (!take(expected_.length - taken_count_)) return false;
  }
  InputDigest found;
  found.add(std::string_view{taken_}.substr(0, expected_.length));
  return expected_.length == 0 || found.so_far() == expected_;
}

Result<int> Input::make_pipe(void (Input::*work)()) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  outlet_.reset(ends[0]);
  inlet_.reset(ends[1]);
  dismissal_.reset(::eventfd(0, EFD_CLOEXEC));
  fed_ = 0;
  if (!dismissal_ || ::fcntl(inlet_.get(), F_SETPIPE_SZ, least_pipe_size) < 0 ||
      ::fcntl(inlet_.get(), F_SETFL, O_NONBLOCK) < 0)
    return fail_errno("cannot prepare the input of rank 0");
  work_ = work;
  return outlet_.get();
}

void Input::stop() {
  if (!thread_.joinable()) return;
  eventfd_t count = 1;
  ::eventfd_write(dismissal_.get(), count);
  thread_.join();
  ::eventfd_read(dismissal_.get(), &count);
}

void Input::await_first_byte() {
  if (await(STDIN_FILENO, POLLIN)) wakeup_.notify();
}

// The kernel sends the signal from within the read that takes this byte, so the program never sees it.
void Input::set_trap() {
  ::fcntl(inlet_.get(), F_SETSIG, SIGKILL);
  ::fcntl(inlet_.get(), F_SETFL, O_NONBLOCK | O_ASYNC);
  std::unique_lock guard{trap_mutex_};
  trapped_ = ::write(inlet_.get(), "", 1) == 1;
  guard.unlock();
  if (await(inlet_.get(), POLLOUT)) wakeup_.notify();
}

void Input::relay() {
  const std::optional<bool> same = stream_starts_as_expected();
  if (!same) return;
  if (!*same) return set_trap();
  for (Duration pause = shortest_pause; await(inlet_.get(), POLLOUT);) {
    if (unread() != 0) {
      catch_up();
      std::this_thread::sleep_for(std::exchange(pause, std::min(2 * pause, longest_pause)));
      continue;
    }
    pause = shortest_pause;
    catch_up();
    const bool again = fed_ < taken_count_;
    if (!again && !await(STDIN_FILENO, POLLIN)) break;
    const std::string bytes = again ? taken_.substr(fed_, most_peeked) : peek(most_peeked);
    // They fill the pipe, so we sleep until the rank reads.
    ::fcntl(inlet_.get(), F_SETPIPE_SZ, std::max(std::bit_floor(bytes.size()), least_pipe_size));
    const ssize_t count = ::write(inlet_.get(), bytes.data(), bytes.size());
    if (count <= 0) return inlet_.reset();
    fed_ += static_cast<std::size_t>(count);
  }
  catch_up();
}

bool Input::await(int fd, short events) const {
  std::array<pollfd, 2> both{{{fd, events}, {dismissal_.get(), POLLIN}}};
  while (::poll(both.data(), both.size(), -1) < 0 && errno == EINTR) continue;
  return both[1].revents == 0;
}

std::size_t Input::unread() const { return bytes_waiting(outlet_.get()); }

void Input::catch_up() {
  const std::size_t read = fed_ - unread();
  while (taken_count_ < read && is_ready(POLLIN, {}) && take(read - taken_count_)) continue;
}

bool Input::take(std::size_t most) {
  std::string bytes(std::min(most, most_peeked), '\0');
  const ssize_t count = ::read(STDIN_FILENO, bytes.data(), bytes.size());
  if (count <= 0) return false;
  bytes.resize(static_cast<std::size_t>(count));
  taken_count_ += bytes.size();
  if (taken_count_ > most_kept) return true;
  taken_ += bytes;
  digest_.add(bytes);
  return true;
}

}  // namespace fdsm::launch
