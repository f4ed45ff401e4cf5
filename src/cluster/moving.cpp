#include "cluster/moving.h"

#include <map>
#include <random>

#include "cluster/host_changes.h"
#include "cluster/site.h"
#include "config/disks.h"
#include "core/hashing.h"
#include "launch/story.h"
#include "storage/store.h"
#include "system/files.h"
#include "transport/observer.h"

namespace fdsm::launch {
namespace {

constexpr Duration answer_patience = std::chrono::seconds{2};
constexpr std::size_t most_hosts_asked = 8;

struct Target {
  std::string address;
  std::uint16_t next_port = 0;
  std::string domain;
  std::size_t nodes = 0;
};

std::vector<Target> targets_in(const std::vector<HostConfig>& listed) {
  std::vector<Target> targets;
  for (const HostConfig& node : listed) {
    if (std::ranges::count(targets, node.address, &Target::address) == 0)
      targets.push_back({node.address, node.port, node.domain});
  }
  return targets;
}

/// Nodes that once had a host to themselves.
using Group = std::vector<HostConfig*>;

bool is_gone(const Group& group) { return std::ranges::all_of(group, &HostConfig::lost); }

bool works(const Group& group) {
  return std::ranges::any_of(group, [](const HostConfig* node) { return takes_ranks(*node); });
}

/// In the order of their first nodes.
std::vector<Group> groups_in(ClusterConfig& config) {
  std::map<std::pair<std::string, std::string>, std::size_t> positions;
  std::vector<Group> groups;
  for (HostConfig& node : config.hosts) {
    const auto [position, first] = positions.try_emplace({node.address, node.domain}, groups.size());
    if (first) groups.emplace_back();
    groups[position->second].push_back(&node);
  }
  return groups;
}

bool is_locked(const std::filesystem::path& path) {
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return file && ::fcntl(file.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

// On a host's own disk, a node would find nothing, or what it had left there at an earlier stay.
bool data_can_follow(const ClusterFolder& folder, NodeId node) {
  struct stat root{};
  ::stat(folder.root.c_str(), &root);
  const auto leads_away = [&](const std::filesystem::path& path) {
    struct stat status{};
    return ::lstat(path.c_str(), &status) == 0 && (S_ISLNK(status.st_mode) || status.st_dev != root.st_dev);
  };
  if (!leads_away(folder.node(node)) && !leads_away(folder.data(node))) return true;
  return backing_of(folder.data(node)).kind == Backing::Kind::network &&
         !storage::is_blank(folder.data(node));
}

std::filesystem::path move_note(const ClusterFolder& folder) { return folder.root / "moved"; }

// Where a file system's locks do not reach other hosts, several make the same move at once. All take the
// first number that was drawn for it. A move to other hosts takes another, since a draw outlasts a move that
// was cut short or undone, and goes into each copy of the folder.
Result<std::uint32_t> draw_move(const ClusterFolder& folder, const ClusterConfig& moved) {
  const std::string move = to_toml(moved);  // It still has the last number.
  const std::filesystem::path draws = folder.root / "draws",
                              draw = draws / fmt::format("{:016x}", XXH3_64bits(move.data(), move.size()));
  ::mkdir(draws.c_str(), 0700);
  std::random_device random;
  const std::uint32_t own = std::uniform_int_distribution<std::uint32_t>{1}(random);
  FDSM_TRY(write_private_file(draw, fmt::format("{}\n", own), IfExists::keep));
  const auto text = read_file(draw);
  FDSM_TRY(text);
  const auto first = static_cast<std::uint32_t>(std::strtoul(text->c_str(), nullptr, 10));
  if (first == 0) return fail(draw.string() + " holds no number; remove it");
  return first;
}

}  // namespace

// A node's lock shows it only where the file system's locks reach other hosts, so some hosts are asked too.
bool may_be_running(const ClusterFolder& folder, const ClusterConfig& config, const ClusterKey& key) {
  const std::vector<NodeId> hosts = working_hosts(config);
  if (std::ranges::any_of(hosts, [&](NodeId host) { return is_locked(folder.pid(host)); })) return true;
  std::vector<NodeId> asked;
  for (std::size_t i = 0; i < most_hosts_asked; ++i)
    asked.push_back(hosts[i * hosts.size() / most_hosts_asked]);
  const auto reports = observe(config, key, {}, answer_patience,
                               [&](NodeId node) { return std::ranges::count(asked, node) != 0; });
  return !reports || std::ranges::any_of(*reports, [](const auto& report) { return report.has_value(); });
}

ClusterConfig with_ports_after(ClusterConfig config, std::uint16_t base_port) {
  int lowest = UINT16_MAX;
  for (const HostConfig& node : config.hosts) lowest = node.lost ? lowest : std::min<int>(lowest, node.port);
  for (HostConfig& node : config.hosts) {
    if (!node.lost) node.port = static_cast<std::uint16_t>(node.port - lowest + base_port + 1);
  }
  return config;
}

ClusterConfig moved_to(ClusterConfig config, const std::vector<HostConfig>& listed, bool data_follows) {
  std::vector<Target> targets = targets_in(listed);
  // Retired nodes keep nothing, so the others choose first, and have the hosts to themselves.
  std::vector<Group> groups = groups_in(config);
  std::ranges::stable_partition(groups, works);
  std::vector<Group> homeless;
  for (const Group& group : groups) {
    const auto target = std::ranges::find(targets, group.front()->address, &Target::address);
    if (target != targets.end() && (target->nodes == 0 || !data_follows) && !is_gone(group)) {
      target->nodes += group.size();
      for (const HostConfig* node : group)
        target->next_port = std::max(target->next_port, static_cast<std::uint16_t>(node->port + 1));
    } else {
      homeless.push_back(group);
    }
  }
  const auto settle = [&](const Group& group) {
    Target& target = *std::ranges::min_element(targets, {}, [&](const Target& one) {
      return std::pair{one.nodes, one.domain != group.front()->domain};
    });
    const std::string own_domain = fmt::format("host of node {}", group.front() - config.hosts.data());
    const bool gone = is_gone(group);
    for (HostConfig* node : group) {
      // Which founders share a domain must never change.
      if (node->domain.empty() && (gone || target.nodes != 0)) node->domain = own_domain;
      node->address = gone ? "gone" : target.address;
      if (!gone) node->port = target.next_port++;
    }
    if (!gone) target.nodes += group.size();
  };
  const auto idle = std::ranges::partition_point(homeless, works);
  std::for_each(homeless.begin(), idle, settle);

  std::vector<HostConfig> added;
  std::ranges::copy_if(listed, std::back_inserter(added), [&](const HostConfig& node) {
    return std::ranges::find(targets, node.address, &Target::address)->nodes == 0;
  });
  for (const HostConfig& node : added) {
    Target& target = *std::ranges::find(targets, node.address, &Target::address);
    ++target.nodes;
    target.next_port = std::max(target.next_port, static_cast<std::uint16_t>(node.port + 1));
  }
  std::for_each(idle, homeless.end(), settle);
  config.hosts.insert(config.hosts.end(), added.begin(), added.end());
  return config;
}

Result<std::optional<ClusterConfig>> plan_move(const ClusterFolder& folder, const ClusterConfig& config,
                                               const std::vector<HostConfig>& listed, const ClusterKey& key,
                                               bool fresh) {
  for (std::size_t node = 0; node < config.founders; ++node) {
    if (takes_ranks(config.hosts[node]) && !std::filesystem::exists(folder.node(static_cast<NodeId>(node))))
      return std::nullopt;
  }
  // They may be the nodes of quicker hosts, which have moved the cluster already.
  if (may_be_running(folder, config, key)) return std::nullopt;
  ClusterConfig moved = moved_to(config, listed);
  const bool all_new = std::ranges::none_of(listed, [&](const HostConfig& node) {
    return std::ranges::count(config.hosts, node.address, &HostConfig::address) != 0;
  });
  const bool founds_again = fresh && all_new && moved.edition() == moved.founders;
  const bool needs_data = config.durability == Durability::disk && !founds_again;
  for (std::size_t node = 0; node < config.hosts.size() && needs_data; ++node) {
    const bool moves = !config.hosts[node].lost && moved.hosts[node].address != config.hosts[node].address;
    if (moves && !data_can_follow(folder, static_cast<NodeId>(node))) return std::nullopt;
  }
  const auto number = moved.hosts == config.hosts ? config.move : draw_move(folder, moved);
  FDSM_TRY(number);
  moved.move = *number;
  return moved;
}

Result<bool> carry_out_move(const ClusterFolder& folder, const ClusterConfig& config,
                            const ClusterConfig& moved, const FolderClaim& claim,
                            const std::function<Result<>()>& prepare) {
  const auto turn = lock_description(folder);
  FDSM_TRY(turn);
  const auto now = load_cluster(folder);
  FDSM_TRY(now);
  if (to_toml(*now) != to_toml(config) || !claim.exclude_others()) return false;
  if (prepare) FDSM_TRY(prepare());
  if (moved.move != config.move || moved.hosts == config.hosts)
    FDSM_TRY(write_private_file(move_note(folder), fmt::format("{}\n", moved.hosts.size())));
  FDSM_TRY(save_cluster(folder, moved));
  claim.hold();
  return true;
}

std::size_t nodes_from_lists(const ClusterFolder& folder, const ClusterConfig& config) {
  const std::size_t moved = std::strtoul(read_file(move_note(folder)).value_or("").c_str(), nullptr, 10);
  return std::clamp(moved, config.founders, config.hosts.size());
}

}  // namespace fdsm::launch
