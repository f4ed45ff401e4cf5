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
  std::size_t seats = 0;
  for (std::uint32_t index = 0; index < context_.layout.shards(); ++index) {
    const auto other = static_cast<ShardId>(index);
    seats += sought_.contains(other) || seat_of(directory_.view(other).seats, context_.self.node) ? 1 : 0;
  }
  if (seats > (keeper_count + 2) * (1 + context_.layout.shards() / context_.hosts.size()))
    sated_in_ = context_.attempt;
  return sated_in_ != context_.attempt;
}

std::optional<Replacement> seat_for_writer(const Context& context, const Directory& directory, ShardId shard,
                                           const KeptShard& kept) {
  if (!context.job_lends() || !kept.shelf.empty()) return std::nullopt;
  const auto writer = only_writing_rank(context, kept);
  if (!writer) return std::nullopt;
  const Host host = context.host(*writer);
  const Seats& seats = directory.view(shard).seats;
  const auto host_of = [&](const Seat& seat) { return context.host(seat.node); };
  if (host.retired || host.lost || has_seat_beside(context, seats, *writer)) return std::nullopt;

  // The last seat of its own domain, or else of the fullest, so that no domain comes to hold more than
  // before.
  std::pair<std::size_t, std::size_t> best;
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    const std::uint32_t domain = host_of(seats[seat]).domain;
    const auto together = static_cast<std::size_t>(
        std::ranges::count(seats, domain, [&](const Seat& other) { return host_of(other).domain; }));
    best = std::max(best, {domain == host.domain ? keeper_count + 1 : together, seat});
  }
  if (seats[best.second].node == context.self.node) return std::nullopt;
  return Replacement{best.second, *writer, true};
}

}  // namespace fdsm
