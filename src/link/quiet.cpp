// What pulses do for the links. They prolong leases that heartbeats have begun, and a link that needs nothing
// else falls quiet. At any sign of trouble at either end its heartbeats go again.
#include <utility>

#include "core/planted.h"
#include "link/links.h"

namespace fdsm {
namespace {

/// Besides its neighbours in the tree, which may all be on its own machine.
constexpr std::size_t witnesses_kept = 2;
/// Heartbeats that go again must not all wait for dials.
constexpr Duration connection_refresh = std::chrono::seconds{60};
constexpr std::size_t refreshes_a_pulse = 2;

}  // namespace

PulseTree::Hooks Links::pulse_hooks() {
  return {.silent = [this](NodeId node) { return silent(peer(node)); },
          .ping = [this](NodeId node) { ping(node); },
          .send =
              [this](NodeId node, const Pulse& pulse) {
                Link& link = this->link(node);
                link.pulse.assign(1, pulse);
                schedule(link);
                if (node < context_.self.node) keep_leased(node);  // Only then is a way to it looked for.
              },
          .leave = [this](const Pulse& pulse, std::optional<Time> from) { leave_pulse(pulse, from); },
          .miss = [this] { miss_pulse(); }};
}

void Links::keep_leased(NodeId node) {
  Link* known = links_.find(node);
  Link& link = known != nullptr && known->quiet ? *known : this->link(node);
  link.leased_until = context_.now + context_.timing.interest;
  if (link.lease.sent_at() == Time{}) ping(node);
}

// Peers hear such things only from this node's own batches.
void Links::follow_news() {
  if (!pulse_tree_.active()) return;
  const NodeId self = context_.self.node;
  const News news{.attempt = planted("pulse-hides-attempt") ? 0 : context_.attempt,
                  .stake = planted("pulse-hides-attempt") ? 0 : restart_cost_.stake().attempt,
                  .host_list = self_.host_list,
                  .keeping = self_.keeping || planted("pulse-hides-failed-disk"),
                  .slow_disk = slow_disk(self),
                  .disk_in_doubt = disk_in_doubt(self),
                  .drained = context_.drained,
                  .troubled = context_.grace > Duration{} || packet_loss_.loses_packets() || stands_aside()};
  const bool changed = std::exchange(news_, news) != news;
  if (changed || news.troubled) pulse_tree_.strike(self);
  if (changed) miss_pulse();
}

bool Links::doubted(const Link& link) const {
  const Time now = context_.now;
  const Lease& lease = link.lease;
  // It would take the pulse for a renewal of a session that has been closed.
  if (now <= lease.closed_end() && !planted("pulse-renews-closed-session")) return true;
  if (context_.host(link.node).lost || (lease.deaf() && now - lease.heard_at() < context_.timing.lease))
    return true;
  const Time since = lease.waiting_since();
  return since != never && now - lease.sent_at() < context_.timing.lease &&
         !planted("pulse-shields-the-unreachable") &&
         (routes_.late(link.node) || now - since > context_.timing.suspect + leeway(link).slack);
}

void Links::leave_pulse(const Pulse& pulse, std::optional<Time> from) {
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  in_pulse_ = pulse.present.has(context_.self.node);
  std::vector<Link*> roused;
  for (Link& link : links_.all()) {
    if (&link == &self_) continue;
    const bool struck = doubted(link);
    if (struck && !planted("pulse-refusal-untold")) pulse_tree_.strike(link.node);
    const bool present = pulse.present.has(link.node) && !struck;
    const bool renewed = present && link.lease.renew_by_pulse(now - pulse.age);
    if (renewed) {
      link.pulsed_at = now;
      link.job_patience.follow(pulse.stake, now);
      if (link.tenant) link.clocks.note_pulse(now);
      if (can_keep(link.node)) link.able_at = now;
    }

    if (!in_pulse_ || (!present && !planted("pulse-renews-from-the-absent"))) link.missed_at = now;
    // Whatever either end had to say when it stayed away has been heard since.
    const bool informed = link.lease.answered() >= link.missed_at;
    if (informed && from && link.lease.prolong_by_pulse(*from)) ++context_.counters.leases_prolonged;
    const bool quiet = informed && link.host_list == self_.host_list &&
                       link.lease.promise().until > now + timing.pulse_late + timing.silence;
    const bool pulsed = renewed && in_pulse_;
    if ((link.quiet && !quiet) || (link.pulsed && !pulsed)) roused.push_back(&link);
    link.quiet = quiet;
    link.pulsed = pulsed;
  }
  rouse(roused);
  keep_witnesses();
  keep_connections();
}

void Links::miss_pulse() {
  in_pulse_ = false;
  std::vector<Link*> roused;
  for (Link& link : links_.all()) {
    link.missed_at = context_.now;
    if (link.quiet || link.pulsed) roused.push_back(&link);
    link.quiet = link.pulsed = false;
  }
  rouse(roused);
}

// A tenant may not know yet that its keeper has missed the pulse, or may have started again.
void Links::rouse(std::vector<Link*>& links) {
  std::erase_if(links, [&](const Link* link) { return !link->tenant && link->leased_until <= context_.now; });
  const auto distant =
      std::ranges::count_if(links, [&](Link* link) { return !rounds_.adjacent(link->node); });
  const bool in_round = rounds_.begin_now(static_cast<std::size_t>(distant));
  context_.counters.links_roused += links.size();
  for (const Link* roused : links) {
    Link& link = this->link(roused->node);
    link.wanted_until = std::max(link.wanted_until, context_.now + context_.timing.reply);
    if (!in_round) ping(link.node);
  }
}

// Both ends of a link put it in the same place, so that one exchange serves both. A courier would need
// heartbeats.
void Links::keep_witnesses() {
  if (planted("quiet-node-has-no-witness")) return;
  std::vector<std::pair<std::tuple<bool, bool, std::uint64_t>, Link*>> candidates;
  for (Link& link : links_.all()) {
    if (link.quiet && link.leased_until > context_.now && !context_.same_machine(link.node))
      candidates.push_back(
          {{!rounds_.adjacent(link.node), !link.tenant, scramble(raw(link.node) ^ raw(context_.self.node))},
           &link});
  }
  for (std::size_t count = 0; count < witnesses_kept && !candidates.empty(); ++count) {
    const Link& link =
        *std::ranges::min_element(candidates, {}, [](const auto& one) { return one.first; })->second;
    if (context_.now - link.lease.answered() > context_.timing.lease - context_.timing.pulse_late)
      ping(link.node);
    std::erase_if(candidates, [&](const auto& other) {
      return context_.host(other.second->node).machine == context_.host(link.node).machine;
    });
  }
}

void Links::keep_connections() {
  std::size_t refreshed = 0;
  for (const Link& link : links_.all()) {
    if (!link.quiet || context_.now - link.heartbeat_at < connection_refresh) continue;
    if (rounds_.adjacent(link.node) || (link.leased_until > context_.now && routes_.connected(link.node))) {
      ping(link.node);
      if (++refreshed == refreshes_a_pulse) return;
    }
  }
}

}  // namespace fdsm
