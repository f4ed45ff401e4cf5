#include "launch/site.h"

#include <map>

#include "launch/founding.h"
#include "launch/host_list.h"
#include "launch/identity.h"
#include "launch/moving.h"
#include "launch/slurm.h"
#include "launch/story.h"
#include "launch/this_host.h"
#include "storage/store.h"
#include "system/files.h"
#include "system/parallel.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

Result<ClusterConfig> with_options(ClusterConfig config, const SiteOptions& options) {
  if (options.size != 0) config.size = (options.size + page_size - 1) / page_size * page_size;
  if (options.lease != Duration{}) config.lease = options.lease;
  if (options.memory != 0) config.memory_limit = options.memory;
  if (!options.durability.empty()) {
    const auto durability = parse_durability(options.durability);
    FDSM_TRY(durability);
    config.durability = *durability;
  }
  for (const std::string_view setting : options.tuning) {
    const std::size_t equals = setting.find('=');
    if (equals == std::string::npos) return fail(fmt::format("--tune takes NAME=VALUE, not \"{}\"", setting));
    FDSM_TRY(set_tuning(config.tuning, setting.substr(0, equals), setting.substr(equals + 1)));
  }
  return config;
}

bool any_running(const Site& site) {
  return std::ranges::any_of(site.nodes, [&](NodeId node) { return running_pid(site.folder, node) != 0; });
}

bool whole_cluster(const Site& site) {
  return nodes_beside(site.config, site.nodes.front()).size() == site.config.hosts.size();
}

/// Takes over the settings that may change, and refuses options that contradict the others.
Result<> reconcile(Site& site, const SiteOptions& options) {
  const ClusterConfig& found = site.config;
  const auto wanted = with_options(found, options);
  FDSM_TRY(wanted);
  const auto contradiction = [&](const std::string& fact, const std::string& option) {
    return fail(fmt::format("the cluster in {} has {}, not {}; leave that option out, or use another folder",
                            site.folder.root.string(), fact, option));
  };
  if (options.nodes != 0 && options.nodes != found.hosts.size() && options.nodes != found.founders) {
    return contradiction(counted(found.hosts.size(), "node"), std::to_string(options.nodes));
  }
  if (wanted->size != found.size) {
    return contradiction("a size of " + format_size(found.size), format_size(wanted->size));
  }
  if (wanted->durability != found.durability) {
    return contradiction(fmt::format("durability {}", name_of(found.durability)), options.durability);
  }
  if (to_toml(*wanted) == to_toml(found)) return {};
  if (any_running(site)) {
    return fail(fmt::format("--lease, --memory and --tune cannot change while the cluster in {} is up",
                            site.folder.root.string()));
  }
  // Nodes that count different leases would break the promises, and other hosts may be running.
  if (wanted->lease != found.lease && !whole_cluster(site)) {
    return contradiction("a lease of " + format_duration(found.lease), format_duration(wanted->lease));
  }
  site.config = *wanted;
  return save_cluster(site.folder, site.config);
}

bool has_nothing_to_lose(const Site& site, const SiteOptions& options) {
  if (any_running(site)) return false;
  return (options.fresh && site.config.durability == Durability::memory) ||
         std::ranges::all_of(site.nodes,
                             [&](NodeId node) { return storage::is_blank(site.folder.data(node)); });
}

/// For a site with nothing to lose. Hosts that share the folder race to write the same text.
Result<> take_id(Site& site, std::uint64_t id) {
  if (site.config.durability == Durability::memory) {
    std::error_code ignored;  // What cannot be removed is refused later, as another cluster's.
    for (const NodeId node : site.nodes) fs::remove_all(site.folder.data(node), ignored);
  }
  site.config.id = id;
  return save_cluster(site.folder, site.config);
}

Result<> undescribed_data(const Site& site) {
  return fail(
      fmt::format("{} holds data but no cluster.toml; copy that from another host of the same cluster",
                  site.folder.root.string()));
}

Result<> format_nodes(Site& site) {
  std::vector<Result<>> results(site.nodes.size());
  in_parallel(site.nodes.size(),
              [&](std::size_t i) { results[i] = format_node(site.folder, site.config, site.nodes[i]); });
  for (const Result<>& result : results) FDSM_TRY(result);
  site.just_formatted = true;
  return {};
}

Result<> find_own_nodes(Site& site, const SiteOptions& options) {
  const auto own = this_host(site.config, site.folder, options.host, options.suffix);
  FDSM_TRY(own);
  for (const NodeId node : nodes_beside(site.config, *own)) {
    if (!site.config.hosts[raw(node)].lost) site.nodes.push_back(node);
  }
  if (!site.nodes.empty()) return {};
  return fail(
      fmt::format("{} was declared lost, so it must not come back; `fdsm cluster add` can give it new nodes",
                  site.config.hosts[raw(*own)].address));
}

Result<> found_on_this_machine(Site& site, const SiteOptions& options) {
  auto config = with_options({}, options);
  FDSM_TRY(config);
  auto hosts = loopback_hosts(options.nodes != 0 ? options.nodes : options.least_nodes);
  FDSM_TRY(hosts);
  config->hosts = std::move(*hosts);
  config = create_cluster(site.folder, *config);
  FDSM_TRY(config);
  site.config = std::move(*config);
  site.nodes = nodes_beside(site.config, NodeId{});
  return format_nodes(site);
}

Result<> reopen(Site& site, const SiteOptions& options) {
  auto config = load_cluster(site.folder);
  FDSM_TRY(config);
  site.config = std::move(*config);
  FDSM_TRY(find_own_nodes(site, options));
  return reconcile(site, options);
}

Result<fs::path> default_key_file() {
  const char* settings = std::getenv("XDG_CONFIG_HOME");
  const char* home = std::getenv("HOME");
  if (settings == nullptr && home == nullptr)
    return fail("$HOME is not set, so name the cluster key with --key");
  const fs::path folder = (settings != nullptr ? fs::path{settings} : fs::path{home} / ".config") / "fdsm";
  FDSM_TRY(make_private_folder(folder));
  return folder / "key";
}

/// Copies the key into the folder, unless it has one.
Result<ClusterKey> install_key(const ClusterFolder& folder, const SiteOptions& options) {
  if (options.key.empty() && fs::exists(folder.key())) return load_key(folder.key());
  const Result<fs::path> source = options.key.empty() ? default_key_file() : fs::path{options.key};
  FDSM_TRY(source);
  FDSM_TRY(ensure_key(*source));
  const auto key = load_key(*source);
  FDSM_TRY(key);
  FDSM_TRY(make_private_folder(folder.root));
  FDSM_TRY(write_private_file(folder.key(), fmt::format("{:02x}\n", fmt::join(*key, "")), IfExists::keep));
  auto installed = load_key(folder.key());
  if (installed && !options.key.empty() && *installed != *key) {
    return fail(fmt::format("{} is not the key of the cluster in {}", options.key, folder.root.string()));
  }
  return installed;
}

const HostConfig* first_missing(const std::vector<HostConfig>& nodes, const std::vector<HostConfig>& from) {
  const auto missing = std::ranges::find_if(nodes, [&](const HostConfig& node) {
    return !node.lost && std::ranges::count(from, node.address, &HostConfig::address) == 0;
  });
  return missing == nodes.end() ? nullptr : &*missing;
}

Result<> settle_on_listed_hosts(const ClusterFolder& folder, const std::vector<HostConfig>& listed,
                                const ClusterKey& key, bool slurm) {
  auto config = load_cluster(folder);
  FDSM_TRY(config);
  // A host file need not have the hosts that were added later, but an allocation is all there is.
  if (!first_missing(listed, config->hosts) && !(slurm && first_missing(config->hosts, listed))) return {};
  FDSM_TRY(move_if_stopped(folder, *config, listed, key));
  FDSM_TRY(config = load_cluster(folder));
  const HostConfig* stranger = first_missing(listed, config->hosts);
  if (stranger == nullptr) return {};
  return fail(fmt::format(
      "{} is not a host of the cluster in {}. `fdsm cluster add` adds it; a cluster moves to other hosts by "
      "itself only when it has stopped and they share its folder",
      stranger->address, folder.root.string()));
}

Result<> open_among_hosts(Site& site, const SiteOptions& options) {
  const auto list = options.slurm ? slurm::hosts(options.slots, options.least_nodes != 0 ? options.least_nodes
                                                                                         : job::most_nodes)
                                  : read_host_file(options.host_file, options.slots);
  FDSM_TRY(list);
  const auto listed = nodes_for(*list, options.suffix, options.port);
  FDSM_TRY(listed);
  const auto key = install_key(site.folder, options);
  FDSM_TRY(key);

  const bool described = site.folder.holds_cluster();
  if (described) {
    FDSM_TRY(settle_on_listed_hosts(site.folder, *listed, *key, options.slurm));
    FDSM_TRY(reopen(site, options));
  } else {
    const auto config = with_options({.founders = listed->size(), .hosts = *listed}, options);
    FDSM_TRY(config);
    site.config = *config;
    site.config.id = plan_of(site.config, *key);
    FDSM_TRY(validate(site.config));
    FDSM_TRY(find_own_nodes(site, options));
  }

  if (raw(site.nodes.back()) >= site.config.founders || !has_nothing_to_lose(site, options)) {
    return described ? check_not_left_over(site.folder, site.config, site.host(), *key)
                     : undescribed_data(site);
  }
  const auto verdict = report_blank(site.config, site.host(), *key, options.patience);
  FDSM_TRY(verdict);
  if (verdict->cluster != site.config.id) FDSM_TRY(take_id(site, verdict->cluster));
  return verdict->all_blank ? format_nodes(site) : Result<>{};
}

}  // namespace

bool SiteOptions::acts_for_host() const { return !many_hosts() || !host.empty() || slurm::act_for_host(); }

NodeId Site::host() const { return nodes_beside(config, nodes.front()).front(); }

Result<Site> open_site(const SiteOptions& options) {
  if (options.dir.empty()) return fail("--dir needs the name of a folder");
  Site site{.folder = {fs::absolute(options.dir).lexically_normal()}, .interface = options.interface};
  if (options.many_hosts()) {
    FDSM_TRY(open_among_hosts(site, options));
  } else if (!site.folder.holds_cluster() && (options.nodes != 0 || options.least_nodes != 0)) {
    FDSM_TRY(found_on_this_machine(site, options));
  } else {
    FDSM_TRY(reopen(site, options));
    if (options.fresh && whole_cluster(site) && has_nothing_to_lose(site, options)) {
      FDSM_TRY(take_id(site, redrawn(site.config.id)));
      FDSM_TRY(format_nodes(site));
    }
  }
  return site;
}

Result<> check_block_survives(const Site& site) {
  if (site.config.durability == Durability::disk || site.just_formatted || !whole_cluster(site) ||
      any_running(site)) {
    return {};
  }
  return fail(fmt::format(
      "the cluster in {} kept its block in memory, and all its nodes have stopped, so the block is gone; "
      "--fresh starts an empty one",
      site.folder.root.string()));
}

std::vector<NodeId> nodes_beside(const ClusterConfig& config, NodeId node) {
  std::vector<NodeId> nodes;
  for (std::size_t i = 0; i < config.hosts.size(); ++i) {
    if (config.hosts[i].address == config.hosts[raw(node)].address) nodes.push_back(static_cast<NodeId>(i));
  }
  return nodes;
}

std::vector<NodeId> working_hosts(const ClusterConfig& config) {
  std::map<std::string_view, NodeId> first_nodes;
  std::vector<NodeId> hosts;
  for (std::size_t i = 0; i < config.hosts.size(); ++i) {
    const NodeId first =
        first_nodes.try_emplace(config.hosts[i].address, static_cast<NodeId>(i)).first->second;
    if (takes_ranks(config.hosts[i])) hosts.push_back(first);
  }
  std::ranges::sort(hosts);
  hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
  return hosts;
}

bool takes_ranks(const HostConfig& host) { return !host.retired && !host.lost; }

}  // namespace fdsm::launch
