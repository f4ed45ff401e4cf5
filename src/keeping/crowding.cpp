#include "keeping/crowding.h"

#include <algorithm>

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

}  // namespace fdsm
