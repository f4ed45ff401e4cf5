// The timers of the links: heartbeats, and questions to the deputy of a node that does not answer.
#include <functional>
#include <utility>

#include "core/planted.h"
#include "link/links.h"

namespace fdsm {
namespace {

/// What a tick may send to single nodes. A full network makes every link late, and must not get more for
/// that.
constexpr std::size_t heartbeats_a_tick = 24;
constexpr std::size_t questions_a_tick = 16;
constexpr std::size_t greetings_a_tick = 4;

}  // namespace

void Links::begin_turn() {
  intake_.begin_turn(deliveries_);
  // If this node stood still, the others' silence says nothing about them.
  if (const Duration gap = context_.now - std::exchange(last_turn_, context_.now);
      gap > context_.timing.resend) {
    if (gap > context_.timing.standstill) gaps_ += gap;
    congestion_.stood_still();
    routes_.forgive(gap);
    pulse_tree_.forgive(gap);
    for (Link& link : links_.all()) {
      link.lease.forgive(gap);
      link.clocks.forgive(gap);
      link.patience.forgive(gap);
      link.able_at += gap;
    }
  }
  self_.able_at = context_.now;
  self_.lease.renew_own();
}

void Links::connection_lost(NodeId node) {
  Link& link = this->link(node);
  // If a tenant has died, its successor can spare this keeper the wait for its lease.
  const bool bystander = link.pulsed && !link.tenant && !needed(link);
  const bool tenant = !overdue(link, bystander ? link.lease.heard_at() : link.lease.renewed_at());
  if ((tenant || !link.numbered.under_way().empty()) && !overdue(link, link.lease.waiting_since()))
    complain(link);
}

bool Links::obtain_witness(NodeId keeper) {
  has_had_lease_ = true;
  if (context_.same_machine(keeper) || is_witness(link(keeper))) return true;
  if (cluster_clock_.leap() != Duration{}) return false;
  if (std::exchange(witness_asked_at_, context_.now) == context_.now) return false;
  std::vector<const Link*> witnesses;
  std::size_t here = 1;
  for (const Link& link : links_.all()) {
    if (!needed(link) || link.lease.promise().until <= context_.now) continue;
    if (!planted("stopped-clock-own-machine") && context_.same_machine(link.node)) {
      ++here;
    } else if (is_witness(link)) {
      witnesses.push_back(&link);
    }
  }
  // It then has no lease that others could have ended during a standstill.
  if (witnesses.empty() || witnesses.size() + here < quorum) {
    clock_ran_until_ = context_.now;
    witness_asked_at_ = {};
    return true;
  }
  // One that has long been quiet will turn out to be none.
  const auto fitness = [&](const Link* link) {
    return std::pair{context_.now - link->lease.answered() < context_.timing.lease,
                     link->lease.waiting_since()};
  };
  ping(std::ranges::max(witnesses, {}, fitness)->node);
  return false;
}

const Links::Link* Links::live_witness() {
  const Link* witness = nullptr;
  for (const Link& link : links_.all()) {
    if (!context_.same_machine(link.node) && is_witness(link) && !link.clocks.disputed() &&
        (witness == nullptr || link.lease.answered() > witness->lease.answered()))
      witness = &link;
  }
  const bool lives = witness != nullptr && !planted("leap-overrules-witness") &&
                     context_.now - witness->lease.answered() < context_.timing.lease + grace(*witness);
  return lives ? witness : nullptr;
}

void Links::examine_leap() {
  const Duration leap = cluster_clock_.leap();
  if (leap == Duration{}) return;
  if (const Link* witness = live_witness()) return keep_in_touch(witness->node);
  missed_time_ = leap;
}

void Links::examine_short_stop() {
  if (planted("short-stop-unnoticed") || !short_stop_.matters(context_)) return;
  for (const Link& link : links_.all()) {
    const Time renewed = std::max(link.lease.answered(), link.lease.prolonged_from());
    if (link.lease.waiting_since() != never && !missed_time_)
      missed_time_ = short_stop_.outran(renewed, context_);
  }
}

std::vector<Links::Link*> Links::ration(std::size_t most, auto due, auto last) {
  std::vector<Link*> links;
  for (Link& link : links_.awake()) {
    if (&link != &self_ && due(link)) links.push_back(&link);
  }
  if (!rounds_.active() || links.size() <= most) return links;
  std::ranges::stable_sort(links, {}, last);
  links.resize(most);
  return links;
}

void Links::tick() {
  const Time now = context_.now;
  context_.round_trip = congestion_.round_trip(in_pulse_);
  context_.reckon_grace();
  for (const NodeId hop : routes_.hops()) keep_in_touch(hop);
  examine_leap();
  examine_short_stop();
  send_heartbeats();
  consult_deputies();
  look_for_loss();

  std::size_t peers = 0;
  boost::container::flat_set<std::uint32_t> silent_machines;
  boost::container::flat_set<std::uint32_t> late_machines;
  context_.counters.deputies_unheard = 0;
  for (Link& link : links_.awake()) {
    if (&link == &self_) continue;
    if (link.complaint_put_off) complain(link);
    if (in_pulse_ && doubted(link)) {
      if (!planted("pulse-refusal-untold")) pulse_tree_.strike(link.node);
      link.quiet = false;
    }
    routes_.set_grace(link.node, grace(link));
    if (can_keep(link.node)) link.able_at = now;
    if (link.patience.ignored_greeting(context_, rounds_.adjacent(link.node)) &&
        !overdue(link, link.lease.heard_at())) {
      ++context_.counters.deputies_unheard;
    }
    if (context_.grace > Duration{} || planted("idle-bridge-shields-the-silent") ||
        link.patience.overloaded(context_))
      split_.note_overload(context_);
    if (probes_.delay(link.node) > Duration{}) late_machines.insert(context_.host(link.node).machine);
    if (link.tenant) look_after_tenant(link);
    const Duration silence = now - last_sign(link);
    if (link.patience.awaits_answer() && silence > context_.timing.silence + context_.timing.tick &&
        silence < Split::leases * context_.timing.lease)
      silent_machines.insert(context_.host(link.node).machine);
    if (now - link.lease.sent_at() < context_.timing.lease &&
        (planted("rounds-feed-themselves") || !rounds_.adjacent(link.node)))
      ++peers;
    link.unconfirmed.forget_before(now - context_.timing.interest - grace(link));
  }
  rounds_.count_peers(peers);
  split_.count_late(late_machines.size(), context_);
  if (context_.hosts.size() > context_.settings.direct_peers)
    split_.count_silent(silent_machines.size(), context_);

  const auto needs_a_way = [&](NodeId node) { return needed(link(node)) || !link(node).unconfirmed.empty(); };
  for (const NodeId node : routes_.tick(needs_a_way)) schedule(link(node));
  // A link that is about to search waits for the outcome.
  for (Link& link : links_.awake()) {
    if (!link.listed) recover(link);
  }
  if (now - slept_at_ < context_.timing.lease) return;
  slept_at_ = now;
  links_.put_to_sleep([&](const Link& link) { return idle(link); });
  routes_.put_idle_to_sleep();
}

bool Links::idle(const Link& link) const {
  const Duration quiet = context_.now - std::max(link.lease.sent_at(), link.lease.heard_at());
  return quiet > Split::leases * context_.timing.lease && link.lease.waiting_since() == never &&
         !wanted(link) && !link.owed && (!link.tenant || link.pulsed) &&
         (!link.quiet || link.saves_told >= link.saves_sent) && !link.complaint_put_off &&
         link.unconfirmed.empty();
}

void Links::look_after_tenant(Link& link) {
  const bool lapsed = context_.now > link.lease.renewed_at() + context_.timing.given_lease + grace(link);
  link.tenant = !lapsed || context_.now <= session_end(peer(link.node), link.lease.session());
  const bool waits = lapsed && link.tenant;
  if (!std::exchange(link.waited_for, waits) && waits) ++context_.counters.hosts_waited_for;
  // Its heartbeats may all have come through couriers, and only a dial finds out that its port refuses.
  if (waits && !rounds_.adjacent(link.node)) keep_in_touch(link.node);
}

bool Links::needed(const Link& link) const { return link.leased_until > context_.now || wanted(link); }

bool Links::wanted(const Link& link) const {
  const bool has_news = link.saves_told < std::min(link.saves_sent, self_.settled.saves);
  return link.wanted_until > context_.now || !link.numbered.empty() ||
         (link.leased_until > context_.now && (!link.quiet || has_news));
}

void Links::send_heartbeats() {
  const Timing& timing = context_.timing;
  const Duration pause = timing.heartbeat + (rounds_.active() ? 2 * timing.hold : Duration{});
  const auto due = [&](const Link& link) {
    return (wanted(link) || link.owed) && context_.now - link.heartbeat_at >= pause;
  };
  for (Link* link : ration(heartbeats_a_tick, due, &Link::heartbeat_at)) schedule(*link);
}

Duration Links::missed_for(const Link& link) const {
  // A heartbeat goes unanswered only after the pause before it.
  const Time since = link.lease.waiting_since();
  const bool awaited = needed(link) && since != never;
  const Duration unanswered = awaited ? context_.now - since + context_.timing.reply : Duration{};
  return std::max(unanswered, link.tenant ? context_.now - link.lease.renewed_at() : Duration{});
}

void Links::consult_deputies() {
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  slowest_deputy_ -= slowest_deputy_ / 16;
  const Duration slowest = std::max(slowest_deputy_, context_.round_trip);
  // Where every node crawls, all miss each other, and their questions would take what processor time is left.
  const bool crawling = now - std::exchange(consulted_at_, now) > timing.resend / 2;
  const auto due = [&](Link& link) {
    const Duration absence = missed_for(link);
    if (link.incarnation == Incarnation{} || (crawling && absence < grace(link))) return false;
    // Every node that a slow one is late for would ask, and bury it.
    const Duration round_trip = routes_.reported_round_trip(link.node);
    const Duration queue = std::max(round_trip - timing.ordinary_delay, Duration{});
    const Duration missed = std::min(absence, now - last_sign(link) - queue);
    return link.patience.review(context_, missed, std::max(slowest, round_trip), routes_.thrift(link.node)) &&
           (!link.patience.awaits_answer() || probes_.take(link.node));
  };
  const auto unknown = [&](Link& link) {
    return now - link.lease.heard_at() < timing.takeover &&
           link.patience.needs_greeting(context_, rounds_.adjacent(link.node));
  };
  const auto asked_at = [](const Link* link) { return link->patience.asked_at(); };
  std::vector<Link*> links = ration(questions_a_tick, due, asked_at);
  if (links.size() < greetings_a_tick)
    std::ranges::copy(ration(greetings_a_tick, unknown, asked_at), std::back_inserter(links));
  for (Link* link : links) {
    link->patience.note_question(now);
    ++context_.counters.deputies_asked;
    context_.ports.network.ask_deputy(link->node, now);
  }
}

void Links::look_for_loss() {
  std::vector<PacketLoss::Contact> contacts;
  for (const Link& link : links_.awake()) {
    const Time heard_at = last_sign(link);
    if (heard_at == Time{} || context_.now - heard_at > 4 * context_.timing.lease ||
        context_.same_machine(link.node))
      continue;
    contacts.push_back({link.node, routes_.late(link.node), link.loses_packets});
  }
  packet_loss_.review(contacts);
}

void Links::deputy_answered(DeputyAnswer answer) {
  probes_.note(answer.node, context_.now - answer.asked_at);
  packet_loss_.take_answer(answer);
  routes_.take_answer(answer);
  Link* link = links_.find(answer.node);
  if (link == nullptr || !link->patience.take_answer(context_, answer, missed_for(*link))) return;
  slowest_deputy_ = std::clamp(context_.now - answer.asked_at, slowest_deputy_, 2 * context_.timing.lease);
  context_.counters.nodes_vouched_for += answer.held_up ? 1 : 0;
}

}  // namespace fdsm
