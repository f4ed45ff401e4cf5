#include "launch/input.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <bit>

#include "core/invariant.h"
#include "launch/process.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Source::Kind;

constexpr std::size_t least_pipe_size = 4096;
// Between looks at a pipe that the rank has begun to read, since nothing tells when it is empty.
constexpr Duration shortest_pause = 10us;
constexpr auto longest_pause = 10ms;
// For a signal that has ended a pipe's writer to reach the launcher too.
constexpr auto time_for_signal = 50ms;

}  // namespace

Result<Input::Opened> Input::open(const InputStart& expected, std::optional<std::uint32_t> agreed) {
  stop();
  expected_ = expected;
  held_ = accepted_ = false;
  work_ = nullptr;
  trap_.reset();
  size_.reset();
  dismissal_.reset(::eventfd(0, EFD_CLOEXEC));
  if (!dismissal_) return fail_errno("cannot prepare the ranks' input");

  const bool nothing = agreed == Source::empty || source_.kind() == Kind::none;
  if (agreed.value_or(0) != 0 && agreed != Source::empty && source_.mark({}) != agreed) return refuse();
  if (nothing || source_.kind() != Kind::stream) {
    if (nothing ? expected.has_bytes() : !source_.surely_is(expected)) return refuse();
    if (nothing || source_.kind() == Kind::file) size_ = nothing ? 0 : source_.size();
    accepted_ = true;
    if (!nothing) ::lseek(source_.fd(), source_.start(), SEEK_SET);
    return Opened{nothing ? null_device() : source_.fd()};
  }

  // A program that has had a file may ask for the size, and read nothing from a pipe.
  if (taken_.size() < taken_count_ || (expected.file && !source_.surely_is(expected))) return refuse();
  Result<Pipe> pipe = make_pipe();
  FDSM_TRY(pipe);
  pipe_ = std::move(*pipe);
  ::fcntl(pipe_.inlet.get(), F_SETPIPE_SZ, least_pipe_size);
  fed_ = 0;
  closed_before_ = source_.is_ready(POLLRDHUP);
  held_ = agreed == 0;
  work_ = held_ ? &Input::await_first_byte : &Input::relay;
  return Opened{pipe_.outlet.get(), pipe_.inlet.get()};
}

// It is of the kind that the program has had, since some read only a file, and some only a pipe.
Result<Input::Opened> Input::refuse() {
  const std::uint64_t size = !expected_.has_bytes() ? source_.size()
                             : expected_.file       ? expected_.size.value_or(0)
                                                    : 0;
  Result<Trap> trap = size != 0 ? Trap::like_file(size) : Trap::like_pipe();
  FDSM_TRY(trap);
  if (trap->is_file()) work_ = &Input::watch_trap;
  trap_ = std::move(*trap);
  return Opened{trap_->bait(), trap_->wire()};
}

void Input::begin() {
  if (work_ != nullptr) thread_ = std::thread{std::exchange(work_, nullptr), this};
}

void Input::release() {
  stop();
  held_ = false;
  thread_ = std::thread{&Input::relay, this};
}

bool Input::misread() const {
  const std::lock_guard guard{trap_mutex_};
  return trap_ && trap_->touched();
}

InputStart Input::known() {
  InputStart known = expected_;
  if (!accepted_) return known;
  const std::optional<std::uint64_t> size = ended_ && !size_ ? taken_count_.load() : size_;
  if (size_.value_or(0) != 0) {
    const off_t reached = std::max(::lseek(source_.fd(), 0, SEEK_CUR), source_.start());
    digest_.extend(
        source_.fd(), source_.start(),
        std::max(std::min(*size_, Source::most_kept), static_cast<std::uint64_t>(reached - source_.start())));
    if (known.says_nothing()) known.file = true;
  }
  if (!known.size) known.size = size;
  if (const InputStart read = digest_.so_far(); read.length > known.length) {
    known.length = read.length;
    known.digest = read.digest;
  }
  return known;
}

std::optional<bool> Input::stream_starts_as_expected() {
  if (expected_.length > Source::most_kept) return false;
  while (taken_count_ < expected_.length) {
    if (!await(source_.fd(), POLLIN)) return std::nullopt;
    if (!take(expected_.length - taken_count_)) return false;
  }
  InputDigest found;
  found.add(std::string_view{taken_}.substr(0, expected_.length));
  if (!expected_.begins_as(found.so_far())) return false;
  if (expected_.size != expected_.length) return true;
  if (!await(source_.fd(), POLLIN)) return std::nullopt;
  return taken_count_ == expected_.length && source_.peek().empty();
}

void Input::stop() {
  if (!thread_.joinable()) return;
  eventfd_t count = 1;
  ::eventfd_write(dismissal_.get(), count);
  thread_.join();
  ::eventfd_read(dismissal_.get(), &count);
}

void Input::await_first_byte() {
  if (await(source_.fd(), POLLIN)) wakeup_.notify();
}

void Input::watch_trap() {
  while (await(-1, 0, longest_pause)) {
    if (trap_ && trap_->touched()) return trap_->spring();
  }
}

void Input::relay() {
  const std::optional<bool> same = stream_starts_as_expected();
  if (!same) return;
  if (!*same) {
    const std::lock_guard guard{trap_mutex_};
    Result<Trap> trap = Trap::in_pipe(std::move(pipe_.outlet), std::move(pipe_.inlet));
    INVARIANT(trap.has_value(), "an empty pipe takes a byte");
    trap_ = std::move(*trap);
    return;
  }
  accepted_ = true;
  const int inlet = pipe_.inlet.get();
  for (Duration pause = shortest_pause; await(inlet, POLLOUT);) {
    if (bytes_waiting(pipe_.outlet.get()) != 0) {
      catch_up();
      std::this_thread::sleep_for(std::exchange(pause, std::min<Duration>(2 * pause, longest_pause)));
      continue;
    }
    pause = shortest_pause;
    catch_up();
    const bool again = fed_ < taken_count_;
    if (!again && !await(source_.fd(), POLLIN)) break;
    const std::string bytes = again ? taken_.substr(fed_, Source::most_peeked) : source_.peek();
    // They fill the pipe, so we sleep until the rank reads.
    ::fcntl(inlet, F_SETPIPE_SZ, std::max(std::bit_floor(bytes.size()), least_pipe_size));
    const ssize_t count = ::write(inlet, bytes.data(), bytes.size());
    if (count <= 0) return pass_on_end();
    fed_ += static_cast<std::size_t>(count);
  }
  catch_up();
}

void Input::pass_on_end() {
  const bool meant = closed_before_ || (await(-1, 0, time_for_signal) && !stopping_);
  if (meant) ended_ = true;
  pipe_.inlet.reset();
}

bool Input::await(int fd, short events, std::chrono::milliseconds patience) const {
  std::array<pollfd, 2> both{{{fd, events}, {dismissal_.get(), POLLIN}}};
  while (::poll(both.data(), both.size(), static_cast<int>(patience.count())) < 0 && errno == EINTR) continue;
  return both[1].revents == 0;
}

void Input::catch_up() {
  const std::size_t read = fed_ - bytes_waiting(pipe_.outlet.get());
  while (taken_count_ < read && source_.is_ready(POLLIN) && take(read - taken_count_)) continue;
}

bool Input::take(std::size_t most) {
  std::string bytes(std::min(most, Source::most_peeked), '\0');
  const ssize_t count = ::read(source_.fd(), bytes.data(), bytes.size());
  if (count <= 0) return false;
  bytes.resize(static_cast<std::size_t>(count));
  taken_count_ += bytes.size();
  if (taken_count_ > Source::most_kept) return true;
  taken_ += bytes;
  digest_.add(bytes);
  return true;
}

}  // namespace fdsm::launch
