// Which batches go by a courier. In a large cluster a node is connected to its row and its column of the
// square, and to the peers that it is busy with. Any other is two hops away, through either of two corners,
// and what goes the same way shares a packet.
#include <ranges>
#include <utility>

#include "link/links.h"
#include "link/weight.h"

namespace fdsm {
namespace {

/// A second hop for so many bytes costs as much as a packet of their own, and as a connection of their own.
constexpr std::size_t packet_weight = 12 << 10;
constexpr std::size_t dial_weight = 64 << 10;
/// Dials that only a peer in trouble may have.
constexpr std::size_t spare_dials = 64;
/// The transport closes a connection that is idle for two minutes.
constexpr Duration connection_life = std::chrono::seconds{100};
constexpr int other_corner_leases = 4;

}  // namespace

bool Links::connected(const Link& link) const {
  return (context_.now < link.connected_until && context_.now >= link.set_aside_until) ||
         rounds_.adjacent(link.node);
}

void Links::note_connected(Link& link) const { link.connected_until = context_.now + connection_life; }

bool Links::may_dial(bool needed) {
  const std::size_t burst = context_.settings.direct_peers + (needed ? spare_dials : 0);
  return dials_.take(context_.now, context_.lease_over(30), burst);
}

Duration Links::slack(const Link& link) const {
  if (context_.now - link.enclosed_at > context_.settings.lease) return {};
  return 4 * rounds_.gap(round_trip(link)) + 2 * round_trip(link);
}

int Links::thrift(const Link& link) const {
  const auto shares = static_cast<int>(context_.hosts.size() / peers_a_share);
  return shares > 1 && !rounds_.adjacent(link.node) ? shares : 1;
}

// Going round it costs next to nothing, so this needs far less than the verdict on a node.
bool Links::doubtful(NodeId courier) const {
  const Link* link = find(courier);
  if (link == nullptr || link->waiting_directly_since == never) return false;
  const Duration pause = context_.settings.lease * 3 / 10;
  const Time asked = link->waiting_directly_since;
  const Time due = std::clamp(link->reached_at + pause, asked + context_.lease_over(15), asked + pause);
  return context_.now > due + 3 * round_trip(*link) + rounds_.gap(round_trip(*link));
}

std::optional<NodeId> Links::courier(const Link& link) {
  if (rounds_.adjacent(link.node)) return std::nullopt;
  auto first = rounds_.corner(context_.self.node, link.node);
  auto second = rounds_.corner(link.node, context_.self.node);
  if (!first || (second && context_.now < link.other_corner_until)) std::swap(first, second);
  if (!first) return std::nullopt;
  keep_in_touch(*first);
  if (!second || doubtful(*second)) {
    // If most neighbours are silent the fault is at this end, and dialling everyone would make it worse.
    return doubtful(*first) && neighbours_answer_ ? std::nullopt : first;
  }
  // Two thirds of what a courier handles is other nodes' business, which a slow one is spared.
  const Duration delay = this->link(*first).round_trip;
  const bool slow = delay > context_.lease_over(15) && delay > 2 * this->link(*second).round_trip;
  return slow || doubtful(*first) ? second : first;
}

void Links::review_neighbours() {
  std::size_t neighbours = 0;
  std::size_t silent = 0;
  for (const auto& link : links_) {
    if (!link || link->answered == Time{} || !rounds_.adjacent(link->node)) continue;
    ++neighbours;
    silent += doubtful(link->node) ? 1 : 0;
  }
  neighbours_answer_ = 2 * silent <= neighbours;
}

bool Links::lost_by_courier(const Link& link) {
  if (link.enclosed_at <= link.sent_directly_at && !link.couriered) return false;
  if (link.enclosed_at == Time{} || !doubtful(link.last_courier)) return false;
  const auto other = courier(link);
  if (!other) return link.enclosed_at > link.sent_directly_at && (wanted(link) || link.tenant);
  return link.couriered && !link.numbered.under_way().empty() && other != link.last_courier;
}

void Links::change_corner(Link& link) const {
  const bool back = context_.now < link.other_corner_until;
  link.other_corner_until = back ? Time{} : context_.now + other_corner_leases * context_.settings.lease;
}

std::optional<NodeId> Links::choose_courier(Link& link) {
  const Time now = context_.now;
  if (rounds_.adjacent(link.node)) return std::nullopt;
  if (link.prompt && !link.probe_route && overdue(link, link.waiting_since))
    aim_probe(link, context_.lease_over(6));
  if (link.probe_route == link.node) return std::nullopt;

  std::size_t load = 0;
  const auto weigh = [&](auto&& messages) {
    for (auto message = messages.begin(); message != messages.end() && load <= dial_weight; ++message)
      load += weight(*message);
  };
  weigh(link.casual);
  weigh(link.numbered.waiting());
  if (load > 0) link.busy_until = std::max(link.busy_until, now) + context_.lease_over(16);
  link.busy_until = std::min(link.busy_until, now + 2 * context_.settings.lease);

  // A courier could overtake the messages that are under way, and cannot show that they were lost.
  bool ordered =
      (link.numbered.unsent() > 0 || link.prompt) && !link.numbered.under_way().empty() && !link.couriered;
  if (ordered && strained(link)) {
    weigh(link.numbered.under_way() | std::views::transform(&NumberedChannel::Entry::message));
    ordered = load > packet_weight;
  }
  if (now < link.set_aside_until || (!ordered && load <= dial_weight)) {
    if (link.probe_route && load <= packet_weight) return link.probe_route;
    const auto courier = this->courier(link);
    if (courier &&
        !worth_own_route(link, load, now < link.direct_until || !rounds_suffice(link) || doubtful(*courier)))
      return courier;
  }
  link.connected_until = std::max(link.connected_until, now + 2 * context_.settings.lease);
  return std::nullopt;
}

bool Links::worth_own_route(const Link& link, std::size_t load, bool troubled) {
  if (context_.now < link.set_aside_until) return false;
  // Ranks in step have few peers, and all of them wait for whichever batch is the last.
  const bool urgent = context_.now < context_.in_step_until;
  const bool affordable = rounds_.roomy() && grace(link) == Duration{} && !troubled;
  if ((urgent || affordable) && load > 0 && !late(link)) return connected(link) || may_dial(false);
  const bool plain = load > packet_weight || !rounds_.active();
  if (!connected(link)) {
    if (late(link) || strained(link)) return false;
    const bool busy = link.busy_until > context_.now + context_.settings.lease;
    return (troubled || plain || busy) && may_dial(troubled);
  }
  if (load > packet_weight || context_.same_machine(link.node)) return true;
  if (strained(link)) return false;
  if (troubled || plain) return true;
  const std::size_t burst = context_.settings.direct_peers / 2;
  return lone_packets_.take(context_.now, rounds_.gap(round_trip(link)) / std::max<std::size_t>(burst, 1),
                            burst);
}

bool Links::fall_back_on_couriers(Link& link) {
  if (context_.now < link.direct_until || !connected(link)) return false;
  const auto courier = this->courier(link);
  if (!courier || doubtful(*courier)) return false;
  link.set_aside_until = context_.now + other_corner_leases * thrift(link) * context_.settings.lease;
  link.left_at = link.dialled_at = context_.now;
  link.waiting_directly_since = never;
  link.couriered = link.prompt = true;
  return true;
}

// Most late links have a dead node at their end or on their way, and dialling helps with neither.
bool Links::probes_own_route(Link& link, Duration pause) {
  const Time now = context_.now;
  const auto courier = this->courier(link);
  if (!courier) return true;
  const bool only_by_couriers = link.waiting_directly_since == never;
  if (only_by_couriers && !overdue(link, link.waiting_since) && !doubtful(*courier)) return false;
  if (connected(link) && thrift(link) == 1) return true;
  if (now - link.dialled_at < thrift(link) * pause || !(connected(link) || may_dial(true))) return false;
  link.dialled_at = now;
  return true;
}

bool Links::aim_probe(Link& link, Duration pause) {
  const bool own = probes_own_route(link, pause);
  if (!own) change_corner(link);
  link.probe_route = own ? link.node : courier(link);
  return own;
}

void Links::check_couriers(const Batch& batch, Link& link) {
  if (link.unechoed_enclosed_since == never) return;
  if (batch.enclosed_echo >= link.unechoed_enclosed_since) {
    link.unechoed_enclosed_since = link.enclosed_at > batch.enclosed_echo ? link.enclosed_at : never;
  } else if (context_.now - link.unechoed_enclosed_since >
             context_.lease_over(6) + slack(link) + grace(link)) {
    link.unechoed_enclosed_since = never;
    if (context_.now < link.other_corner_until) shun_couriers(link);
    change_corner(link);
  }
}

void Links::enclose(Batch batch, Link& link, NodeId courier) {
  batch.relayed = batch.enclosed = true;
  batch.via = link.last_courier = courier;
  link.enclosed_at = context_.now;
  link.unechoed_enclosed_since = std::min(link.unechoed_enclosed_since, context_.now);
  const std::size_t messages = batch.casual.size() + batch.numbered.size();
  context_.counters.messages_enclosed += messages;
  if (messages == 0) ++context_.counters.heartbeats_enclosed;
  keep_in_touch(courier);
  Link& next = this->link(courier);
  if (batch.in_round) {
    schedule(courier, next);
  } else {
    rounds_.hurry(courier);
  }
  next.enclosures.push_back(std::move(batch));
}

void Links::pass_on(Batch batch) {
  if (!batch.enclosed || batch.via != context_.self.node) return passing_.push_back(std::move(batch));
  if (raw(batch.to.node) >= context_.hosts.size()) return;
  if (batch.in_round) {
    if (rounds_.corner(batch.from.node, batch.to.node) == context_.self.node) rounds_.notice_round();
    rounds_.forward_soon(batch.to.node);
  } else {
    keep_in_touch(batch.to.node);
    rounds_.hurry(batch.to.node);
  }
  link(batch.to.node).enclosures.push_back(std::move(batch));
}

void Links::dispatch_enclosures() {
  for (const NodeId node : rounds_.take_due()) {
    Link& link = this->link(node);
    if (!link.enclosures.empty() || context_.now - link.sent_at > context_.lease_over(10))
      schedule(node, link);
  }
  std::erase_if(rounds_.hurried(), [&](NodeId node) {
    Link& link = this->link(node);
    if (link.enclosures.empty()) return true;
    const Time due = link.sent_directly_at + rounds_.gap(round_trip(link));
    due <= context_.now ? schedule(node, link) : context_.wake_at(due);
    return due <= context_.now;
  });
}

void Links::begin_round(Settled settled, bool keeping) {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const NodeId node{static_cast<std::uint16_t>(index)};
    Link* link = links_[index].get();
    if (link == nullptr || node == context_.self.node || link->listed || !(wanted(*link) || link->owed))
      continue;
    const bool known = link->answered != Time{};
    if (connected(*link) && (!known || relay_in_use(*link))) continue;
    const auto courier = this->courier(*link);
    if (!courier) {
      const bool in_column = rounds_.corner(context_.self.node, node) == context_.self.node;
      in_column ? rounds_.forward_soon(node) : schedule(node, *link);
    } else if (!connected(*link) || can_relay(*courier)) {
      Batch batch = header(node, *link, settled, keeping);
      batch.in_round = true;
      note_sent(*link, batch.wants_answer);
      enclose(std::move(batch), *link, *courier);
    }
  }
}

}  // namespace fdsm
