#include "world/fabric.h"

#include "link/weight.h"
#include "world/cluster.h"
#include "world/show.h"

namespace fdsm::sim {
namespace {
constexpr std::size_t most_buffered = 32;
constexpr Duration first_retry = 200ms;
}  // namespace

Uplinks& Fabric::limit(Capacity capacity) {
  return uplinks_.emplace(world_, cluster_.hosts(), capacity, conditions.latency);
}

bool Fabric::leaves(Ends ends, Batch& batch) {
  const auto [from, to] = ends;
  if (!world_.require(to != from && raw(to) < cluster_.size(), "contract: sent to node {}", raw(to)))
    return false;
  const auto ends_here = [&](const char* how) {
    trace(how, ends, batch);
    return false;
  };
  if (tap && !tap(from, to, batch)) return ends_here("tapped");
  cluster_.witness().sent(batch);
  if (Link& link = links_[ends]; link.cut) {
    trace("cut", ends, batch);
    if (conditions.cuts_buffer && link.buffered.size() < most_buffered)
      link.buffered.push_back(std::move(batch));
    return false;
  }
  return !world_.random.percent(conditions.loss_percent) || ends_here("lost");
}

void Fabric::send(NodeId from, NodeId to, Batch batch) {
  if (uplinks_) {
    std::vector<Batch> batches;
    batches.push_back(std::move(batch));
    return send(from, to, std::move(batches));
  }
  const Ends ends{from, to};
  if (!leaves(ends, batch)) return;
  Random& random = world_.random;
  const Duration lease = cluster_.settings().lease;
  if (random.percent(conditions.repeat_percent)) carry(ends, batch, random.scaled(3 * lease));
  const bool straggles = random.percent(conditions.straggler_percent);
  carry(ends, std::move(batch), straggles ? random.scaled(3 * lease) : 0ns);
}

void Fabric::send(NodeId from, NodeId to, std::vector<Batch> batches) {
  if (!uplinks_) {
    for (Batch& batch : batches) send(from, to, std::move(batch));
    return;
  }
  const Ends ends{from, to};
  std::erase_if(batches, [&](Batch& batch) { return !leaves(ends, batch); });
  std::size_t bytes = 0;
  for (const Batch& batch : batches) {
    bytes += header_weight;
    for (const Message& message : batch.numbered) bytes += weight(message);
    for (const Message& message : batch.casual) bytes += weight(message);
  }
  if (batches.empty()) return;
  uplinks_->stream(from, to, bytes,
                   [this, ends, packet = std::make_shared<std::vector<Batch>>(std::move(batches))] {
                     for (Batch& batch : *packet) deliver(ends, std::move(batch));
                   });
}

void Fabric::ask_deputy(NodeId from, NodeId to, Time asked_at) {
  if (conditions.blocks_deputies || raw(to) >= cluster_.size() || links_[{from, to}].cut ||
      links_[{to, from}].cut || world_.random.percent(conditions.loss_percent) || loses_packet(to) ||
      loses_packet(from)) {
    return;
  }
  if (!uplinks_) return consult_deputy(from, to, asked_at);
  uplinks_->packet(from, to, 0, [=, this] { consult_deputy(from, to, asked_at); });
}

void Fabric::consult_deputy(NodeId from, NodeId to, Time asked_at) {
  const Machine& subject = cluster_.machine(to);
  if (!subject.up() || (subject.paused() && !subject.starved())) return;
  Machine& asker = cluster_.machine(from);
  const auto tell = [&asker, answer = DeputyAnswer{to, asked_at, subject.starved(), subject.held_up()}] {
    if (asker.up()) asker.input().deputy_answered(answer);
  };
  uplinks_ ? uplinks_->packet(to, from, 0, tell) : asker.later(2 * conditions.latency, tell);
}

bool Fabric::loses_packet(NodeId to) {
  const auto lossy = conditions.lossy_hosts.find(to);
  return lossy != conditions.lossy_hosts.end() && world_.random.percent(lossy->second);
}

void Fabric::carry(Ends ends, Batch batch, Duration extra) {
  Link& link = links_[ends];
  if (link.stalled_until <= world_.now()) {
    for (Duration retry = first_retry; retry < cluster_.settings().lease && loses_packet(ends.second);
         retry *= 2)
      link.stalled_until = std::max(link.stalled_until, world_.now()) + retry;
  }
  Time arrival = std::max(world_.now(), link.stalled_until) + conditions.latency / 2 +
                 world_.random.scaled(4 * conditions.latency);
  const auto machine = [this](NodeId node) { return cluster_.hosts().at(raw(node)).machine; };
  if (conditions.distance != Duration{} && machine(ends.first) != machine(ends.second))
    arrival += conditions.distance;
  if (!conditions.reorders) arrival = link.last_arrival = std::max(arrival, link.last_arrival);
  world_.after(arrival + extra - world_.now(),
               [this, ends, &link, connection = link.connection, batch = std::move(batch)]() mutable {
                 if (connection != link.connection) return trace("broken", ends, batch);
                 deliver(ends, std::move(batch));
               });
}

void Fabric::deliver(Ends ends, Batch batch) {
  Machine& receiver = cluster_.machine(ends.second);
  if (!receiver.up()) {
    trace("down", ends, batch);
    if (!receiver.refuses_connections) return;
    report_loss(ends.first, ends.second);
    Machine& sender = cluster_.machine(ends.first);
    sender.later(conditions.latency, [&sender, ends] { sender.input().connection_refused(ends.second); });
    return;
  }
  trace("gets", ends, batch);
  receiver.input().receive(std::move(batch));
}

void Fabric::cut(NodeId from, NodeId to) { links_[{from, to}].cut = true; }

void Fabric::isolate(const std::set<NodeId>& group) {
  for (const NodeId inside : group) {
    for (const Machine& outside : cluster_.machines()) {
      if (group.contains(outside.id())) continue;
      cut(inside, outside.id());
      cut(outside.id(), inside);
    }
  }
}

void Fabric::heal() {
  for (auto& [ends, link] : links_) reopen(ends, link);
}

void Fabric::heal_within(const std::set<NodeId>& group) {
  for (auto& [ends, link] : links_) {
    if (group.contains(ends.first) && group.contains(ends.second)) reopen(ends, link);
  }
}

void Fabric::reopen(Ends ends, Link& link) {
  link.cut = false;
  for (Batch& batch : std::exchange(link.buffered, {})) carry(ends, std::move(batch), 0ns);
}

void Fabric::break_connection(NodeId one, NodeId other) {
  for (const Ends& ends : {Ends{one, other}, Ends{other, one}}) {
    ++links_[ends].connection;
    report_loss(ends.first, ends.second);
  }
}

void Fabric::report_loss(NodeId to, NodeId about) {
  Machine& machine = cluster_.machine(to);
  machine.later(conditions.latency, [&machine, about] { machine.input().connection_lost(about); });
}

void Fabric::trace(const char* what, Ends ends, const Batch& batch) const {
  if (!world_.tracing()) return;
  const std::string route = fmt::format("n{} {} from n{}", raw(ends.second), what, raw(ends.first));
  world_.trace("{} batch {}", route, show_header(batch));
  for (const Message& message : batch.numbered) world_.trace("{} {}", route, show(message));
  for (const Message& message : batch.casual) world_.trace("{} {}", route, show(message));
}

}  // namespace fdsm::sim
