// What a node does between turns: poll or sleep.
#pragma once

#include "core/types.h"
#include "programs/stints.h"
#include "system/spin.h"

namespace fdsm {

/// A core that halts makes every sender pay to wake it, so a node polls for longer while its ranks wait for
/// it. If a launcher has bound it to their cores, nothing else wants those, however full the machine looks.
class Idling {
 public:
  explicit Idling(Duration window) : spin_(window), longest_poll_(10 * window) {}

  /// A few times a second, with Engine::distance, and how many ranks are attached.
  void tend(Duration distance, int ranks) {
    // With more cores, it has only been kept on their socket.
    const int cores = allowed_cores();
    bound_ = cores < cores_at_start_ && cores <= 2 * std::max(ranks, 1);
    far_ = distance > far;
  }
  [[nodiscard]] bool bound() const { return bound_; }
  void inputs_came(Time now) { spin_.pause_ends(now); }
  void pause_begins(Time now) {
    spin_.pause_begins(now);
    poll_until_ = now + longest_poll_;
  }

  /// A timer would wake the node much later than that, and perhaps behind the thread that it is watching.
  [[nodiscard]] bool too_short_to_sleep(Time now, Duration pause) const {
    return pause < shortest_sleep && !bound_ && a_core_can_be_had(now);
  }

  /// False if the node should sleep.
  [[nodiscard]] bool polls(Time now, RanksAre ranks, Time input_due_by) {
    if (far_) return false;
    const bool ranks_wait = ranks == RanksAre::waiting;
    if (!ranks_wait) ranks_ran_at_ = now;
    // Asleep, the node would be woken by each early neighbour, and so hold up the rank that all wait for.
    if (bound_ && ranks == RanksAre::nearly_done && now < poll_until_) return ::sched_yield(), true;
    const bool expecting = ranks_wait && !crowded_ && now < poll_until_ && now - ranks_ran_at_ < longest_wait;
    // In a line of writers each would poll for several turns after its own, and leave no core free.
    if (crowded_ && now >= input_due_by && spin_.outlasts_the_usual(now)) return false;
    if (!expecting) return !bound_ && spin_.once(now, now < input_due_by);
    if (!bound_ && !cores_are_free(now)) return false;
    ::sched_yield();
    // Something else computes here. A sleeper interrupts that when work comes, but a poller cannot.
    if (boot_time() - now > crowded_yield) poll_until_ = {};
    return true;
  }

 private:
  /// After this, one more wake-up hardly matters.
  static constexpr Duration longest_wait = std::chrono::milliseconds{100};
  /// Beside such a round trip a wake-up is nothing, and the network's own work needs the cores.
  static constexpr Duration far = std::chrono::milliseconds{1};
  static constexpr Duration shortest_sleep = std::chrono::microseconds{60};
  static constexpr Duration crowded_yield = std::chrono::microseconds{300};

  Spin spin_;
  Duration longest_poll_;
  int cores_at_start_ = allowed_cores();
  /// The launcher found more nodes than cores. If all that wait polled, they would only hold up the rest.
  bool crowded_ = ::sched_getscheduler(0) == SCHED_BATCH;
  bool bound_ = false;
  bool far_ = false;
  Time poll_until_{};
  Time ranks_ran_at_{};
};

}  // namespace fdsm
