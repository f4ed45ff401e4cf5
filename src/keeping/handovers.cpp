// A retired host keeps pages until its seats have moved, and gets no new seat. A keeper stores those that it
// has seen go, so that after a power cut nobody waits for hosts that were switched off long ago.
#include "keeping/keeper.h"

namespace fdsm {
namespace {

std::vector<NodeId> retired_in(const Context& context) {
  std::vector<NodeId> nodes;
  for (std::size_t index = 0; index < context.hosts.size(); ++index) {
    if (context.hosts[index].retired) nodes.push_back(static_cast<NodeId>(index));
  }
  return nodes;
}

}  // namespace

// Version 0.3.0 stored no list, and took every retired host for gone.
void Keeper::recover_handovers(const Recovered& recovered) {
  stored_handovers_ = recovered.handovers;
  handovers_ = recovered.handovers.value_or(found_shards_ ? retired_in(context_) : std::vector<NodeId>{});
}

bool Keeper::remembers(ShardId shard) const {
  const auto kept = shards_.find(shard);
  if (kept == shards_.end()) return false;
  const View& recorded = kept->second.shelf.recorded();
  return recorded.generation != Generation{} && seat_of(recorded.seats, context_.self.node);
}

void Keeper::review_handovers() {
  const auto handed_over = [&](const auto& entry) {
    const auto& [id, kept] = entry;
    const Seats& seats = directory_.view(id).seats;
    const auto retired = [&](const Seat& seat) { return context_.host(seat.node).retired; };
    const auto able = [&](const Seat& seat) { return links_.can_keep(seat.node); };
    return !remembers(id) ||
           (serving(id) && kept.shelf.recorded().seats == seats && std::ranges::none_of(seats, retired) &&
            std::cmp_greater_equal(std::ranges::count_if(seats, able), quorum));
  };
  const std::vector<NodeId> retired = retired_in(context_);
  std::erase_if(handovers_, [&](NodeId node) { return !std::ranges::binary_search(retired, node); });
  if (retired != handovers_ && std::ranges::all_of(shards_, handed_over)) handovers_ = retired;
  if (stored_handovers_ == handovers_) return;
  stored_handovers_ = handovers_;
  context_.ports.disk.put_handovers(handovers_);
}

}  // namespace fdsm
