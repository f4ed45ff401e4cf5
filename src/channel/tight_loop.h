// Shows a node that its rank is meeting others every few microseconds. Whatever takes that rank's core then
// stops all ranks. See journal/saves-beside-ranks.md.
#pragma once

#include <algorithm>
#include <atomic>

#include "core/types.h"
#include "system/clock.h"

namespace fdsm {

/// All zeros is its first state. It is only a hint, so threads may race.
class TightLoop {
 public:
  /// For as long as the rank is in a meeting or a wait.
  class Meeting {
   public:
    explicit Meeting(TightLoop& loop) : loop_(loop) { loop_.enter(boot_time()); }
    ~Meeting() { loop_.leave(boot_time()); }
    Meeting(const Meeting&) = delete;
    Meeting& operator=(const Meeting&) = delete;

   private:
    TightLoop& loop_;
  };

  /// A loop that lasts longer may never end.
  static constexpr Duration longest = std::chrono::milliseconds{25};

  void enter(Time now) {
    const Duration stint = now - left_at_.load(relaxed);
    const std::uint64_t before = stint < break_in_loop ? brief_stints_.load(relaxed) : 0;
    brief_stints_.store(before + (stint < brief ? 1 : 0), relaxed);
    if (before < shortest_loop) began_.store(now, relaxed);
    left_at_.store(never, relaxed);
  }
  void leave(Time now) { left_at_.store(now, relaxed); }

  [[nodiscard]] bool goes_on(Time now) const {
    return brief_stints_.load(relaxed) >= shortest_loop && began_.load(relaxed) > now - longest &&
           left_at_.load(relaxed) > now - break_in_loop;
  }

 private:
  static constexpr auto relaxed = std::memory_order_relaxed;
  static constexpr Duration brief = std::chrono::microseconds{250};
  /// Longer than the turns for which its node interrupts it.
  static constexpr Duration break_in_loop = std::chrono::milliseconds{1};
  static constexpr std::uint64_t shortest_loop = 3;

  std::atomic<std::uint64_t> brief_stints_;
  std::atomic<Time> began_;
  std::atomic<Time> left_at_;
};

}  // namespace fdsm
