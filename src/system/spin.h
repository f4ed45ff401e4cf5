#pragma once

#include <sched.h>

#include "system/clock.h"
#include "system/load.h"

namespace fdsm {

/// Decides whether a thread with nothing to do keeps polling. Being woken costs tens of microseconds, and on
/// a virtual machine a hundred, but polling pays only if work usually comes soon and a core is free.
class Spin {
 public:
  using Time = std::chrono::nanoseconds;
  /// Long enough for a save whose every thread had gone to sleep. With less they would never get going.
  static constexpr Time usual_window = std::chrono::microseconds{500};

  constexpr explicit Spin(Time window = usual_window) : window_(window) {}

  void pause_begins(Time now) { paused_at_ = now; }
  void pause_ends(Time now) {
    // Twice the window, because a pause that was slept through includes the waking.
    short_pauses_ += ((now - paused_at_ < 2 * window_ ? 1 : 0) - short_pauses_) / 16;
    if (now - paused_at_ < 2 * window_) usual_pause_ += (now - paused_at_ - usual_pause_) / 8;
  }

  /// This pause is already much longer than the short ones have lately been.
  [[nodiscard]] bool outlasts_the_usual(Time now) const {
    return now - paused_at_ > 2 * usual_pause_ + window_ / 10;
  }

  /// False if the thread should sleep. Otherwise it has let others run, as the kernel may have woken the very
  /// thread that it waits for on this processor. `expected`: the caller knows that this pause will be short.
  [[nodiscard]] bool once(Time now, bool expected = false) const {
    if (now - paused_at_ >= window_ ||
        !(expected ? a_core_can_be_had(now) : short_pauses_ >= 0.4 && cores_are_free(now)))
      return false;
    ::sched_yield();
    return true;
  }

  /// Spends one pause polling for `ready` while that pays, and then in `sleep`.
  void wait(auto ready, auto sleep) {
    pause_begins(boot_time());
    while (!ready() && once(boot_time())) {
    }
    sleep();
    pause_ends(boot_time());
  }

 private:
  Time window_;
  Time paused_at_{};
  Time usual_pause_{};
  double short_pauses_ = 0;  ///< Their share of recent pauses.
};

}  // namespace fdsm
