// Where each shard is kept, as far as this node knows.
#pragma once

#include <functional>
#include <optional>

#include "core/context.h"
#include "keeping/crowding.h"

namespace fdsm {

[[nodiscard]] inline bool newer(const View& a, const View& b) {
  return std::pair(a.generation, a.opened) > std::pair(b.generation, b.opened);
}

[[nodiscard]] inline std::optional<std::size_t> seat_of(const Seats& seats, NodeId node) {
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    if (seats[seat].node == node) return seat;
  }
  return std::nullopt;
}

/// Where each shard starts out. Part of the stored format, and so are the founders' domains.
[[nodiscard]] std::vector<Seats> first_seats(std::span<const Host> founders, std::size_t shards);

struct Replacement {
  std::size_t seat = 0;
  NodeId by{};
  bool for_writer = false;  ///< Nothing is wrong with the keeper that leaves.
};

class Directory {
 public:
  explicit Directory(const Context& context);

  /// The newest view heard of. Until there is one, generation zero with the shard's first keepers.
  [[nodiscard]] const View& view(ShardId shard) const { return views_[raw(shard)]; }
  [[nodiscard]] std::array<Host, keeper_count> keepers(ShardId shard) const;
  /// Keeps the view if it is news, and tells the followers.
  void learn(ShardId shard, const View& view);
  void follow(std::function<void(ShardId)> follower) { followers_.push_back(std::move(follower)); }

  /// The host list has changed.
  void follow_hosts();

  /// Hosts that could take that seat, best first: the least crowded, then by rendezvous hash.
  [[nodiscard]] std::vector<NodeId> candidates(ShardId shard, std::size_t seat) const;
  /// Changes that would put its keepers further apart, best first. None moves the steward, which makes them.
  [[nodiscard]] std::vector<Replacement> spreadings(ShardId shard) const;

 private:
  /// The hosts that could take a seat, in the order of their `rank`, less those that have none.
  template <class Rank>
  [[nodiscard]] std::vector<Replacement> ranked(ShardId shard, Rank rank) const;

  const Context& context_;
  Crowding least_crowding_;
  std::vector<View> views_;
  std::vector<std::function<void(ShardId)>> followers_;
};

}  // namespace fdsm
