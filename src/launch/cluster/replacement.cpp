#include "launch/cluster/replacement.h"

#include <set>
#include <sstream>

#include "config/disks.h"
#include "launch/cluster/allocation.h"
#include "launch/cluster/last_run.h"
#include "launch/cluster/moving.h"
#include "launch/cluster/shard_loss.h"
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

/// Every shard has three keepers on the listed hosts, wherever its seats have moved.
bool keeps_quorum(const ClusterConfig& config, const std::vector<HostConfig>& listed) {
  const std::set<std::string> hosts = unlisted_hosts(config, listed);
  const auto nodes =
      static_cast<std::size_t>(std::ranges::count_if(config.hosts, [&](const HostConfig& node) {
        return takes_ranks(node) && hosts.contains(node.address);
      }));
  return (working_hosts(config).size() >= keeper_count ? hosts.size() : nodes) <= keeper_count - quorum;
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
  const bool may_start_over = options_.may_start_over && !is_among(gone, folder_, config);
  if (!applies_to(config)) return Need::none;
  if (may_start_over && is_left_over(config)) return Need::new_cluster;
  if (read_own_file(next_note(config))) return Need::next_hosts;
  if (!keeps_quorum(config, listed)) {
    if (!may_start_over) return Need::none;
    // If new hosts take the places of all that are gone, the cluster itself finds out what it has lost.
    const bool will_tell = !are_most_hosts(config, gone) && first_missing(listed, config.hosts) != nullptr;
    if (!will_tell && costs_a_shard(config, gone)) return Need::new_cluster;
    return Need::next_hosts;
  }
  return first_missing(listed, config.hosts) != nullptr ? Need::next_hosts : Need::none;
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

Result<ClusterConfig> Replacement::next(const ClusterConfig& config,
                                        const std::vector<HostConfig>& listed) const {
  const fs::path note = next_note(config);
  ClusterConfig own = moved_to(config, listed, /*data_follows=*/false);
  // It is not drawn, so that hosts which turn out to share no notes agree too.
  std::vector<std::string> move{note.filename()};
  for (const HostConfig& node : own.hosts) move.push_back(node.address);
  own.move = static_cast<std::uint32_t>(digest_of(move)) | 1;
  if (!read_own_file(note)) FDSM_TRY(write_private_file(note, to_toml(own), IfExists::keep));
  const auto first =
      read_own_file(note).and_then([&](const std::string& text) { return parse_cluster(text, note); });
  FDSM_TRY(first);
  if (first->id != config.id || first->move == config.move || first->hosts.size() < config.hosts.size())
    return fail(note.string() + " does not follow this cluster's description; remove it");
  own.hosts = first->hosts;
  own.move = first->move;
  return own;
}

Result<> Replacement::set_moved_nodes_aside(const ClusterConfig& config, const ClusterConfig& next) const {
  std::vector<fs::path> moved;
  for (std::size_t node = 0; node < next.hosts.size(); ++node) {
    if (node >= config.hosts.size() || config.hosts[node].address != next.hosts[node].address)
      moved.push_back(folder_.node(static_cast<NodeId>(node)));
  }
  return set_aside(moved);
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
    all.push_back(folder_.node(static_cast<NodeId>(node)));
  all.push_back(folder_.description());
  return set_aside(all);
}

Result<> Replacement::set_aside(const std::vector<fs::path>& paths) const {
  const fs::path aside = folder_.root / "left-behind";
  bool first = true;
  for (std::error_code ignored; const fs::path& path : paths) {
    if (!fs::exists(fs::symlink_status(path, ignored))) continue;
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
  return last && !options_.may_start_over && keeps_quorum(last->config, listed);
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
  const std::vector<NodeId> own = hosts_with_data(folder_, config);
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
