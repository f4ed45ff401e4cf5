#pragma once

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>
#include <utility>

#include "core/types.h"
#include "system/fd.h"

namespace fdsm {

/// The longest that the node has lately kept its peers waiting, because its processor was crowded or a turn
/// was long. It fades by about a third each lease.
class Strain {
 public:
  /// For the calling thread.
  explicit Strain(Duration lease) : lease_(lease) {}

  /// Call it once a loop, with how much longer that took than the node meant to sleep.
  Duration note(Time now, Duration delay) {
    if (now >= next_fade_) {
      next_fade_ = now + lease_ / 4;
      longest_ -= longest_ / 10;
      blocked_ -= blocked_ / 10;
    }
    if (now >= next_reading_) {
      next_reading_ = now + lease_ / 30;
      delay = from_load(delay);
    }
    if (now >= ignore_until_) longest_ = std::max(longest_, std::min(delay, 2 * lease_));
    return longest_;
  }

  /// The process was stopped and continued, which says nothing about load.
  void forget(Time now) {
    longest_ = blocked_ = {};
    ignore_until_ = now + lease_ / 30;
  }

 private:
  // A freezer, a debugger or a suspended machine stops the thread with no signal, and says nothing about the
  // future either. So time in which it wanted no processor counts only if it is short and has come before,
  // as a wait for memory or a lock does on a crowded machine.
  Duration from_load(Duration delay) {
    const std::optional<Duration> total = time_wanting_a_processor();
    if (!total) return delay;
    const Duration wanted = std::min(delay, *total - std::exchange(wanted_, *total));
    const Duration blocked = delay - wanted;
    if (blocked > lease_) return wanted;
    return wanted + std::min(blocked, std::exchange(blocked_, std::max(blocked_, blocked)));
  }

  [[nodiscard]] std::optional<Duration> time_wanting_a_processor() const {
    std::array<char, 64> text{};
    if (::pread(statistics_.get(), text.data(), text.size() - 1, 0) <= 0) return std::nullopt;
    char* rest = nullptr;
    const Duration running{std::strtoll(text.data(), &rest, 10)};
    const Duration waiting{std::strtoll(rest, nullptr, 10)};
    if (running == Duration{}) return std::nullopt;
    return running + waiting;
  }

  Duration lease_;
  Fd statistics_{::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
  Duration longest_{};
  Duration blocked_{};
  Duration wanted_{};
  Time next_fade_{};
  Time next_reading_{};
  Time ignore_until_{};
};

}  // namespace fdsm
