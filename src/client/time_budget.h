#pragma once

#include "client/connection.h"

namespace fdsm {

/// One timeout for a call that asks its node several times.
class TimeBudget {
 public:
  explicit TimeBudget(Timeout whole)
      : whole_(whole), end_(whole == Timeout{} ? Clock::time_point{} : Clock::now() + whole) {}

  /// For the next request. Zero only if the whole was.
  [[nodiscard]] Timeout left() const {
    return whole_ == Timeout{} ? whole_
                               : std::max(Timeout{1}, std::chrono::ceil<Timeout>(end_ - Clock::now()));
  }
  [[nodiscard]] bool passed() const { return whole_ != Timeout{} && Clock::now() >= end_; }

 private:
  using Clock = std::chrono::steady_clock;

  Timeout whole_;
  Clock::time_point end_;
};

}  // namespace fdsm
