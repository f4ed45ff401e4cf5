// Whether a process runs or waits for a page, and a clock that counts only while it is seen to run.
#pragma once

#include "coherence/advice.h"

namespace fdsm {

class Pace {
 public:
  explicit Pace(const Advice& advice) : advice_(advice) {}

  void fault(PageId page, Access access);
  /// It has come to a meeting, and has left it.
  void meet() { meeting_ = true; }
  void resume();
  /// Notices faults that have been served. Only while somebody is `waiting` need the clock be exact.
  void update(bool waiting);

  [[nodiscard]] bool blocked() const { return !faults_.empty(); }
  [[nodiscard]] bool meeting() const { return meeting_; }
  [[nodiscard]] bool running() const { return !meeting_ && !blocked(); }
  /// It has waited so long for one page that those who wait for its pages may be the cause.
  [[nodiscard]] bool stuck() const;
  /// It has only just faulted, on a page that is far above this one.
  [[nodiscard]] bool waits_in_later_array(PageId page) const;
  [[nodiscard]] Duration ran() const { return ran_; }
  /// When to look again at what it is doing. Each look may interrupt it, so they get rarer as it runs on.
  [[nodiscard]] Time next_look() const;

 private:
  const Advice& advice_;
  std::vector<std::pair<PageId, Access>> faults_;
  std::optional<PageId> woken_for_;  ///< Until its thread is seen to have a processor.
  Time woken_at_{};
  Time blocked_at_{};
  Time counted_to_ = never;
  Duration ran_{};
  bool meeting_ = false;
};

}  // namespace fdsm
