// Decides when a shard needs a reset and whether this keeper should run it.
#pragma once

#include "keeping/announcer.h"
#include "keeping/homing.h"
#include "keeping/keeper.h"
#include "keeping/reset.h"
#include "keeping/skips.h"

namespace fdsm {

class Steward {
 public:
  Steward(Context& context, Links& links, Directory& directory, Finder& finder, Keeper& keeper,
          const Tenancies& tenancies);

  void on(Peer from, const msg::Complain& complaint);
  void on(Peer from, const msg::Inquire& inquiry);
  void on(Peer /*from*/, const msg::Announce& news) { announcer_.on(news); }
  void on(Peer from, const msg::Skip& skip);
  void on(Peer from, const msg::Skipped& answer);
  void on(Peer from, const msg::Recalled& recalled);
  void on(Peer from, msg::Sealed sealed);
  void on(Peer from, const msg::Accepted& accepted);
  void on(Peer from, const msg::Fetched& fetched);
  void on(Peer from, const msg::Mended& mended);
  void on(Peer from, const msg::Left& left);
  /// Looks at that shard in this turn, without waiting for the tick.
  void notice(ShardId shard) { noticed_.insert(shard); }

  void advance();
  void tick();
  [[nodiscard]] std::string describe() const;

 private:
  enum class Need : std::uint8_t { none, suspected, certain };

  struct Watch {
    Time view_since{};
    Time suspected_since = never;
    Time seconded_at{};  ///< When another keeper last shared a suspicion.
    Time due_since = never;
    Time complained_at{};
    Time told_at{};                   ///< That the shard has ended.
    Time seating_until{};             ///< A first writer has come, and may be seated until then.
    std::uint32_t seated_for = 0;     ///< The last attempt for which that was tried.
    bool seating = false;             ///< `reset` only moves a seat to a better place.
    Time spread_at{};                 ///< When to look for such a place again.
    Time home_at{};                   ///< And for a move towards its home.
    Time started_at{};                ///< Of `reset`,
    std::size_t versions = 0;         ///< and about how many it goes through.
    std::map<NodeId, int> call_offs;  ///< As in Replacement, since a seat last moved.
    Setbacks setbacks;
    Generation highest_refusal{};
    Time rival_heard_at{};         ///< By the keepers that refused.
    std::unique_ptr<Reset> reset;  ///< Stays while its generation is open.
  };

  [[nodiscard]] Need need(ShardId shard, const KeptShard& kept, const Watch& watch);
  [[nodiscard]] bool must_leave(NodeId node) const;
  /// One that is due, or will be within `early`. A reset `for_restore` looks further ahead.
  [[nodiscard]] std::optional<Replacement> replacement(ShardId shard, Duration early,
                                                       bool for_restore = false);
  void consider(ShardId shard, KeptShard& kept, Watch& watch);
  void consider_seating(ShardId shard, const KeptShard& kept, Watch& watch);
  void consider_spreading(ShardId shard, const KeptShard& kept, Watch& watch);
  void consider_homing(ShardId shard, const KeptShard& kept, Watch& watch);
  /// Only a message or a link's trouble can give this keeper something to do about it.
  [[nodiscard]] bool at_rest(ShardId shard, const Watch& watch) const;
  /// This node has opened the shard, and all five keepers have caught up.
  [[nodiscard]] bool made_whole(ShardId shard, const Watch& watch) const;
  /// The best of them whose host is known to work.
  [[nodiscard]] std::optional<Replacement> first_at_hand(std::span<const Replacement> changes);
  /// For a keeper that has lost its seat, and has not been told that it may drop its pages.
  void ask_for_leave(ShardId shard, const KeptShard& kept, Watch& watch);
  void start(ShardId shard, const KeptShard& kept, Watch& watch, std::optional<Replacement> change);
  /// Nobody waits for that shard's reset, and others have this node's hands full.
  [[nodiscard]] bool puts_off(ShardId shard, const KeptShard& kept) const;
  [[nodiscard]] std::size_t versions_in(ShardId shard, const KeptShard& kept) const;
  [[nodiscard]] bool my_turn(ShardId shard, const KeptShard& kept, const Watch& watch) const;
  void drive(ShardId shard, Watch& watch);
  void make_known(const msg::Awaiting& obstacle, Watch& watch);
  void want(ShardId shard, const Rewind& restore);
  Reset* reset_of(ShardId shard);

  Context& context_;
  Links& links_;
  Directory& directory_;
  Finder& finder_;
  Keeper& keeper_;
  Skips skips_;
  Homing homing_{context_, links_, directory_};
  std::map<ShardId, Watch> watches_;
  boost::container::flat_set<ShardId> noticed_;
  ShardId last_looked_at_{};
  boost::container::flat_set<ShardId> running_;  ///< Resets that have not opened.
  boost::container::flat_set<ShardId> mending_;  ///< Open shards whose turn it is to copy.
  Announcer announcer_{context_, links_, directory_};
  Time probed_at_{};
  bool warned_of_divergence_ = false;
};

}  // namespace fdsm
