#include "keeping/homing.h"

#include "core/planted.h"
#include "keeping/seating.h"

namespace fdsm {
namespace {

/// A group has five stewards or so, and a job in step waits for each one's moves.
constexpr int rests_a_stall = 32;
constexpr int most_relapses = 6;

}  // namespace

bool Homing::proved(NodeId node) {
  const Time now = context_.now;
  const Duration least = context_.settings.replace_after / 2;
  Probation& probation = probations_[node];
  const Time before = std::exchange(probation.looked_at, now);
  if (before == Time{} || now - before > std::max(least, context_.settings.lease)) {
    // It has had its seats in between, and lost them again.
    const bool relapsed = before != Time{} && now - before < least * (2 << most_relapses);
    probation = {now, now, relapsed ? std::min(probation.relapses + 1, most_relapses) : 0};
  }
  links_.keep_in_touch(node);
  if (!links_.takes_seats(node) || links_.slow_disk(node) ||
      links_.grace(node) > context_.grace + context_.timing.lease)
    probation.prompt_since = now;
  return planted("no-probation") || now - probation.prompt_since >= least * (1 << probation.relapses);
}

std::optional<Replacement> Homing::next(ShardId shard, const KeptShard& kept, bool idle) {
  const View& view = directory_.view(shard);
  const bool hurry = follows_writer(context_, directory_, shard, kept);
  const std::vector<Replacement> moves = directory_.moves_home(shard, view.writer, hurry);
  if (moves.empty()) return std::nullopt;
  // No steward can unseat itself, so it goes last, and the first keeper that stays sees to that.
  const auto leaver = [&](const Replacement& move) { return view.seats[move.seat].node; };
  NodeId mover = view.steward.node;
  if (leaver(moves.front()) == mover) {
    const std::vector<NodeId>& home = directory_.home(shard, view.writer);
    const auto stays =
        std::ranges::find_if(home, [&](NodeId node) { return seat_of(view.seats, node).has_value(); });
    if (stays != home.end()) mover = *stays;
  }
  if (mover != context_.self.node) return std::nullopt;

  for (const Replacement& move : moves) {
    if (hurry) links_.keep_in_touch(move.by);
  }
  for (const Replacement& move : moves) {
    if (leaver(move) == mover) continue;
    if (hurry ? links_.takes_seats(move.by) : proved(move.by) && idle && context_.now >= rests_until_)
      return move;
  }
  return std::nullopt;
}

void Homing::rest_after(Duration stall) {
  rests_until_ = context_.now + rests_a_stall * std::min(stall, context_.settings.lease);
}

}  // namespace fdsm
