// What a node has learnt from its saves to other machines about how busy their keepers are. Only the choice
// of keepers and the pace of saves depend on it.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "core/types.h"

namespace fdsm {

class KeeperLoads {
 public:
  void asked(NodeId keeper, std::size_t pages) { loads_[keeper].unanswered += static_cast<int>(pages); }
  /// It has answered, or is no longer waited for.
  void done(NodeId keeper, std::size_t pages) { loads_[keeper].unanswered -= static_cast<int>(pages); }
  /// A save that had the network to itself took this long.
  void timed(NodeId keeper, Duration wait) {
    Duration& delay = loads_[keeper].delay;
    delay += (std::min<Duration>(wait, 4 * delay + least_outlier) - delay) / 4;
  }
  void finished(Duration wait) { quickest_ = std::min(quickest_, wait); }
  [[nodiscard]] Duration quickest() const { return quickest_; }

  /// For one of many saves: the packets that the keeper has yet to answer. Lower is better.
  [[nodiscard]] int backlog(NodeId keeper) { return loads_[keeper].unanswered / saves_a_packet; }
  /// The same for a save on its own. It fades with each use, so that a slow keeper is tried again.
  [[nodiscard]] int slowness(NodeId keeper) {
    Duration& delay = loads_[keeper].delay;
    delay -= delay / 256;
    return static_cast<int>(std::min<Duration>(delay, std::chrono::seconds{1}) / notable_delay);
  }

  /// How many saves should be under way. Nodes save at the same moment, and more than keep the network busy
  /// only overflow its queues, where a lost packet costs 200 ms.
  [[nodiscard]] std::size_t window() const {
    return std::clamp<std::size_t>(quickest_ / time_a_save, narrowest_window, widest_window);
  }

 private:
  static constexpr int saves_a_packet = 14;
  static constexpr Duration notable_delay = std::chrono::microseconds{100};
  static constexpr Duration least_outlier = std::chrono::milliseconds{4};
  static constexpr Duration time_a_save = std::chrono::microseconds{12};
  static constexpr std::size_t narrowest_window = 320;
  static constexpr std::size_t widest_window = 768;

  struct Load {
    int unanswered = 0;
    Duration delay{};
  };

  boost::unordered_flat_map<NodeId, Load> loads_;
  Duration quickest_ = never;
};

}  // namespace fdsm
