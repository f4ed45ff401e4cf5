// A rate with room for a burst.
#pragma once

#include <algorithm>

#include "core/types.h"

namespace fdsm {

class Allowance {
 public:
  /// One more, unless `burst` are owed already. Each takes so long to pay off.
  [[nodiscard]] bool take(Time now, Duration each, std::size_t burst) {
    const Time paid_at = std::max(paid_at_, now) + each;
    if (paid_at - now > each * static_cast<Duration::rep>(burst)) return false;
    paid_at_ = paid_at;
    return true;
  }

 private:
  Time paid_at_{};
};

}  // namespace fdsm
