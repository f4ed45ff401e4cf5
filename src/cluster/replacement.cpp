#include "cluster/replacement.h"

#include <set>
#include <sstream>

#include <fmt/ranges.h>
#include "cluster/allocation.h"
#include "cluster/last_run.h"
#include "cluster/moving.h"
#include "cluster/shard_loss.h"
#include "cluster/this_host.h"
#include "config/disks.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

std::set<std::string> unlisted_hosts(const ClusterConfig& config, const std::vector<HostConfig>& listed) {
  std::set<std::string> hosts;
  for (const HostConfig& node : config.hosts) {
    if (takes_ranks(node) && first_missing({node}, listed) != nullptr) hosts.insert(node.address);
  }
  return hosts;
}

/// Those, and the nodes whose hosts are not listed.
Origins with_unlisted(Origins nodes, const ClusterConfig& config, const std::vector<HostConfig>& listed) {
  const std::set<std::string> gone = unlisted_hosts(config, listed);
  for (std::size_t node = 0; node < config.hosts.size(); ++node) {
    const HostConfig& one = config.hosts[node];
    if (takes_ranks(one) && gone.contains(one.address)) nodes.emplace(static_cast<NodeId>(node), one.address);
  }
  return nodes;
}

/// Those, and the nodes that are on other hosts in `next`.
Origins with_moved(Origins nodes, const ClusterConfig& config, const ClusterConfig& next) {
  for (std::size_t node = 0; node < config.hosts.size(); ++node) {
    const HostConfig& one = config.hosts[node];
    if (takes_ranks(one) && one.address != next.hosts[node].address)
      nodes.emplace(static_cast<NodeId>(node), one.address);
  }
  return nodes;
}

/// Every shard has three keepers without those nodes, wherever its seats have moved.
bool can_spare(const ClusterConfig& config, const Origins& nodes) {
  std::set<std::string> hosts;
  for (const auto& [node, origin] : nodes) hosts.insert(origin);
  return (working_hosts(config).size() >= keeper_count ? hosts.size() : nodes.size()) <=
         keeper_count - quorum;
}

bool keeps_quorum(const ClusterConfig& config, const std::vector<HostConfig>& listed,
                  const Origins& behind = {}) {
  const Origins lacking = with_unlisted(behind, config, listed);
  return lacking.size() == behind.size() || can_spare(config, lacking);
}

/// With those nodes back on their origins, where these are listed.
ClusterConfig taken_back(ClusterConfig config, const Origins& held, std::vector<HostConfig> listed) {
  for (const auto& [node, origin] : held) {
    const auto host = std::ranges::find(listed, origin, &HostConfig::address);
    if (host == listed.end() || raw(node) >= config.hosts.size()) continue;
    HostConfig& one = config.hosts[raw(node)];
    if (one.lost || one.address == origin) continue;
    one.port = host->port;
    for (const HostConfig& other : config.hosts) {
      if (other.address == origin) one.port = std::max(one.port, static_cast<std::uint16_t>(other.port + 1));
    }
    one.address = origin;
  }
  return config;
}

fs::path held_folder(const ClusterFolder& folder, NodeId node) {
  return folder.root / ("held-" + folder.node(node).filename().string());
}

bool is_there(const fs::path& path) {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(path, ignored));
}

std::vector<NodeId> hosts_with_data(const ClusterFolder& folder, const ClusterConfig& config) {
  std::vector<NodeId> hosts = working_hosts(config);
  std::erase_if(hosts, [&](NodeId host) { return ::access(folder.node(host).c_str(), F_OK) != 0; });
  return hosts;
}

/// This host has data and seems to be gone, so the list calls the hosts by other names.
bool is_among(const std::set<std::string>& gone, const ClusterFolder& folder, const ClusterConfig& config) {
  return std::ranges::any_of(hosts_with_data(folder, config),
                             [&](NodeId host) { return gone.contains(address_of(config, host)); });
}

std::string mark_of_step() { return std::to_string(digest_of({slurm::step()})); }

}  // namespace

Replacement::Replacement(const ClusterFolder& folder, const SiteOptions& options)
    : folder_(folder), options_(options), notes_(options.slurm ? notes_folder(options) : fs::path{}) {}

Replacement::Need Replacement::need(const ClusterConfig& config,
                                    const std::vector<HostConfig>& listed) const {
  if (const auto dropped = dropped_hosts(config, listed); !dropped.empty())
    return leaves_no_quorum(config, dropped) ? Need::new_cluster : Need::none;
  const std::set<std::string> gone = unlisted_hosts(config, listed);
  const bool has_copy = may_start_over(config, listed);
  if (!applies_to(config)) return Need::none;
  if (has_copy && is_left_over(config)) return Need::new_cluster;
  if (read_own_file(next_note(config))) return Need::next_hosts;
  if (!keeps_quorum(config, listed)) {
    if (!has_copy) return Need::none;
    // If new hosts take the places of all that are gone, the cluster itself finds out what it has lost.
    const bool will_tell = !are_most_hosts(config, gone) && first_missing(listed, config.hosts) != nullptr;
    if (!will_tell && costs_a_shard(config, gone)) return Need::new_cluster;
    return Need::next_hosts;
  }
  const bool shrinks = !gone.empty() && !is_among(gone, folder_, config);
  return shrinks || first_missing(listed, config.hosts) != nullptr ? Need::next_hosts : Need::none;
}

std::set<std::string> Replacement::dropped_hosts(const ClusterConfig& config,
                                                 const std::vector<HostConfig>& listed) const {
  if (options_.slurm || !options_.may_start_over || !is_on_own_disks(config) ||
      is_among(unlisted_hosts(config, listed), folder_, config))
    return {};
  // A host file need not have the hosts that were added later.
  ClusterConfig expected = config;
  expected.hosts.resize(nodes_from_lists(folder_, config));
  return unlisted_hosts(expected, listed);
}

bool Replacement::may_start_over(const ClusterConfig& config, const std::vector<HostConfig>& listed) const {
  return options_.may_start_over && !is_among(unlisted_hosts(config, listed), folder_, config);
}

Result<> Replacement::decide(const ClusterConfig& config, const std::vector<HostConfig>& listed) const {
  const fs::path note = next_note(config);
  const Succession last{notes_, config};
  const Origins behind = last.behind();
  Origins held = last.held();
  if (read_own_file(note)) return {};
  const bool has_quorum = keeps_quorum(config, listed, behind);
  if (!has_quorum && !may_start_over(config, listed)) {
    const Origins lacking = with_unlisted(behind, config, listed);
    std::set<std::string> needed;
    for (const auto& [node, address] : lacking) {
      if (!behind.contains(node)) needed.insert(address);
    }
    return fail(fmt::format(
        "the last allocation ended before its new hosts were seen to catch up, so the cluster in {} may lack "
        "pages without {}. Nothing was changed; ask for those hosts too. If `fdsm status` has said healthy "
        "since, "
        "remove {}",
        folder_.root.string(), fmt::join(needed, ","), last.note().string()));
  }
  const ClusterConfig back = has_quorum ? taken_back(config, held, listed) : config;
  ClusterConfig next = moved_to(back, listed, /*data_follows=*/false);
  // A new node would get no rank while two old ones share a host, so those part if their data can be spared.
  if (ClusterConfig apart = moved_to(back, listed); apart.hosts.size() < next.hosts.size() &&
                                                    behind.empty() &&
                                                    can_spare(config, with_moved({}, config, apart)))
    next = std::move(apart);
  // It is not drawn, so that hosts which turn out to share no notes agree too.
  std::vector<std::string> move{note.filename()};
  for (const HostConfig& node : next.hosts) move.push_back(node.address);
  next.move = static_cast<std::uint32_t>(digest_of(move)) | 1;

  const Origins now_behind = with_moved(behind, config, next);
  for (const auto& [node, origin] : now_behind) {
    if (!behind.contains(node)) held.emplace(node, origin);
  }
  // A disk that is taken back may have gone back in time, which a shard bears only of two.
  if (!has_quorum) held.clear();
  FDSM_TRY(Succession(notes_, next).begin(now_behind, held));
  return write_private_file(note, to_toml(next), IfExists::keep);
}

Result<ClusterConfig> Replacement::next(const ClusterConfig& config,
                                        const std::vector<HostConfig>& listed) const {
  FDSM_TRY(decide(config, listed));
  const fs::path note = next_note(config);
  const auto first =
      read_own_file(note).and_then([&](const std::string& text) { return parse_cluster(text, note); });
  FDSM_TRY(first);
  if (first->id != config.id || first->move == config.move || first->hosts.size() < config.hosts.size())
    return fail(note.string() + " does not follow this cluster's description; remove it");
  ClusterConfig own = config;
  own.hosts = first->hosts;
  own.move = first->move;
  return own;
}

Result<> Replacement::set_moved_nodes_aside(const ClusterConfig& config, const ClusterConfig& next,
                                            const std::vector<HostConfig>& listed) const {
  Origins held = Succession{notes_, next}.held();
  if (!held.empty()) {
    const auto own = this_host({.hosts = listed}, folder_, options_.host, options_.suffix);
    std::erase_if(held, [&](const auto& entry) { return !own || entry.second != listed[raw(*own)].address; });
  }
  std::vector<fs::path> outdated;
  for (std::size_t index = 0; index < next.hosts.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    fs::path from = folder_.node(node), to = held_folder(folder_, node);
    if (!held.contains(node)) {
      outdated.push_back(to);
      if (index >= config.hosts.size() || config.hosts[index].address != next.hosts[index].address)
        outdated.push_back(from);
      continue;
    }
    if (next.hosts[index].address == held.at(node)) std::swap(from, to);
    if (!is_there(from)) continue;
    FDSM_TRY(set_aside({to}));
    if (::rename(from.c_str(), to.c_str()) != 0 || !sync_name(to))
      return fail_errno("cannot rename " + from.string());
  }
  return set_aside(outdated);
}

Result<> Replacement::set_renumbered_nodes_aside(const ClusterConfig& lost, const Site& blank) const {
  if (!is_on_own_disks(lost)) return {};
  std::vector<fs::path> unused;
  for (std::size_t index = 0; index < lost.hosts.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (lost.hosts[index].address == blank.address() && std::ranges::count(blank.nodes, node) == 0)
      unused.push_back(folder_.node(node));
  }
  return set_aside(unused);
}

Result<> Replacement::set_cluster_aside(const ClusterConfig& config) const {
  std::vector<fs::path> all;
  for (std::size_t node = 0; node < config.hosts.size(); ++node)
    all.insert(all.end(),
               {folder_.node(static_cast<NodeId>(node)), held_folder(folder_, static_cast<NodeId>(node))});
  all.push_back(folder_.description());
  return set_aside(all);
}

Result<> Replacement::set_aside(const std::vector<fs::path>& paths) const {
  const fs::path aside = folder_.root / "left-behind";
  bool first = true;
  for (std::error_code ignored; const fs::path& path : paths) {
    if (!is_there(path)) continue;
    if (std::exchange(first, false) && path != folder_.description() && fs::exists(aside, ignored)) {
      std::string earlier = aside.string() + "-XXXXXX";
      if (::mkdtemp(earlier.data()) == nullptr || ::rename(aside.c_str(), earlier.c_str()) != 0)
        return fail_errno("cannot move " + aside.string() + " aside");
    }
    FDSM_TRY(make_private_folder(aside));
    FDSM_TRY(move_aside(path, aside));
  }
  if (!first) say("the job goes on without what this host had kept; that is now in {}", aside.string());
  return {};
}

void Replacement::invite(const ClusterConfig& config) const {
  if (!applies_to(config)) return;
  const std::string text =
      fmt::format("# {} {}\n{}", mark_of_step(), digest_of({folder_.root}), to_toml(config));
  // An older note would have this cluster taken for one that is left over.
  if (read_own_file(latest_note()) != text && !write_private_file(latest_note(), text))
    ::unlink(latest_note().c_str());
}

bool Replacement::expects_invitation(const std::vector<HostConfig>& listed) const {
  const std::optional<Latest> last = latest();
  // The other hosts may be blank too, and must then tell each other through the archive.
  return last && !options_.may_start_over &&
         keeps_quorum(last->config, listed, Succession{notes_, last->config}.behind());
}

std::optional<ClusterConfig> Replacement::invitation() const {
  const std::optional<Latest> last = latest();
  return last && last->step == mark_of_step() ? std::optional{last->config} : std::nullopt;
}

std::optional<Replacement::Latest> Replacement::latest() const {
  const std::string text = notes_.empty() ? "" : read_own_file(latest_note()).value_or("");
  Latest last;
  if (char comment = 0; !(std::istringstream{text} >> comment >> last.step >> last.path)) return std::nullopt;
  const auto config = parse_cluster(text, latest_note());
  if (!config) return std::nullopt;
  last.config = *config;
  return last;
}

bool Replacement::is_left_over(const ClusterConfig& config) const {
  std::vector<NodeId> own = hosts_with_data(folder_, config);
  // It may have taken the description, and never have started a node.
  if (own.empty())
    (void)this_host(config, folder_, options_.host, options_.suffix).map([&](NodeId host) { own = {host}; });
  const std::string path =
      own.empty() ? folder_.root.string() : Site{folder_, config, own}.path_on_any_host();
  // Another stage of the work may have formed it since.
  if (const auto any = LastRun::read(LastRun::note(notes_, options_.surroundings, path));
      any && any->cluster == config.id)
    return false;
  // A start that was refused has invited too, so that note counts only for want of the other.
  if (const auto last = LastRun::read(LastRun::note(notes_, options_.job, path)))
    return last->cluster != config.id;
  const std::optional<Latest> last = latest();
  return last && last->path == digest_of({folder_.root}) && last->config.id != config.id;
}

bool Replacement::applies_to(const ClusterConfig& config) const {
  return !notes_.empty() && is_on_own_disks(config);
}

bool Replacement::is_on_own_disks(const ClusterConfig& config) const {
  if (config.durability != Durability::disk || backing_of(folder_.root).kind == Backing::Kind::network)
    return false;
  // The folder of a cluster on one host has all its data, which can follow it.
  return working_hosts(config).size() > 1 && hosts_with_data(folder_, config).size() <= 1;
}

fs::path Replacement::latest_note() const {
  return notes_ / fmt::format(".fdsm-cluster-{:016x}", digest_of({folder_.root.filename()}) ^ options_.job);
}

fs::path Replacement::next_note(const ClusterConfig& config) const {
  return notes_ / fmt::format(".fdsm-next-{:016x}-{}-{}", config.id, config.move, config.edition());
}

}  // namespace fdsm::launch
