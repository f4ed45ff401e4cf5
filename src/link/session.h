// The two sides of a lease between one tenant and one keeper. A session covers all the registrations that the
// tenant made while it was open, so one heartbeat renews them all.
#pragma once

#include <algorithm>

#include "core/types.h"

namespace fdsm {

/// The tenant's side: the keeper honours registrations of that session until `until`.
struct Promise {
  Incarnation incarnation{};
  std::uint64_t session = 0;
  Time until{};
};

/// The keeper's side. `lease` is always a lease as its giver counts it, with the margin for drift.
class Session {
 public:
  [[nodiscard]] std::uint64_t number() const { return number_; }
  [[nodiscard]] Time heard_at() const { return heard_at_; }
  /// When the leases of closed sessions and earlier incarnations end.
  [[nodiscard]] Time closed_end() const { return closed_end_; }

  void renew(Time now) { heard_at_ = now; }
  /// The tenant has shown that it holds no lease from later than that.
  void take_back(Time time) { heard_at_ = std::min(heard_at_, time); }
  /// The keeper stood still from `since` for so long. Longer leases are always safe.
  void forgive(Time since, Duration gap, Duration lease) {
    if (heard_at_ + lease > since) heard_at_ += gap;
  }

  /// The tenant's incarnation is over, but its last lease is still waited out.
  void outlive(Duration lease) { closed_end_ = std::max(closed_end_, heard_at_ + lease); }
  void close(Duration lease) {
    outlive(lease);
    ++number_;
  }

 private:
  std::uint64_t number_ = 1;
  Time heard_at_{};
  Time closed_end_{};
};

}  // namespace fdsm
