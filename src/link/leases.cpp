// What heartbeats and their answers promise, on the keeper's side and on the tenant's.
#include <fmt/format.h>

#include "link/links.h"

namespace fdsm {

// A node that is heard but cannot hear would keep its pages and copies for ever if it were renewed.
void Links::take_heartbeat(const Batch& batch, Link& link) {
  const bool newest = batch.sent_at > link.echo;
  // A straggler from before a silence gives its sender no lease from later than it was sent.
  Time sent_by = batch.sent_at < link.echo ? link.echo_heard_at : context_.now;
  if (newest && link.echo != Time{} && overdue(link, link.echo_heard_at)) {
    const Duration apart = batch.sent_at - link.echo;
    sent_by = std::min(sent_by, link.echo_heard_at + apart + apart / 16);
  }
  link.echo = std::max(link.echo, batch.sent_at);
  if (newest) {
    link.echo_heard_at = context_.now;
    link.patience.take_request(context_, batch.grace, batch.deputy_known);
    link.round_trip = std::clamp<Duration>(batch.round_trip, {}, 2 * context_.settings.lease);
    deputy_known_ = deputy_known_ || (batch.deputy_heard && batch.to == context_.self &&
                                      (!context_.same_machine(link.node) || context_.one_machine()));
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
              context_.now - link.unechoed_since > context_.lease_over(10) + grace(link) + slack(link) +
                                                       (batch.in_round ? 3 * rounds_.hold() : Duration{});
  if (!link.deaf) {
    link.session.renew(std::max(sent_by, link.session.heard_at()));
  } else if (newest && batch.unanswered && batch.to.incarnation == context_.self.incarnation) {
    // Its lease is no newer than what it last heard. A first contact gets one lease to complete.
    link.session.take_back(std::max(batch.echo, link.met_at));
  }
}

void Links::take_renewal(const Batch& batch, Link& link) {
  if (batch.session > link.promise.session) link.promise = {link.incarnation, batch.session, Time{}};
  if (batch.session == 0 || batch.echo < link.forgone_before) {
    if (batch.echo > link.answered) ping(batch.from.node);
  } else if (batch.session == link.promise.session && batch.echo != Time{}) {
    link.promise.until = std::max(link.promise.until, batch.echo + context_.settings.lease);
  }
}

void Links::outlive(Incarnation predecessor) {
  link(context_.self.node).outlived = predecessor;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    if (links_[index]) ping(static_cast<NodeId>(index));
  }
}

bool Links::outlived(Peer peer) const {
  return superseded(peer) && peer.incarnation == find(peer.node)->outlived;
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

bool Links::fading(Peer tenant) const {
  const Link* link = find(tenant.node);
  if (link == nullptr || link->incarnation != tenant.incarnation) return true;
  const Duration patience = link->patience.unanswered() ? Duration{} : grace(*link);
  return context_.now - link->session.heard_at() > context_.settings.lease * 3 / 5 + patience;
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
