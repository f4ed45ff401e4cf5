// What each way costs, in bytes that travel a second hop. A corner costs the batch's own bytes, since it
// shares packets that go anyway. The direct way costs a packet or a dial, whose price follows their scarcity.
#include <bit>

#include "routes/routes.h"

namespace fdsm {
namespace {

constexpr std::size_t scarce_packet = 12 << 10;
/// Dials that only a search may have.
constexpr std::size_t spare_dials = 64;

/// Ranks in step have few peers, and all wait for the last batch. And a roomy machine has packets to spare.
bool speed_first(const Context& context, const Rounds& rounds, const Route& route, std::size_t bytes) {
  return bytes > 0 && (context.now < context.in_step_until || (rounds.roomy() && route.grace == Duration{}));
}

}  // namespace

Duration Routes::lone_packet_time(const Route& route) const {
  return rounds_.gap(round_trip(route)) / std::max<std::size_t>(context_.settings.direct_peers / 2, 1);
}

std::size_t Routes::direct_price(const Route& route, std::size_t bytes) const {
  const Time now = context_.now;
  const std::size_t burst = context_.settings.direct_peers;
  if (!connected(route) && !dials_.has_room(now, context_.timing.tick, burst)) return heavy;
  if (speed_first(context_, rounds_, route, bytes) || (connected(route) && context_.same_machine(route.peer)))
    return 0;
  if (strained(route)) return connected(route) ? scarce_packet : heavy;
  const bool affordable = connected(route) ? lone_packets_.has_room(now, lone_packet_time(route), burst / 2)
                                           : route.busy_until > now + context_.timing.lease;
  return affordable || !rounds_.active() ? 0 : scarce_packet;
}

void Routes::price(Offers& offers, const Route& route, std::size_t bytes) const {
  offers[raw(Way::direct)].cost = direct_price(route, bytes);
  for (const Way way : {Way::row, Way::column}) {
    // Two thirds of what a corner handles is other nodes' business, which a slow one is spared.
    const Route* corner = routes_.find(offers[raw(way)].path.hop);
    const auto delay = corner != nullptr ? corner->round_trip / context_.timing.ordinary_delay : 0;
    offers[raw(way)].cost = bytes + std::bit_width(static_cast<std::uint64_t>(delay));
  }
  // A corner may need the same relay itself.
  const bool quick = speed_first(context_, rounds_, route, bytes) && suspect(route, Way::direct);
  offers[raw(Way::relay)].cost = quick ? 1 : bytes + 2 * scarce_packet;
}

void Routes::pay_for_direct(Route& route) {
  if (rounds_.adjacent(route.peer)) return;
  const std::size_t burst = context_.settings.direct_peers;
  if (connected(route)) {
    std::ignore = lone_packets_.take(context_.now, lone_packet_time(route), burst / 2);
    return;
  }
  std::ignore = dials_.take(context_.now, context_.timing.tick, burst);
  route.connected_until = context_.now + 2 * context_.timing.lease;
}

bool Routes::take_spare_dial() {
  return dials_.take(context_.now, context_.timing.tick, context_.settings.direct_peers + spare_dials);
}

}  // namespace fdsm
