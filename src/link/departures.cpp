// The end of a turn: each link's batches are made, and those with the same first hop share a packet.
#include <utility>

#include "core/planted.h"
#include "link/links.h"
#include "link/weight.h"

namespace fdsm {
namespace {

/// A batch of pages stays in the processor's cache from its encoding to its sending.
/// Every buffer on its way grows to its size, and a message may hold many pages.
constexpr std::size_t messages_per_batch = 48;
constexpr std::size_t bytes_per_batch = messages_per_batch * page_size;
constexpr std::size_t numbered_per_turn = 4096;
constexpr std::size_t least_share = 16;
/// Nodes may each take the other for the way round, until their echoes are missed.
constexpr std::uint8_t most_detours = 16;

std::size_t weigh(auto&& messages) {
  std::size_t bytes = 0;
  for (auto message = messages.begin(); message != messages.end() && bytes <= Routes::heavy; ++message)
    bytes += weight(*message);
  return bytes;
}

/// What a batch can still take. The message that fills it may overshoot.
class Room {
 public:
  /// How many of the first `most` messages go in.
  std::size_t fill(auto&& messages, std::size_t most) {
    std::size_t taken = 0;
    for (auto message = messages.begin(); taken < most && !full(); ++message, ++taken, ++messages_)
      bytes_ += weight(*message);
    return taken;
  }

 private:
  [[nodiscard]] bool full() const { return messages_ == messages_per_batch || bytes_ >= bytes_per_batch; }

  std::size_t messages_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace

void Links::flush(Settled settled, bool keeping) {
  restart_cost_.follow(context_);
  self_.settled = settled;
  self_.keeping = keeping && !stands_aside();
  follow_news();
  for (auto& [from, pulse] : std::exchange(pulses_, {})) pulse_tree_.take(from, std::move(pulse));
  pulse_tree_.advance(restart_cost_.stake());
  if (rounds_.begins()) begin_round();
  release_enclosures();
  // A turn that sent every copy that it owes would keep the node from its heartbeats for seconds.
  const std::size_t share =
      std::max(numbered_per_turn / std::max<std::size_t>(scheduled_.size(), 1), least_share);
  for (Link* link : std::exchange(scheduled_, {})) compose(*link, share);
  release_enclosures();
  for (Link* link : std::exchange(departing_, {})) depart(*link);
  for (Batch& batch : std::exchange(passing_, {})) {
    NodeId next = batch.to.node;
    if (!batch.waypoints.empty()) next = batch.waypoints.back(), batch.waypoints.pop_back();
    if (next == context_.self.node || raw(next) >= context_.hosts.size()) continue;
    std::vector<Batch> one;
    one.push_back(std::move(batch));
    carry(next, std::move(one), std::nullopt);
  }

  for (Link* link : std::exchange(with_bulk_, {})) {
    link->casual = std::exchange(link->bulk, {});
    link->prompt = true;
    Unconfirmed others = std::move(link->unconfirmed);
    load(*link, {routes_.heavy_path(link->node)}, 0);
    link->unconfirmed = std::move(others);
  }
  release_enclosures();
  for (Link* link : std::exchange(departing_, {})) depart(*link);
  if (!scheduled_.empty()) context_.wake_at(context_.now);
}

Batch Links::header(Link& link, Path path, bool prompt, bool wants_answer, bool trial) {
  Batch batch{.from = context_.self,
              .to = {link.node, link.incarnation},
              .trial = trial,
              .wants_answer = wants_answer || prompt || wanted(link),
              .prompt = prompt,
              .gaps = planted("leap-passes-for-standstill") ? Duration{} : gaps_,
              .cluster_time = cluster_clock_.now(),
              .grace = context_.grace,
              .round_trip = context_.round_trip,
              .deputy_heard = link.patience.deputy_heard(),
              .deputy_known = deputy_known_,
              .outlived = self_.outlived,
              .host_list = self_.host_list,
              .disowns = context_.host(link.node).lost,
              .era = context_.era,
              .attempt = context_.attempt,
              .stake = restart_cost_.stake(),
              .keeping = self_.keeping,
              .slow_disk = slow_disk(context_.self.node),
              .disk_in_doubt = disk_in_doubt(context_.self.node),
              .drained = context_.drained,
              .loses_packets = packet_loss_.loses_packets(),
              .stands_aside = stands_aside(),
              .saves_settled = self_.settled.saves,
              .saves_in_doubt = self_.settled.saves_in_doubt,
              .bundles_settled = self_.settled.bundles};
  if (!trial) link.saves_told = batch.saves_settled;
  link.lease.stamp(batch, leeway(link));
  link.numbered.stamp(batch);
  routes_.stamp(batch, path);
  return batch;
}

void Links::compose(Link& link, std::size_t share) {
  link.listed = false;
  const auto under_way = link.numbered.under_way();
  const std::optional<Way> ahead = under_way.empty() ? std::nullopt : std::optional{under_way.back().way};
  // A pulse is worth a connection: a courier would need heartbeats.
  const std::size_t bytes =
      link.pulse.empty() ? weigh(link.casual) + weigh(link.numbered.waiting()) : Routes::heavy;
  const RoutePlan plan = routes_.plan(link.node, {bytes, link.prompt, ahead});
  // New messages would overtake those, and only wait for them at the other end.
  if (link.numbered.unsent() > 0 && ahead && ahead != Way::direct && ahead != plan.path.way)
    link.numbered.resend();
  for (const Path path : plan.trials) {
    Batch batch = header(link, path, plan.race, true, true);
    batch.searching = plan.searching;
    hand_over(std::move(batch), link);
  }
  load(link, plan, share);
  if (plan.race) routes_.begin_race(link.node, plan);
  if (link.numbered.unsent() > 0) schedule(link);
}

void Links::load(Link& link, const RoutePlan& plan, std::size_t share) {
  const bool prompt = std::exchange(link.prompt, false) || plan.race;
  const bool sure = routes_.fresh(link.node, plan.path.way);
  std::size_t casual_sent = 0;
  std::size_t numbered_left = 0;
  for (const Message& message : link.numbered.waiting()) {
    if (share == 0) break;
    share -= std::min(share, run_length(message));
    ++numbered_left;
  }
  do {
    Room room;
    const std::size_t casual =
        room.fill(std::span{link.casual}.subspan(casual_sent), link.casual.size() - casual_sent);
    const bool reports = !link.pulse.empty() && link.node < context_.self.node;
    Batch batch = header(link, plan.path, prompt, casual > 0 || reports);
    batch.pulse = std::exchange(link.pulse, {});
    batch.searching = plan.searching;
    const auto from = std::make_move_iterator(link.casual.begin()) + static_cast<std::ptrdiff_t>(casual_sent);
    batch.casual.assign(from, from + static_cast<std::ptrdiff_t>(casual));
    casual_sent += casual;
    link.numbered.load(batch, room.fill(link.numbered.waiting(), numbered_left));
    numbered_left -= batch.numbered.size();
    if (!sure) link.unconfirmed.add(batch);
    add_unhurried(batch, link);
    hand_over(std::move(batch), link);
  } while (casual_sent < link.casual.size() || numbered_left > 0);

  link.casual.clear();
  link.taken = 0;
  if (link.casual.capacity() > 16) link.casual.shrink_to_fit();
  link.heartbeat_at = context_.now;
  link.owed = false;
}

void Links::add_unhurried(Batch& batch, Link& link) {
  std::ranges::move(std::exchange(link.unhurried, {}), std::back_inserter(batch.casual));
}

void Links::hand_over(Batch batch, Link& link) {
  Counters& counters = context_.counters;
  const std::size_t messages = batch.casual.size() + batch.numbered.size();
  counters.messages_sent += messages;
  if (batch.way == Way::direct) {
    ++counters.batches_sent;
    counters.heartbeats_sent += messages == 0 ? 1 : 0;
    link.direct.push_back(std::move(batch));
    return depart_soon(link);
  }
  counters.messages_enclosed += messages;
  counters.heartbeats_enclosed += messages == 0 ? 1 : 0;
  Link& hop = this->link(batch.via);
  if (batch.in_round) {
    schedule(hop);
  } else {
    send_through(hop, batch.way);
  }
  hop.enclosures.push_back(std::move(batch));
}

void Links::send_through(Link& hop, Way way) {
  const bool at_once = way == Way::gateway || (way == Way::relay && !rounds_.paces_relays());
  at_once ? depart_soon(hop) : rounds_.hurry(hop.node);
}

void Links::depart_soon(Link& link) {
  if (!std::exchange(link.departing, true)) departing_.push_back(&link);
}

// This node's own batches go first, however much it carries for others.
void Links::depart(Link& link) {
  Network& network = context_.ports.network;
  const NodeId onward = link.enclosures.empty() ? link.node : routes_.onward(link.node);
  const bool takes_heartbeat = link.direct.empty() && onward == link.node && (wanted(link) || link.owed) &&
                               context_.now - link.heartbeat_at > context_.timing.reply;
  if (takes_heartbeat && link.casual.empty()) load(link, {{Way::direct, link.node}}, 0);

  if (onward == link.node && !link.enclosures.empty() && !link.direct.empty()) {
    link.enclosures.insert(link.enclosures.begin(), std::move(link.direct.back()));
    link.direct.pop_back();
  }
  for (Batch& batch : link.direct) network.send(link.node, std::move(batch));
  link.direct.clear();
  if (link.direct.capacity() > 1) link.direct.shrink_to_fit();
  if (!link.enclosures.empty()) carry(link.node, std::exchange(link.enclosures, {}), link.node);
  link.packet_at = context_.now;
  link.departing = false;
}

// Any two tenants of a shard have a way to one of its keepers, and so to each other through that keeper.
void Links::carry(NodeId next, std::vector<Batch> batches, std::optional<NodeId> due) {
  for (NodeId hop = routes_.onward(next); hop != next; next = std::exchange(hop, routes_.onward(hop))) {
    for (Batch& batch : batches) {
      // A corner was chosen only to share packets, and may be left out.
      if (next != batch.to.node && (next != batch.via || batch.way == Way::relay))
        batch.waypoints.push_back(next);
    }
    std::erase_if(batches, [](Batch& batch) { return batch.detours++ >= most_detours; });
    if (batches.empty()) return;
  }
  if (next == due || !rounds_.paces_relays())
    return context_.ports.network.send_together(next, std::move(batches));
  std::ranges::move(batches, std::back_inserter(link(next).enclosures));
  rounds_.hurry(next);
  context_.wake_at(context_.now);
}

void Links::release_enclosures() {
  for (const NodeId node : rounds_.take_due()) {
    Link& link = this->link(node);
    if (!link.enclosures.empty()) depart_soon(link);
    if (context_.now - link.heartbeat_at > context_.timing.reply) schedule(link);
  }
  std::erase_if(rounds_.hurried(), [&](NodeId node) {
    Link& link = this->link(node);
    if (link.enclosures.empty()) return true;
    const Time due = link.departing ? Time{} : link.packet_at + routes_.gap(node);
    due <= context_.now ? depart_soon(link) : context_.wake_at(due);
    return due <= context_.now;
  });
}

void Links::begin_round() {
  std::vector<Link*> due;
  for (Link& link : links_.all()) {
    if (&link != &self_ && !link.listed && (wanted(link) || link.owed)) due.push_back(&link);
  }
  for (Link* link : due) {
    const std::optional<Path> corner = routes_.corner(link->node);
    if (!corner) {
      const bool in_column = rounds_.corner(context_.self.node, link->node) == context_.self.node;
      in_column ? rounds_.forward_soon(link->node) : schedule(*link);
      continue;
    }
    // A corner that has failed keeps its place in the rounds, which test it for nothing.
    if (!routes_.abandoned(link->node, corner->way)) {
      link->heartbeat_at = context_.now;
      link->owed = false;
    }
    Batch batch = header(*link, *corner, false, false);
    batch.in_round = true;
    add_unhurried(batch, *link);
    hand_over(std::move(batch), *link);
    depart_soon(this->link(corner->hop));
  }
}

}  // namespace fdsm
