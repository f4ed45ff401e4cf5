// Batches: what goes into one, and what is taken from one.
#include "link/links.h"

#include <fmt/format.h>

#include <utility>

#include "link/weight.h"

namespace fdsm {
namespace {

/// A batch of pages stays in the processor's cache from its encoding to its sending.
constexpr std::size_t messages_per_batch = 48;
constexpr std::size_t messages_per_acknowledgement = 256;
constexpr std::size_t numbered_per_turn = 4096;
constexpr std::size_t least_share = 16;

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
    slot->node = node;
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
    link.connected_until = link.direct_until = link.set_aside_until = Time{};
  }
  link.incarnation = peer.incarnation;
  link.met_at = context_.now;
  link.keeping = true;
  link.settled = {};
  link.numbered.rewind();
  link.echo = link.direct_echo = link.enclosed_echo = link.answered = link.answered_directly = Time{};
  link.waiting_since = link.waiting_directly_since = link.unechoed_since = link.unechoed_enclosed_since =
      never;
  link.deaf = false;
  link.patience = {};
  link.round_trip = {};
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
  bulk_window_.note_urgent_traffic();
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

void Links::post_bulk(NodeId to, Message message) {
  if (to == context_.self.node) return post(to, std::move(message));
  Link& link = this->link(to);
  if (link.bulk.empty()) with_bulk_.push_back(to);
  bulk_window_.add(to, weight(message));
  link.bulk.push_back(std::move(message));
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

void Links::receive(Batch batch) {
  if (batch.to.node != context_.self.node) {
    if (batch.relayed && (batch.via == context_.self.node || batch.enclosed)) pass_on(std::move(batch));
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
  if (batch.enclosed) {
    link.enclosed_echo = std::max(link.enclosed_echo, batch.sent_at);
  } else {
    note_connected(link);
  }
  link.outlived = std::max(link.outlived, batch.outlived);
  take_heartbeat(batch, link);
  link.owed = link.owed || batch.wants_answer;
  if (batch.prompt) {
    // The way that it came has just worked.
    if (!batch.enclosed) link.probe_route = batch.from.node;
    if (!link.probe_route && raw(batch.via) < context_.hosts.size()) link.probe_route = batch.via;
    schedule(batch.from.node, link);
  }

  if (batch.to.incarnation != Incarnation{} && batch.to.incarnation != context_.self.incarnation) {
    if (batch.to.incarnation > context_.self.incarnation) successor_ = batch.to.incarnation;
    return ping(batch.from.node);
  }
  context_.learn(batch.era);
  if (batch.sent_at >= link.echo) link.keeping = batch.keeping;
  link.slow_disk = batch.slow_disk;
  link.settled.saves = std::max(link.settled.saves, batch.saves_settled);
  link.settled.bundles = std::max(link.settled.bundles, batch.bundles_settled);
  if (batch.to.incarnation == context_.self.incarnation) take_answer(batch, link);
  if (!batch.in_round) take_messages(batch, link);
}

void Links::take_answer(const Batch& batch, Link& link) {
  if (batch.echo > context_.now) return;
  take_renewal(batch, link);

  check_couriers(batch, link);

  // What a courier brought says nothing about the link's own route, and may overtake messages on that.
  const bool by_courier = batch.echo == batch.enclosed_echo;
  const bool news = batch.echo > link.answered;
  if (news) {
    link.answered = batch.echo;
    bulk_window_.take_echo(link.node, batch.echo);
    // A full network is slow, but moves. Batches that have waited out a cut say nothing about it.
    if (link.waiting_since < context_.now - context_.settings.lease - grace(link))
      link.mended_at = context_.now;
    if (!batch.relayed && !by_courier && batch.echo >= link.mended_at)
      congestion_.note(batch.echo, batch.held);
    if (!by_courier && batch.direct_echo < batch.echo && link.detour.confirm(batch.echo))
      good_relay_ = link.detour.relay();
    if (!by_courier) note_connected(link);
    link.waiting_since = never;
  }
  if (batch.direct_echo > link.answered_directly) {
    link.answered_directly = batch.direct_echo;
    if (batch.direct_echo > link.left_at) link.set_aside_until = Time{};
    // A relayed answer may be the first news of a batch from before the direct route broke.
    if (!batch.relayed || batch.direct_echo >= link.waiting_directly_since)
      link.waiting_directly_since = never;
  }
  if (news && by_courier) {
    // Couriers reach it, so a route that is not in use need not be mended.
    if (!connected(link)) {
      link.waiting_directly_since = never;
      link.couriered = true;
    }
    link.waiting_since = link.waiting_directly_since;
  }

  const Time seen = by_courier && !link.couriered ? batch.direct_echo : batch.echo;
  if (const std::size_t lost = link.numbered.take_acknowledgement(batch.acknowledged, seen); lost > 0) {
    context_.counters.messages_resent += lost;
    schedule(batch.from.node, link);
  }
  // No direct batch may follow for a while, to show that these are stuck.
  if (const auto under_way = link.numbered.under_way();
      batch.enclosed && !link.couriered && !under_way.empty()) {
    link.waiting_directly_since = std::min(link.waiting_directly_since, under_way.front().sent_at);
  }
}

void Links::take_messages(Batch& batch, Link& link) {
  for (Message& message : batch.casual) deliveries_.push_back({batch.from, std::move(message)});
  const auto fresh = link.numbered.take_messages(batch);
  if (!fresh) {
    // Shows it the gap, unless a courier may only have been quicker.
    if (!batch.enclosed || !batch.numbered.empty()) ping(batch.from.node);
    return;
  }
  if (!fresh->empty()) bulk_window_.note_urgent_traffic();
  for (Message& message : *fresh) deliveries_.push_back({batch.from, std::move(message)});
  // The sender holds on to each message's page until it hears.
  if (link.numbered.expected() % messages_per_acknowledgement < fresh->size())
    schedule(batch.from.node, link);
}

std::vector<Delivery> Links::take_deliveries() { return std::exchange(deliveries_, {}); }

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
              .enclosed_echo = link.enclosed_echo,
              .session = link.deaf ? 0 : link.session.number(),
              .grace = context_.grace,
              .round_trip = context_.round_trip,
              .deputy_heard = link.patience.deputy_heard(),
              .deputy_known = deputy_known_,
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

void Links::transmit(NodeId node, Link& link, Settled settled, bool keeping, std::size_t share,
                     std::optional<NodeId> courier) {
  const Time now = context_.now;
  // Messages must not overtake those that are under way on another route.
  const bool has_messages = link.numbered.unsent() > 0 || (!courier && !link.casual.empty());
  if (has_messages && std::exchange(link.couriered, courier.has_value()) != courier.has_value())
    link.numbered.resend();
  if (!courier && untried(link)) leave_direct_route(node, link);
  std::optional<NodeId> relay;
  if (!courier) relay = relay_in_use(link);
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
    context_.counters.messages_sent += casual + batch.numbered.size();
    if (courier) {
      enclose(std::move(batch), link, *courier);
      continue;
    }
    if (batch.wants_answer) link.waiting_directly_since = std::min(link.waiting_directly_since, now);
    ++context_.counters.batches_sent;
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
  // Their senders cannot see that this route is broken.
  if (!link.enclosures.empty())
    context_.ports.network.send_together(relay && responsive(node) ? *relay : node,
                                         std::exchange(link.enclosures, {}));
  link.probe_route.reset();
  link.prompt = link.listed = false;
}

void Links::flush(Settled settled, bool keeping) {
  Link& self = link(context_.self.node);
  self.settled = settled;
  self.keeping = keeping;
  if (rounds_.begins()) begin_round(settled, keeping);
  // A turn that sent every copy that it owes would keep the node from its heartbeats for seconds.
  const std::size_t share =
      std::max(numbered_per_turn / std::max<std::size_t>(scheduled_.size(), 1), least_share);
  // Neighbours come last, so that they take along what is enclosed meanwhile.
  std::vector<NodeId> direct;
  const auto sort_out = [&] {
    while (!scheduled_.empty()) {
      for (const NodeId node : std::exchange(scheduled_, {})) {
        Link& link = this->link(node);
        const auto courier = link.enclosures.empty() ? choose_courier(link) : std::nullopt;
        if (!courier) {
          direct.push_back(node);
          continue;
        }
        transmit(node, link, settled, keeping, SIZE_MAX, courier);
      }
    }
  };
  sort_out();
  dispatch_enclosures();
  sort_out();
  for (const NodeId node : direct) {
    Link& link = this->link(node);
    transmit(node, link, settled, keeping, share, std::nullopt);
    if (link.numbered.unsent() > 0) schedule(node, link);
  }
  if (!scheduled_.empty()) context_.wake_at(context_.now);
  for (Batch& batch : passing_) {
    ++context_.counters.batches_relayed;
    const NodeId next = batch.to.node;
    context_.ports.network.send(next, std::move(batch));
  }
  passing_.clear();
  for (const NodeId node : std::exchange(with_bulk_, {})) {
    Link& link = this->link(node);
    link.casual = std::exchange(link.bulk, {});
    link.prompt = true;
    const bool listed = link.listed;
    transmit(node, link, settled, keeping, share, std::nullopt);
    link.listed = listed;
  }
}

Peer Links::peer(NodeId node) const {
  const Link* link = find(node);
  return {node, link != nullptr ? link->incarnation : Incarnation{}};
}

bool Links::superseded(Peer peer) const { return peer.incarnation < this->peer(peer.node).incarnation; }

bool Links::superseded_before(Peer peer, Time time) const {
  return superseded(peer) && find(peer.node)->met_at < time;
}

Settled Links::settled(Peer peer) const {
  const Link* link = find(peer.node);
  return link != nullptr && link->incarnation == peer.incarnation ? link->settled : Settled{};
}

}  // namespace fdsm
