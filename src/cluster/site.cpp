#include "cluster/site.h"

#include <sys/file.h>

#include <boost/algorithm/string/replace.hpp>
#include <climits>
#include <map>

#include <fmt/ranges.h>
#include "cluster/allocation.h"
#include "cluster/founding.h"
#include "cluster/host_changes.h"
#include "cluster/host_list.h"
#include "cluster/identity.h"
#include "cluster/moving.h"
#include "cluster/node_count.h"
#include "cluster/replacement.h"
#include "cluster/succession.h"
#include "cluster/this_host.h"
#include "config/disks.h"
#include "job/rehearsal.h"
#include "launch/slurm/slurm.h"
#include "launch/slurm/slurm_control.h"
#include "launch/story.h"
#include "storage/store.h"
#include "system/environment.h"
#include "system/files.h"
#include "system/parallel.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::uint16_t usual_base_port = 7400;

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
    if (setting.starts_with("hold=") && config.tuning.hold > config.lease / 10)
      return fail(fmt::format(
          "--tune hold may be {} at most, a tenth of the lease, since all others wait that long for the page",
          format_duration(config.lease / 10)));
  }
  return config;
}

bool any_running(const Site& site) {
  return std::ranges::any_of(site.nodes, [&](NodeId node) { return running_pid(site.folder, node) != 0; });
}

bool whole_cluster(const Site& site) {
  return nodes_beside(site.config, site.nodes.front()).size() == site.config.hosts.size();
}

/// Takes over the settings that may change, and refuses options that contradict the others. True if any has.
Result<bool> reconcile(Site& site, const SiteOptions& options) {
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
  if (to_toml(*wanted) == to_toml(found)) return false;
  if (any_running(site)) {
    return fail(fmt::format("--lease, --memory and --tune cannot change while the cluster in {} is up",
                            site.folder.root.string()));
  }
  // Nodes that count different leases would break the promises, and other hosts may be running.
  if (wanted->lease != found.lease && !whole_cluster(site)) {
    return contradiction("a lease of " + format_duration(found.lease), format_duration(wanted->lease));
  }
  site.config = *wanted;
  return true;
}

bool is_unused(const Site& site) {
  return !any_running(site) && std::ranges::all_of(site.nodes, [&](NodeId node) {
    return storage::is_unused(site.folder.data(node));
  });
}

bool awaits_first_start(const Site& site) {
  return std::ranges::all_of(site.nodes, [&](NodeId node) {
    return storage::awaits_first_start(site.folder.data(node), store_identity(site.config, node));
  });
}

bool gives_up_block(const Site& site, const SiteOptions& options) {
  return options.fresh && site.config.durability == Durability::memory && !any_running(site);
}

bool has_nothing_to_lose(const Site& site, const SiteOptions& options) {
  return gives_up_block(site, options) || is_unused(site);
}

/// For a site with nothing to lose. Hosts that share the folder race to write the same text.
Result<> take_id(Site& site, std::uint64_t id) {
  for (const NodeId node : site.nodes) storage::discard(site.folder.data(node));
  site.config.id = id;
  if (read_file(site.folder.description()).value_or("") == to_toml(site.config)) return {};
  const auto turn = lock_description(site.folder);
  FDSM_TRY(turn);
  const auto now = load_cluster(site.folder);
  if (now && to_toml(*now) == to_toml(site.config)) return {};
  if (now && now->hosts != site.described_hosts && now->hosts != site.config.hosts) {
    return fail(fmt::format("the host list in {} has changed meanwhile; give the command again",
                            site.folder.description().string()));
  }
  site.described_hosts = site.config.hosts;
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
  return {};
}

/// Tells a folder that is being formatted from one whose disks are all lost, or not mounted.
fs::path formatting_mark(const ClusterFolder& folder) { return folder.root / "formatting"; }

Result<> remove_formatting_mark(const ClusterFolder& folder) {
  const fs::path mark = formatting_mark(folder);
  if ((::unlink(mark.c_str()) != 0 && errno != ENOENT) || !sync_name(mark))
    return fail_errno("cannot remove " + mark.string());
  return {};
}

Result<> begin_formatting(Site& site, std::uint64_t id) {
  FDSM_TRY(write_private_file(formatting_mark(site.folder), ""));
  return take_id(site, id);
}

Result<> format_whole_cluster(Site& site) {
  FDSM_TRY(format_nodes(site));
  site.just_formatted = true;
  return remove_formatting_mark(site.folder);
}

/// Commands that are given at once take turns.
Fd lock_folder(const ClusterFolder& folder) {
  Fd held{::open((folder.root / "formatting.lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
  ::flock(held.get(), LOCK_EX);
  return held;
}

Result<> find_own_nodes(Site& site, const SiteOptions& options) {
  const auto own = this_host(site.config, site.folder, options.host, options.suffix);
  FDSM_TRY(own);
  site.nodes.clear();
  for (const NodeId node : nodes_beside(site.config, *own)) {
    if (!site.config.hosts[raw(node)].lost) site.nodes.push_back(node);
  }
  if (!site.nodes.empty()) return {};
  return fail(
      fmt::format("{} was declared lost, so it must not come back; `fdsm cluster add` can give it new nodes",
                  site.config.hosts[raw(*own)].address));
}

Result<> found_on_this_machine(Site& site, const SiteOptions& options) {
  auto config = with_options({.size = options.usual_size}, options);
  FDSM_TRY(config);
  auto hosts =
      loopback_hosts(options.nodes != 0 ? options.nodes : std::min(options.least_nodes, most_default_nodes));
  FDSM_TRY(hosts);
  config->hosts = std::move(*hosts);
  Fd turn;
  config = create_cluster(site.folder, *config, [&] {
    turn = lock_folder(site.folder);
    return site.folder.holds_cluster() ? Result<>{} : write_private_file(formatting_mark(site.folder), "");
  });
  FDSM_TRY(config);
  site.config = std::move(*config);
  site.nodes = nodes_beside(site.config, NodeId{});
  return format_whole_cluster(site);
}

Result<> reopen(Site& site, const SiteOptions& options) {
  const auto read = [&]() -> Result<bool> {
    auto config = load_cluster(site.folder);
    FDSM_TRY(config);
    site.config = std::move(*config);
    site.described_hosts = site.config.hosts;
    FDSM_TRY(find_own_nodes(site, options));
    return reconcile(site, options);
  };
  auto changed = read();
  FDSM_TRY(changed);
  if (!*changed) return {};
  const auto turn = lock_description(site.folder);
  FDSM_TRY(turn);
  FDSM_TRY(changed = read());
  return *changed ? save_cluster(site.folder, site.config) : Result<>{};
}

/// With --fresh, or after a formatting that was cut short.
Result<> format_again_if_due(Site& site, const SiteOptions& options) {
  if (!options.fresh && !fs::exists(formatting_mark(site.folder))) return {};
  const Fd turn = lock_folder(site.folder);
  const bool cut_short = fs::exists(formatting_mark(site.folder));
  if (!has_nothing_to_lose(site, options))
    return cut_short ? remove_formatting_mark(site.folder) : Result<>{};
  if (!cut_short && awaits_first_start(site)) {
    site.just_formatted = true;
    return {};
  }
  if (!cut_short && !options.fresh) return {};
  // The founders are a new block's first keepers, so those that were lost come back to hand it over.
  for (HostConfig& founder : std::span{site.config.hosts}.first(site.config.founders))
    founder.retired = std::exchange(founder.lost, false) || founder.retired;
  FDSM_TRY(find_own_nodes(site, options));
  FDSM_TRY(begin_formatting(site, redrawn(site.config.id)));
  return format_whole_cluster(site);
}

Result<fs::path> default_key_file() {
  // Notes lie beside the key, and those of a rehearsal must not outlast it.
  if (const auto run = job::Rehearsal::current()) return run->own() / "key";
  // A relative path would put the secret in the working folder. The XDG specification has it ignored.
  fs::path settings = environment_variable("XDG_CONFIG_HOME");
  if (!settings.is_absolute()) settings = fs::path{environment_variable("HOME")} / ".config";
  if (!settings.is_absolute())
    return fail("$HOME is not set to a full path, so name the cluster key with --key");
  const fs::path folder = settings / "fdsm";
  FDSM_TRY(make_private_folder(folder));
  return folder / "key";
}

bool suits_notes(const fs::path& folder) {
  // The key's folder may be yet to be made.
  return backing_of(folder).kind == Backing::Kind::network &&
         (::access(folder.c_str(), W_OK) == 0 || errno == ENOENT);
}

/// Copies the key into the folder, unless it has one.
Result<ClusterKey> install_key(const ClusterFolder& folder, const SiteOptions& options) {
  if (options.key.empty() && fs::exists(folder.key())) return load_key(folder.key());
  const Result<fs::path> source = key_source(options);
  FDSM_TRY(source);
  FDSM_TRY(ensure_key(*source));
  const auto key = load_key(*source, KeyUse::adopt);
  FDSM_TRY(key);
  FDSM_TRY(make_private_folder(folder.root));
  FDSM_TRY(write_private_file(folder.key(), fmt::format("{:02x}\n", fmt::join(*key, "")), IfExists::keep));
  auto installed = load_key(folder.key());
  if (installed && !options.key.empty() && *installed != *key) {
    return fail(fmt::format("{} is not the key of the cluster in {}", options.key, folder.root.string()));
  }
  return installed;
}

std::uint64_t plan_in_any_job(const ClusterConfig& config, const ClusterKey& key,
                              const SiteOptions& options) {
  return plan_of(options.ports_follow_job() ? with_ports_after(config, usual_base_port) : config, key);
}

/// If the block is given up and every host that is left is listed, they all become founders: a host that
/// started its nodes at once would pass for the old cluster. Nothing is written until all have reported.
Result<> plan_anew(Site& site, const std::vector<HostConfig>& listed, const SiteOptions& options,
                   const ClusterKey& key) {
  ClusterConfig anew = site.config;
  anew.found();
  const bool as_new = anew.edition() == site.config.founders && anew.grouped == site.config.grouped;
  if (!gives_up_block(site, options) || as_new) return {};
  std::erase_if(anew.hosts, [&](const HostConfig& node) {
    return node.lost || (node.retired && first_missing({node}, listed));
  });
  if (first_missing(anew.hosts, listed)) return {};
  for (HostConfig& node : anew.hosts) node.retired = false;
  const auto seen = running_cluster(site, key);
  FDSM_TRY(seen);
  if (seen->cluster) return {};
  anew.found();
  anew.id = plan_in_any_job(anew, key, options);
  site.config = std::move(anew);
  return find_own_nodes(site, options);
}

Result<bool> may_found(const Site& site, const SiteOptions& options, const ClusterKey& key) {
  if (raw(site.nodes.back()) >= site.config.founders) return false;
  const bool formatted = site.folder.holds_cluster() && !fs::exists(formatting_mark(site.folder));
  if (formatted && !options.fresh) return false;
  if (site.config.edition() == site.config.founders) return has_nothing_to_lose(site, options);
  // Once the host list has changed, blank founders prove nothing: other hosts may keep every page.
  if (!gives_up_block(site, options)) return false;
  return running_cluster(site, key).map([](const Sighting& seen) { return !seen.cluster; });
}

/// What a blank host would have worked out before keepers were grouped.
std::optional<ClusterConfig> ungrouped(const Site& site, const SiteOptions& options, const ClusterKey& key) {
  if (!site.config.grouped || site.folder.holds_cluster()) return std::nullopt;
  Site older = site;
  older.config.grouped = false;
  older.config.id = plan_in_any_job(older.config, key, options);
  const auto running = running_cluster(older, key).value_or(Sighting{}).cluster;
  if (!running) return std::nullopt;
  older.config.id = *running;
  return older.config;
}

/// A cluster that has had other hosts, or is old, is not the one that a blank host works out from its
/// command.
std::optional<Site> as_member_of(const std::optional<ClusterConfig>& config, const Site& site,
                                 const SiteOptions& options, const ClusterKey& key) {
  if (!config || config->id == site.config.id) return std::nullopt;
  Site invited = site;
  invited.config = *config;
  if (!find_own_nodes(invited, options) ||
      running_cluster(invited, key).value_or(Sighting{}).cluster != config->id)
    return std::nullopt;
  return invited;
}

Result<> found_among_hosts(Site& site, const SiteOptions& options, const ClusterKey& key) {
  std::optional<Site> invited;
  const Invitation invitation = [&] {
    if (!invited) invited = as_member_of(Replacement{site.folder, options}.invitation(), site, options, key);
    return invited ? std::optional{invited->config.id} : std::nullopt;
  };
  while (true) {
    const bool formatted = awaits_first_start(site);
    const auto verdict = report_unused(site, formatted, key, options, invitation);
    if ((!verdict || verdict->kind == Verdict::Kind::join) && !invitation())
      invited = as_member_of(ungrouped(site, options, key), site, options, key);
    if (invited) {
      site = *invited;
      say("this host is blank; it joins the cluster that the others run, and catches up");
      return take_id(site, site.config.id).and_then([&] { return remove_formatting_mark(site.folder); });
    }
    FDSM_TRY(verdict);
    const bool known = verdict->cluster == site.config.id;
    if (verdict->kind != Verdict::Kind::format) {
      if (!known) FDSM_TRY(take_id(site, verdict->cluster));
      site.just_formatted = formatted && known;
      return remove_formatting_mark(site.folder);
    }
    FDSM_TRY(begin_formatting(site, verdict->cluster));
    FDSM_TRY(format_nodes(site));
  }
}

Result<HostList> hosts_in(const SiteOptions& options, const ClusterFolder& folder) {
  NodeNeeds needs{options.slots, options.least_nodes, options.suffix};
  if (const auto config = load_cluster(folder)) needs.existing = config->hosts;
  const auto parse = [&](const auto& text) { return hosts_for_ranks(text, options.host_file, needs); };
  const auto list = options.slurm
                        ? slurm::hosts(needs.slots, needs.ranks != 0 ? needs.ranks : job::most_nodes)
                        : read_file(options.host_file).and_then(parse);
  return list.map([&](const HostList& hosts) { return thinned(hosts, needs); });
}

Result<> open_among_hosts(Site& site, const SiteOptions& options,
                          const std::function<Result<>(const Site&)>& check_blank) {
  auto list = hosts_in(options, site.folder);
  FDSM_TRY(list);
  if (options.slurm) FDSM_TRY(slurm::add_domains(*list));
  const auto listed = nodes_for(*list, options.suffix, options.base_port());
  FDSM_TRY(listed);
  const auto key = install_key(site.folder, options);
  FDSM_TRY(key);

  while (!site.claim && site.folder.holds_cluster()) {
    const auto claim = claim_for_listed_hosts(site.folder, *listed, *key, options);
    FDSM_TRY(claim);
    site.claim = *claim;
  }
  const bool described = site.claim != nullptr;
  if (described) {
    FDSM_TRY(reopen(site, options));
    FDSM_TRY(plan_anew(site, *listed, options, *key));
    site.unlisted = Replacement{site.folder, options}.dropped_hosts(site.config, *listed);
  } else {
    const auto config = with_options({.size = options.usual_size, .hosts = *listed}, options);
    FDSM_TRY(config);
    site.config = *config;
    site.config.found();
    site.config.id = plan_in_any_job(site.config, *key, options);
    FDSM_TRY(validate(site.config));
    FDSM_TRY(find_own_nodes(site, options));
    if (check_blank && !Replacement{site.folder, options}.expects_invitation(*listed))
      FDSM_TRY(check_blank(site));
  }

  const auto founds = may_found(site, options, *key);
  FDSM_TRY(founds);
  if (*founds) return found_among_hosts(site, options, *key);
  return described ? check_not_left_over(site.folder, site.config, site.host(), *key)
                   : undescribed_data(site);
}

}  // namespace

bool SiteOptions::ports_follow_job() const { return port == 0 && slurm && slurm::base_port() != 0; }

std::uint16_t SiteOptions::base_port() const {
  return ports_follow_job() ? slurm::base_port() : port != 0 ? port : usual_base_port;
}

bool SiteOptions::acts_for_host() const { return !many_hosts() || !host.empty() || slurm::act_for_host(); }

NodeId Site::host() const { return nodes_beside(config, nodes.front()).front(); }

std::uint32_t Site::position() const {
  const std::vector<NodeId> hosts = working_hosts(config);
  return static_cast<std::uint32_t>(std::ranges::lower_bound(hosts, host()) - hosts.begin());
}

std::string Site::path_on_any_host() const {
  std::array<char, HOST_NAME_MAX + 1> buffer{};
  ::gethostname(buffer.data(), HOST_NAME_MAX);
  const std::string name = buffer.data();
  std::string path = folder.root;
  for (const std::string& own : {name, address(), name.substr(0, name.find('.'))})
    boost::replace_all(path, own, "*");
  return path;
}

Result<fs::path> key_source(const SiteOptions& options) {
  return options.key.empty() ? default_key_file() : fs::path{options.key};
}

fs::path notes_folder(const SiteOptions& options) {
  const auto key = key_source(options);
  if (!key) return {};
  std::error_code unknown;
  const fs::path beside_key = fs::absolute(*key).parent_path(), here = fs::current_path(unknown);
  return !unknown && !suits_notes(beside_key) && suits_notes(here) ? here : beside_key;
}

Result<Site> open_site(const SiteOptions& options, const std::function<Result<>(const Site&)>& check_blank) {
  if (options.dir.empty()) return fail("--dir needs the name of a folder");
  Site site{.folder = {plain_path(options.dir)}, .interface = options.interface};
  if (options.many_hosts()) {
    FDSM_TRY(open_among_hosts(site, options, check_blank));
    Replacement{site.folder, options}.invite(site.config);
  } else if (!site.folder.holds_cluster() && (options.nodes != 0 || options.least_nodes != 0)) {
    FDSM_TRY(found_on_this_machine(site, options));
  } else {
    FDSM_TRY(reopen(site, options));
    const bool others_see_it =
        !whole_cluster(site) || backing_of(site.folder.root).kind == Backing::Kind::network;
    while (options.starts_nodes && others_see_it && !site.claim) {
      const auto claim = claim_as_described(site.folder, site.config);
      FDSM_TRY(claim);
      site.claim = *claim;
      if (!site.claim) FDSM_TRY(reopen(site, options));
    }
    if (whole_cluster(site)) FDSM_TRY(format_again_if_due(site, options));
    if (fs::exists(formatting_mark(site.folder)) && !whole_cluster(site))
      return fail(site.folder.root.string() +
                  " is not fully formatted; give the command that began it on every host");
  }
  if (site.config.move == 0) return site;
  site.notes = options.slurm ? notes_folder(options) : notes_pointed_to(site.folder);
  point_to_notes(site.folder, site.config, site.notes);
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

std::string address_of(const ClusterConfig& config, NodeId host) {
  return raw(host) < config.hosts.size() ? config.hosts[raw(host)].address : config.name(host);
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
