// A rate with room for a burst.
#pragma once

#include <algorithm>

#include "core/types.h"

namespace fdsm {

class Allowance {
 public:
  /// Fewer than `burst` are owed. Each takes so long to pay off.
  [[nodiscard]] bool has_room(Time now, Duration each, std::size_t burst) const {
    return std::max(paid_at_, now) + each - now <= each * static_cast<Duration::rep>(burst);
  }
  /// One more, if there is room.
  [[nodiscard]] bool take(Time now, Duration each, std::size_t burst) {
    if (!has_room(now, each, burst)) return false;
    paid_at_ = std::max(paid_at_, now) + each;
    return true;
  }

 private:
  Time paid_at_{};
};

}  // namespace fdsm
