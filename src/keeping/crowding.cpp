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
  std::map<std::uint32_t, std::size_t> machines;
  for (const Host& host : founders) machines[host.machine] += host.retired || host.lost ? 0 : 1;
  std::vector<std::size_t> sizes;
  sizes.reserve(machines.size());
  for (const auto& [machine, nodes] : machines) sizes.push_back(nodes);
  std::ranges::sort(sizes, std::greater{});
  const bool five = sizes.size() >= keeper_count;
  // Four that are left need outlast only one loss. This allows for that, and never lowers the bound.
  if (five && sizes[3] != 0) sizes[4] = std::max<std::size_t>(sizes[4], 1);
  for (std::size_t most = 1; most < quorum; ++most) {
    std::size_t seats = 0;
    for (const std::size_t nodes : std::span{sizes}.subspan(five ? 2 : 1)) seats += std::min(nodes, most);
    if (seats >= keeper_count) return most;
  }
  return keeper_count;  // No other bound would shorten a start.
}

}  // namespace fdsm
