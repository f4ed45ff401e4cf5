#include "cluster/allocation.h"

#include <fmt/format.h>

#include "cluster/moving.h"
#include "cluster/replacement.h"
#include "cluster/shard_loss.h"

namespace fdsm::launch {
namespace {

bool is_on_listed_hosts(const ClusterFolder& folder, const ClusterConfig& config,
                        const std::vector<HostConfig>& listed, const SiteOptions& options) {
  // A host file need not have the hosts that were added later, but an allocation is all there is.
  std::vector<HostConfig> expected = config.hosts;
  if (!options.slurm) {
    expected.resize(nodes_from_lists(folder, config));
    std::erase_if(expected, [](const HostConfig& node) { return node.retired; });
  }
  return !first_missing(listed, config.hosts) && !first_missing(expected, listed);
}

bool is_outdated(const ClusterFolder& folder, const ClusterConfig& config) {
  return load_cluster(folder).map(to_toml) != to_toml(config);
}

/// False if another command is using the folder.
Result<bool> rewrite(const ClusterFolder& folder, const ClusterConfig& config, const ClusterConfig& next,
                     const std::function<Result<>()>& prepare = {}) {
  const auto claim = FolderClaim::announce(folder, config.move);
  FDSM_TRY(claim);
  return *claim ? carry_out_move(folder, config, next, **claim, prepare) : true;
}

/// For a cluster whose data cannot follow it. True if the folder must be looked at again.
Result<bool> replace_hosts(const ClusterFolder& folder, const ClusterConfig& config,
                           const std::vector<HostConfig>& listed, const ClusterKey& key,
                           const SiteOptions& options) {
  const Replacement replacement{folder, options};
  const Replacement::Need need = replacement.need(config, listed);
  if (need == Replacement::Need::none || may_be_running(folder, config, key)) return false;
  if (need == Replacement::Need::new_cluster) {
    const auto claim = FolderClaim::announce(folder, config.move);
    FDSM_TRY(claim);
    if (*claim && !(*claim)->exclude_others()) return false;
    if (*claim) FDSM_TRY(replacement.set_cluster_aside(config));
    return true;
  }
  const auto next = replacement.next(config, listed);
  FDSM_TRY(next);
  return rewrite(folder, config, *next,
                 [&] { return replacement.set_moved_nodes_aside(config, *next, listed); });
}

}  // namespace

const HostConfig* first_missing(const std::vector<HostConfig>& nodes, const std::vector<HostConfig>& from) {
  const auto missing = std::ranges::find_if(nodes, [&](const HostConfig& node) {
    return !node.lost && std::ranges::count(from, node.address, &HostConfig::address) == 0;
  });
  return missing == nodes.end() ? nullptr : &*missing;
}

Result<std::shared_ptr<FolderClaim>> claim_as_described(const ClusterFolder& folder,
                                                        const ClusterConfig& config) {
  auto claim = FolderClaim::announce(folder, config.move);
  if (!claim || !*claim) return claim;
  (*claim)->hold();
  return is_outdated(folder, config) ? nullptr : *claim;
}

Result<std::shared_ptr<FolderClaim>> claim_for_listed_hosts(const ClusterFolder& folder,
                                                            const std::vector<HostConfig>& listed,
                                                            const ClusterKey& key,
                                                            const SiteOptions& options) {
  const auto config = load_cluster(folder);
  FDSM_TRY(config);
  // Ports are no part of a cluster's identity, so hosts with folders of their own need not agree on a move.
  if (const ClusterConfig shifted = with_ports_after(*config, options.base_port());
      options.ports_follow_job() && shifted.hosts != config->hosts && !may_be_running(folder, *config, key)) {
    const auto made = rewrite(folder, *config, shifted);
    FDSM_TRY(made);
    if (*made) return nullptr;
  }
  const auto replaced = replace_hosts(folder, *config, listed, key, options);
  FDSM_TRY(replaced);
  if (*replaced) return nullptr;
  const auto move = is_on_listed_hosts(folder, *config, listed, options)
                        ? std::nullopt
                        : plan_move(folder, *config, listed, key, options.fresh);
  FDSM_TRY(move);
  if (const std::optional<ClusterConfig>& moved = *move) {
    auto claim = FolderClaim::announce(folder, moved->move);
    if (!claim || !*claim) return claim;
    const auto made = carry_out_move(folder, *config, *moved, **claim);
    FDSM_TRY(made);
    if (*made) return claim;
  }
  if (is_outdated(folder, *config)) return nullptr;
  // New hosts wait while the cluster finds out whether it is lost.
  const std::set<std::string> dropped = Replacement{folder, options}.dropped_hosts(*config, listed);
  const bool may_be_lost =
      dropped.size() > keeper_count - quorum || (!dropped.empty() && costs_a_shard(*config, dropped));
  if (const HostConfig* stranger = may_be_lost ? nullptr : first_missing(listed, config->hosts)) {
    return fail(
        fmt::format("{} is not a host of the cluster in {}. `fdsm cluster add` adds it; a cluster moves to "
                    "other hosts by "
                    "itself only when it has stopped and they share its folder, with the nodes' data in it",
                    stranger->address, folder.root.string()));
  }
  return claim_as_described(folder, *config);
}

}  // namespace fdsm::launch
