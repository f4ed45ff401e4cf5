// fdsm status: whether every shard has its keepers, and what the cluster survives.
#include <fmt/format.h>

#include <map>
#include <set>

#include "cli/command.h"
#include "cli/health.h"
#include "cli/json.h"
#include "cli/local_node.h"
#include "cli/lost_shards.h"
#include "core/context.h"
#include "system/text.h"
#include "transport/observer.h"

namespace fdsm::cli {
namespace {

struct StatusArguments {
  std::string dir;
  bool json = false;
  Duration wait{};
};

std::size_t count_machines(const ClusterConfig& config) {
  std::set<std::uint32_t> machines;
  for (const Host& host : config.core_hosts()) {
    if (!host.retired && !host.lost) machines.insert(host.machine);
  }
  return machines.size();
}

/// What the nodes say of themselves, above all of the disks under them.
struct Disks {
  bool known = false;  ///< The cluster is healthy, and every node has answered.
  bool outlast_reboot = true;
  std::size_t most_together = 0;  ///< Nodes that depend on one machine or file server.
  std::string file_system;        ///< A network file system that several nodes share.
  std::size_t on_file_system = 0;
  std::map<NodeId, std::string> troubles;
  std::vector<NodeId> silent;  ///< Of those that are neither retired nor forgotten.
  std::set<NodeId> running;
  std::vector<NodeId> other_list;  ///< They go by another host list than this folder's.
};

void note_backings(Disks& disks, const std::map<NodeId, Backing>& backings, const std::vector<Host>& hosts) {
  std::map<std::string, std::vector<std::uint32_t>> machines_on;
  for (const auto& [node, backing] : backings) {
    disks.outlast_reboot = disks.outlast_reboot && backing.kind != Backing::Kind::memory;
    auto& machines = machines_on[backing.holder];
    machines.push_back(hosts[raw(node)].machine);
    // Keepers are spread by the host list, which allows for nodes that share an address there.
    if (std::ranges::count(machines, machines.front()) != std::ssize(machines))
      disks.most_together = std::max(disks.most_together, machines.size());
    if (backing.kind == Backing::Kind::network &&
        machines.size() > std::max<std::size_t>(disks.on_file_system, 1)) {
      disks.file_system = backing.holder;
      disks.on_file_system = machines.size();
    }
  }
}

Disks ask_about_disks(const ClusterFolder& folder, const ClusterConfig& config, const Health& health) {
  const std::vector<Host> hosts = config.core_hosts();
  const auto works = [&](NodeId node) { return !hosts[raw(node)].retired && !hosts[raw(node)].lost; };
  // Nodes that are missing may not answer.
  const std::chrono::seconds patience{is_healthy(health) ? 10 : 1};
  const auto reports = load_key(folder.key()).and_then([&](const ClusterKey& key) {
    return observe(config, key, {}, patience, [&](NodeId node) {
      return works(node) || health.lists_differ || std::ranges::count(health.missing, node) != 0;
    });
  });
  if (!reports) return {};
  Disks disks;
  std::map<NodeId, Backing> backings;
  const std::uint32_t own_list = digest_of(hosts);
  for (std::size_t index = 0; index < reports->size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    const auto& report = (*reports)[index];
    if (!report && works(node)) disks.silent.push_back(node);
    if (!report) continue;
    disks.running.insert(node);
    if (report->disk_in_doubt) disks.troubles[node] = NodeReport::doubt;
    if (!report->disk_trouble.empty()) disks.troubles[node] = report->disk_trouble;
    if (report->host_list != own_list && !is_healthy(health)) disks.other_list.push_back(node);
    if (works(node)) backings[node] = report->backing;
  }
  note_backings(disks, backings, hosts);
  disks.known = is_healthy(health) && disks.silent.empty();
  return disks;
}

std::uint32_t most_keepers_together(const Health& health, const Disks& disks) {
  return std::max({health.most_on_one_machine, 1U,
                   static_cast<std::uint32_t>(std::min<std::size_t>(disks.most_together, keeper_count))});
}

/// A shard may lose two keepers, so it may lose as many whole machines as together hold no more than two.
std::uint32_t machines_survived(const Health& health, const Disks& disks) {
  constexpr std::uint32_t spare_keepers = keeper_count - quorum;
  return is_healthy(health) && disks.known ? spare_keepers / most_keepers_together(health, disks) : 0;
}

std::string describe_survival(const Health& health, const Disks& disks) {
  if (!is_healthy(health)) return "fewer than two more failures, until every shard is whole again";
  if (!disks.known) return "the loss of any two nodes; not every node has said what its disk is";
  const std::uint32_t machines = machines_survived(health, disks);
  if (machines == 2) return "the loss of any two machines";
  if (machines == 1) return "the loss of any two nodes or any one machine; five machines would allow any two";
  if (disks.on_file_system > keeper_count - quorum) {
    return fmt::format("the loss of any two nodes, but not of the file system that {} of them share ({})",
                       disks.on_file_system, printable(disks.file_system));
  }
  return fmt::format(
      "the loss of any two nodes, but not of a machine: one has {}{} of a shard's five keepers{}",
      most_keepers_together(health, disks) > health.most_on_one_machine ? "up to " : "",
      most_keepers_together(health, disks),
      disks.outlast_reboot ? " (a reboot loses nothing that was saved)" : "");
}

const char* describe_state(const Health& health) {
  if (is_healthy(health)) return "healthy";
  if (!health.lost.empty()) return "lost in part: some pages will never be served again";
  if (health.serving != health.shards || !health.copyless.empty())
    return "unavailable in part: operations on some pages wait";
  if (health.crowded != 0 && health.missing.empty())
    return "changing: every page is served, but some keepers are still being spread over the machines";
  if (health.whole == health.shards)
    return "changing: every page is served, but the host list is not settled";
  return "degraded: every page is served, but some keepers are behind or away";
}

std::string names_of(const std::vector<NodeId>& nodes, const ClusterConfig& config) {
  std::string names;
  for (const NodeId node : nodes) names += (names.empty() ? "" : ", ") + config.name(node);
  return names;
}

void print_text(const Health& health, const Disks& disks, const ClusterConfig& config) {
  const std::size_t machines = count_machines(config);
  fmt::print("cluster   {:016x}: {} nodes on {} machine{}, a block of {}, {} durability, lease {}\n",
             config.id, config.hosts.size(), machines, machines == 1 ? "" : "s", format_size(config.size),
             name_of(config.durability), format_duration(config.lease));
  fmt::print("state     {}\n", describe_state(health));
  fmt::print("shards    {} in all, {} serving, {} whole\n", health.shards, health.serving, health.whole);
  fmt::print("survives  {}\n", describe_survival(health, disks));
  if (health.most_in_one_domain > std::max<std::uint32_t>(health.most_on_one_machine, keeper_count - quorum))
    fmt::print("domains   one has {} of a shard's five keepers, so its loss would end that shard\n",
               health.most_in_one_domain);
  if (disks.known && !disks.outlast_reboot && config.durability == Durability::disk)
    fmt::print("disks     some nodes' folders are in memory, so a power cut loses their copies\n");
  const bool lists_differ = health.lists_differ || !disks.other_list.empty();
  if (lists_differ) {
    fmt::print(
        "hosts     nodes go by different host lists; if that lasts, give every host the same cluster.toml\n");
  }
  if (!disks.other_list.empty())
    fmt::print("          this folder's list is not that of {}\n", names_of(disks.other_list, config));
  for (const NodeId node : health.missing) {
    const auto trouble = disks.troubles.find(node);
    if (lists_differ && trouble == disks.troubles.end() && disks.running.contains(node)) {
      fmt::print("unheard   {}: it runs, but may be refused until the lists agree\n", config.name(node));
      continue;
    }
    fmt::print("missing   {}{}\n", config.name(node),
               trouble == disks.troubles.end() ? "" : ": " + printable(trouble->second));
  }
  for (const NodeId node : health.busy) fmt::print("busy      {}\n", config.name(node));
  const auto unnamed = [&](NodeId node) { return std::ranges::count(health.missing, node) == 0; };
  for (const auto& [node, trouble] : disks.troubles) {
    if (unnamed(node)) fmt::print("disk      {}: {}\n", config.name(node), printable(trouble));
  }
  for (const NodeId node : disks.silent) {
    if (unnamed(node) && std::ranges::count(health.busy, node) == 0)
      fmt::print("silent    {}\n", config.name(node));
  }
  if (!health.diverged.empty()) {
    fmt::print(
        "diverged  {}: the data folder is from a copy of the cluster that has been used since, or else three "
        "others\n"
        "          have gone back in time. Stop every node, put back the right folders or empty the wrong "
        "ones, and start again\n",
        names_of(health.diverged, config));
  }
  if (!health.diskless.empty()) {
    fmt::print(
        "no data   {}: three of a shard's keepers have lost theirs, so calls there fail.\n"
        "          Put their folders back, or `fdsm cluster forget` them and `fdsm dump --salvage` the "
        "rest\n",
        names_of(health.diskless, config));
  }
  if (!health.copyless.empty()) {
    const std::vector<ByteRange> ranges = copyless_ranges(health, config);
    fmt::print("damaged   no keeper can read its copy of {}; they are tried again and again\n",
               ranges.empty() ? "some of the cluster's own pages" : describe(ranges));
  }
  if (health.lost.empty()) return;
  fmt::print("lost      for good, with three forgotten keepers: {}{}\n",
             describe(lost_ranges(health, config)),
             names_are_lost(health) ? ", the arrays' names and the job record" : "");
  fmt::print("          `fdsm dump --salvage` copies the rest, for a new cluster to load\n");
}

nlohmann::ordered_json list_of(const std::vector<ByteRange>& ranges) {
  auto list = nlohmann::ordered_json::array();
  for (const ByteRange& range : ranges)
    list.push_back({{"offset", range.begin}, {"bytes", range.end - range.begin}});
  return list;
}

nlohmann::ordered_json to_json(const Health& health, const Disks& disks, const ClusterConfig& config) {
  auto troubles = nlohmann::ordered_json::object();
  for (const auto& [node, trouble] : disks.troubles) troubles[std::to_string(raw(node))] = trouble;
  return {{"healthy", is_healthy(health)},
          {"cluster", fmt::format("{:016x}", config.id)},
          {"size", config.size},
          {"durability", name_of(config.durability)},
          {"lease_seconds", std::chrono::duration<double>{config.lease}.count()},
          {"nodes", config.hosts.size()},
          {"machines", count_machines(config)},
          {"shards", health.shards},
          {"serving", health.serving},
          {"whole", health.whole},
          {"missing", numbers_of(health.missing)},
          {"busy", numbers_of(health.busy)},
          {"silent", numbers_of(disks.silent)},
          {"other_host_list", numbers_of(disks.other_list)},
          {"disk_troubles", troubles},
          {"without_data", numbers_of(health.diskless)},
          {"diverged", numbers_of(health.diverged)},
          {"lost", list_of(lost_ranges(health, config))},
          {"damaged", list_of(copyless_ranges(health, config))},
          {"survives_nodes", is_healthy(health) ? keeper_count - quorum : 0},
          {"survives_machines", machines_survived(health, disks)},
          {"survives_power_cut", disks.known && disks.outlast_reboot}};
}

Result<int> run(const StatusArguments& arguments) {
  const ClusterFolder folder{arguments.dir};
  const auto config = load_cluster(folder);
  const auto health =
      config.and_then([&](const ClusterConfig& loaded) { return survey(folder, loaded, arguments.wait); });
  const Disks disks = health ? ask_about_disks(folder, *config, *health) : Disks{};
  if (arguments.json) {
    print_json(health ? to_json(*health, disks, *config)
                      : nlohmann::ordered_json{{"healthy", false}, {"error", health.error().message}});
  } else if (health) {
    print_text(*health, disks, *config);
  }
  FDSM_TRY(health);
  return is_healthy(*health) ? 0 : 1;
}

}  // namespace

void add_status(CLI::App& app) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::App& command = *app.add_subcommand("status", "Say whether a cluster is healthy, and what it survives");
  command.footer(
      "Exits with 0 when every shard has all its keepers caught up. Run it on any of the cluster's "
      "machines.");
  add_dir(command, arguments->dir);
  command.add_flag("--json", arguments->json, "Print JSON");
  add_duration(command, "--wait", arguments->wait, "Wait this long for it to become healthy")
      ->type_name("SECONDS");
  on_run(command, [arguments] { return run(*arguments); });
}

}  // namespace fdsm::cli
