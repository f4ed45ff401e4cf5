#include "keeping/subscriptions.h"

#include "core/planted.h"

namespace fdsm {

bool Subscriptions::lists(const Subscription& subscription, ShardId shard, Generation generation) const {
  const Promise promise = links_.promise(subscription.keeper.node);
  if (subscription.session == 0 ||
      (!planted("list-outlasts-keeper") && subscription.keeper.incarnation != promise.incarnation) ||
      (!planted("list-outlasts-session") && subscription.session != promise.session)) {
    return false;
  }
  const auto entry = subscription.list.find(shard);
  return entry != subscription.list.end() && entry->second == generation;
}

bool Subscriptions::covers(NodeId keeper, ShardId shard, const View& view, std::uint64_t number) const {
  const Subscription* subscription = subscriptions_.find(keeper);
  return subscription != nullptr && view.opened && number > subscription->floor &&
         lists(*subscription, shard, view.generation);
}

Time Subscriptions::rely_on(NodeId keeper) {
  const Time until = links_.promise(keeper).until;
  Time& needed = with(keeper).needed_until;
  needed = std::max({needed, until, context_.now});
  return until;
}

void Subscriptions::want(NodeId keeper, ShardId shard, const View& view) {
  Subscription& subscription = with(keeper);
  if (!std::exchange(subscription.open, true)) ++subscription.number;
  subscription.needed_until = std::max(subscription.needed_until, context_.now);
  subscription.wanted[shard] = view.opened ? view.generation : Generation{};
  stirred_.insert(keeper);
}

std::vector<msg::Listed> Subscriptions::take(Peer from, const msg::Listing& listing) {
  Subscription& subscription = with(from.node);
  if (from.incarnation < subscription.keeper.incarnation) return {};
  if (std::exchange(subscription.keeper, from) != from) {
    subscription.session = subscription.edition = subscription.floor = 0;
    subscription.list.clear();
  }
  subscription.urged = subscription.urged || listing.urgent;
  if (subscription.urged) calm_until_ = Time{};
  stirred_.insert(from.node);
  const bool follows = listing.since <= subscription.edition &&
                       (planted("older-list-taken") || subscription.edition <= listing.edition);
  if (!subscription.open || listing.number != subscription.number || !follows) return {};

  subscription.session = std::max(subscription.session, listing.session);
  subscription.edition = listing.edition;
  subscription.floor = std::max(subscription.floor, listing.floor);
  std::vector<msg::Listed> left;
  for (const auto& [shard, generation] : listing.changes) {
    if (raw(shard) >= context_.layout.shards()) continue;
    const Generation before = std::exchange(subscription.list[shard], generation);
    if (before != Generation{} && before != generation) left.push_back({shard, before});
    if (generation == Generation{}) subscription.list.erase(shard);
  }
  return left;
}

void Subscriptions::release(ShardId shard, const Seats& seats) {
  for (const Seat& seat : seats) {
    if (std::erase(with(seat.node).held, shard) != 0) stirred_.insert(seat.node);
  }
}

void Subscriptions::send(Subscription& subscription, std::vector<msg::Listed> wanted) {
  subscription.urged = subscription.urged && !subscription.held.empty();
  links_.post(subscription.keeper.node,
              msg::Subscribe{subscription.number, !subscription.open, subscription.keeper.incarnation,
                             subscription.edition, subscription.held, std::move(wanted)});
}

void Subscriptions::advance() {
  for (const NodeId keeper : std::exchange(stirred_, {})) {
    Subscription& subscription = with(keeper);
    std::vector<msg::Listed> wanted;
    for (const auto& [shard, generation] : std::exchange(subscription.wanted, {})) {
      if (!lists(subscription, shard, generation)) wanted.push_back({shard, generation});
    }
    // Shards are soon released, so until the next tick one answer waits for them all.
    if (!wanted.empty() || (subscription.urged && subscription.held.empty()))
      send(subscription, std::move(wanted));
  }
}

void Subscriptions::tick() {
  if (context_.now < calm_until_) return;
  calm_until_ = context_.now + context_.lease_over(3);
  for (Subscription& subscription : subscriptions_.all()) {
    if (!subscription.open) continue;
    if ((planted("subscription-ends-under-lease") && context_.random() % 8 == 0) ||
        context_.now > subscription.needed_until + context_.timing.lease + context_.grace) {
      subscription.open = false;
      subscription.session = 0;
      send(subscription);
      continue;
    }
    links_.keep_leased(subscription.keeper.node);
    if (subscription.urged) send(subscription);
    if (subscription.urged) calm_until_ = Time{};
  }
}

}  // namespace fdsm
