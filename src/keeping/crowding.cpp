#include "keeping/crowding.h"

#include <algorithm>
#include <map>

namespace fdsm {

Crowding crowding(const Host& host, std::span<const Host> others) {
  Crowding pairs;
  for (const Host& other : others) pairs = pairs + crowding(host, other);
  return pairs;
}

Crowding crowding(std::span<const Host> keepers) {
  Crowding pairs;
  for (std::size_t count = 1; count < keepers.size(); ++count)
    pairs = pairs + crowding(keepers[count], keepers.first(count));
  return pairs;
}

Crowding least_crowding(std::vector<Host> hosts) {
  std::erase_if(hosts, [](const Host& host) { return host.retired || host.lost; });
  std::vector<Host> chosen;
  while (chosen.size() < keeper_count && !hosts.empty()) {
    const auto best =
        std::ranges::min_element(hosts, {}, [&](const Host& host) { return crowding(host, chosen); });
    chosen.push_back(*best);
    hosts.erase(best);
  }
  return crowding(chosen);
}

// The least with which any two machines can fail and be replaced, or one if there never were five.
std::size_t most_seats_a_machine(std::span<const Host> founders) {
  struct Nodes {
    std::size_t founded = 0;
    std::size_t working = 0;
  };
  std::map<std::uint32_t, Nodes> machines;
  for (const Host& host : founders) {
    ++machines[host.machine].founded;
    machines[host.machine].working += host.retired || host.lost ? 0 : 1;
  }
  std::vector<Nodes> sizes;
  sizes.reserve(machines.size());
  for (const auto& [machine, nodes] : machines) sizes.push_back(nodes);
  std::ranges::stable_sort(sizes, std::greater{}, &Nodes::working);
  const bool five = sizes.size() >= keeper_count;
  const auto replace_the_first = [five](std::span<const Nodes> order, std::size_t most) {
    std::size_t seats = 0;
    for (const Nodes& nodes : order.subspan(five ? 2 : 1)) seats += std::min(nodes.working, most);
    return seats >= keeper_count;
  };
  // If just one could ever hold three seats, no bound helps to replace that one.
  std::vector<Nodes> small_first = sizes;
  const auto large =
      std::ranges::stable_partition(small_first, [](const Nodes& nodes) { return nodes.founded < quorum; });
  // Four that are left need outlast only one loss. This allows for that, and never lowers the bound.
  if (five && sizes[3].working != 0) sizes[4].working = std::max<std::size_t>(sizes[4].working, 1);
  if (replace_the_first(sizes, 1)) return 1;
  if (replace_the_first(sizes, 2) || (large.size() == 1 && replace_the_first(small_first, 2))) return 2;
  return keeper_count;  // No other bound would shorten a start.
}

}  // namespace fdsm
