// Keeps a node that fails again and again out of a shard for a while. Each of its failures as a writer stops
// the shard for a lease, and starts the wait for a silent holder's lock afresh.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <utility>

#include "core/types.h"

namespace fdsm {

class Bars {
 public:
  /// The node's lease ran out while it was a writer, and that has cost a reset.
  void strike(NodeId node, Time now, Duration lease) {
    Bar& bar = bars_[node];
    if (now >= bar.forgotten_at) bar.strikes = 0;
    bar.strikes = std::min(bar.strikes + 1, free_strikes + most_doublings + 1);
    bar.until =
        now + (bar.strikes > free_strikes ? lease * (1 << (bar.strikes - free_strikes - 1)) : Duration{});
    bar.forgotten_at = bar.until + forgotten_after_leases * lease;
  }

  /// Its next failure would bar it. A steward cannot be barred, so it should not become one.
  [[nodiscard]] bool distrusted(NodeId node, Time now) const {
    const auto bar = bars_.find(node);
    return bar != bars_.end() && bar->second.strikes >= free_strikes && now < bar->second.forgotten_at;
  }

  /// True if it is barred.
  [[nodiscard]] bool turn_away(Peer writer, Time now) {
    const auto bar = bars_.find(writer.node);
    if (bar == bars_.end() || now >= bar->second.until) return false;
    turned_away_.insert(writer);
    return true;
  }

  /// Since the last call. Bars end by each keeper's own clock, so three others may have admitted these.
  [[nodiscard]] boost::container::flat_set<Peer> take_turned_away() {
    return std::exchange(turned_away_, {});
  }

 private:
  static constexpr int free_strikes = 3;
  static constexpr int most_doublings = 4;
  static constexpr int forgotten_after_leases = 5;

  struct Bar {
    int strikes = 0;
    Time until{};
    Time forgotten_at{};
  };
  boost::container::flat_map<NodeId, Bar> bars_;
  boost::container::flat_set<Peer> turned_away_;
};

}  // namespace fdsm
