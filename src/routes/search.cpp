// Finding a way to a peer whose echoes are late. Every host gets its turn as the relay, so one that works is
// found in a bounded time. But most late peers are dead or overloaded, so the search is rationed.
#include "core/planted.h"
#include "routes/routes.h"

namespace fdsm {
namespace {

/// A full network makes every peer late, and must not get more packets for that.
constexpr std::size_t steps_a_tick = 8;
constexpr std::size_t most_relays_a_step = 4;
/// A prime above the number of nodes. Neighbours in the host list often share a broken switch.
constexpr std::size_t stride = 65537;
constexpr std::size_t peers_a_broken_way = 64;
constexpr int remembered_leases = 4;
constexpr std::size_t scouts_a_tick = 64;
/// With more, the missing peers are probably dead. If not, the bridge is in line with some node of this part.
constexpr std::size_t most_in_reach = 48;

}  // namespace

Time Routes::lost_since(const Route& route) const {
  const auto late = [&](Way way) { return suspect(route, way); };
  if (!late(Way::direct) && !late(Way::row) && !late(Way::column) && !late(Way::relay)) return never;
  const Offers offers = this->offers(route);
  const std::uint64_t newest = std::ranges::max(route.trails, {}, &Trail::echoed).echoed;
  const bool spare = best(offers).shape == Shape::sound;
  Time since = never;
  for (const Offer& offer : offers) {
    const Trail& trail = route[offer.path.way];
    // A silent hop explains it, and a later batch's echo shows that another way works.
    const bool explained = spare && (offer.shape > Shape::suspect || trail.asked <= newest);
    if (offer.shape != Shape::closed && late(offer.path.way) && !explained)
      since = std::min(since, std::max(trail.asked_at, route.search.found_at));
  }
  return since;
}

std::vector<NodeId> Routes::tick(const std::function<bool(NodeId)>& wanted) {
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  review_neighbours();
  review_detours();
  // When many answers are late the cause is seldom in the ways.
  const Duration brisk = timing.tick * std::clamp<std::size_t>(std::exchange(searches_, 0) / 2, 1, 5);
  std::vector<Route*> due;
  // Its last batches went to a courier that has fallen silent. The next heartbeat may be too late for a
  // lease.
  std::vector<NodeId> unrepeated;
  const auto left_unrepeated = [&](const Route& route) {
    const auto last = std::ranges::max_element(route.trails, {}, &Trail::sent);
    const auto way = static_cast<Way>(last - route.trails.begin());
    const auto used_since = [&](const Trail& trail) { return trail.sent >= last->asked; };
    if ((way != Way::row && way != Way::column) || last->asked == 0 || last->sent + 1 != route.next_number)
      return false;
    return doubtful(hop(route, way).value_or(route.peer)) &&
           std::ranges::count_if(route.trails, used_since) == 1 && abandoned(route.peer, way);
  };
  std::optional<std::uint32_t> lost_machine;
  bool several_lost = false;
  for (Route& route : routes_.awake()) {
    const Time since = lost_since(route);
    if (since == never) {
      route.search.tried = 0;
      route.search.guess.reset();
      route.search.found_at = now;
      if (left_unrepeated(route) && wanted(route.peer) && !planted("lost-heartbeat-awaits-the-next"))
        unrepeated.push_back(route.peer);
      continue;
    }
    if (!wanted(route.peer)) continue;
    const bool long_gone = now - since > 2 * timing.lease;
    if (long_gone) route.connected_until = Time{};
    searches_ += long_gone ? 0 : 1;
    if (!long_gone && route.heard_at != Time{} && route.grace == Duration{} && now - since > timing.suspect) {
      const std::uint32_t machine = context_.host(route.peer).machine;
      several_lost = several_lost || std::exchange(lost_machine, machine).value_or(machine) != machine;
    }
    // Heartbeats go on meanwhile, and notice a peer that is back.
    const Duration pause = long_gone ? std::min((now - since) / 8, timing.interest) * thrift(route.peer)
                                     : brisk * std::max(thrift(route.peer) / 3, 1);
    const bool fresh_guess = good_relay_ != route.search.guess && !long_gone;
    if (now - route.search.stepped_at >= pause + route.grace / 8 || fresh_guess) due.push_back(&route);
  }
  if (rounds_.active() && due.size() > steps_a_tick) {
    std::ranges::stable_sort(due, {}, [](const Route* route) { return route->search.stepped_at; });
  }
  const bool alone = heard_afar_at_ != Time{} && now - heard_afar_at_ >= timing.suspect + context_.grace;
  // Most hosts in reach are on this side of the cut, and what is sent through them burdens the bridge too.
  const bool bridged = now < recommend_until_;
  if (!bridged && (several_lost || (alone && !due.empty()))) scout();
  if (bridged || now - scouted_at_ > timing.lease) in_reach_.clear();
  tries_in_reach_ = std::min(in_reach_.size(), most_relays_a_step);
  std::vector<NodeId> peers;
  for (Route* route : due) {
    if (rounds_.active() && peers.size() == steps_a_tick) break;
    if (!probes_.take(route->peer)) continue;
    route->search.due = true;
    peers.push_back(route->peer);
  }
  for (const NodeId peer : unrepeated) {
    if (peers.size() < steps_a_tick && probes_.take(peer)) peers.push_back(peer);
  }
  return peers;
}

void Routes::add_race(Route& route, const Offers& offers, RoutePlan& plan) {
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  const Duration waited = now - std::min(lost_since(route), now);
  ++context_.counters.races;
  route.search.stepped_at = now;
  // An answer has the way that the question came.
  const bool answers = !plan.searching && !plan.trials.empty();
  const auto add = [&](Path path) {
    if (path != plan.path && std::ranges::count(plan.trials, path) == 0) plan.trials.push_back(path);
  };
  const bool rested = now - route.search.dialled_at >= timing.resend * thrift(route.peer);
  if (connected(route) ? rested || thrift(route.peer) == 1
                       : rested && waited > timing.resend + route.grace && take_spare_dial()) {
    add({Way::direct, route.peer});
    route.search.dialled_at = now;
  }
  for (const Way way : {Way::row, Way::column}) {
    if (!answers && offers[raw(way)].shape <= Shape::suspect) add(offers[raw(way)].path);
  }
  for (const NodeId relay : next_relays(route, waited)) add({Way::relay, relay});
}

boost::container::small_vector<NodeId, 8> Routes::next_relays(Route& route, Duration waited) {
  boost::container::small_vector<NodeId, 8> relays;
  Route::Search& search = route.search;
  const bool first_step = search.tried == 0;
  // What is broken or full is most often the way between two machines, which their other nodes share.
  const auto at_an_end = [&](const Host& host) {
    return host.machine == context_.host(context_.self.node).machine ||
           host.machine == context_.host(route.peer).machine;
  };
  const bool elsewhere = waited < context_.timing.fading && !std::ranges::all_of(context_.hosts, at_an_end);
  const auto take = [&](std::optional<NodeId> node) {
    if (node && elsewhere && at_an_end(context_.host(*node))) return false;
    if (!node || std::ranges::count(relays, *node) != 0 || !take_as_relay(*node, route, waited)) return false;
    relays.push_back(*node);
    return true;
  };
  if (first_step) take(route.relay);
  if (std::exchange(search.guess, good_relay_) != good_relay_ || search.tried % 4 == 0) take(good_relay_);

  for (; tries_in_reach_ > 0 && !in_reach_.empty(); --tries_in_reach_)
    take(in_reach_[next_in_reach_++ % in_reach_.size()]);

  // Until the peer counts as silent, one guess is enough, and two corners are.
  const std::size_t hosts = context_.hosts.size();
  const bool silent = waited > context_.timing.silence + route.grace;
  const bool sweeps = silent && search.tried < hosts && thrift(route.peer) == 1 && !strained(route);
  std::size_t count =
      sweeps ? std::max<std::size_t>(most_relays_a_step / std::max<std::size_t>(searches_, 1), 1) : 1;
  if (!silent && (!rounds_.adjacent(route.peer) || (waited == Duration{} && !relays.empty()))) count = 0;
  if (search.turn == 0) search.turn = context_.random() % hosts;
  for (std::size_t step = 0; step < hosts && count > 0; ++step) {
    if (!take(static_cast<NodeId>(++search.turn * stride % hosts))) continue;
    --count;
    ++search.tried;
  }
  return relays;
}

bool Routes::take_as_relay(NodeId node, const Route& route, Duration waited) {
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  if (node == route.peer || node == context_.self.node || context_.host(node).lost) return false;
  const bool guessed = node == good_relay_ || node == route.relay || std::ranges::count(in_reach_, node) != 0;
  // In a large cluster, any other would first have to dial the peer.
  if (context_.hosts.size() >= 2 * peers_a_share && waited < 2 * timing.lease && !guessed &&
      !rounds_.in_line(node, route.peer)) {
    return false;
  }

  // The longer ways come last.
  if (waited > timing.lease && detoured(node)) return true;
  const Route* hop = routes_.find(node);
  const Trail direct = hop != nullptr ? (*hop)[Way::direct] : Trail{};
  if (doubtful(node) && now - direct.sent_at < 2 * timing.lease) return false;
  if (direct.echoed != 0 && now - direct.echoed_at < timing.lease + hop->grace) return true;
  // A peer that has never been heard has probably yet to start.
  const Duration worth_a_dial = route.heard_at == Time{} ? timing.lease : timing.suspect;
  if (!guessed && (waited < worth_a_dial + route.grace || strained(route))) return false;
  return (hop != nullptr && connected(*hop)) || rounds_.adjacent(node) || take_spare_dial();
}

// Among so many hosts, the search could not try each as the relay in time. Of two parts that one host joins,
// the smaller has few to try.
void Routes::scout() {
  const Time now = context_.now;
  const std::size_t hosts = context_.hosts.size();
  if (hosts < 2 * peers_a_share || now < scouts_rest_until_) return;
  scouted_at_ = now;
  for (std::size_t count = 0; count < scouts_a_tick; ++count) {
    const auto node = static_cast<NodeId>(++next_to_scout_ * stride % hosts);
    if (!context_.same_machine(node) && !context_.host(node).lost)
      context_.ports.network.ask_deputy(node, now);
    if (next_to_scout_ % hosts == 0) return void(scouts_rest_until_ = now + context_.timing.suspect);
  }
}

void Routes::take_answer(const DeputyAnswer& answer) {
  // A slow node has sent the next scouts by now, and must not take a large part for a small one.
  const bool timely =
      answer.asked_at <= scouted_at_ && scouted_at_ - answer.asked_at < context_.timing.suspect;
  if (!timely || context_.same_machine(answer.node) || std::ranges::count(in_reach_, answer.node) != 0)
    return;
  in_reach_.push_back(answer.node);
  if (in_reach_.size() <= most_in_reach) return;
  in_reach_.clear();
  scouted_at_ = Time{};
  scouts_rest_until_ = context_.now + 2 * context_.timing.lease;
}

void Routes::put_idle_to_sleep() {
  const Time long_ago = context_.now - remembered_leases * context_.timing.lease;
  const auto unused = [&](const Trail& trail) { return trail.asked == 0 && trail.sent_at < long_ago; };
  routes_.put_to_sleep([&](const Route& route) {
    return route.heard_at < long_ago && !route.is_hop && std::ranges::all_of(route.trails, unused);
  });
}

void Routes::review_neighbours() {
  neighbours_answer_ =
      std::ranges::none_of(routes_.awake(), [&](const Route& route) { return doubtful(route.peer); });
  if (neighbours_answer_) return;
  std::size_t neighbours = 0;
  std::size_t silent = 0;
  for (const Route& route : routes_.all()) {
    if (route[Way::direct].echoed == 0 || !rounds_.adjacent(route.peer)) continue;
    ++neighbours;
    silent += doubtful(route.peer) ? 1 : 0;
  }
  neighbours_answer_ = 2 * silent <= neighbours;
}

void Routes::review_detours() {
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  std::size_t peers = 0;
  std::size_t detours = 0;
  for (Route& route : routes_.awake()) {
    // A relay that only ran in a race says nothing about the next cut.
    if (route[Way::direct].echoed >= route[Way::relay].sent) route.relay.reset();
    if (route.heard_at == Time{} || now - route.heard_at > timing.silence) continue;
    ++peers;
    const bool direct_failed =
        route[Way::direct].asked != 0 && now > due(route, Way::direct) &&
        route[Way::direct].asked <= std::ranges::max(route.trails, {}, &Trail::echoed).echoed;
    const bool comes_round = route.relayed_at != Time{} && now - route.relayed_at < timing.silence;
    detours += direct_failed || comes_round ? 1 : 0;
    // A corner that is not needed is not tested, and should be ready when it is.
    for (const Way way : {Way::row, Way::column}) {
      if (!direct_failed && now - route[way].sent_at > remembered_leases * timing.lease) route[way].clear();
    }
  }
  // A few broken ways may be the other ends' fault. More are likely to be this host's, and not the last.
  if (detours <= std::max<std::size_t>(1, peers / peers_a_broken_way) || context_.grace != Duration{}) return;
  if (std::exchange(wary_until_, now + 2 * timing.lease) > now) return;
  for (Route& route : routes_.all()) route.doubted = route.next_number;
}

}  // namespace fdsm
