// One lease for all the tenancies whose five keepers are all well. A node may have thousands, and then looks
// only at their keepers. A tenancy leaves when anything about it changes, or about one of its keepers.
#pragma once

#include <boost/container/flat_map.hpp>

#include "keeping/subscriptions.h"

namespace fdsm {

class CommonLease {
 public:
  CommonLease(const Context& context, Links& links, Subscriptions& subscriptions)
      : context_(context), links_(links), subscriptions_(subscriptions) {}

  /// For a tenancy that all five support under their present promises, and whose own lease lasts until
  /// `expiry`. It is `listed` if it goes by their lists. False if it cannot join now.
  [[nodiscard]] bool join(const Seats& seats, bool listed, Time expiry);
  void leave(const Seats& seats, bool listed);
  /// Call it at every tick. If that names keepers, their tenancies must leave. Call `extend` afterwards.
  [[nodiscard]] NodeBits failing_keepers();
  void extend();

  /// It never falls.
  [[nodiscard]] const Time& expiry() const { return expiry_; }
  [[nodiscard]] bool empty() const { return keepers_.empty(); }

 private:
  struct Keeper {
    Promise promise;
    std::size_t tenancies = 0;
    std::size_t listed = 0;
  };

  const Context& context_;
  Links& links_;
  Subscriptions& subscriptions_;
  boost::container::flat_map<NodeId, Keeper> keepers_;
  Time expiry_{};
  Time looked_at_{};
};

}  // namespace fdsm
