#include "launch/input.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <bit>

#include "core/invariant.h"
#include "launch/process.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Source::Kind;

constexpr std::size_t least_pipe_size = 4096;
// Of a file. A program may skip to its end, and a launcher that resumes must read as much before it starts.
constexpr std::uint64_t most_summed = std::uint64_t{1} << 30;
// Between looks at a pipe that the rank has begun to read, since nothing tells when it is empty.
constexpr Duration shortest_pause = 10us;
constexpr Duration longest_pause = 10ms;

}  // namespace

Result<Input::Opened> Input::open(const InputStart& expected, std::optional<std::uint32_t> agreed, bool other,
                                  bool again) {
  stop();
  expected_ = expected;
  held_ = accepted_ = may_go_on_ = false;
  // Unless a rank has read on, that end is a part of the job's input.
  if (first_end_) expected_.size = taken_count_ == *first_end_ ? first_end_ : std::nullopt;
  work_ = nullptr;
  trap_.reset();
  size_.reset();
  pipe_ = {};
  dismissal_.reset(::eventfd(0, EFD_CLOEXEC));
  if (!dismissal_) return fail_errno("cannot prepare the ranks' input");

  // A file with the size zero may grow, or have bytes all the same, as those of /proc do.
  const bool may_fill =
      source_.kind() == Kind::file ? given_ || source_.size() == 0 : is_named_pipe(source_.fd());
  const bool nothing = (agreed == Source::empty && !may_fill) || source_.kind() == Kind::none;
  const bool compared = agreed.value_or(0) != 0 && (agreed != Source::empty || !nothing);
  if (other || (compared && source_.mark({}) != agreed)) return refuse();
  if (nothing || source_.kind() != Kind::stream) {
    if (nothing ? expected.has_bytes() : !source_.surely_is(expected)) return refuse();
    if (nothing || source_.kind() == Kind::file) size_ = nothing ? 0 : source_.size();
    sample_ = source_.sample();
    accepted_ = true;
    given_ = given_ || !nothing;
    // Even the first time, the caller may have moved its offset, or other ranks through another descriptor.
    if (!nothing) source_.rewind(again);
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
  return Opened{pipe_.outlet.get(), pipe_.inlet.get(), !expected.says_nothing()};
}

// It is of the kind that the program has had, since some read only a file, and some only a pipe.
Result<Input::Opened> Input::refuse() {
  const std::uint64_t size = !expected_.has_bytes() ? source_.size()
                             : expected_.file       ? expected_.size.value_or(0)
                                                    : 0;
  Result<Trap> trap = size != 0 ? Trap::like_file(size) : Trap::like_pipe();
  FDSM_TRY(trap);
  trap_ = std::move(*trap);
  return Opened{trap_->bait(), trap_->wire(), true};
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
  const std::lock_guard guard{mutex_};
  return trap_ && trap_->touched();
}

bool Input::has_begun_as(const InputStart& start) {
  const std::lock_guard guard{mutex_};
  return accepted_ && start.begins(taken_);
}

InputStart Input::known() {
  InputStart known = expected_;
  if (!accepted_) return known;
  if (size_.value_or(0) != 0) {
    const off_t reached = std::max(offset_of(source_.fd()), source_.start());
    digest_.extend(source_.fd(), source_.start(),
                   std::clamp<std::uint64_t>(static_cast<std::uint64_t>(reached - source_.start()),
                                             std::min(*size_, Source::most_kept), most_summed));
    if (known.says_nothing()) known = {.file = true, .sample = sample_};
  }
  const std::lock_guard guard{mutex_};
  // The relay hears nothing of a read that leaves part of a page.
  if (pipe_.outlet) catch_up();
  const bool ended = end_counts_from_ <= std::min(boot_time(), stopped_at_);
  const std::optional<std::uint64_t> size = ended && !size_ ? taken_count_ : size_;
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
  return expected_.begins(taken_);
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

void Input::relay() {
  const std::optional<bool> same = stream_starts_as_expected();
  if (!same) return;
  std::unique_lock guard{mutex_};
  if (!*same) return set_trap();
  accepted_ = true;
  const auto unlocked_await = [&](int fd, short events) {
    guard.unlock();
    const bool ready = await(fd, events);
    guard.lock();
    catch_up();
    return ready;
  };
  for (Duration pause = shortest_pause; unlocked_await(pipe_.inlet.get(), POLLOUT);) {
    if (bytes_waiting(pipe_.outlet.get()) != 0) {
      guard.unlock();
      std::this_thread::sleep_for(std::exchange(pause, std::min(2 * pause, longest_pause)));
      guard.lock();
      continue;
    }
    pause = shortest_pause;
    catch_up();
    if (fed_ >= taken_count_ && !unlocked_await(source_.fd(), POLLIN)) return;
    if (feed()) continue;
    if (!may_go_on_) return;
    guard.unlock();
    if (!await_next_writer()) return;
    guard.lock();
    pipe_.inlet = reopen(pipe_.outlet.get(), O_WRONLY | O_NONBLOCK);
    if (!pipe_.inlet) return;
  }
}

// A pipe with no writer is always ready, so there is nothing to sleep on.
bool Input::await_next_writer() {
  pollfd dismissal{dismissal_.get(), POLLIN};
  while (source_.is_ready(POLLRDHUP) && bytes_waiting(source_.fd()) == 0) {
    if (::poll(&dismissal, 1, longest_pause / 1ms) > 0) return false;
  }
  return true;
}

bool Input::feed() {
  std::string bytes = fed_ < taken_count_ ? taken_.substr(fed_, Source::most_peeked) : source_.peek();
  const bool bounded = expected_.size && !may_go_on_;
  if (bounded && bytes.empty() != (fed_ >= *expected_.size)) return set_trap(), false;
  if (bytes.empty()) {
    end_counts_from_ =
        std::min(end_counts_from_, boot_time() + (closed_before_ ? Duration{} : time_for_signal_));
    pipe_.inlet.reset();
    may_go_on_ = is_named_pipe(source_.fd());
    if (may_go_on_ && !first_end_) first_end_ = fed_;
    return false;
  }
  if (bounded) bytes.resize(std::min(bytes.size(), *expected_.size - fed_));
  // They fill the pipe, so we sleep until the rank reads.
  ::fcntl(pipe_.inlet.get(), F_SETPIPE_SZ, std::max(std::bit_floor(bytes.size()), least_pipe_size));
  const ssize_t count = ::write(pipe_.inlet.get(), bytes.data(), bytes.size());
  INVARIANT(count > 0, "an empty pipe takes a byte");
  fed_ += static_cast<std::size_t>(count);
  return true;
}

void Input::set_trap() {
  Result<Trap> trap = Trap::in_pipe(std::move(pipe_.outlet), std::move(pipe_.inlet));
  INVARIANT(trap.has_value(), "an empty pipe takes a byte");
  trap_ = std::move(*trap);
}

void Input::note_stop() {
  const std::lock_guard guard{mutex_};
  stopped_at_ = std::min(stopped_at_, boot_time());
}

bool Input::await(int fd, short events) const {
  std::array<pollfd, 2> both{{{fd, events}, {dismissal_.get(), POLLIN}}};
  while (::poll(both.data(), both.size(), -1) < 0 && errno == EINTR) continue;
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
