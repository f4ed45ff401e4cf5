#include "keeping/seating.h"

namespace fdsm {
namespace {

std::optional<NodeId> only_writing_rank(const Context& context, const KeptShard& kept) {
  std::optional<NodeId> found;
  for (const auto& [tenant, registration] : kept.tenants) {
    // The steward is a writer whether its programs write or not.
    if (!registration.writer || tenant == context.self) continue;
    if (found || registration.attempt != context.era.lender ||
        registration.state != Registration::State::live)
      return std::nullopt;
    found = tenant.node;
  }
  return found;
}

bool has_seat_beside(const Context& context, const Seats& seats, NodeId node) {
  return std::ranges::any_of(seats, [&](const Seat& seat) {
    return seat.node == node || context.host(seat.node).machine == context.host(node).machine;
  });
}

}  // namespace

bool SeatSeeker::seeks(ShardId shard) {
  const Settings& settings = context_.settings;
  if (!settings.tuning.seat_writers || context_.layout.shard_pages() < settings.least_seated_shard ||
      !context_.lending() || sated_in_ == context_.attempt ||
      has_seat_beside(context_, directory_.view(shard).seats, context_.self.node)) {
    return false;
  }
  if (std::exchange(sought_in_, context_.attempt) != context_.attempt) sought_.clear();
  sought_.insert(shard);
  // A rank that fills the whole block for the others must not come to keep all of it.
  std::size_t shards = 0;
  for (std::uint32_t index = 0; index < context_.layout.shards(); ++index) {
    const auto other = static_cast<ShardId>(index);
    shards += sought_.contains(other) || directory_.view(other).writer == context_.self.node ? 1 : 0;
  }
  if (shards > 2 * (1 + context_.layout.shards() / context_.hosts.size())) sated_in_ = context_.attempt;
  return sated_in_ != context_.attempt;
}

std::optional<Replacement> seat_for_writer(const Context& context, const Directory& directory, ShardId shard,
                                           const KeptShard& kept) {
  if (!context.job_lends() || !kept.shelf.empty()) return std::nullopt;
  const auto writer = only_writing_rank(context, kept);
  if (!writer || has_seat_beside(context, directory.view(shard).seats, *writer)) return std::nullopt;
  for (const Replacement& move : directory.moves_home(shard, *writer, true)) {
    if (move.by == *writer && directory.view(shard).seats[move.seat].node != context.self.node)
      return Replacement{move.seat, *writer, Replacement::Reason::writer};
  }
  return std::nullopt;
}

bool follows_writer(const Context& context, const Directory& directory, ShardId shard,
                    const KeptShard& kept) {
  const View& view = directory.view(shard);
  const auto seat = seat_of(view.seats, view.writer);
  if (!seat || context.now > kept.served_since + 2 * context.timing.lease + context.grace) return false;
  // Four moves, and as many resets again that may have come to nothing.
  const Generation since = view.seats[*seat].since;
  if ((raw(view.generation) >> 32) - (raw(since) >> 32) >= 2 * (keeper_count - 1)) return false;
  return std::ranges::any_of(directory.moves_home(shard, view.writer, true), [&](const Replacement& move) {
    const Seat& leaver = view.seats[move.seat];
    return leaver.since < since && !directory.same_group(leaver.node, view.writer);
  });
}

bool holds_writers_back(const Context& context, const Directory& directory, ShardId shard,
                        const KeptShard& kept) {
  return context.now < kept.served_since + context.timing.reply && kept.shelf.empty() &&
         follows_writer(context, directory, shard, kept);
}

}  // namespace fdsm
