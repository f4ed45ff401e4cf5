#include "keeping/directory.h"

#include <map>
#include <numeric>

#include "core/invariant.h"

namespace fdsm {
namespace {

/// The founders in an order that takes one from each domain in turn.
std::vector<NodeId> make_ring(std::span<const Host> founders) {
  std::map<std::uint32_t, std::size_t> seen;
  std::vector<std::pair<std::size_t, NodeId>> order;
  for (std::size_t index = 0; index < founders.size(); ++index) {
    order.emplace_back(seen[founders[index].domain]++, static_cast<NodeId>(index));
  }
  std::ranges::sort(order);
  std::vector<NodeId> ring;
  ring.reserve(order.size());
  for (const auto& entry : order) ring.push_back(entry.second);
  return ring;
}

// Neighbours on the ring, so that a node shares shards with about eight others. Three crashes then seldom
// meet in one shard, and keepers have few peers to watch.
Seats seats_from(std::span<const Host> founders, const std::vector<NodeId>& ring, std::size_t start) {
  std::vector<NodeId> chosen;
  for (std::ptrdiff_t allowed = 1; chosen.size() < keeper_count; ++allowed) {
    for (std::size_t step = 0; step < ring.size() && chosen.size() < keeper_count; ++step) {
      const NodeId node = ring[(start + step) % ring.size()];
      const auto shares = [&](NodeId other) {
        return founders[raw(other)].domain == founders[raw(node)].domain;
      };
      if (std::ranges::count(chosen, node) == 0 && std::ranges::count_if(chosen, shares) < allowed) {
        chosen.push_back(node);
      }
    }
  }
  Seats seats;
  for (std::size_t seat = 0; seat < keeper_count; ++seat) seats[seat].node = chosen[seat];
  return seats;
}

// Neighbouring shards are often busy together, so in a large cluster they have no keeper in common.
std::size_t ring_step(std::size_t size) {
  std::size_t step = size >= 4 * keeper_count ? keeper_count : 1;
  while (std::gcd(step, size) != 1) ++step;
  return step;
}

struct Move {
  Crowding change;
  std::size_t seat = 0;
};

/// The pairs that `host` makes with the other four if it has that seat.
Crowding crowding_in(std::size_t seat, const Host& host, std::span<const Host> seated) {
  return crowding(host, seated) - crowding(host, seated[seat]);
}

}  // namespace

std::vector<Seats> first_seats(std::span<const Host> founders, std::size_t shards) {
  const std::vector<NodeId> ring = make_ring(founders);
  const std::size_t step = ring_step(ring.size());
  std::vector<Seats> seats(shards);
  for (std::size_t shard = 0; shard < shards; ++shard) {
    seats[shard] =
        shard < ring.size() ? seats_from(founders, ring, shard * step) : seats[shard % ring.size()];
  }
  return seats;
}

Directory::Directory(const Context& context) : context_(context), views_(context.layout.shards()) {
  INVARIANT(context.settings.founders >= keeper_count && context.settings.founders <= context.hosts.size(),
            "a cluster needs five founders");
  const std::vector<Seats> seats =
      first_seats({context.hosts.data(), context.settings.founders}, views_.size());
  for (std::size_t shard = 0; shard < views_.size(); ++shard) views_[shard].seats = seats[shard];
  follow_hosts();
}

void Directory::learn(ShardId shard, const View& view) {
  if (!newer(view, views_[raw(shard)])) return;
  views_[raw(shard)] = view;
  for (const auto& follower : followers_) follower(shard);
}

void Directory::follow_hosts() { least_crowding_ = least_crowding(context_.hosts); }

std::array<Host, keeper_count> Directory::keepers(ShardId shard) const {
  std::array<Host, keeper_count> hosts;
  std::ranges::transform(view(shard).seats, hosts.begin(),
                         [&](const Seat& seat) { return context_.host(seat.node); });
  return hosts;
}

template <class Rank>
std::vector<Replacement> Directory::ranked(ShardId shard, Rank rank) const {
  std::vector<std::tuple<Crowding, std::uint64_t, NodeId, std::size_t>> order;
  for (std::size_t index = 0; index < context_.hosts.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    const Host& host = context_.hosts[index];
    if (host.retired || host.lost || seat_of(view(shard).seats, node)) continue;
    if (const std::optional<Move> move = rank(host))
      order.emplace_back(move->change, scramble((std::uint64_t{raw(shard)} << 16) + index), node, move->seat);
  }
  std::ranges::sort(order);
  std::vector<Replacement> changes;
  changes.reserve(order.size());
  for (const auto& [change, hash, node, seat] : order) changes.push_back({seat, node});
  return changes;
}

std::vector<NodeId> Directory::candidates(ShardId shard, std::size_t seat) const {
  const std::array<Host, keeper_count> seated = keepers(shard);
  std::vector<NodeId> nodes;
  const auto rank = [&](const Host& host) { return Move{crowding_in(seat, host, seated), seat}; };
  for (const Replacement& change : ranked(shard, rank)) nodes.push_back(change.by);
  return nodes;
}

std::vector<Replacement> Directory::spreadings(ShardId shard) const {
  const std::array<Host, keeper_count> seated = keepers(shard);
  if (crowding(seated) <= least_crowding_) return {};
  // The latest to come goes first, so that a host that is back gets its own seat again.
  const Seats& seats = view(shard).seats;
  std::vector<Move> leavers;
  for (std::size_t seat = keeper_count; seat-- > 0;) {
    if (seats[seat].node != view(shard).steward.node)
      leavers.push_back({crowding_in(seat, seated[seat], seated), seat});
  }
  std::ranges::stable_sort(leavers, std::greater{}, [&](const Move& move) { return seats[move.seat].since; });
  return ranked(shard, [&](const Host& host) {
    std::optional<Move> best;
    for (const auto& [before, seat] : leavers) {
      const Crowding change = crowding_in(seat, host, seated) - before;
      if (change < (best ? best->change : Crowding{})) best = {change, seat};
    }
    return best;
  });
}

}  // namespace fdsm
