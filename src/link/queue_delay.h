// How long batches stand in queues between this node and one other: the latest round trip, less the quickest.
#pragma once

#include <algorithm>

#include "core/types.h"

namespace fdsm {

class QueueDelay {
 public:
  void note(Duration round_trip) {
    quickest_ = std::min(quickest_, round_trip);
    latest_ = round_trip - quickest_;
  }
  [[nodiscard]] Duration latest() const { return latest_; }

 private:
  Duration quickest_ = never;
  Duration latest_{};
};

}  // namespace fdsm
