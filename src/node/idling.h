// What a node does between turns: poll or sleep.
#pragma once

#include "core/types.h"
#include "system/spin.h"

namespace fdsm {

/// A core that halts makes every sender pay to wake it, so a node polls for longer while its ranks wait for
/// it. If a launcher has bound it to their cores, nothing else wants those, however full the machine looks.
class Idling {
 public:
  explicit Idling(Duration window) : spin_(window), longest_poll_(10 * window) {}

  /// A few times a second.
  void tend() { bound_ = allowed_cores() < cores_at_start_; }
  void inputs_came(Time now) {
    spin_.pause_ends(now);
    brief_pauses_ += ((now - paused_at_ < longest_poll_ ? 1 : 0) - brief_pauses_) / 16;
  }
  void pause_begins(Time now) {
    spin_.pause_begins(now);
    poll_until_ = now + longest_poll_;
    paused_at_ = now;
    turns_left_ = crowded_ && brief_pauses_ >= 0.6 ? most_turns : 0;
  }

  /// False if the node should sleep.
  [[nodiscard]] bool polls(Time now, bool ranks_wait, Time input_due_by) {
    if (!ranks_wait) ranks_ran_at_ = now;
    const bool expecting = ranks_wait && !crowded_ && now < poll_until_ && now - ranks_ran_at_ < longest_wait;
    if (!expecting) return stays_in_line(now) || (!bound_ && spin_.once(now, now < input_due_by));
    if (!bound_ && !cores_are_free(now)) return false;
    ::sched_yield();
    // Something else computes here. A sleeper interrupts that when work comes, but a poller cannot.
    if (boot_time() - now > crowded_yield) poll_until_ = {};
    return true;
  }

 private:
  /// After this, one more wake-up hardly matters.
  static constexpr Duration longest_wait = std::chrono::milliseconds{100};
  static constexpr Duration crowded_yield = std::chrono::microseconds{300};
  static constexpr int most_turns = 16;

  /// Where nodes outnumber cores, one that is woken must queue for a core anyway. A busy one keeps its place
  /// in that queue, which spares its next sender a system call and an interrupt.
  [[nodiscard]] bool stays_in_line(Time now) {
    if (turns_left_ == 0 || now >= poll_until_) return false;
    --turns_left_;
    ::sched_yield();
    return true;
  }

  Spin spin_;
  Duration longest_poll_;
  int cores_at_start_ = allowed_cores();
  /// The launcher found more nodes than cores. If all that wait polled, they would only hold up the rest.
  bool crowded_ = ::sched_getscheduler(0) == SCHED_BATCH;
  bool bound_ = false;
  Time poll_until_{};
  Time ranks_ran_at_{};
  Time paused_at_{};
  double brief_pauses_ = 0;  ///< The share of recent pauses that ended within the longest poll.
  int turns_left_ = 0;
};

}  // namespace fdsm
