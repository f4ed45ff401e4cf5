#include "cluster/node_count.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "system/environment.h"
#include "system/text.h"

namespace fdsm::launch {
namespace {

std::size_t slots_in_all(const HostList& hosts) {
  std::size_t slots = 0;
  for (const ListedHost& host : hosts) slots += host.slots;
  return slots;
}

/// A host that the cluster does not know may take any other's place.
HostList within_existing(HostList hosts, const NodeNeeds& needs) {
  std::map<std::string, unsigned> nodes;
  for (const HostConfig& node : needs.existing) ++nodes[node.address];
  const unsigned fewest = std::ranges::min(nodes | std::views::values);
  for (ListedHost& host : hosts) {
    const auto known = nodes.find(host.name + needs.suffix);
    host.slots = std::min(host.slots, known != nodes.end() ? known->second : fewest);
  }
  return hosts;
}

}  // namespace

Result<HostList> hosts_for_ranks(std::string_view text, const std::string& origin, const NodeNeeds& needs) {
  auto hosts = parse_host_list(text, origin, needs.slots);
  if (!hosts || needs.slots != 0 || slots_in_all(*hosts) != hosts->size()) return hosts;
  const std::size_t count = hosts->size();
  if (needs.ranks <= std::max(count, keeper_count)) return hosts;
  for (ListedHost& host : *hosts) host.slots = static_cast<unsigned>((needs.ranks - 1) / count + 1);
  const unsigned each = thinned(*hosts, {}).front().slots;
  hosts = parse_host_list(text, origin, each);
  return hosts && !needs.existing.empty() ? within_existing(*hosts, needs) : hosts;
}

HostList thinned(HostList hosts, const NodeNeeds& needs) {
  const std::size_t slots = slots_in_all(hosts);
  if (needs.slots != 0 || slots <= most_default_nodes) return hosts;
  if (!needs.existing.empty()) return within_existing(std::move(hosts), needs);
  for (ListedHost& host : hosts)
    host.slots = std::max(1U, static_cast<unsigned>(host.slots * most_default_nodes / slots));
  return hosts;
}

Result<bool> ranks_share_nodes(const ClusterConfig&) {
  const std::string_view choice = environment_variable("FDSM_NODES");
  if (choice.empty()) return false;
  if (choice == "shared" || choice == "separate") return choice == "shared";
  return fail(fmt::format("FDSM_NODES is \"{}\"; choose shared or separate", printable(choice)));
}

}  // namespace fdsm::launch
