// Where each shard is kept, as far as this node knows.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "core/context.h"
#include "keeping/crowding.h"
#include "keeping/groups.h"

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

struct Replacement {
  enum class Reason : std::uint8_t {
    need,    ///< The keeper that leaves is gone, retired, drained or too close to another.
    writer,  ///< The one that comes is to be View::writer.
    home,    ///< Or is one of those that should keep the shard.
  };
  std::size_t seat = 0;
  NodeId by{};
  Reason reason = Reason::need;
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
  /// The most seats that those hosts can have together, in the shard's view or any later one.
  [[nodiscard]] std::size_t most_seats_of(ShardId shard, std::span<const NodeId> nodes) const;

  /// Hosts that could take that seat, best first: the least crowded, then the least close in the host list,
  /// then those of the shard's group or the next, then by rendezvous hash.
  [[nodiscard]] std::vector<NodeId> candidates(ShardId shard, std::size_t seat) const;
  /// Changes that would put its keepers further apart, best first. None moves the steward, which makes them.
  [[nodiscard]] std::vector<Replacement> spreadings(ShardId shard) const;
  /// No seat would be better elsewhere.
  [[nodiscard]] bool at_home(ShardId shard) const;
  [[nodiscard]] bool same_group(NodeId a, NodeId b) const {
    return groups_.group_of(a) == groups_.group_of(b);
  }
  /// As in Groups. Good until the next call.
  [[nodiscard]] const std::vector<NodeId>& home(ShardId shard, NodeId writer) const;
  /// For each of those that has no seat, one that it can take without crowding. The steward's come last.
  /// If they are to follow each other `at_once`, keepers may be close in the host list in between.
  [[nodiscard]] std::vector<Replacement> moves_home(ShardId shard, NodeId writer, bool at_once) const;

 private:
  /// What a move adds to the keepers' crowding, and then to their Groups::closeness.
  using Change = std::pair<Crowding, int>;
  struct Move {
    Change change;
    std::size_t seat = 0;
  };
  struct Home {
    NodeId writer{};
    std::vector<NodeId> keepers;
  };

  [[nodiscard]] Move move_of(ShardId shard, std::size_t seat, NodeId node) const;
  [[nodiscard]] bool has_room(ShardId shard, std::size_t seat, const Host& host) const;
  /// The hosts that could take a seat, in the order of their `rank`, less those that have none.
  template <class Rank>
  [[nodiscard]] std::vector<Replacement> ranked(ShardId shard, Rank rank) const;

  const Context& context_;
  Groups groups_;
  mutable std::map<ShardId, Home> homes_;  ///< As last worked out.
  Crowding least_crowding_;
  std::size_t seats_a_machine_ = keeper_count;
  std::vector<View> views_;
  std::vector<std::function<void(ShardId)>> followers_;
};

}  // namespace fdsm
