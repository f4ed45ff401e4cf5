#include "keeping/directory.h"

#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {
namespace {

std::span<const Host> founders_in(const Context& context) {
  INVARIANT(context.settings.founders >= keeper_count && context.settings.founders <= context.hosts.size(),
            "a cluster needs five founders");
  return {context.hosts.data(), context.settings.founders};
}

/// The pairs that `host` makes with the other four if it has that seat.
Crowding crowding_in(std::size_t seat, const Host& host, std::span<const Host> seated) {
  return crowding(host, seated) - crowding(host, seated[seat]);
}

}  // namespace

Directory::Directory(const Context& context)
    : context_(context),
      groups_(founders_in(context), context.settings.grouped),
      views_(context.layout.shards()) {
  for (std::uint32_t shard = 0; shard < views_.size(); ++shard)
    views_[shard].seats = groups_.first_seats(ShardId{shard});
  follow_hosts();
}

void Directory::learn(ShardId shard, const View& view) {
  if (!newer(view, views_[raw(shard)])) return;
  views_[raw(shard)] = view;
  for (const auto& follower : followers_) follower(shard);
}

void Directory::follow_hosts() {
  least_crowding_ = least_crowding(context_.hosts);
  if (!context_.settings.moved) seats_a_machine_ = most_seats_a_machine(founders_in(context_));
  homes_.clear();
}

Directory::Move Directory::move_of(ShardId shard, std::size_t seat, NodeId node) const {
  const std::array<Host, keeper_count> seated = keepers(shard);
  Seats after = view(shard).seats;
  after[seat].node = node;
  return {{crowding_in(seat, context_.host(node), seated) - crowding_in(seat, seated[seat], seated),
           groups_.closeness(after) - groups_.closeness(view(shard).seats)},
          seat};
}

bool Directory::has_room(ShardId shard, std::size_t seat, const Host& host) const {
  return planted("seats-crowd-a-machine") ||
         std::cmp_less(crowding_in(seat, host, keepers(shard)).on_machines, seats_a_machine_);
}

std::size_t Directory::most_seats_of(ShardId shard, std::span<const NodeId> nodes) const {
  std::map<std::uint32_t, std::size_t> newcomers;
  return std::ranges::count_if(nodes, [&](NodeId node) {
    return seat_of(view(shard).seats, node) || ++newcomers[context_.host(node).machine] <= seats_a_machine_;
  });
}

std::array<Host, keeper_count> Directory::keepers(ShardId shard) const {
  std::array<Host, keeper_count> hosts;
  std::ranges::transform(view(shard).seats, hosts.begin(),
                         [&](const Seat& seat) { return context_.host(seat.node); });
  return hosts;
}

template <class Rank>
std::vector<Replacement> Directory::ranked(ShardId shard, Rank rank) const {
  std::vector<std::tuple<Change, std::size_t, std::uint64_t, NodeId, std::size_t>> order;
  const std::size_t group = groups_.group_of(shard, view(shard).writer);
  const std::vector<NodeId>& own = home(shard, view(shard).writer);
  for (std::size_t index = 0; index < context_.hosts.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    const Host& host = context_.hosts[index];
    if (host.retired || host.lost || seat_of(view(shard).seats, node)) continue;
    const std::size_t distance =
        std::ranges::count(own, node) != 0
            ? 0
            : 1 + (groups_.group_of(node) + groups_.count() - group) % groups_.count();
    if (const std::optional<Move> move = rank(node); move && has_room(shard, move->seat, host))
      order.emplace_back(move->change, distance, rendezvous(shard, node), node, move->seat);
  }
  std::ranges::sort(order);
  std::vector<Replacement> changes;
  changes.reserve(order.size());
  for (const auto& [change, distance, hash, node, seat] : order) changes.push_back({seat, node});
  return changes;
}

std::vector<NodeId> Directory::candidates(ShardId shard, std::size_t seat) const {
  std::vector<NodeId> nodes;
  const auto rank = [&](NodeId node) { return move_of(shard, seat, node); };
  for (const Replacement& change : ranked(shard, rank)) nodes.push_back(change.by);
  return nodes;
}

std::vector<Replacement> Directory::spreadings(ShardId shard) const {
  const Seats& seats = view(shard).seats;
  if (crowding(keepers(shard)) <= least_crowding_ && groups_.closeness(seats) == 0) return {};
  std::vector<std::size_t> leavers;
  for (std::size_t seat = keeper_count; seat-- > 0;) {
    if (seats[seat].node != view(shard).steward.node) leavers.push_back(seat);
  }
  // Stand-ins go first, and the latest of those, so that a host that is back gets its own seat again.
  const std::vector<NodeId>& own = home(shard, view(shard).writer);
  std::ranges::stable_sort(leavers, std::greater{}, [&](std::size_t seat) {
    return std::pair{std::ranges::count(own, seats[seat].node) == 0, seats[seat].since};
  });
  return ranked(shard, [&](NodeId node) {
    std::optional<Move> best;
    for (const std::size_t seat : leavers) {
      const Move move = move_of(shard, seat, node);
      if (move.change < (best ? best->change : Change{})) best = move;
    }
    return best;
  });
}

bool Directory::at_home(ShardId shard) const {
  return spreadings(shard).empty() && moves_home(shard, view(shard).writer, false).empty();
}

const std::vector<NodeId>& Directory::home(ShardId shard, NodeId writer) const {
  const auto [entry, fresh] = homes_.try_emplace(shard);
  if (fresh || entry->second.writer != writer)
    entry->second = {writer, groups_.home(shard, writer, context_.hosts)};
  return entry->second.keepers;
}

std::vector<Replacement> Directory::moves_home(ShardId shard, NodeId writer, bool at_once) const {
  const std::vector<NodeId>& own = home(shard, writer);
  const Seats& seats = view(shard).seats;
  const auto stewards = [&](std::size_t seat) { return seats[seat].node == view(shard).steward.node; };
  std::vector<Replacement> moves;
  for (const NodeId node : own) {
    if (seat_of(seats, node)) continue;
    std::optional<std::size_t> best;
    for (std::size_t seat = 0; seat < keeper_count; ++seat) {
      if (std::ranges::count(own, seats[seat].node) != 0 || (best && stewards(seat))) continue;
      Change change = move_of(shard, seat, node).change;
      if (at_once) change.second = 0;
      if (change <= Change{} && has_room(shard, seat, context_.host(node))) best = seat;
    }
    if (best) moves.push_back({*best, node, Replacement::Reason::home});
  }
  std::ranges::stable_sort(moves, {}, [&](const Replacement& move) { return stewards(move.seat); });
  return moves;
}

}  // namespace fdsm
