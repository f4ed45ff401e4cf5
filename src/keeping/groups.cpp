#include "keeping/groups.h"

#include <map>
#include <numeric>

#include "core/context.h"
#include "core/planted.h"
#include "keeping/crowding.h"

namespace fdsm {
namespace {

using Members = std::vector<NodeId>;

Members pack_of(std::span<const Host> founders) {
  Members pack;
  for (std::size_t index = 0; index < founders.size(); ++index) pack.push_back(static_cast<NodeId>(index));
  std::ranges::stable_sort(pack, {}, [&](NodeId node) { return founders[raw(node)].domain; });
  return pack;
}

/// Deals the founders out as cards, a domain at a time. Neighbours in the host list, which may share a
/// chassis or a switch, thus come to different groups. There are fewer groups if one would be short of
/// domains.
std::vector<Members> deal(std::span<const Host> founders, const Members& pack, std::size_t most) {
  // Which founders share a machine may change, so it must not count.
  const auto best_of = [&](const Members& members) {
    std::vector<Host> hosts;
    for (const NodeId node : members)
      hosts.push_back({.domain = founders[raw(node)].domain, .machine = raw(node)});
    return least_crowding(std::move(hosts));
  };
  const Crowding best = best_of(pack);
  for (std::size_t count = most;; --count) {
    std::vector<Members> groups(count);
    for (std::size_t card = 0; card < pack.size(); ++card) groups[card % count].push_back(pack[card]);
    if (planted("groups-ignore-domains") ||
        std::ranges::all_of(groups, [&](const Members& group) { return best_of(group) == best; }))
      return groups;
  }
}

Members make_ring(std::span<const Host> founders, Members members) {
  std::ranges::sort(members);
  std::map<std::uint32_t, std::size_t> seen;
  std::vector<std::pair<std::size_t, NodeId>> order;
  for (const NodeId node : members) order.emplace_back(seen[founders[raw(node)].domain]++, node);
  std::ranges::sort(order);
  std::ranges::transform(order, members.begin(), [](const auto& entry) { return entry.second; });
  return members;
}

Seats seats_from(std::span<const Host> founders, const Members& ring, std::size_t start) {
  Members chosen;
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

// Neighbouring shards are often busy together, so on a large ring they have no keeper in common.
std::size_t ring_step(std::size_t size) {
  std::size_t step = size >= 4 * keeper_count ? keeper_count : 1;
  while (std::gcd(step, size) != 1) ++step;
  return step;
}

}  // namespace

Groups::Groups(std::span<const Host> founders, bool grouped) : places_(founders.size()) {
  const Members pack = pack_of(founders);
  for (std::size_t card = 0; card < pack.size(); ++card) places_[raw(pack[card])] = card;
  for (Members& members : deal(founders, pack, grouped ? founders.size() / keeper_count : 1))
    rings_.push_back(make_ring(founders, std::move(members)));
  for (std::size_t place = 0; place < founders.size(); ++place) {
    const Members& ring = rings_[place % count()];
    first_.push_back(seats_from(founders, ring, place / count() * ring_step(ring.size())));
  }
}

std::size_t Groups::place_of(NodeId node) const {
  return raw(node) < places_.size() ? places_[raw(node)] : raw(node);
}

std::size_t Groups::group_of(NodeId node) const { return place_of(node) % count(); }

int Groups::closeness(const Seats& seats) const {
  if (planted("keepers-close-in-the-list")) return 0;
  std::array<std::size_t, keeper_count> row{};
  std::ranges::transform(seats, row.begin(), [&](const Seat& seat) { return place_of(seat.node); });
  std::ranges::sort(row);
  const std::size_t wanted = (quorum - 1) * count();
  std::size_t sum = 0;
  for (std::size_t last = quorum - 1; last < keeper_count; ++last) {
    const std::size_t lacking = wanted - std::min(wanted, row[last] - row[last - (quorum - 1)]);
    sum += lacking * lacking;
  }
  return static_cast<int>(sum);
}

std::size_t Groups::group_of(ShardId shard, NodeId writer) const {
  return writer != no_writer ? group_of(writer) : raw(shard) % first_.size() % count();
}

std::vector<NodeId> Groups::home(ShardId shard, NodeId writer, std::span<const Host> hosts) const {
  const std::size_t group = group_of(shard, writer);
  // Each member draws a lot, and the lowest win. The founders then swap theirs to suit the first seats.
  Members founders = rings_[group];
  std::ranges::sort(founders, {}, [&](NodeId node) { return rendezvous(shard, node); });
  std::vector<std::pair<std::uint64_t, NodeId>> lots;
  for (const NodeId node : founders) lots.emplace_back(rendezvous(shard, node), node);
  std::ranges::stable_sort(
      founders, {}, [&](NodeId node) { return std::ranges::find(first_seats(shard), node, &Seat::node); });
  for (std::size_t index = 0; index < founders.size(); ++index) lots[index].second = founders[index];
  for (std::size_t index = places_.size(); index < hosts.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (group_of(node) == group) lots.emplace_back(rendezvous(shard, node), node);
  }
  std::erase_if(
      lots, [&](const auto& lot) { return hosts[raw(lot.second)].retired || hosts[raw(lot.second)].lost; });

  Members home;
  std::vector<Host> chosen;
  while (home.size() < keeper_count && !lots.empty()) {
    const auto best = std::ranges::min_element(lots, {}, [&](const auto& lot) {
      return std::tuple{lot.second != writer, crowding(hosts[raw(lot.second)], chosen), lot.first};
    });
    home.push_back(best->second);
    chosen.push_back(hosts[raw(best->second)]);
    lots.erase(best);
  }
  return home;
}

std::uint64_t rendezvous(ShardId shard, NodeId node) {
  return scramble((std::uint64_t{raw(shard)} << 16) + raw(node));
}

}  // namespace fdsm
