// What a node has learnt from its saves to other machines about how busy their keepers are. Only the choice
// of keepers and the pace of saves depend on it.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "core/types.h"

namespace fdsm {

class KeeperLoads {
 public:
  void asked(NodeId keeper, std::size_t pages) { unanswered_[keeper] += static_cast<int>(pages); }
  /// It has answered, or is no longer waited for.
  void done(NodeId keeper, std::size_t pages) { unanswered_[keeper] -= static_cast<int>(pages); }
  void finished(Duration wait) { quickest_ = std::min(quickest_, wait); }

  /// The packets that the keeper has yet to answer. Lower is better.
  [[nodiscard]] int backlog(NodeId keeper) { return unanswered_[keeper] / saves_a_packet; }

  /// How many saves should be under way. Nodes save at the same moment, and more than keep the network busy
  /// only overflow its queues, where a lost packet costs 200 ms.
  [[nodiscard]] std::size_t window() const {
    return std::clamp<std::size_t>(quickest_ / time_a_save, narrowest_window, widest_window);
  }
  /// The same in packed bytes. Each is in memory about six times until it is on the disks, so pages that
  /// do not shrink get a narrower window, unless the keepers are so distant that it would slow them.
  [[nodiscard]] std::size_t byte_window() const {
    return quickest_ == never ? nearby_bytes : widest_window * page_size;
  }

 private:
  static constexpr int saves_a_packet = 14;
  static constexpr Duration time_a_save = std::chrono::microseconds{12};
  static constexpr std::size_t narrowest_window = 320;
  static constexpr std::size_t widest_window = 768;
  static constexpr std::size_t nearby_bytes = 1792 << 10;

  boost::unordered_flat_map<NodeId, int> unanswered_;
  Duration quickest_ = never;
};

}  // namespace fdsm
