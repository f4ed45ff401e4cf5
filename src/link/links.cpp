#include "link/links.h"

#include <fmt/format.h>

#include <functional>
#include <ranges>
#include <utility>

namespace fdsm {
namespace {

/// A batch of pages stays in the processor's cache from its encoding to its sending.
constexpr std::size_t messages_per_batch = 48;
constexpr std::size_t messages_per_acknowledgement = 256;
constexpr std::size_t numbered_per_turn = 4096;
constexpr std::size_t least_share = 16;
/// By then the keepers have either reset the shard or let the receiver's lease run out.
constexpr int stranded_leases = 8;
constexpr int direct_leases = 4;
constexpr std::size_t peers_a_broken_route = 64;
/// What a tick may send to single nodes. A full network makes every link late, and must not get more for
/// that.
constexpr std::size_t heartbeats_a_tick = 24;
constexpr std::size_t probes_a_tick = 14;
constexpr std::size_t questions_a_tick = 16;
constexpr std::size_t greetings_a_tick = 4;

}  // namespace

Links::Links(Context& context) : context_(context), last_turn_(context.now) {
  link(context.self.node).incarnation = context.self.incarnation;
  begin_turn();
}

Links::Link& Links::link(NodeId node) {
  if (raw(node) >= links_.size()) links_.resize(raw(node) + std::size_t{1});
  auto& slot = links_[raw(node)];
  if (!slot) {
    slot = std::make_unique<Link>();
    slot->able_at = context_.now;
  }
  return *slot;
}

const Links::Link* Links::find(NodeId node) const {
  return raw(node) < links_.size() ? links_[raw(node)].get() : nullptr;
}

bool Links::meet(Peer peer, Link& link) {
  if (peer.incarnation <= link.incarnation) return peer.incarnation == link.incarnation;
  if (peer.node == context_.self.node) return false;
  if (link.incarnation != Incarnation{}) {
    context_.ports.programs.note(Severity::notice, fmt::format("node {} has restarted", raw(peer.node)));
    link.session.outlive(context_.lease_with_drift());
    link.numbered.discard();
    link.casual.clear();
  }
  link.incarnation = peer.incarnation;
  link.met_at = context_.now;
  link.keeping = true;
  link.settled = {};
  link.numbered.rewind();
  link.echo = link.direct_echo = link.answered = link.answered_directly = Time{};
  link.waiting_since = link.waiting_directly_since = link.unechoed_since = never;
  link.deaf = false;
  link.patience = {};
  link.promise = {.incarnation = peer.incarnation};
  link.session.renew(context_.now);
  return true;
}

void Links::schedule(NodeId node, Link& link) {
  if (node != context_.self.node && !std::exchange(link.listed, true)) scheduled_.push_back(node);
}

void Links::send(Peer to, Message message, Haste haste) {
  Link& link = this->link(to.node);
  if (!meet(to, link)) return;
  if (to.node == context_.self.node) return deliveries_.push_back({to, std::move(message)});
  link.numbered.push(std::move(message));
  if (haste == Haste::now) return schedule(to.node, link);
  if (lingering_.empty() || lingering_.back() != to.node) lingering_.push_back(to.node);
  linger_until_ = std::min(linger_until_, context_.now + context_.lease_over(150));
}

void Links::hasten(bool all) {
  if (!all && context_.now < linger_until_) return context_.wake_at(linger_until_);
  linger_until_ = never;
  for (const NodeId node : lingering_) {
    Link& link = this->link(node);
    if (link.numbered.unsent() > 0) schedule(node, link);
  }
  lingering_.clear();
}

void Links::post(NodeId to, Message message) {
  if (to == context_.self.node) return deliveries_.push_back({context_.self, std::move(message)});
  Link& link = this->link(to);
  link.casual.push_back(std::move(message));
  schedule(to, link);
}

void Links::keep_in_touch(NodeId node) {
  Link& link = this->link(node);
  link.wanted_until = context_.now + context_.lease_over(2);
  if (link.sent_at == Time{}) ping(node);
}

void Links::ping(NodeId node) {
  Link& link = this->link(node);
  link.prompt = true;
  schedule(node, link);
}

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
      if (link->waiting_directly_since != never) link->waiting_directly_since += gap;
    }
  }
  Link& self = link(context_.self.node);
  self.answered = self.able_at = now;
  self.session.renew(now);
}

void Links::receive(Batch batch) {
  if (batch.to.node != context_.self.node) {
    if (batch.relayed && batch.via == context_.self.node) pass_on(std::move(batch));
    return;
  }
  Link& link = this->link(batch.from.node);
  if (batch.from.node == context_.self.node) return;
  if (!meet(batch.from, link)) return ping(batch.from.node);  // Tells it of its successor.

  if (batch.relayed && !batch.enclosed) {
    // The relay that works its way is a good first guess, but may not work ours.
    // If the direct probe has come too, the relay was taken on suspicion, and may bridge nothing.
    if (context_.now - link.reached_at > context_.lease_over(10)) good_relay_ = batch.via;
    link.relayed_at = context_.now;
    // If both ends have only just found it, their batches have crossed, and both would move on.
    if (batch.unanswered && !link.detour.began(batch.via, context_.now - context_.lease_over(30)))
      try_next_relay(batch.from.node, link, batch.via);
    if (!link.detour.relay()) link.detour.use(batch.via);
    // It has given up on the direct route. Unless ours is known to work, don't spend as long finding out.
    doubt_direct_route(link);
  } else if (!batch.relayed) {
    link.direct_echo = std::max(link.direct_echo, batch.sent_at);
    link.reached_at = context_.now;
  }
  link.outlived = std::max(link.outlived, batch.outlived);
  take_heartbeat(batch, link);
  link.owed = link.owed || batch.wants_answer;
  if (batch.prompt) schedule(batch.from.node, link);

  if (batch.to.incarnation != Incarnation{} && batch.to.incarnation != context_.self.incarnation) {
    if (batch.to.incarnation > context_.self.incarnation) successor_ = batch.to.incarnation;
    return ping(batch.from.node);
  }
  context_.learn(batch.era);
  link.keeping = link.keeping && batch.keeping;
  link.slow_disk = batch.slow_disk;
  link.settled.saves = std::max(link.settled.saves, batch.saves_settled);
  link.settled.bundles = std::max(link.settled.bundles, batch.bundles_settled);
  if (batch.to.incarnation == context_.self.incarnation) take_answer(batch, link);
  if (!batch.enclosed) take_messages(batch, link);
}

void Links::pass_on(Batch batch) {
  if (!batch.enclosed) return passing_.push_back(std::move(batch));
  if (raw(batch.to.node) >= context_.hosts.size()) return;
  rounds_.notice_round();
  rounds_.forward_soon(batch.to.node);
  link(batch.to.node).enclosures.push_back(std::move(batch));
}

void Links::doubt_direct_route(Link& link) {
  const Time long_ago = context_.now - context_.lease_over(2);
  if (link.answered_directly < long_ago)
    link.waiting_directly_since = std::min(link.waiting_directly_since, long_ago);
}

bool Links::untried(const Link& link) const {
  return context_.now < wary_until_ && !link.numbered.empty() && link.answered_directly < wary_since_ &&
         !overdue(link, link.waiting_directly_since);
}

// A peer that had been quiet for a heartbeat's pause answers at its next tick.
bool Links::late_to_wake(const Link& link) const {
  return !link.numbered.empty() && link.waiting_since != never &&
         (link.echo == Time{} || link.session.heard_at() + context_.lease_over(5) < link.waiting_since) &&
         context_.now - link.waiting_since > context_.lease_over(6) &&
         !overdue(link, link.waiting_directly_since);
}

void Links::leave_direct_route(NodeId node, Link& link) {
  if (!link.detour.relay() || !can_relay(*link.detour.relay())) try_next_relay(node, link, good_relay_);
  if (!link.detour.relay()) return;
  link.waiting_directly_since = context_.now - context_.lease_over(2) - grace(link);
  link.left_at = context_.now;
  link.prompt = true;
}

// A node that is heard but cannot hear would keep its pages and copies for ever if it were renewed.
void Links::take_heartbeat(const Batch& batch, Link& link) {
  const bool newest = batch.sent_at > link.echo;
  link.echo = std::max(link.echo, batch.sent_at);
  if (newest) {
    link.echo_heard_at = context_.now;
    link.patience.take_request(context_, batch.grace);
  }
  // An echo of something older does not answer for the last batch.
  // Nor is one that has come late, by a detour, any sign that it hears now.
  const bool old =
      context_.now - std::max(batch.echo, link.unechoed_since) > context_.lease_over(5) + grace(link);
  const bool hears =
      batch.echo > link.answered && !((batch.unanswered || (batch.relayed && !batch.enclosed)) && old);
  if (hears) link.unechoed_since = link.sent_at > batch.echo ? link.sent_at : never;
  if (context_.now - link.sent_at > context_.lease_over(2)) link.unechoed_since = never;
  // Each renewal meanwhile adds to the wait for its lease. A wrong guess lasts only until its next echo.
  link.deaf = !hears && link.unechoed_since != never &&
              context_.now - link.unechoed_since >
                  context_.lease_over(10) + grace(link) + (batch.enclosed ? 3 * rounds_.hold() : Duration{});
  if (!link.deaf) {
    link.session.renew(context_.now);
  } else if (newest && batch.unanswered && batch.to.incarnation == context_.self.incarnation) {
    // Its lease is no newer than what it last heard. A first contact gets one lease to complete.
    link.session.take_back(std::max(batch.echo, link.met_at));
  }
}

void Links::take_answer(const Batch& batch, Link& link) {
  if (batch.echo > context_.now) return;
  if (batch.session > link.promise.session) link.promise = {link.incarnation, batch.session, Time{}};
  if (batch.session == 0 || batch.echo < link.forgone_before) {
    if (batch.echo > link.answered) ping(batch.from.node);
  } else if (batch.session == link.promise.session && batch.echo != Time{}) {
    link.promise.until = std::max(link.promise.until, batch.echo + context_.settings.lease);
  }

  // A heartbeat from a round says nothing about the route that messages take, and may overtake them.
  const bool from_round = batch.echo <= link.enclosed_at;
  const bool news = batch.echo > link.answered;
  if (news) {
    link.answered = batch.echo;
    if (!batch.relayed && !from_round) congestion_.note(batch.echo, batch.held);
    if (!from_round && batch.direct_echo < batch.echo && link.detour.confirm(batch.echo))
      good_relay_ = link.detour.relay();
    link.waiting_since = never;
  }
  if (batch.direct_echo > link.answered_directly) {
    link.answered_directly = batch.direct_echo;
    // A relayed answer may be the first news of a batch from before the direct route broke.
    if (!batch.relayed || batch.direct_echo >= link.waiting_directly_since)
      link.waiting_directly_since = never;
  }
  if (news && from_round) link.waiting_since = link.waiting_directly_since;

  const Time seen = from_round ? batch.direct_echo : batch.echo;
  if (const std::size_t lost = link.numbered.take_acknowledgement(batch.acknowledged, seen); lost > 0) {
    context_.counters.messages_resent += lost;
    schedule(batch.from.node, link);
  }
  // No direct batch may follow for a while, to show that these are stuck.
  if (const auto under_way = link.numbered.under_way(); batch.enclosed && !under_way.empty()) {
    link.waiting_directly_since = std::min(link.waiting_directly_since, under_way.front().sent_at);
  }
}

void Links::take_messages(Batch& batch, Link& link) {
  for (Message& message : batch.casual) deliveries_.push_back({batch.from, std::move(message)});
  const auto fresh = link.numbered.take_messages(batch);
  if (!fresh) return ping(batch.from.node);  // Shows it the gap.
  for (Message& message : *fresh) deliveries_.push_back({batch.from, std::move(message)});
  // The sender holds on to each message's page until it hears.
  if (link.numbered.expected() % messages_per_acknowledgement < fresh->size())
    schedule(batch.from.node, link);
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

void Links::outlive(Incarnation predecessor) {
  link(context_.self.node).outlived = predecessor;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    if (links_[index]) ping(static_cast<NodeId>(index));
  }
}

std::vector<Delivery> Links::take_deliveries() { return std::exchange(deliveries_, {}); }

bool Links::overdue(const Link& link, Time waiting_since) const {
  return waiting_since != never &&
         context_.now - waiting_since > context_.settings.lease * 2 / 5 + grace(link);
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
  send_heartbeats();
  const std::size_t late_links = probe_late_links();
  consult_deputies();

  const auto sleeps = [&](const auto& link) { return link && late_to_wake(*link); };
  const bool calm = context_.grace == Duration{} &&
                    late_links + static_cast<std::size_t>(std::ranges::count_if(links_, sleeps)) <= 3;
  std::size_t detours = 0;
  std::size_t peers = 0;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const NodeId node{static_cast<std::uint16_t>(index)};
    if (!links_[index] || node == context_.self.node) continue;
    Link& link = *links_[index];
    if (can_keep(node)) link.able_at = context_.now;
    if (link.tenant && session_end(peer(node), link.session.number()) < context_.now) link.tenant = false;
    if (untried(link) || (calm && grace(link) == Duration{} && late_to_wake(link))) {
      leave_direct_route(node, link);
      if (link.prompt) schedule(node, link);
    }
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
  const auto due = [&](Link& link) {
    return link.incarnation != Incarnation{} && link.patience.review(context_, missed_for(link), slowest);
  };
  const auto unknown = [&](Link& link) {
    return context_.now - link.echo_heard_at < context_.lease_over(3) &&
           link.patience.needs_greeting(context_);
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
  const Duration allowed = link.incarnation == Incarnation{} ? Duration{} : context_.settings.lease * 3 / 10;
  return wanted(link) && link.waiting_since != never &&
         context_.now - link.waiting_since > allowed + grace(link);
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
  const auto due = [&](const Link& link) {
    return (late(link) || guessing(link)) &&
           now - link.probed_at >= (long_gone(link) ? context_.lease_over(6) : pause);
  };
  for (const NodeId node : ration(probes_a_tick, due, &Link::probed_at)) {
    Link& link = this->link(node);
    link.probed_at = now;
    if (link.answered != Time{}) link.direct_until = now + direct_leases * context_.settings.lease;
    if (guessing(link) || overdue(link, link.waiting_since)) try_next_relay(node, link, good_relay_);
    ping(node);
  }
  return lately_late;
}

bool Links::can_relay(NodeId node) const {
  const Link* link = find(node);
  return link != nullptr && node != context_.self.node && link->answered_directly != Time{} &&
         link->answered_directly + context_.settings.lease + grace(*link) > context_.now &&
         !overdue(*link, link->waiting_directly_since);
}

void Links::try_next_relay(NodeId target, Link& link, std::optional<NodeId> guess) {
  const auto usable = [&](NodeId node) { return node != target && can_relay(node); };
  link.detour.try_next(guess, links_.size(), usable, context_.random);
}

Batch Links::header(NodeId node, Link& link, Settled settled, bool keeping) const {
  const bool unanswered = overdue(link, link.waiting_since);
  if (unanswered) link.forgone_before = context_.now;
  Batch batch{.from = context_.self,
              .to = {node, link.incarnation},
              .unanswered = unanswered,
              .wants_answer = wanted(link) || link.prompt,
              .prompt = link.prompt,
              .sent_at = context_.now,
              .echo = link.echo,
              .held = context_.now - link.echo_heard_at,
              .direct_echo = link.direct_echo,
              .session = link.deaf ? 0 : link.session.number(),
              .grace = context_.grace,
              .outlived = find(context_.self.node)->outlived,
              .era = context_.era,
              .keeping = keeping,
              .slow_disk = slow_disk(context_.self.node),
              .saves_settled = settled.saves,
              .bundles_settled = settled.bundles};
  link.numbered.stamp(batch);
  return batch;
}

void Links::note_sent(Link& link, bool wants_answer) const {
  if (wants_answer) link.waiting_since = std::min(link.waiting_since, context_.now);
  link.sent_at = context_.now;
  link.unechoed_since = std::min(link.unechoed_since, context_.now);
  link.owed = false;
}

std::optional<NodeId> Links::relay_in_use(const Link& link) const {
  return overdue(link, link.waiting_directly_since) ? link.detour.relay() : std::nullopt;
}

bool Links::rounds_suffice(const Link& link) const {
  // Only a later batch on the same route can show that a message was lost.
  const auto under_way = link.numbered.under_way();
  if (!under_way.empty() && context_.now - under_way.front().sent_at > context_.lease_over(4) + grace(link))
    return false;
  return !link.deaf && context_.now >= link.direct_until && !overdue(link, link.waiting_directly_since);
}

void Links::begin_round(Settled settled, bool keeping) {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const NodeId node{static_cast<std::uint16_t>(index)};
    Link* link = links_[index].get();
    if (link == nullptr || node == context_.self.node || link->listed || !(wanted(*link) || link->owed))
      continue;
    const auto courier = rounds_.courier(node);
    if (!courier || link->answered == Time{} || relay_in_use(*link)) continue;
    if (courier == context_.self.node) {
      rounds_.forward_soon(node);
      continue;
    }
    keep_in_touch(*courier);
    if (!can_relay(*courier)) continue;
    schedule(*courier, this->link(*courier));
    if (courier == node) continue;

    Batch batch = header(node, *link, settled, keeping);
    batch.relayed = batch.enclosed = true;
    batch.via = *courier;
    note_sent(*link, batch.wants_answer);
    link->enclosed_at = context_.now;
    ++context_.counters.heartbeats_enclosed;
    this->link(*courier).enclosures.push_back(std::move(batch));
  }
}

void Links::transmit(NodeId node, Link& link, Settled settled, bool keeping, std::size_t share) {
  const Time now = context_.now;
  if (untried(link)) leave_direct_route(node, link);
  const auto relay = relay_in_use(link);
  if (relay) link.detour.note_use(now);
  // An empty batch keeps trying the direct route.
  if (relay && (link.prompt || now - link.probed_at >= context_.lease_over(6))) {
    link.probed_at = now;
    context_.ports.network.send(node, header(node, link, settled, keeping));
  }

  std::size_t casual_sent = 0;
  std::size_t numbered_left = std::min(link.numbered.unsent(), share);
  do {
    Batch batch = header(node, link, settled, keeping);
    const std::size_t casual = std::min(link.casual.size() - casual_sent, messages_per_batch);
    const auto from = std::make_move_iterator(link.casual.begin()) + static_cast<std::ptrdiff_t>(casual_sent);
    batch.casual.assign(from, from + static_cast<std::ptrdiff_t>(casual));
    casual_sent += casual;
    link.numbered.load(batch, std::min(numbered_left, messages_per_batch - casual));
    numbered_left -= batch.numbered.size();

    batch.wants_answer = batch.wants_answer || casual > 0;
    note_sent(link, batch.wants_answer);
    if (batch.wants_answer) link.waiting_directly_since = std::min(link.waiting_directly_since, now);
    ++context_.counters.batches_sent;
    context_.counters.messages_sent += casual + batch.numbered.size();
    if (casual + batch.numbered.size() == 0) ++context_.counters.heartbeats_sent;
    batch.relayed = relay.has_value();
    batch.via = relay.value_or(node);
    const NodeId next = batch.via;
    if (relay || link.enclosures.empty()) {
      context_.ports.network.send(next, std::move(batch));
    } else {
      link.enclosures.push_back(std::move(batch));
      context_.ports.network.send_together(next, std::exchange(link.enclosures, {}));
    }
  } while (casual_sent < link.casual.size() || numbered_left > 0);

  link.casual.clear();
  if (link.casual.capacity() > 16) link.casual.shrink_to_fit();
  link.sent_directly_at = now;
  link.enclosures.clear();
  link.prompt = link.listed = false;
}

void Links::flush(Settled settled, bool keeping) {
  Link& self = link(context_.self.node);
  self.settled = settled;
  self.keeping = keeping;
  if (rounds_.begins()) begin_round(settled, keeping);
  for (const NodeId node : rounds_.take_due()) {
    Link& link = this->link(node);
    if (!link.enclosures.empty() || context_.now - link.sent_at > context_.lease_over(10))
      schedule(node, link);
  }
  // A turn that sent every copy that it owes would keep the node from its heartbeats for seconds.
  const std::size_t share =
      std::max(numbered_per_turn / std::max<std::size_t>(scheduled_.size(), 1), least_share);
  for (const NodeId node : std::exchange(scheduled_, {})) {
    Link& link = this->link(node);
    transmit(node, link, settled, keeping, share);
    if (link.numbered.unsent() > 0) schedule(node, link);
  }
  if (!scheduled_.empty()) context_.wake_at(context_.now);
  for (Batch& batch : passing_) {
    ++context_.counters.batches_relayed;
    const NodeId next = batch.to.node;
    context_.ports.network.send(next, std::move(batch));
  }
  passing_.clear();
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

std::vector<std::pair<Peer, const Message*>> Links::stranded() const {
  std::vector<std::pair<Peer, const Message*>> messages;
  const Time now = context_.now;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const Link* link = links_[index].get();
    if (link == nullptr || link->waiting_since == never ||
        now - link->waiting_since < context_.settings.lease * 3 / 4 + grace(*link))
      continue;
    for (const NumberedChannel::Entry& numbered : link->numbered.under_way() | std::views::reverse) {
      if (now - numbered.sent_at > stranded_leases * context_.settings.lease) break;
      if (now - numbered.sent_at < context_.lease_over(3))
        continue;  // It may be the first to try a new route.
      messages.emplace_back(Peer{static_cast<NodeId>(index), link->incarnation}, &numbered.message);
    }
  }
  return messages;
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

Peer Links::peer(NodeId node) const {
  const Link* link = find(node);
  return {node, link != nullptr ? link->incarnation : Incarnation{}};
}

bool Links::superseded(Peer peer) const { return peer.incarnation < this->peer(peer.node).incarnation; }

bool Links::outlived(Peer peer) const {
  return superseded(peer) && peer.incarnation == find(peer.node)->outlived;
}

bool Links::superseded_before(Peer peer, Time time) const {
  return superseded(peer) && find(peer.node)->met_at < time;
}

Settled Links::settled(Peer peer) const {
  const Link* link = find(peer.node);
  return link != nullptr && link->incarnation == peer.incarnation ? link->settled : Settled{};
}

Promise Links::promise(NodeId keeper) const {
  const Link* link = find(keeper);
  if (link == nullptr) return {};
  if (keeper != context_.self.node) return link->promise;
  return {link->incarnation, link->session.number(), context_.now + context_.settings.lease};
}

std::uint64_t Links::session(Peer tenant) {
  Link& link = this->link(tenant.node);
  if (!meet(tenant, link)) return 0;
  link.tenant = true;
  return link.session.number();
}

Time Links::session_end(Peer tenant, std::uint64_t session) const {
  const Link* link = find(tenant.node);
  if (link == nullptr || outlived(tenant)) return Time{};
  const bool current = link->incarnation == tenant.incarnation && link->session.number() == session;
  if (!current) return link->session.closed_end();
  return link->session.heard_at() + context_.lease_with_drift() + grace(*link);
}

void Links::close_session(Peer tenant, std::uint64_t session) {
  Link& link = this->link(tenant.node);
  if (link.incarnation != tenant.incarnation || link.session.number() != session) return;
  link.session.close(context_.lease_with_drift());
  using std::chrono::milliseconds;
  context_.ports.programs.note(
      Severity::notice,
      fmt::format("ended the leases of node {}, last renewed {} ms ago{}; it had {} ms of grace",
                  raw(tenant.node), (context_.now - link.session.heard_at()) / milliseconds{1},
                  link.deaf ? " as it does not hear this node" : "", grace(link) / milliseconds{1}));
}

}  // namespace fdsm
