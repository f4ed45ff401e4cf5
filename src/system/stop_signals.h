// When a signal stops a node. A scheduler ends a job by sending SIGTERM to all its processes at once, and the
// ranks then still need their nodes.
#pragma once

#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <utility>

namespace fdsm {

/// From a launcher to its nodes: it has been told to stop, and will stop them itself.
inline constexpr int stay_signal = SIGURG;

class StopSignals {
 public:
  using Time = std::chrono::nanoseconds;

  void hear(int number, int sender, Time now) {
    const bool from_parent = sender == ::getppid();
    if (number == stay_signal) {
      stays_ = stays_ || from_parent;
    } else if (from_parent || !dies_with_parent()) {
      hurried_ = std::exchange(at_once_, true) || (from_parent && dies_with_parent());
    } else {
      due_ = std::min(due_, now + time_for_launcher);
    }
  }
  [[nodiscard]] bool due(Time now) const { return at_once_ || (!stays_ && now >= due_); }
  /// It has been told twice, or by its launcher, which has had the stores saved.
  [[nodiscard]] bool hurried() const { return hurried_; }

 private:
  static constexpr Time time_for_launcher = std::chrono::seconds{1};

  /// As the nodes of `fdsm run` do.
  static bool dies_with_parent() {
    int number = 0;
    return ::prctl(PR_GET_PDEATHSIG, &number) == 0 && number != 0;
  }

  bool at_once_ = false;
  bool hurried_ = false;
  bool stays_ = false;
  Time due_ = Time::max();
};

}  // namespace fdsm
