// What other parts hand in, and what is taken from a batch that arrives.
#include "link/links.h"

#include <fmt/format.h>

#include <utility>

#include "core/planted.h"
#include "link/weight.h"

namespace fdsm {
namespace {

constexpr std::size_t messages_per_acknowledgement = 256;
/// So many fill a packet of their own.
constexpr std::size_t most_unhurried = 256;

}  // namespace

Links::Links(Context& context) : context_(context), last_turn_(context.now) {
  self_.incarnation = context.self.incarnation;
  self_.host_list = digest_of(context.hosts);
  begin_turn();
}

bool Links::meet(Peer peer, Link& link) {
  if (peer.incarnation <= link.incarnation) return peer.incarnation == link.incarnation;
  if (peer.node == context_.self.node) return false;
  if (link.incarnation != Incarnation{}) {
    context_.ports.programs.note(Severity::notice, fmt::format("node {} has restarted", raw(peer.node)));
    link.numbered.discard();
    intake_.forget(peer.node);
    link.casual.clear();
    link.unhurried.clear();
    link.unconfirmed = {};
    routes_.restart(peer.node);
    peer_restarted_ = true;
    note_trouble();
  }
  link.incarnation = peer.incarnation;
  link.attempt = 0;
  link.keeping = true;
  link.settled = {};
  link.numbered.rewind();
  link.patience = {};
  link.clocks = {};
  link.lease.meet(peer.incarnation);
  link.suspect_until = {};
  link.quiet = link.pulsed = false;
  return true;
}

void Links::schedule(Link& link) {
  if (&link != &self_ && !std::exchange(link.listed, true)) scheduled_.push_back(&link);
}

void Links::send(Peer to, Message message, Haste haste) {
  Link& link = this->link(to.node);
  if (!meet(to, link)) return;
  if (&link == &self_) return deliveries_.push_back({to, std::move(message)});
  if (Message* last = link.numbered.never_sent();
      last == nullptr || !extend_run(*last, message, context_.settings.longest_run))
    link.numbered.push(std::move(message));
  bulk_window_.note_urgent_traffic();
  if (haste == Haste::now) return schedule(link);
  if (lingering_.empty() || lingering_.back() != &link) lingering_.push_back(&link);
  linger_until_ = std::min(linger_until_, context_.now + context_.timing.tick / 5);
}

void Links::hasten(bool all) {
  if (!all && context_.now < linger_until_) return context_.wake_at(linger_until_);
  linger_until_ = never;
  for (Link* link : lingering_) {
    if (link->numbered.unsent() > 0) schedule(*link);
  }
  lingering_.clear();
}

// A keeper drops no older version until it hears that the save is settled.
void Links::note_save(Link& link, const Message& message) {
  if (const auto* save = std::get_if<msg::Save>(&message);
      save != nullptr && !planted("quiet-keeper-never-told"))
    link.saves_sent = std::max(link.saves_sent, save->number + 1);
}

void Links::post(NodeId to, Message message) {
  if (to == context_.self.node) return deliveries_.push_back({context_.self, std::move(message)});
  if (std::holds_alternative<msg::Register>(message) || std::holds_alternative<msg::Registered>(message) ||
      std::holds_alternative<msg::Subscribe>(message) || std::holds_alternative<msg::Listing>(message))
    ++context_.counters.registration_messages;
  Link& link = this->link(to);
  note_save(link, message);
  link.casual.push_back(std::move(message));
  schedule(link);
}

void Links::post_with_heartbeat(NodeId to, Message message) {
  Link& link = this->link(to);
  if (&link == &self_) return post(to, std::move(message));
  if (link.unhurried.empty() || !extend_run(link.unhurried.back(), message, context_.settings.longest_run))
    link.unhurried.push_back(std::move(message));
  link.owed = true;
  if (link.unhurried.size() >= most_unhurried) schedule(link);
}

void Links::post_bulk(NodeId to, Message message) {
  if (to == context_.self.node) return post(to, std::move(message));
  Link& link = this->link(to);
  if (link.bulk.empty()) with_bulk_.push_back(&link);
  bulk_window_.add(to, weight(message));
  note_save(link, message);
  link.bulk.push_back(std::move(message));
}

void Links::follow_hosts() {
  note_trouble();
  rounds_.follow_hosts();
  routes_.gateways().follow_hosts();
  self_.host_list = digest_of(context_.hosts);
}

void Links::keep_in_touch(NodeId node) {
  Link& link = this->link(node);
  link.wanted_until = context_.now + context_.timing.interest;
  if (link.lease.sent_at() == Time{}) ping(node);
}

void Links::ping(NodeId node) {
  Link& link = this->link(node);
  link.prompt = true;
  schedule(link);
}

// The last complaint may have been answered before this gap opened, and then nothing else would show it to
// the sender until a heartbeat. So one that comes too soon waits for a tick.
void Links::complain(Link& link) {
  link.complaint_put_off = context_.now - link.complained_at < context_.timing.hold;
  if (link.complaint_put_off) return;
  link.complained_at = context_.now;
  ping(link.node);
}

void Links::receive(Batch batch) {
  if (batch.to.node != context_.self.node) return pass_on(std::move(batch));
  Link& link = this->link(batch.from.node);
  if (&link == &self_) return;
  if (auto names = disputes_.take(batch, self_.host_list)) post(link.node, std::move(*names));
  if (disputes_.disputed(link.node)) return;
  if (!meet(batch.from, link)) return ping(link.node);  // Tells it of its successor.

  // Nobody waits for a lost host to hear of a checkpoint or a restore, so it must have no part in anything.
  disowned_ = disowned_ || batch.disowns;
  if (batch.disowns) return;
  if (context_.host(link.node).lost) return ping(link.node);

  if (awaits_witness(batch, link)) return keep_in_touch(link.node);

  if (batch.tip != link.node || (batch.way == Way::relay && routes_.late(link.node)))
    split_.note_bridge(planted("one-relay-makes-split") ? static_cast<NodeId>(batch.number % 8) : link.node,
                       context_);
  routes_.take_arrival(batch);
  take_heartbeat(batch, link);
  if (batch.to.incarnation != Incarnation{} && batch.to.incarnation != context_.self.incarnation) {
    if (batch.to.incarnation > context_.self.incarnation) successor_ = batch.to.incarnation;
    return ping(link.node);
  }
  if (batch.to.incarnation == context_.self.incarnation && batch.echo <= context_.now) {
    // Before its first lease a node has no witness, and needs none.
    if (link.clocks.disputes(
            batch, context_,
            planted("idle-keeper-needs-witness") || has_had_lease_ ? clock_ran_until_ : context_.now)) {
      if (const Link* witness = live_witness()) ping(witness->node);
      return keep_in_touch(link.node);
    }
    const Time compared_from = link.clocks.last_echoed();
    const Duration missed = link.clocks.missed_here(batch, context_);
    if (missed > context_.timing.standstill) return void(missed_time_ = missed);
    short_stop_.note(compared_from, missed, context_);
    examine_short_stop();
    if (missed_time_) return;
    // A node of this machine would have been frozen too.
    if (is_witness(link) && (!context_.same_machine(link.node) || planted("stopped-clock-own-machine")))
      clock_ran_until_ = std::max(clock_ran_until_, batch.echo);
    cluster_clock_.take(batch);
    // Before its first lease, a node has had nothing that could go stale.
    cluster_clock_.vouch(clock_ran_until_ != Time{} ? clock_ran_until_ : context_.now);
  }
  context_.learn(batch.era);
  link.slow_disk = batch.slow_disk;
  link.disk_in_doubt = batch.disk_in_doubt;
  link.drained = batch.drained;
  link.settled.saves = std::max(link.settled.saves, batch.saves_settled);
  link.settled.saves_in_doubt = std::max(link.settled.saves_in_doubt, batch.saves_in_doubt);
  link.settled.bundles = std::max(link.settled.bundles, batch.bundles_settled);
  if (batch.to.incarnation == context_.self.incarnation && batch.echo <= context_.now)
    take_answer(batch, link);
  if (!link.clocks.admits(batch, context_, grace(link) + routes_.slack(link.node))) return complain(link);
  if (batch.to == context_.self && !batch.pulse.empty())
    pulses_.emplace_back(link.node, std::move(batch.pulse.front()));
  for (Message& message : batch.casual) deliveries_.push_back({batch.from, std::move(message)});
  if (!batch.in_round) take_numbered(batch, link);
}

// Its echo would tell the peer that this node has checked its clock, and its saves would then be taken.
bool Links::awaits_witness(const Batch& batch, const Link& link) {
  if (link.pulsed_at <= link.lease.answered() + context_.timing.lease || batch.to != context_.self ||
      planted("quiet-peer-passes-for-witness"))
    return false;
  cluster_clock_.take(batch);
  if (cluster_clock_.leap() == Duration{}) return false;
  const Link* witness = live_witness();
  if (witness != nullptr) ping(witness->node);
  return witness != &link;
}

void Links::take_heartbeat(const Batch& batch, Link& link) {
  if (batch.outlived > link.outlived) note_trouble();
  link.outlived = std::max(link.outlived, batch.outlived);
  link.attempt = std::max(link.attempt, batch.attempt);
  any_outlived_ = any_outlived_ || link.outlived != Incarnation{};
  if (batch.sent_at >= link.lease.echo()) {
    link.keeping = batch.keeping;
    link.loses_packets = batch.loses_packets;
    link.host_list = batch.host_list;
  }
  if (batch.sent_at > link.lease.echo()) {
    link.patience.take_request(context_, batch.grace, batch.deputy_known);
    link.job_patience.take(batch.stake, context_.now);
    routes_.set_grace(link.node, grace(link));
    deputy_known_ = deputy_known_ || (batch.deputy_heard && batch.to == context_.self &&
                                      (!context_.same_machine(link.node) || context_.one_machine()));
  }
  Leeway leeway = this->leeway(link);
  if (batch.in_round) leeway.slack += 3 * context_.timing.hold;
  link.lease.take_heartbeat(batch, leeway);
  if (batch.to == context_.self && batch.echo > link.lease.mended_at() && batch.sent_at >= link.lease.echo())
    probes_.note(link.node, context_.now - batch.echo - batch.held);

  link.owed = link.owed || batch.wants_answer;
  if (batch.prompt) schedule(link);
  // It may be this node's ways that are broken, and only a wanted link looks for others.
  if (batch.searching) keep_in_touch(link.node);
}

void Links::take_answer(const Batch& batch, Link& link) {
  const bool news = batch.echo > link.lease.answered();
  if (!link.lease.take_answer(batch, leeway(link))) ping(link.node);
  // A full network is slow, but moves. Batches that have waited out a cut say nothing about it.
  const auto& echoes = batch.echoes.newest;
  if (news && batch.way == Way::direct && echoes[raw(Way::direct)] == std::ranges::max(echoes) &&
      batch.echo >= link.lease.mended_at()) {
    congestion_.note(batch.echo, batch.held);
  }
  if (news) link.queue_delay.note(std::max(context_.now - batch.echo - batch.held, Duration{}));
  if (news) bulk_window_.take_echo(link.node, batch.echo);
  routes_.take_echoes(batch);
  link.unconfirmed.take_echoes(batch.echoes);
  if (const std::size_t lost = link.numbered.take_acknowledgement(batch); lost > 0) {
    context_.counters.messages_resent += lost;
    schedule(link);
  }
  recover(link);
}

void Links::recover(Link& link) {
  const auto abandoned = [&](Way way) { return routes_.abandoned(link.node, way); };
  if (const auto sent = link.numbered.under_way();
      !sent.empty() && (abandoned(sent.front().way) || abandoned(sent.back().way))) {
    context_.counters.messages_resent += link.numbered.resend();
    schedule(link);
  }
  if (link.unconfirmed.empty()) return;
  link.unconfirmed.take_back(abandoned, link.casual);
  if (!link.casual.empty()) schedule(link);
}

void Links::take_numbered(Batch& batch, Link& link) {
  if (planted("repeated-grant")) {
    for (std::uint64_t number = batch.first; const Message& message : batch.numbered) {
      if (number++ < link.numbered.expected() && std::holds_alternative<msg::Grant>(message))
        deliveries_.push_back({batch.from, message});
    }
  }
  const auto fresh = link.numbered.take_messages(batch);
  if (!fresh) return complain(link);
  if (!fresh->empty()) bulk_window_.note_urgent_traffic();
  for (Message& message : *fresh) {
    link.taken += run_length(message);
    intake_.take(batch.from, std::move(message), deliveries_);
  }
  // The sender holds on to each message's page until it hears.
  if (link.taken >= messages_per_acknowledgement) schedule(link);
}

void Links::pass_on(Batch batch) {
  const NodeId next = batch.to.node;
  if (batch.way == Way::direct || raw(next) >= context_.hosts.size()) return;
  // Its echo would vouch for a way that leads back here, and batches that took it would then go round.
  if (batch.from.node == context_.self.node && !planted("own-batch-passed-on")) return;
  const bool first_hop = batch.via == context_.self.node && batch.waypoints.empty();
  if (batch.way == Way::gateway && batch.detours == 0) {
    ++context_.counters.batches_as_gateway;
    const NodeId far =
        first_hop && !context_.same_machine(next) ? routes_.gateways().at(next, context_.self.node) : next;
    // Each sender would otherwise have to find out for itself that the other gateway is gone.
    Link& onward =
        link(far != next && (planted("dead-far-gateway-used") || routes_.take_as_gateway(far)) ? far : next);
    onward.enclosures.push_back(std::move(batch));
    return depart_soon(onward);
  }
  if (!first_hop || batch.way == Way::relay) ++context_.counters.batches_relayed;
  if (!first_hop) return passing_.push_back(std::move(batch));
  if (batch.in_round) {
    if (batch.way == Way::row) rounds_.notice_round();
    rounds_.forward_soon(next);
  } else {
    // Not for a search, or each search for a dead node would start another here.
    if (!batch.searching) keep_in_touch(next);
    send_through(link(next), batch.way);
  }
  link(next).enclosures.push_back(std::move(batch));
}

std::vector<Delivery> Links::take_deliveries() { return std::exchange(deliveries_, {}); }

}  // namespace fdsm
