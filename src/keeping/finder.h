// Asks other hosts where a shard is kept now. Only keepers store views, so a node that has restarted or been
// away may know only of keepers that were replaced long ago.
#pragma once

#include <map>
#include <set>

#include "keeping/directory.h"
#include "link/links.h"

namespace fdsm {

class Keeper;

class Finder {
 public:
  Finder(Context& context, Links& links, Directory& directory, const Keeper& keeper);

  /// Call it with each question to that shard's keepers. It asks others too if those may have been replaced,
  /// and more of them if this node is `forgetful`: a first keeper that may have lost its record.
  void seek(ShardId shard, bool forgetful = false);
  /// Asks every host, for as long as it is called. True once all but two have answered and know of no later
  /// keepers: of those, at least three would know. Retired hosts count until they have handed over. No host
  /// of a move is passed over while its outcome is unknown.
  [[nodiscard]] bool canvass(ShardId shard);
  [[nodiscard]] bool has_answered(ShardId shard, NodeId node) const;
  /// The hosts whose answers that canvass lacks.
  [[nodiscard]] std::vector<NodeId> unanswered(ShardId shard) const;
  /// Three of the keepers that it had, as far as this node knows, were declared lost.
  [[nodiscard]] bool may_be_lost(ShardId shard) const;
  /// And it has not moved, so it will never serve again. Canvasses.
  [[nodiscard]] bool lost(ShardId shard) { return may_be_lost(shard) && canvass(shard); }
  /// Shards that this node has just been waiting for, and that have lost three keepers' disks.
  [[nodiscard]] std::set<ShardId> take_ended() { return std::exchange(ended_, {}); }

  void on(Peer from, const msg::Ended& ended);
  void on(Peer from, const msg::Seek& seek);
  void on(Peer from, const msg::Found& found);
  void tick();

 private:
  enum class Reach : std::uint8_t { one, few, all };

  struct Search {
    Time began{};
    Time wanted_at{};
    Generation seating{};
    Reach reach = Reach::one;
    Time canvassed_since = never;
    Time ended_at{};
    std::set<NodeId> handovers;             ///< That other hosts have vouched for.
    Generation opened{};                    ///< As in Moves, of all that have answered.
    std::map<NodeId, Generation> movers{};  ///< With the last move of each.

    void take(const Moves& moves);
  };

  Search& search(ShardId shard, Reach reach);
  /// It is retired, and is known to have left that shard for good.
  [[nodiscard]] bool has_left(ShardId shard, NodeId node) const;
  /// It has a part in a move that nobody has seen settled.
  [[nodiscard]] bool moving(ShardId shard, NodeId node) const;
  [[nodiscard]] std::size_t most_seats_of(ShardId shard, std::span<const NodeId> nodes) const;
  [[nodiscard]] bool canvassed(ShardId shard) const;
  [[nodiscard]] bool deserted(const View& view) const;
  [[nodiscard]] bool answered_since(NodeId node, Time time) const;

  Context& context_;
  Links& links_;
  Directory& directory_;
  const Keeper& keeper_;
  std::map<ShardId, Search> searches_;
  std::map<NodeId, Time> answered_;  ///< When the last question that each has answered was asked.
  std::set<ShardId> ended_;
  bool seek_deserted_ = false;
  Time sampled_at_{};
  Time canvassed_at_{};
};

}  // namespace fdsm
