#include "checks/copies.h"

#include <algorithm>

namespace fdsm::sim {

void require_three_copies(Cluster& cluster) {
  World& world = cluster.world();
  for (std::uint32_t index = 0; index < cluster.layout().shards() && !world.violation(); ++index) {
    const Seats seats = cluster.witness().view(ShardId{index}).seats;
    for (const PageVersion& saved : cluster.witness().saved(ShardId{index}, cluster.layout())) {
      const std::size_t copies = std::ranges::count_if(seats, [&](const Seat& seat) {
        return cluster.machine(seat.node).disk().holds(saved) ||
               cluster.witness().undone_at(seat.node, saved, cluster.layout());
      });
      world.require(copies >= quorum, "copies: the cluster is called healthy with {} of page {}", copies,
                    raw(saved.page));
    }
  }
}

}  // namespace fdsm::sim
