// A job rewrites a few shards, whose seats fall unevenly on the nodes, and each checkpoint waits for the
// keeper with most. So after each, a node moves some of its stripes away from those. They stay once the
// shares are about even, since a stripe that moves leaves old versions behind.
#pragma once

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <cmath>
#include <utility>

#include "core/types.h"

namespace fdsm {

class KeeperShares {
 public:
  /// A stripe ranks its keepers by chance, in so many steps.
  static constexpr int steps = 16;

  /// The keeper has stored that many pages since it started.
  void heard(NodeId keeper, std::uint64_t kept) {
    Share& share = shares_.try_emplace(keeper, Share{kept, kept}).first->second;
    share.before = std::min(share.before, kept);
    share.kept = kept;
  }

  /// To be added to that rank.
  [[nodiscard]] int handicap(NodeId keeper) const {
    const auto share = shares_.find(keeper);
    return steps + (share != shares_.end() ? static_cast<int>(share->second.handicap) : 0);
  }

  void review(std::uint32_t checkpoint) {
    if (std::exchange(checkpoint_, checkpoint) == checkpoint) return;
    double total = 0;
    double heard = 0;
    for (const auto& [keeper, share] : shares_) {
      total += share.pages();
      heard += share.pages() > 0 ? 1 : 0;
    }
    if (total <= least_pages * heard) return;
    for (auto& [keeper, share] : shares_) {
      // One that has got nothing from here may be busy with others' pages.
      const double excess = share.pages() > 0 ? share.pages() * heard / total - 1 : 0;
      if (share.pages() == 0) share.handicap /= 2;
      if (std::abs(excess) > tolerance) share.handicap += gain * std::min(excess, 1.0);
      share.handicap = std::clamp<double>(share.handicap, -steps, steps);
      share.before = share.kept;
    }
  }

 private:
  struct Share {
    std::uint64_t before = 0;  ///< At the last review.
    std::uint64_t kept = 0;
    double handicap = 0;

    [[nodiscard]] double pages() const { return static_cast<double>(kept - before); }
  };

  static constexpr double least_pages = 512;
  /// A step changes a keeper's share by about an eighth, so this mends two thirds of an excess at a time.
  static constexpr double gain = 5;
  static constexpr double tolerance = 0.08;

  boost::container::flat_map<NodeId, Share> shares_;
  std::uint32_t checkpoint_ = 0;
};

}  // namespace fdsm
