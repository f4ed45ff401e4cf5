#include "cluster/shard_loss.h"

#include "cluster/site.h"
#include "core/layout.h"
#include "keeping/groups.h"

namespace fdsm::launch {

bool costs_a_shard(const ClusterConfig& config, const std::set<std::string>& gone) {
  const std::vector<Host> hosts = config.core_hosts();
  const Groups groups{std::span{hosts}.first(config.founders), config.grouped};
  const Layout layout{config.size / page_size, config.founders};
  for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
    const auto left = std::ranges::count_if(
        groups.home(ShardId{shard}, no_writer, hosts),
        [&](NodeId keeper) { return !gone.contains(config.hosts[raw(keeper)].address); });
    if (std::cmp_less(left, quorum)) return true;
  }
  return false;
}

bool leaves_no_quorum(const ClusterConfig& config, const std::set<std::string>& gone) {
  const auto is_left = [&](const HostConfig& node) { return !node.lost && !gone.contains(node.address); };
  return std::cmp_less(std::ranges::count_if(config.hosts, is_left), quorum);
}

bool are_most_hosts(const ClusterConfig& config, const std::set<std::string>& gone) {
  return 2 * gone.size() > working_hosts(config).size();
}

}  // namespace fdsm::launch
