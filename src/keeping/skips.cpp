#include "keeping/skips.h"

#include "core/planted.h"

namespace fdsm {

bool Skips::unchanged(ShardId shard, const Rewind& restore) const {
  // Any reset may run it from now on, so the job record must keep writers out until all shards have answered.
  const Era& era = context_.era;
  const bool binding = era.rewound < restore.number && restore.number <= era.arrangement.restores;
  if (!binding && !planted("unenforced-restore-skipped") && restore != era.skipped) return false;

  const View& view = directory_.view(shard);
  const KeptShard& kept = *keeper_.find(shard);
  if ((kept.written && !planted("skip-despite-writer")) ||
      kept.shelf.recorded().generation != view.generation || view.rewind.attempt != 0)
    return false;
  bool undoes = false;
  kept.shelf.for_each([&](PageId page, const Shelf::Kept& version) {
    undoes = undoes || (context_.layout.holds_program_locks(page) && !planted("skip-despite-locks")) ||
             (context_.layout.in_block(page) && version.interval >= restore.checkpoint &&
              !planted("skip-despite-versions"));
  });
  return !undoes;
}

Skips::Verdict Skips::judge(ShardId shard, const Rewind& restore, NodeId asker) {
  const View& view = directory_.view(shard);
  if (!keeper_.serving(shard) || !unchanged(shard, restore)) return Verdict::reset;
  Question& question = questions_[shard];
  if (question.generation != view.generation || question.restore != restore.number)
    question = {view.generation, restore.number, context_.now};
  if (question.agreed.size() >= quorum) return Verdict::skipped;
  const bool late = context_.now - question.since > context_.timing.lease + links_.grace(view.steward.node);
  if (late || !links_.can_keep(view.steward.node)) return Verdict::reset;
  if (view.steward != context_.self) return Verdict::open;

  const Tenancy* own = tenancies_.in(shard, view.generation);
  if (own == nullptr || (own->writes && !planted("skip-despite-stewards-stores"))) return Verdict::reset;
  context_.learn({.skipped = restore});
  if (planted("skip-by-steward-alone")) return Verdict::skipped;
  question.askers.insert(asker);
  for (const Seat& seat : view.seats) {
    if (!question.agreed.contains(seat.node))
      links_.post(seat.node, msg::Skip{shard, view.generation, restore});
  }
  return Verdict::open;
}

bool Skips::take(Peer from, const msg::Skip& skip) {
  if (!keeper_.serving(skip.shard) || directory_.view(skip.shard).generation != skip.generation) return true;
  if (!unchanged(skip.shard, skip.restore)) return false;
  const msg::Skipped skipped{skip.shard, skip.generation, skip.restore};
  if (planted("skip-not-stored")) return links_.post(from.node, skipped), true;
  keeper_.witness_era(skip.shard, from.node, skipped);
  return true;
}

boost::container::flat_set<NodeId> Skips::take(Peer from, const msg::Skipped& answer) {
  Question& question = questions_[answer.shard];
  if (question.generation != answer.generation || question.restore != answer.restore.number ||
      !question.agreed.insert(from.node).second || question.agreed.size() != quorum) {
    return {};
  }
  ++context_.counters.resets_skipped;
  return std::exchange(question.askers, {});
}

}  // namespace fdsm
