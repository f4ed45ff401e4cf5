#include "link/disputes.h"

#include <fmt/format.h>

namespace fdsm {

std::optional<msg::HostNames> Disputes::take(const Batch& batch, std::uint32_t own_list) {
  const NodeId peer = batch.from.node;
  if (batch.host_list == own_list || context_.host(peer).lost) return tell_at_.erase(peer), std::nullopt;
  for (const Message& message : batch.casual) {
    if (const auto* theirs = std::get_if<msg::HostNames>(&message)) compare(peer, *theirs);
  }
  // Nodes take up to a second to read a list that has changed.
  const Duration patience = 2 * std::max<Duration>(context_.settings.lease, std::chrono::seconds{1});
  Time& due = tell_at_.try_emplace(peer, context_.now + patience).first->second;
  if (context_.now < due) return std::nullopt;
  due = context_.now + context_.settings.lease;
  msg::HostNames own;
  for (const Host& host : context_.hosts) own.names.push_back(host.name);
  return own;
}

void Disputes::compare(NodeId peer, const msg::HostNames& theirs) {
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
