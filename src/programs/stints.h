// The times for which a process computes between its meetings.
#pragma once

#include <utility>

#include "core/trust.h"
#include "core/types.h"

namespace fdsm {

/// A node's ranks are as busy as the busiest. With none, they count as computing.
enum class RanksAre : std::uint8_t { waiting, letting_go, nearly_done, computing };

class Stints {
 public:
  void begin(Time now) { began_ = now; }
  void end(Time now) {
    if (now - began_ < brief) {
      ++in_loop_;
    } else if (const std::uint64_t length = std::exchange(in_loop_, 0); length >= shortest_loop) {
      last_loop_ = length;
    }
  }
  /// Whether its node keeps a page for it, for which other nodes wait.
  void note_holding(bool holds, Time now) {
    if (holds) return void(holds_since_ = std::min(holds_since_, now));
    if (holds_since_ != never && now - holds_since_ >= brief) let_go(now);
    holds_since_ = never;
  }
  /// It has called its node or faulted, and so needs such a page no more.
  void let_go(Time now) {
    if (holds_since_ == never) return;
    now - std::exchange(holds_since_, never) < brief ? lets_go_soon_.confirm() : lets_go_soon_.refute();
  }
  /// It will do so at any moment. A timer for the page would only interrupt it.
  [[nodiscard]] bool soon_lets_go(Time now) const {
    return holds_since_ != never && now - holds_since_ < brief && !lets_go_soon_.suspended();
  }
  /// It is in a tight loop, and its next meeting is due at any moment.
  [[nodiscard]] bool soon_over(Time now) const {
    return in_loop_ >= shortest_loop && in_loop_ != last_loop_ && now - began_ < brief;
  }

 private:
  static constexpr Duration brief = std::chrono::microseconds{250};
  static constexpr std::uint64_t shortest_loop = 4;

  Time began_{};
  Time holds_since_ = never;
  Trust lets_go_soon_ = Trust::unproved();
  std::uint64_t in_loop_ = 0;  ///< Brief ones in a row.
  std::uint64_t last_loop_ = 0;
};

}  // namespace fdsm
