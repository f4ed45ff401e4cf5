// Which way a batch goes: directly, or through a relay when that fails.
#include <ranges>

#include "link/links.h"

namespace fdsm {
namespace {

/// By then the keepers have either reset the shard or let the receiver's lease run out.
constexpr int stranded_leases = 8;
constexpr int direct_leases = 4;

}  // namespace

void Links::shun_couriers(Link& link) const {
  link.set_aside_until = Time{};
  link.direct_until = context_.now + direct_leases * context_.settings.lease;
}

void Links::doubt_direct_route(Link& link) {
  const Time long_ago = context_.now - context_.lease_over(2);
  if (link.answered_directly < long_ago)
    link.waiting_directly_since = std::min(link.waiting_directly_since, long_ago);
}

bool Links::untried(const Link& link) const {
  return context_.now < wary_until_ && !link.numbered.empty() && !link.couriered &&
         link.answered_directly < wary_since_ && !overdue(link, link.waiting_directly_since);
}

// A peer that had been quiet for a heartbeat's pause answers at its next tick.
bool Links::late_to_wake(const Link& link) const {
  return !link.numbered.empty() && !link.couriered && link.waiting_since != never &&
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

bool Links::can_relay(NodeId node) const {
  const Link* link = find(node);
  return link != nullptr && node != context_.self.node && link->answered_directly != Time{} &&
         link->answered_directly + context_.settings.lease + grace(*link) > context_.now &&
         !overdue(*link, link->waiting_directly_since);
}

bool Links::within_earshot(const Link& link) const {
  return !overdue(link, link.echo_heard_at) && !strained(link);
}

void Links::try_next_relay(NodeId target, Link& link, std::optional<NodeId> guess) {
  const Duration waited = link.waiting_since == never ? Duration{} : context_.now - link.waiting_since;
  // In a large cluster, any other would first have to dial it.
  const bool choosy = context_.hosts.size() >= 2 * peers_a_share && waited < 2 * context_.settings.lease;
  // A node that is known to be alive is worth a dial to one that only couriers have reached so far.
  const auto worth_a_dial = [&](NodeId node) {
    return within_earshot(link) && !rounds_.adjacent(node) && responsive(node) &&
           !overdue(*find(node), find(node)->waiting_directly_since);
  };
  const auto usable = [&](NodeId node) {
    return node != target && (can_relay(node) || worth_a_dial(node)) &&
           (!choosy || rounds_.in_line(node, target));
  };
  // What is broken or full is most often the way between two machines, which their other nodes share.
  const auto elsewhere = [&](NodeId node) {
    return !context_.same_machine(node) && context_.host(node).machine != context_.host(target).machine &&
           usable(node);
  };
  const bool recent = waited < context_.settings.lease;
  if (recent) link.detour.try_next(guess, links_.size(), elsewhere, context_.random);
  if (!recent || !link.detour.relay()) link.detour.try_next(guess, links_.size(), usable, context_.random);
}

std::optional<NodeId> Links::relay_in_use(const Link& link) const {
  return overdue(link, link.waiting_directly_since) ? link.detour.relay() : std::nullopt;
}

bool Links::rounds_suffice(const Link& link) const {
  if (!connected(link)) return true;
  // Only a later batch on the same route can show that a message was lost.
  const auto under_way = link.numbered.under_way();
  if (!under_way.empty() && !link.couriered &&
      context_.now - under_way.front().sent_at > context_.lease_over(4) + grace(link))
    return false;
  return !link.deaf && context_.now >= link.direct_until && !overdue(link, link.waiting_directly_since);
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

}  // namespace fdsm
