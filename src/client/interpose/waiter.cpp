#include "client/interpose/waiter.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "channel/futex.h"
#include "client/interpose/interposed.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

constexpr Duration shortest_nap = 20us;

struct alignas(64) Bell {
  std::atomic<std::uint32_t> rings{0};
  std::atomic<std::uint32_t> sleepers{0};
};

constinit std::array<Bell, 251> bells{};

Bell& bell_of(const void* object) { return bells[word(object) / sizeof(std::uint32_t) % bells.size()]; }

}  // namespace

bool Deadline::valid() const {
  return time == nullptr || ((clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) && time->tv_nsec >= 0 &&
                             time->tv_nsec < std::nano::den);
}

Duration Deadline::left() const {
  if (time == nullptr) return never;
  timespec now{};
  ::clock_gettime(clock, &now);
  // Programs write "never" as the largest time, which would overflow.
  const time_t seconds = std::clamp(time->tv_sec, now.tv_sec - 1, now.tv_sec + 3600) - now.tv_sec;
  return std::chrono::seconds{seconds} + Duration{time->tv_nsec - now.tv_nsec};
}

Waiter::Waiter(const void* object, Deadline deadline)
    : object_(object), deadline_(deadline), rings_(bell_of(object).rings) {}

Duration Waiter::waited() const { return since_ == Time{} ? Duration{} : boot_time() - since_; }

int Waiter::nap() {
  if (!deadline_.valid()) return EINVAL;
  const Duration left = deadline_.left();
  if (left <= Duration{}) return ETIMEDOUT;
  if (since_ == Time{}) since_ = boot_time();
  Bell& bell = bell_of(object_);
  const int before = errno;
  ++bell.sleepers;
  futex_wait(bell.rings, rings_, std::min(left, std::clamp(waited() / 8, shortest_nap, longest_nap)));
  --bell.sleepers;
  errno = before;
  const std::uint32_t rings = bell.rings;
  woken_ |= std::exchange(rings_, rings) != rings;
  return 0;
}

void Waiter::wake(const void* object) {
  Bell& bell = bell_of(object);
  ++bell.rings;
  if (bell.sleepers != 0) futex_wake(bell.rings);
}

}  // namespace fdsm
