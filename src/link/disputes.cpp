#include "link/disputes.h"

#include <fmt/format.h>

namespace fdsm {

Disputes::Ruling Disputes::take(const Batch& batch, std::uint32_t own_list) {
  const Time now = context_.now;
  const Peer peer = batch.from;
  Standing& standing = standings_.obtain(peer.node);
  const bool same = batch.host_list == own_list;
  const bool lost = context_.host(peer.node).lost;
  bool agreeing = same;
  bool asked = false;
  for (const Message& message : same ? std::span<const Message>{} : batch.casual) {
    const auto* theirs = std::get_if<msg::HostNames>(&message);
    if (theirs == nullptr) continue;
    agreeing = agrees(*theirs);
    asked = asked || theirs->asks;
    if (theirs->lasting && !lost) dispute(peer.node, *theirs);
  }
  if (agreeing) standing.agreed = std::max(standing.agreed, peer.incarnation);
  const bool known = agreeing || standing.agreed == peer.incarnation;
  Ruling ruling{.admitted = known && !disputed(peer.node)};

  // Nodes take up to a second to read a list that has changed.
  const Duration patience = 2 * std::max<Duration>(context_.settings.lease, std::chrono::seconds{1});
  if (same || lost) {
    standing.tell_at = never;
  } else if (standing.tell_at == never) {
    standing.tell_at = now + patience;
  }
  const bool lasting = now >= standing.tell_at;
  const bool asks = !known && now >= standing.ask_at;
  if (lasting) standing.tell_at = now + context_.settings.lease;
  if (asks) standing.ask_at = now + context_.timing.reply;
  if (lasting || asks || (asked && agreeing)) ruling.reply = own_names(asks, lasting);
  return ruling;
}

bool Disputes::agrees(const msg::HostNames& theirs) const {
  for (std::size_t index = 0; index < std::min(theirs.names.size(), context_.hosts.size()); ++index) {
    const Host& own = context_.hosts[index];
    if (theirs.names[index] == own.name) continue;
    if (!own.lost || std::ranges::count(theirs.lost, static_cast<NodeId>(index)) == 0) return false;
  }
  return true;
}

msg::HostNames Disputes::own_names(bool asks, bool lasting) const {
  msg::HostNames own{.asks = asks, .lasting = lasting};
  for (const Host& host : context_.hosts) {
    if (host.lost) own.lost.push_back(static_cast<NodeId>(own.names.size()));
    own.names.push_back(host.name);
  }
  return own;
}

void Disputes::dispute(NodeId peer, const msg::HostNames& theirs) {
  for (std::size_t index = 0; index < std::min(theirs.names.size(), context_.hosts.size()); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (theirs.names[index] == context_.hosts[index].name || context_.hosts[index].lost) continue;
    if (!disputed(node)) {
      context_.ports.programs.note(
          Severity::warning,
          fmt::format(
              "node {} is refused, because node {} lists another address under its number; give every "
              "host the same cluster.toml",
              index, raw(peer)));
    }
    disputed_until_[node] = context_.now + 3 * context_.settings.lease;
  }
}

bool Disputes::disputed(NodeId node) const {
  const auto until = disputed_until_.find(node);
  return until != disputed_until_.end() && context_.now < until->second;
}

}  // namespace fdsm
