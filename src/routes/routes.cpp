// The shape of each way, and the choice among them.
#include "routes/routes.h"

#include <utility>

#include "core/planted.h"

namespace fdsm {
namespace {

/// The transport closes a connection that is idle for two minutes.
constexpr Duration connection_life = std::chrono::seconds{100};
constexpr int gateway_leases = 8;
constexpr std::array priced_ways{Way::direct, Way::row, Way::column, Way::relay};

/// One end's row is the other's column.
Way reverse(Way way) { return way == Way::row ? Way::column : way == Way::column ? Way::row : way; }

}  // namespace

Route& Routes::route(NodeId peer) {
  const bool known = routes_.find(peer) != nullptr;
  if (planted("route-sleeps-on") && known) return *routes_.find(peer);
  Route& route = routes_.obtain(peer, peer);
  if (!known && context_.now < wary_until_) route.doubted = route.next_number;
  return route;
}

bool Routes::connected(const Route& route) const {
  return context_.now < route.connected_until || rounds_.adjacent(route.peer);
}

bool Routes::connected(NodeId peer) const {
  const Route* route = routes_.find(peer);
  return route != nullptr && connected(*route);
}

Duration Routes::slack(const Route& route) const {
  if (context_.now - route.carried_at > context_.timing.lease) return {};
  return 4 * rounds_.gap(round_trip(route)) + 2 * round_trip(route);
}

Duration Routes::slack(NodeId peer) const {
  const Route* route = routes_.find(peer);
  return route != nullptr ? slack(*route) : Duration{};
}

int Routes::thrift(NodeId peer) const {
  const auto shares = static_cast<int>(context_.hosts.size() / peers_a_share);
  return shares > 1 && !rounds_.adjacent(peer) ? shares : 1;
}

// The echo comes with the peer's next heartbeat, so one that has long been quiet answers at its next tick,
// unless it leaves that to its next round.
Time Routes::due(const Route& route, Way way) const {
  const Timing& timing = context_.timing;
  const Time asked = route[way].asked_at;
  const Duration least = route.keeps_rounds ? timing.suspect : timing.reply;
  return std::clamp(route.heard_at + timing.suspect, asked + least, asked + timing.suspect) +
         3 * round_trip(route) + slack(route);
}

bool Routes::suspect(const Route& route, Way way) const {
  const Trail& trail = route[way];
  if (trail.racing) return true;
  return trail.asked != 0 && context_.now - trail.asked_at > context_.timing.reply &&
         context_.now > due(route, way) + route.grace;
}

bool Routes::doubtful(NodeId hop) const {
  const Route* route = routes_.find(hop);
  return route != nullptr && (route->stands_aside || late(hop));
}

bool Routes::detoured(NodeId hop) const {
  if (!late(hop)) return false;
  const Route& route = *routes_.find(hop);
  return !route.stands_aside && std::ranges::any_of(priced_ways, [&](Way way) {
    return !suspect(route, way) && route[way].echoed >= route[Way::direct].asked;
  });
}

bool Routes::blocked(const Route& route, Path path) const {
  if (path.way == Way::direct || !doubtful(path.hop)) return false;
  // A relay that is itself reached by a detour is as good as its echoes.
  return path.way != Way::relay || !detoured(path.hop) ||
         route[Way::relay].echoed_at <= due(*routes_.find(path.hop), Way::direct);
}

bool Routes::unwatched(const Route& route, Path path) const {
  if (path.way == Way::direct) return false;
  const Route* hop = routes_.find(path.hop);
  const Time known_at = std::max(route[path.way].echoed_at, hop != nullptr ? hop->heard_at : Time{});
  return context_.now - known_at > context_.timing.silence;
}

bool Routes::late(NodeId peer) const {
  const Route* route = routes_.find(peer);
  return route != nullptr && (*route)[Way::direct].asked != 0 && context_.now > due(*route, Way::direct);
}

std::optional<NodeId> Routes::hop(const Route& route, Way way) const {
  if (way == Way::direct) return route.peer;
  if (way == Way::relay) return route.relay;
  if (rounds_.adjacent(route.peer)) return std::nullopt;
  const NodeId self = context_.self.node;
  return way == Way::row ? rounds_.corner(self, route.peer) : rounds_.corner(route.peer, self);
}

Routes::Offers Routes::offers(const Route& route) const {
  Offers offers;
  for (const Way way : priced_ways) {
    const auto first = hop(route, way);
    if (!first) continue;
    const Shape own = suspect(route, way) ? Shape::suspect : Shape::sound;
    const Path path{way, *first};
    offers[raw(way)] = {path, own, route[way].echoed};
    if (!blocked(route, path)) continue;
    // A relay may carry batches before it has found a way for its own. It is then still the best guess.
    const Route& hop = *routes_.find(path.hop);
    const bool carries =
        way == Way::relay && !hop.stands_aside && route[way].echoed_at >= hop[Way::direct].asked_at;
    offers[raw(way)].shape = carries ? Shape::suspect : Shape::blocked;
  }
  if (connected(route)) return offers;

  Shape& direct = offers[raw(Way::direct)].shape;
  const Shape corners = std::min(offers[raw(Way::row)].shape, offers[raw(Way::column)].shape);
  if (corners == Shape::blocked && !neighbours_answer_) {
    // The fault is at this end, and dialling everyone would make it worse.
    direct = Shape::closed;
  } else if (corners == Shape::suspect) {
    // Most late peers are dead or overloaded. Only the search dials them, and sparingly.
    direct = Shape::blocked;
  }
  return offers;
}

// Among ways that are all in doubt, the one that worked last is the best guess.
const Routes::Offer& Routes::best(std::span<const Offer> offers) {
  return *std::ranges::min_element(offers, {}, [](const Offer& offer) {
    return std::tuple{offer.shape, offer.shape == Shape::sound ? 0 : ~offer.echoed, offer.cost};
  });
}

RoutePlan Routes::plan(NodeId peer, const Cargo& cargo) {
  Route& route = this->route(peer);
  const std::optional<Path> way_back = std::exchange(route.way_back, std::nullopt);
  RoutePlan plan{{Way::direct, peer}};
  if (rounds_.adjacent(peer) && !suspect(route, Way::direct) && route[Way::direct].echoed >= route.doubted &&
      !route.search.due && way_back.value_or(plan.path) == plan.path) {
    return plan;
  }

  Offers offers = this->offers(route);
  price(offers, route, cargo.bytes);
  plan.path = best(offers).path;
  if (cargo.bytes == 0) {
    // Only an echo on their own way can show that messages were lost. And an answer's way has just worked.
    const auto better = cargo.prompt && cargo.ahead ? cargo.ahead : way_back ? way_back->way : plan.path.way;
    if (better != Way::relay && offers[raw(*better)].shape == Shape::sound)
      plan.path = offers[raw(*better)].path;
  } else {
    const Duration lease = context_.timing.lease;
    route.busy_until =
        std::min(std::max(route.busy_until, context_.now) + lease / 16, context_.now + 2 * lease);
  }
  const bool calm = offers[raw(plan.path.way)].shape == Shape::sound && !way_back && !route.search.due;
  if (calm && try_gateways(route, cargo, plan)) return plan;
  plan.path.way == Way::direct ? pay_for_direct(route) : use_as_hop(plan.path.hop);

  if (way_back && way_back != plan.path) plan.trials.push_back(*way_back);
  plan.searching = std::exchange(route.search.due, false);
  const bool untried = (route[plan.path.way].echoed < route.doubted || unwatched(route, plan.path)) &&
                       !suspect(route, plan.path.way);
  const bool awaited = cargo.bytes > 0 || (way_back && way_back->way != Way::direct);
  plan.race = plan.searching ||
              (untried && awaited && !strained(route) && route.grace == Duration{} && probes_.take(peer));
  plan.race ? add_race(route, offers, plan) : add_retest(route, offers, plan);
  return plan;
}

// Only in rounds, whose heartbeats go on testing another way.
bool Routes::try_gateways(Route& route, const Cargo& cargo, RoutePlan& plan) {
  const bool light = cargo.bytes > 0 && cargo.bytes < heavy;
  const bool follows = cargo.ahead == Way::gateway && (cargo.bytes > 0 || cargo.prompt);
  if (!rounds_.active() || !(light || follows)) return false;
  const std::optional<NodeId> hop = gateways_.first_hop(route.peer);
  if (!hop) return false;
  if (!take_as_gateway(*hop)) return false;
  const Trail& trail = route[Way::gateway];
  if (planted("silent-gateway-is-kept") || (!suspect(route, Way::gateway) && trail.echoed >= route.doubted))
    return plan.path = {Way::gateway, *hop}, true;
  if (context_.now - trail.sent_at > 2 * context_.timing.lease && probes_.take(route.peer) &&
      !planted("gateway-is-never-retested"))
    plan.trials.push_back({Way::gateway, *hop});
  return false;
}

// Its heartbeats outlast the lull in which all wait for a failed node's lease, since it may be that node.
bool Routes::take_as_gateway(NodeId node) {
  Route& route = this->route(node);
  route.gateway_until = context_.now + gateway_leases * context_.timing.lease;
  return !doubtful(node) && route.heard_at != Time{} &&
         (planted("unheard-gateway-used") ||
          context_.now - route.heard_at < context_.timing.fading + route.grace + slack(route));
}

// The way that would be the cheapest is tried again, less often the longer it has failed.
void Routes::add_retest(Route& route, const Offers& offers, RoutePlan& plan) {
  const Offer& cheapest = *std::ranges::min_element(
      offers, {}, [](const Offer& offer) { return std::pair{offer.shape == Shape::closed, offer.cost}; });
  if (cheapest.path == plan.path || cheapest.shape == Shape::sound) return;
  const Way way = cheapest.path.way;
  if (way != Way::direct && cheapest.shape == Shape::blocked) return use_as_hop(cheapest.path.hop);
  const Trail& trail = route[way];
  if (trail.asked == 0 || std::ranges::count(plan.trials, cheapest.path) != 0) return;
  const Timing& timing = context_.timing;
  const Duration pause = std::clamp((context_.now - trail.asked_at) / 4, timing.resend, 2 * timing.lease);
  if (context_.now - trail.sent_at < pause * thrift(route.peer) || !probes_.take(route.peer)) return;
  if (way == Way::direct) pay_for_direct(route);
  plan.trials.push_back(cheapest.path);
}

void Routes::begin_race(NodeId peer, const RoutePlan& plan) {
  Route& route = this->route(peer);
  route[plan.path.way].racing = true;
  for (const Path path : plan.trials) route[path.way].racing = true;
}

Path Routes::heavy_path(NodeId peer) {
  Route& route = this->route(peer);
  Offers offers = this->offers(route);
  price(offers, route, heavy);
  const Path path = best(offers).path;
  path.way == Way::direct ? pay_for_direct(route) : use_as_hop(path.hop);
  return path;
}

std::optional<Path> Routes::corner(NodeId peer) {
  if (rounds_.adjacent(peer)) return std::nullopt;
  const Route& route = this->route(peer);
  Offers offers = this->offers(route);
  price(offers, route, 0);
  const auto corners = std::span{offers}.subspan(raw(Way::row), 2);
  const Offer& chosen = best(corners);
  if (corners[0].shape != Shape::closed) use_as_hop(corners[0].path.hop);
  if (chosen.shape == Shape::closed) return std::nullopt;
  use_as_hop(chosen.path.hop);
  if (chosen.shape == Shape::blocked && neighbours_answer_) return std::nullopt;
  return chosen.path;
}

NodeId Routes::onward(NodeId peer) {
  const Route& route = this->route(peer);
  if (!suspect(route, Way::direct)) return peer;
  // One that has worked since the direct way broke is the better guess, even while a race doubts it.
  Offers offers = this->offers(route);
  for (Offer& offer : offers) {
    if (offer.echoed < route[Way::direct].asked) offer.shape = Shape::closed;
  }
  const Offer& chosen = best(offers);
  // But while this node is wary, many ways are in doubt, and that one may lead over a bridge that is flooded.
  const bool is_wary = context_.now < wary_until_;
  const Shape worst = is_wary || planted("doubted-detour-is-left") ? Shape::sound : Shape::suspect;
  return chosen.shape <= worst ? chosen.path.hop : peer;
}

bool Routes::abandoned(NodeId peer, Way way) {
  const Route& route = this->route(peer);
  if (way == Way::direct && !suspect(route, way)) return false;
  if (way == Way::gateway) {
    const std::optional<NodeId> hop = gateways_.first_hop(peer);
    return !hop || doubtful(*hop) || suspect(route, way);
  }
  const Offers offers = this->offers(route);
  return offers[raw(way)].shape != Shape::sound && best(offers).shape == Shape::sound;
}

std::vector<NodeId> Routes::hops() {
  std::vector<NodeId> nodes;
  for (Route& route : routes_.awake()) {
    if (std::exchange(route.is_hop, false) || context_.now < route.gateway_until) nodes.push_back(route.peer);
  }
  return nodes;
}

void Routes::stamp(Batch& batch, Path path) {
  Route& route = this->route(batch.to.node);
  batch.way = path.way;
  batch.via = path.hop;
  batch.number = batch.trial ? route.next_number : route.next_number++;
  batch.echoes = route.arrivals;
  // With fewer broken ways, the tip would only draw every search for a dead node to one relay.
  const bool recommends = context_.now < std::min(recommend_until_, wary_until_);
  batch.tip = recommends ? good_relay_.value_or(context_.self.node) : context_.self.node;
  batch.keeps_rounds = rounds_.active();
  if (batch.wants_answer) route[path.way].note_sent(batch.number, context_.now);
  // The slack would make a late peer look punctual again as soon as a search for it begins.
  if (path.way != Way::direct && (!batch.trial || planted("search-excuses-lateness")))
    route.carried_at = context_.now;
}

void Routes::take_arrival(const Batch& batch) {
  const Time now = context_.now;
  Route& route = this->route(batch.from.node);
  std::uint64_t& newest = route.arrivals.newest[raw(batch.way)];
  if (batch.number > newest) {
    newest = batch.number;
    if (batch.way == Way::relay) route.arrivals.relay = batch.via;
    route.heard_at = now;
    route.keeps_rounds = batch.keeps_rounds;
    route.stands_aside = batch.stands_aside;
    route.round_trip = std::clamp<Duration>(batch.round_trip, {}, 2 * context_.timing.lease);
  }
  if (batch.way == Way::direct) route.connected_until = now + connection_life;
  if (!context_.same_machine(route.peer)) heard_afar_at_ = now;

  // The peer has trouble with its ways. Unless ours is known to work, don't spend as long finding out.
  const bool relayed = batch.way == Way::relay && !batch.trial && !batch.searching;
  if (batch.searching || (relayed && now - route.relayed_at > context_.timing.lease))
    route.doubted = route.next_number;
  if (relayed) route.relayed_at = now;
  // The relay that it has settled on works its way, and is a good first guess for ours.
  if (relayed) good_relay_ = batch.via;
  // Where one host joins two halves, the first to find it spare the rest the search.
  if (batch.tip != route.peer && batch.tip != context_.self.node && searches_ > 0 &&
      now >= recommend_until_ && now >= next_tip_at_) {
    // A new tip gets its try before the scouts go.
    if (std::exchange(good_relay_, batch.tip) != batch.tip)
      scouts_rest_until_ = std::max(scouts_rest_until_, now + context_.timing.suspect);
    next_tip_at_ = now + context_.timing.resend;
  }
  if (batch.prompt && batch.way != Way::gateway && (batch.way != Way::direct || !route.way_back))
    route.way_back = {reverse(batch.way), batch.way == Way::direct ? route.peer : batch.via};
}

void Routes::take_echoes(const Batch& batch) {
  Route& route = this->route(batch.from.node);
  for (const Way way : {Way::direct, Way::row, Way::column, Way::relay, Way::gateway}) {
    const std::uint64_t number = batch.echoes.newest[raw(way)];
    if (number > route.next_number || !route[way].take_echo(number, context_.now)) continue;
    if (way == Way::direct) route.connected_until = context_.now + connection_life;
    if (way != Way::relay || batch.echoes.relay == context_.self.node) continue;
    route.relay = batch.echoes.relay;
    if (route[Way::direct].echoed >= number || context_.now - route.search.stepped_at > context_.timing.lease)
      continue;
    recommend_until_ = context_.now + context_.timing.lease;
    good_relay_ = route.relay;
  }
}

void Routes::restart(NodeId peer) {
  Route& route = this->route(peer);
  for (Trail& trail : route.trails) trail.clear();
  route.arrivals = {};
  route.connected_until = Time{};
  route.round_trip = {};
}

void Routes::forgive(Duration gap) {
  for (Route& route : routes_.all()) {
    for (Trail& trail : route.trails) {
      if (trail.asked != 0) trail.asked_at += gap;
    }
  }
}

}  // namespace fdsm
