// A reader's copies of keepers' lists. A keeper that lists a shard treats every subscriber as its tenant.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "keeping/directory.h"
#include "link/links.h"

namespace fdsm {

class Subscriptions {
 public:
  using List = boost::container::flat_map<ShardId, Generation>;

  Subscriptions(Context& context, Links& links) : context_(context), links_(links) {}

  /// The keeper's promise covers the tenancy with that number, in that view.
  [[nodiscard]] bool covers(NodeId keeper, ShardId shard, const View& view, std::uint64_t number) const;
  /// Until when it does. The subscription then lasts at least as long.
  [[nodiscard]] Time rely_on(NodeId keeper);
  /// Asks for the list in this turn, unless it has that view by then.
  void want(NodeId keeper, ShardId shard, const View& view);

  /// Gives what has left the list.
  [[nodiscard]] std::vector<msg::Listed> take(Peer from, const msg::Listing& listing);
  [[nodiscard]] const List& list_of(NodeId keeper) { return with(keeper).list; }
  /// The shard has left the list, but the keeper must wait until it is released.
  void hold(NodeId keeper, ShardId shard) { with(keeper).held.push_back(shard); }
  void release(ShardId shard, const Seats& seats);

  void advance();
  void tick();

 private:
  struct Subscription {
    explicit Subscription(NodeId node) : keeper{node} {}

    Peer keeper;
    bool open = false;
    std::uint64_t number = 0;
    std::uint64_t session = 0;  ///< Zero until a list has come under that number.
    std::uint64_t edition = 0;
    std::uint64_t floor = 0;
    List list;
    std::vector<ShardId> held;
    List wanted;
    bool urged = false;
    Time needed_until{};
  };

  Subscription& with(NodeId keeper) { return subscriptions_.obtain(keeper, keeper); }
  [[nodiscard]] bool lists(const Subscription& subscription, ShardId shard, Generation generation) const;
  void send(Subscription& subscription, std::vector<msg::Listed> wanted = {});

  Context& context_;
  Links& links_;
  PerNode<Subscription> subscriptions_;
  boost::container::flat_set<NodeId> stirred_;
  Time calm_until_{};
};

}  // namespace fdsm
