#include "keeping/crowding.h"

#include <algorithm>
#include <set>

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

// Two machines can fail and be replaced, or one of four.
std::size_t most_seats_a_machine(std::span<const Host> founders) {
  std::set<std::uint32_t> machines;
  for (const Host& host : founders) {
    if (!host.retired && !host.lost) machines.insert(host.machine);
  }
  if (machines.size() >= keeper_count + 2) return 1;
  return machines.size() > quorum ? 2 : keeper_count;
}

}  // namespace fdsm
