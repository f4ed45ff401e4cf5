// A keeper that dies in a move may never get its record, or get one that is never chosen. So it first stores
// the hosts of both sets, and a start that hears of them waits for them (keeping/finder).
#include "keeping/keeper.h"

namespace fdsm {

bool Keeper::note_move(KeptShard& kept, Generation move, std::span<const NodeId> movers) {
  Moves& moves = kept.moves;
  if (movers.empty() || moves.last == move) return false;
  if (kept.recalled_from.opened && kept.recalled_from.generation >= moves.last) moves.movers.clear();
  moves.last = move;
  for (const NodeId node : movers) {
    if (std::ranges::count(moves.movers, node) == 0) moves.movers.push_back(node);
  }
  return true;
}

void Keeper::note_opening(ShardId id, KeptShard& kept) {
  Moves& moves = kept.moves;
  if (!keeping_) return;
  const bool first = std::exchange(moves.opened, kept.shelf.recorded().generation) == Generation{};
  const bool settles = !moves.movers.empty() && moves.last <= moves.opened;
  if (settles) moves.movers.clear();
  if (!first && !settles) return;
  store_seal(id, kept);
  kept.opening_ticket = ticket_;
  sync_due_ = context_.now;
}

Moves Keeper::moves(ShardId shard) const {
  const auto kept = shards_.find(shard);
  if (kept == shards_.end()) return {};
  Moves moves = kept->second.moves;
  // Only one that will also name the keepers may say that a move is over.
  if (!remembers(shard)) moves.opened = {};
  return moves;
}

}  // namespace fdsm
