// The timers of the links: heartbeats, probes, and the verdict on a node that does not answer.
#include <functional>
#include <utility>

#include "link/links.h"

namespace fdsm {
namespace {

constexpr std::size_t peers_a_broken_route = 64;
/// What a tick may send to single nodes. A full network makes every link late, and must not get more for
/// that.
constexpr std::size_t heartbeats_a_tick = 24;
constexpr std::size_t probes_a_tick = 14;
constexpr std::size_t questions_a_tick = 16;
constexpr std::size_t greetings_a_tick = 4;

}  // namespace

void Links::begin_turn() {
  const Time now = context_.now;
  // If this node stood still, the others' silence says nothing about them.
  if (const Duration gap = now - std::exchange(last_turn_, now); gap > context_.lease_over(6)) {
    congestion_.stood_still();
    for (auto& link : links_) {
      if (!link) continue;
      link->session.forgive(now - gap, gap, context_.lease_with_drift());
      link->patience.forgive(gap);
      link->able_at += gap;
      if (link->waiting_since != never) link->waiting_since += gap;
      if (link->unechoed_since != never) link->unechoed_since += gap;
      link->unechoed_enclosed_since = never;
      if (link->waiting_directly_since != never) link->waiting_directly_since += gap;
    }
  }
  Link& self = link(context_.self.node);
  self.answered = self.able_at = now;
  self.session.renew(now);
}

void Links::connection_lost(NodeId node) {
  Link& link = this->link(node);
  // If a tenant has died, its successor can spare this keeper the wait for its lease.
  const bool tenant = !overdue(link, link.session.heard_at());
  if ((tenant || !link.numbered.under_way().empty()) && !overdue(link, link.waiting_since) &&
      link.probed_at + context_.lease_over(60) < context_.now) {
    link.probed_at = context_.now;
    ping(node);
  }
}

bool Links::overdue(const Link& link, Time waiting_since) const {
  return waiting_since != never &&
         context_.now - waiting_since > context_.settings.lease * 2 / 5 + grace(link) + slack(link);
}

std::vector<NodeId> Links::ration(std::size_t most, auto due, auto last) {
  std::vector<NodeId> nodes;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const NodeId node{static_cast<std::uint16_t>(index)};
    if (links_[index] && node != context_.self.node && due(*links_[index])) nodes.push_back(node);
  }
  if (!rounds_.active() || nodes.size() <= most) return nodes;
  std::ranges::stable_sort(nodes, {}, [&](NodeId node) { return std::invoke(last, link(node)); });
  nodes.resize(most);
  return nodes;
}

void Links::tick() {
  context_.round_trip = congestion_.round_trip();
  context_.reckon_grace();
  review_neighbours();
  send_heartbeats();
  const std::size_t late_links = probe_late_links();
  consult_deputies();

  const auto sleeps = [&](const auto& link) { return link && late_to_wake(*link); };
  const bool calm = context_.grace == Duration{} &&
                    late_links + static_cast<std::size_t>(std::ranges::count_if(links_, sleeps)) <= 3;
  std::size_t detours = 0;
  std::size_t peers = 0;
  context_.counters.deputies_unheard = 0;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const NodeId node{static_cast<std::uint16_t>(index)};
    if (!links_[index] || node == context_.self.node) continue;
    Link& link = *links_[index];
    if (can_keep(node)) link.able_at = context_.now;
    if (!overdue(link, link.echo_heard_at) &&
        link.patience.ignored_greeting(context_, rounds_.adjacent(node)))
      ++context_.counters.deputies_unheard;
    if (link.tenant && session_end(peer(node), link.session.number()) < context_.now) link.tenant = false;
    if (untried(link) || (calm && grace(link) == Duration{} && late_to_wake(link))) {
      if (!fall_back_on_couriers(link)) leave_direct_route(node, link);
      if (link.prompt) schedule(node, link);
    }
    // The answer will show what a courier has lost.
    if (lost_by_courier(link)) ping(node);
    const bool goes_round = link.answered > link.answered_directly && !overdue(link, link.answered) &&
                            overdue(link, link.waiting_directly_since);
    if (goes_round || (link.relayed_at > link.reached_at && !overdue(link, link.relayed_at))) ++detours;
    if (context_.now - link.sent_at < context_.settings.lease) ++peers;
  }
  rounds_.count_peers(peers);
  // A few broken routes may be the other ends' fault. More are likely to be this host's, and not the last.
  if (detours <= std::max<std::size_t>(1, peers / peers_a_broken_route) || context_.grace != Duration{})
    return;
  if (context_.now >= wary_until_) wary_since_ = context_.now - context_.lease_over(5);
  wary_until_ = context_.now + 2 * context_.settings.lease;
}

Duration Links::missed_for(const Link& link) const {
  // A heartbeat goes unanswered only after the pause before it.
  const bool awaited = wanted(link) && link.waiting_since != never;
  const Duration unanswered =
      awaited ? context_.now - link.waiting_since + context_.lease_over(10) : Duration{};
  return std::max(unanswered, link.tenant ? context_.now - link.session.heard_at() : Duration{});
}

void Links::consult_deputies() {
  slowest_deputy_ -= slowest_deputy_ / 16;
  const Duration slowest = std::max(slowest_deputy_, context_.round_trip);
  // Where every node crawls, all miss each other, and their questions would take what processor time is left.
  const bool crawling = context_.now - std::exchange(consulted_at_, context_.now) > context_.lease_over(12);
  const auto due = [&](Link& link) {
    const Duration absence = missed_for(link);
    if (crawling && absence < grace(link)) return false;
    // Every node that a slow one is late for would ask, and bury it.
    const Duration queue = std::max(link.round_trip - context_.lease_over(15), Duration{});
    const Duration missed = std::min(absence, context_.now - link.echo_heard_at - queue);
    return link.incarnation != Incarnation{} &&
           link.patience.review(context_, missed, std::max(slowest, link.round_trip), thrift(link));
  };
  const auto unknown = [&](Link& link) {
    return context_.now - link.echo_heard_at < context_.lease_over(3) &&
           link.patience.needs_greeting(context_, rounds_.adjacent(link.node));
  };
  const auto asked_at = [](Link& link) { return link.patience.asked_at(); };
  std::vector<NodeId> nodes = ration(questions_a_tick, due, asked_at);
  if (nodes.size() < greetings_a_tick)
    std::ranges::copy(ration(greetings_a_tick, unknown, asked_at), std::back_inserter(nodes));
  for (const NodeId node : nodes) {
    link(node).patience.note_question(context_.now);
    ++context_.counters.deputies_asked;
    context_.ports.network.ask_deputy(node, context_.now);
  }
}

void Links::deputy_answered(DeputyAnswer answer) {
  if (find(answer.node) == nullptr) return;
  Link& link = this->link(answer.node);
  slowest_deputy_ = std::clamp(context_.now - answer.asked_at, slowest_deputy_, 2 * context_.settings.lease);
  context_.counters.nodes_vouched_for += answer.held_up ? 1 : 0;
  link.patience.take_answer(context_, answer.asked_at, answer.held_up, missed_for(link));
}

bool Links::wanted(const Link& link) const {
  return link.wanted_until > context_.now || !link.numbered.empty();
}

void Links::send_heartbeats() {
  const Duration pause = context_.lease_over(5) + (rounds_.active() ? 2 * rounds_.hold() : Duration{});
  const auto due = [&](const Link& link) {
    if (!wanted(link) && !link.owed) return false;
    return context_.now - (rounds_suffice(link) ? link.sent_at : link.sent_directly_at) >= pause;
  };
  for (const NodeId node : ration(heartbeats_a_tick, due, &Link::sent_at)) schedule(node, link(node));
}

bool Links::late(const Link& link) const {
  const bool first_dial = link.incarnation == Incarnation{} && link.enclosed_at == Time{};
  const Duration allowed = first_dial ? Duration{} : context_.settings.lease * 3 / 10;
  return wanted(link) && link.waiting_since != never &&
         context_.now - link.waiting_since > allowed + grace(link) + slack(link);
}

std::size_t Links::probe_late_links() {
  const Time now = context_.now;
  const auto long_gone = [&](const Link& link) {
    return now - link.waiting_since > 2 * context_.settings.lease;
  };
  const auto lately_late = static_cast<std::size_t>(std::ranges::count_if(
      links_, [&](const auto& link) { return link && late(*link) && !long_gone(*link); }));
  // When many answers are late the cause is seldom in the routes, and probing them all would add to the load.
  const Duration pause = context_.lease_over(30) * std::clamp<std::size_t>(lately_late / 2, 1, 5);
  // A relay that was taken on suspicion may be no better, and the probe that went with it is answered at
  // once.
  const auto guessing = [&](const Link& link) {
    return wanted(link) && link.waiting_since != never && link.left_at > link.answered &&
           overdue(link, link.waiting_directly_since) &&
           now - link.left_at > context_.lease_over(15) + grace(link);
  };
  const auto pause_for = [&](const Link& link) { return long_gone(link) ? context_.lease_over(6) : pause; };
  const auto due = [&](const Link& link) {
    return (late(link) || guessing(link)) &&
           now - link.probed_at >= pause_for(link) * std::max(thrift(link) / 3, 1);
  };
  for (const NodeId node : ration(probes_a_tick, due, &Link::probed_at)) {
    Link& link = this->link(node);
    link.probed_at = now;
    if (long_gone(link)) link.connected_until = Time{};
    if (overdue(link, link.waiting_directly_since) && fall_back_on_couriers(link)) {
      link.probe_route = courier(link);
    } else if (aim_probe(link, pause_for(link))) {
      if (link.unechoed_enclosed_since != never) shun_couriers(link);
      if (guessing(link) || overdue(link, link.waiting_since)) try_next_relay(node, link, good_relay_);
      // Couriers have taken as long to fail as its direct route would now take again.
      if (link.couriered && overdue(link, link.waiting_since) && within_earshot(link))
        doubt_direct_route(link);
    }
    ping(node);
  }
  return lately_late;
}

bool Links::responsive(NodeId node) const {
  const Link* link = find(node);
  return link != nullptr && link->answered != Time{} && !overdue(*link, link->waiting_since);
}

bool Links::silent(Peer peer) const {
  const Link* link = find(peer.node);
  return link != nullptr && (peer.incarnation < link->incarnation || overdue(*link, link->waiting_since));
}

bool Links::answered_since(NodeId node, Time time) const {
  const Link* link = find(node);
  return link != nullptr && link->answered >= time;
}

bool Links::heard_lately(Peer peer) const {
  const Link* link = find(peer.node);
  return link != nullptr && link->incarnation == peer.incarnation &&
         !overdue(*link, link->session.heard_at());
}

bool Links::can_keep(NodeId node) const { return responsive(node) && find(node)->keeping; }

bool Links::slow_disk(NodeId node) const {
  if (node == context_.self.node) return context_.now < context_.slow_disk_until;
  const Link* link = find(node);
  return link != nullptr && link->slow_disk;
}

Duration Links::away_for(NodeId node) const {
  const Link* link = find(node);
  return link == nullptr || can_keep(node) ? Duration{} : context_.now - link->able_at;
}

Duration Links::grace(NodeId node) const {
  const Link* link = find(node);
  return link != nullptr ? grace(*link) : context_.grace;
}

}  // namespace fdsm
