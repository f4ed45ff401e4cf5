// What other parts ask about a node: whether it is there, and until when its leases run.
#include <fmt/format.h>

#include "core/planted.h"
#include "link/links.h"

namespace fdsm {
namespace {

/// By then the keepers have either reset the shard or let the receiver's lease run out.
constexpr int stranded_leases = 8;
constexpr int suspect_leases = 48;

}  // namespace

Peer Links::peer(NodeId node) const {
  const Link* link = find(node);
  return {node, link != nullptr ? link->incarnation : Incarnation{}};
}

bool Links::superseded(Peer peer) const { return peer.incarnation < this->peer(peer.node).incarnation; }

std::uint32_t Links::attempt_of(Peer peer) const {
  const Link* link = find(peer.node);
  if (link == nullptr || link->incarnation != peer.incarnation) return 0;
  const std::uint32_t attempt = link == &self_ ? context_.attempt : link->attempt;
  return attempt > context_.era.ended ? attempt : 0;
}

bool Links::superseded_before(Peer peer, Time time) const {
  return superseded(peer) && find(peer.node)->lease.met_at() < time;
}

void Links::outlive(Incarnation predecessor) {
  self_.outlived = predecessor;
  any_outlived_ = true;
  note_trouble();
  for (const Link& link : links_.all()) ping(link.node);
}

bool Links::outlived(Peer peer) const {
  return superseded(peer) && peer.incarnation == find(peer.node)->outlived;
}

Settled Links::settled(Peer peer) const {
  const Link* link = find(peer.node);
  return link != nullptr && link->incarnation == peer.incarnation ? link->settled : Settled{};
}

// A link that is asleep has no tenant or keeper at its end, or one that pulses show to be well.
bool Links::troubled() const {
  const Time now = context_.now;
  return now < troubled_until_ ||
         std::ranges::any_of(
             links_.awake(),
             [&](const Link& link) {
               return (link.tenant && now - link.lease.renewed_at() > context_.timing.silence) ||
                      (link.leased_until > now && !can_keep(link.node));
             });
}

bool Links::responsive(NodeId node) const {
  const Link* link = find(node);
  return link != nullptr && link->lease.answered() != Time{} && !overdue(*link, link->lease.waiting_since());
}

bool Links::silent(Peer peer) const {
  const Link* link = find(peer.node);
  return link != nullptr && (peer.incarnation < link->incarnation || link->lease.stands_aside() ||
                             overdue(*link, link->lease.waiting_since()));
}

bool Links::answered_since(NodeId node, Time time) const {
  const Link* link = find(node);
  return link != nullptr && link->lease.answered() >= time;
}

bool Links::busy_since(NodeId node, Time time) const {
  const Link* link = find(node);
  return link != nullptr && !answered_since(node, time) && link->keeping &&
         link->patience.busy(context_, time);
}

Time Links::listened_until(NodeId node) const {
  const Link* link = find(node);
  return std::min(link != nullptr ? link->lease.waiting_since() : never, context_.now);
}

std::uint32_t Links::host_list(NodeId node) const {
  const Link* link = find(node);
  return link != nullptr ? link->host_list : 0;
}

bool Links::heard_lately(Peer peer) const {
  const Link* link = find(peer.node);
  return link != nullptr && link->incarnation == peer.incarnation &&
         !overdue(*link, link->lease.renewed_at());
}

bool Links::can_keep(NodeId node) const { return responsive(node) && find(node)->keeping; }

bool Links::slow_disk(NodeId node) const {
  if (node == context_.self.node) return context_.now < context_.slow_disk_until;
  const Link* link = find(node);
  return link != nullptr && link->slow_disk;
}

bool Links::disk_in_doubt(NodeId node) const {
  if (node == context_.self.node)
    return context_.ports.disk.in_doubt() ||
           (!planted("doubt-ends-before-repair") && context_.repairs_copies);
  const Link* link = find(node);
  return link != nullptr && link->disk_in_doubt;
}

bool Links::drained(NodeId node) const {
  if (node == context_.self.node) return context_.drained;
  const Link* link = find(node);
  return link != nullptr && link->drained;
}

bool Links::congested(NodeId node) {
  return routes_.reported_round_trip(node) > 2 * context_.round_trip + context_.timing.hold / 4;
}

Duration Links::queue_delay(NodeId node) const {
  const Link* link = find(node);
  return link != nullptr ? link->queue_delay.latest() : Duration{};
}

Duration Links::away_for(NodeId node) const {
  const Link* link = find(node);
  return link == nullptr || can_keep(node) ? Duration{} : context_.now - link->able_at;
}

Duration Links::grace(NodeId node) const {
  const Link* link = find(node);
  return link != nullptr ? grace(*link) : context_.grace;
}

Duration Links::patience(NodeId node, Time awaited_since) const {
  const Link* link = find(node);
  const Time renewed_at =
      !planted("healed-split-shields-all") && link != nullptr ? link->lease.renewed_at() : Time{};
  return std::max({grace(node),
                   planted("bridged-split-convicts") ? Duration{} : split_.patience(context_, renewed_at),
                   link != nullptr ? job_patience(*link, awaited_since) : Duration{}});
}

bool Links::spare(NodeId node) const {
  if (node == context_.self.node) return context_.spare();
  const Link* link = find(node);
  return context_.job_runs() && (link == nullptr || !link->job_patience.has_ranks(context_));
}

void Links::note_missed(Peer peer) {
  Link* link = links_.find(peer.node);
  if (link == nullptr || link->incarnation != peer.incarnation || !spare(peer.node)) return;
  note_trouble();
  if (link->suspect_until < context_.now) ++context_.counters.spares_suspected;
  link->suspect_until = context_.now + suspect_leases * context_.timing.lease;
}

bool Links::suspect(NodeId node) const {
  const Link* link = find(node);
  if (link == nullptr || link->suspect_until < context_.now) return false;
  // Any of a machine's nodes may hold the lock that shows its launcher to be there.
  return std::ranges::all_of(links_.all(), [&](const Link& other) {
    return context_.host(other.node).machine != context_.host(node).machine || spare(other.node);
  });
}

std::vector<std::pair<Peer, const Message*>> Links::stranded() const {
  std::vector<std::pair<Peer, const Message*>> messages;
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  for (const Link& link : links_.awake()) {
    const Time since = link.lease.waiting_since();
    if (since == never || now - since < timing.stranded + grace(link)) continue;
    for (const NumberedChannel::Entry& numbered : link.numbered.under_way() | std::views::reverse) {
      if (now - numbered.sent_at > stranded_leases * timing.lease) break;
      // A newer one may be the first to try a new way.
      if (now - numbered.sent_at >= timing.takeover)
        messages.emplace_back(Peer{link.node, link.incarnation}, &numbered.message);
    }
  }
  return messages;
}

Promise Links::promise(NodeId keeper) const {
  const Link* link = find(keeper);
  if (link == nullptr) return {};
  if (link != &self_) return link->lease.promise();
  return {link->incarnation, link->lease.session(), context_.now + context_.timing.lease};
}

std::uint64_t Links::session(Peer tenant) {
  Link& link = this->link(tenant.node);
  if (!meet(tenant, link)) return 0;
  link.tenant = true;
  return link.lease.session();
}

Time Links::session_end(Peer tenant, std::uint64_t session) const {
  const Link* link = find(tenant.node);
  if (link == nullptr || outlived(tenant)) return Time{};
  const bool current = link->incarnation == tenant.incarnation && link->lease.session() == session;
  if (!current) return link->lease.closed_end();
  if (planted("no-drift-margin")) return link->lease.renewed_at() + context_.settings.lease;
  return link->lease.renewed_at() + context_.timing.given_lease +
         (planted("lapse-convicts") ? grace(*link) : patience(tenant.node));
}

void Links::keep_tenants(const std::function<bool(NodeId)>& stays) {
  for (Link& link : links_.all()) link.tenant = link.tenant && stays(link.node);
}

bool Links::fading(Peer tenant) const {
  const Link* link = find(tenant.node);
  if (link == nullptr || link->incarnation != tenant.incarnation) return true;
  const Duration patience = link->patience.unanswered() ? Duration{} : grace(*link);
  return context_.now - link->lease.renewed_at() >
         context_.timing.fading + std::max(patience, job_patience(*link));
}

void Links::close_session(Peer tenant, std::uint64_t session) {
  Link& link = this->link(tenant.node);
  if (link.incarnation != tenant.incarnation || link.lease.session() != session) return;
  link.lease.close_session();
  note_trouble();
  using std::chrono::milliseconds;
  context_.ports.programs.note(
      Severity::notice,
      fmt::format("ended the leases of node {}, last renewed {} ms ago{}; it had {} ms of grace",
                  raw(tenant.node), (context_.now - link.lease.renewed_at()) / milliseconds{1},
                  link.lease.deaf() ? " as it does not hear this node" : "",
                  patience(link.node) / milliseconds{1}));
}

}  // namespace fdsm
