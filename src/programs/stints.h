// The times for which a process computes between its meetings.
#pragma once

#include <utility>

#include "core/types.h"

namespace fdsm {

/// A node's ranks are as busy as the busiest. With none, they count as computing.
enum class RanksAre : std::uint8_t { waiting, unmapping, nearly_done, computing };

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
  /// It is in a tight loop, and its next meeting is due at any moment.
  [[nodiscard]] bool soon_over(Time now) const {
    return in_loop_ >= shortest_loop && in_loop_ != last_loop_ && now - began_ < brief;
  }

 private:
  static constexpr Duration brief = std::chrono::microseconds{250};
  static constexpr std::uint64_t shortest_loop = 4;

  Time began_{};
  std::uint64_t in_loop_ = 0;  ///< Brief ones in a row.
  std::uint64_t last_loop_ = 0;
};

}  // namespace fdsm
