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

// A rank that fills the whole block for the others must not come to keep all of it.
bool has_its_share(const Context& context, const Directory& directory, NodeId node) {
  std::size_t seats = 0;
  for (std::uint32_t shard = 0; shard < context.layout.shards(); ++shard)
    seats += seat_of(directory.view(ShardId{shard}).seats, node) ? 1 : 0;
  return seats > (keeper_count + 2) * (1 + context.layout.shards() / context.hosts.size());
}

}  // namespace

std::optional<Replacement> seat_for_writer(const Context& context, const Directory& directory, ShardId shard,
                                           const KeptShard& kept) {
  const Settings& settings = context.settings;
  if (!settings.tuning.seat_writers || context.layout.shard_pages() < settings.least_seated_shard ||
      context.era.lender <= context.era.ended || !kept.shelf.empty()) {
    return std::nullopt;
  }
  const auto writer = only_writing_rank(context, kept);
  if (!writer) return std::nullopt;
  const Host host = context.host(*writer);
  const Seats& seats = directory.view(shard).seats;
  const auto host_of = [&](const Seat& seat) { return context.host(seat.node); };
  const auto beside = [&](const Seat& seat) {
    return seat.node == *writer || host_of(seat).machine == host.machine;
  };
  if (host.retired || host.lost || std::ranges::any_of(seats, beside) ||
      has_its_share(context, directory, *writer))
    return std::nullopt;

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
  return Replacement{best.second, *writer};
}

}  // namespace fdsm
