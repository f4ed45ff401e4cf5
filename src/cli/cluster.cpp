#include <fmt/format.h>
#include <fmt/ranges.h>

#include "cli/drain.h"
#include "cli/site_options.h"
#include "cluster/bring_up.h"
#include "cluster/host_changes.h"
#include "cluster/succession.h"
#include "cluster/this_host.h"
#include "cluster/whereabouts.h"
#include "job/record.h"
#include "launch/processes/nodes.h"
#include "launch/story.h"

namespace fdsm::cli {
namespace {

using Nodes = std::vector<NodeId>;

struct Options {
  launch::SiteOptions site;
  std::vector<std::size_t> chosen;
  bool no_wait = false;
  unsigned added = 0;
  std::vector<std::string> names;
  bool sure = false;
  DrainRequest drain;
};

/// Those that --node names, or else all that are `eligible`.
Result<Nodes> choose(const Options& options, const ClusterConfig& config, const Nodes& eligible) {
  Nodes nodes;
  for (const std::size_t index : options.chosen) {
    if (index >= config.hosts.size()) {
      return fail(
          fmt::format("there is no node {}; this cluster has nodes 0 to {}", index, config.hosts.size() - 1));
    }
    const auto node = static_cast<NodeId>(index);
    if (std::ranges::count(eligible, node) == 0) {
      return fail(config.name(node) + (config.hosts[index].lost
                                           ? " was declared lost, so it must not come back"
                                           : " belongs on another host"));
    }
    if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  }
  return options.chosen.empty() ? eligible : nodes;
}

std::string listed(const Nodes& nodes) {
  std::vector<std::string> numbers;
  for (const NodeId node : nodes) numbers.push_back(std::to_string(raw(node)));
  return (nodes.size() == 1 ? "node " : "nodes ") + launch::some_of(numbers);
}

Result<int> up(const Options& options) {
  if (!options.site.acts_for_host()) return 0;
  launch::raise_file_limit();
  const auto site = launch::open_site(options.site);
  FDSM_TRY(site);
  FDSM_TRY(launch::check_block_survives(*site));
  if (options.site.fresh && !site->just_formatted) {
    return fail(
        "--fresh is only for a cluster without disks whose nodes have all stopped; `fdsm run --fresh` erases "
        "a block");
  }
  const auto nodes = choose(options, site->config, site->nodes);
  FDSM_TRY(nodes);
  if (launch::working_hosts(site->config).size() > 1) launch::note_bringing_up(*site);
  const bool waits = options.chosen.empty() && !options.no_wait;
  if (!waits) launch::Succession{site->notes, site->config}.release_origins();
  FDSM_TRY(launch::start_nodes(*site, *nodes, options.site.patience));
  if (waits) FDSM_TRY(launch::await_service(*site, options.site.patience));
  return 0;
}

Result<int> down(const Options& options) {
  launch::raise_file_limit();
  const ClusterFolder folder{options.site.dir};
  const auto config = load_cluster(folder);
  FDSM_TRY(config);
  Nodes eligible;
  for (std::size_t i = 0; i < config->hosts.size(); ++i) eligible.push_back(static_cast<NodeId>(i));
  if (!options.site.host.empty()) {
    const auto own = launch::this_host(*config, folder, options.site.host, "");
    FDSM_TRY(own);
    eligible = launch::nodes_beside(*config, *own);
  }
  const auto nodes = choose(options, *config, eligible);
  FDSM_TRY(nodes);
  if (!launch::stop_nodes(folder, *nodes))
    return fail(
        "the nodes have stopped, but some stores that no program had synced could not be saved first");
  return 0;
}

Result<int> add(Options options) {
  const ClusterFolder folder{options.site.dir};
  if (options.added != 0) {
    const auto nodes = launch::add_local_nodes(folder, options.added);
    FDSM_TRY(nodes);
    fmt::print("Added {}.\n", listed(*nodes));
    for (const NodeId node : *nodes) options.chosen.push_back(raw(node));
    return up(options);
  }
  if (options.names.empty()) return fail("name the hosts to add, or give -n for more nodes on this machine");
  const auto nodes =
      launch::parse_host_list(fmt::format("{}", fmt::join(options.names, " ")), "the command", 1)
          .and_then([&](const launch::HostList& hosts) { return launch::add_hosts(folder, hosts); });
  FDSM_TRY(nodes);
  fmt::print(
      "{}\nOn the new hosts, run `fdsm cluster up --dir DIR`, with this folder's cluster.toml and key in "
      "DIR.\n",
      nodes->empty() ? "They are listed already." : "Added " + listed(*nodes) + ".");
  return 0;
}

Result<int> retire(const Options& options) {
  const auto nodes = launch::mark_nodes({options.site.dir}, options.names, &HostConfig::retired);
  FDSM_TRY(nodes);
  fmt::print("Retired {}. Their pages now move to other nodes; stop them once `fdsm status` says healthy.\n",
             listed(*nodes));
  return 0;
}

constexpr std::string_view assumptions =
    "This assumes that these nodes have stopped for good, that their disks will never be used again, and "
    "that no other\n"
    "keeper of the same pages has a disk that has gone back in time. If that is wrong, saved writes can be "
    "lost.\n"
    "Pages that had three of their five keepers there are lost for good, and never read as old bytes. `fdsm "
    "status`\n"
    "names them, and `fdsm dump --salvage` copies the rest.";

Result<int> forget(const Options& options) {
  if (!options.sure) return fail(fmt::format("nothing was changed.\n{}\nIf so, give --yes.", assumptions));
  const auto nodes = launch::mark_nodes({options.site.dir}, options.names, &HostConfig::lost);
  FDSM_TRY(nodes);
  fmt::print("Declared {} lost.\n{}\n", listed(*nodes), assumptions);
  return 0;
}

}  // namespace

void add_cluster(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Start, stop and change a cluster that stays up");
  cluster.require_subcommand(1);
  const auto options = std::make_shared<Options>();
  options->site.patience = std::chrono::minutes{2};
  const auto verb = [&](const char* name, const char* help, auto action) -> CLI::App& {
    CLI::App& command = *cluster.add_subcommand(name, help);
    // The verbs that were not given read the environment too, and must not overwrite this one's --dir.
    const auto dir = std::make_shared<std::string>();
    add_dir(command, *dir);
    on_run(command, [options, dir, action] {
      options->site.dir = *dir;
      return action(*options);
    });
    return command;
  };
  const char* every_folder = "Where hosts do not share DIR, give the same command on each.";

  CLI::App& up_command = verb(
      "up", "Make a cluster, or start those of its nodes that are not running; return when it serves", up);
  auto* nodes =
      up_command.add_option("-n,--nodes", options->site.nodes, "Nodes of a new cluster on this machine")
          ->transform(without_leading_zeros)
          ->type_name("NODES");
  up_command.add_option("--node", options->chosen, "Start only these, and do not wait for the others")
      ->transform(without_leading_zeros)
      ->type_name("I")
      ->excludes(nodes);
  up_command.add_flag("--no-wait", options->no_wait, "Return as soon as the nodes run");
  add_duration(up_command, "--give-up-after", options->site.patience,
               "The longest wait for other hosts, or for service");
  up_command.add_flag("--fresh", options->site.fresh,
                      "Give a stopped cluster without disks a new, empty block");
  add_site_options(up_command, options->site, nodes);

  CLI::App& down_command = verb("down", "Stop the nodes that run on this machine; their files stay", down);
  down_command.add_option("--node", options->chosen, "Stop only these")
      ->transform(without_leading_zeros)
      ->type_name("I");
  down_command.add_option("--host", options->site.host, "Stop only the nodes of this listed host")
      ->check(not_empty)
      ->type_name("NAME");

  CLI::App& add_command = verb("add", "Add hosts, or nodes on this machine, while the cluster runs", add);
  auto* count = add_command
                    .add_option("-n,--nodes", options->added,
                                "Add and start this many nodes, in a cluster on one machine")
                    ->transform(without_leading_zeros)
                    ->type_name("NODES")
                    ->check(CLI::Range(std::size_t{1}, job::most_nodes).description(""));
  add_command.add_option("hosts", options->names, "As in a host file: n017, n017:4 or n[017-020]")
      ->check(not_empty)
      ->excludes(count);
  add_command.footer(every_folder);

  CLI::App& drain_command =
      verb("drain", "Move ranks and pages off hosts, so that switching them off loses no step",
           [](const Options& given) { return drain_hosts(given.site.dir, given.drain); });
  drain_command.add_option("hosts", options->drain.names, "Host names or node numbers")
      ->check(not_empty)
      ->required();
  drain_command.add_flag("--undo", options->drain.undo, "Let the job use them again");
  drain_command.add_flag("--no-wait", options->drain.no_wait, "Return as soon as the job has heard");
  add_duration(drain_command, "--timeout", options->drain.timeout,
               "The longest wait for the ranks and pages to leave");
  drain_command.footer(
      "Give it once, on any of the job's hosts. A host is taken back when its launcher starts anew.");

  CLI::App& retire_command =
      verb("retire", "Move the pages of healthy nodes to others, so that they can be stopped", retire);
  retire_command.add_option("nodes", options->names, "Node numbers or host names")
      ->check(not_empty)
      ->required();
  retire_command.footer(every_folder);

  CLI::App& forget_command =
      verb("forget", "Declare nodes and their disks gone for good, when the cluster waits for them", forget);
  forget_command.add_option("nodes", options->names, "Node numbers or host names")
      ->check(not_empty)
      ->required();
  forget_command.add_flag("--yes", options->sure, "Accept what is assumed below");
  forget_command.footer(fmt::format("{}\n{}", assumptions, every_folder));
  cluster.footer("Example: fdsm cluster up -n 5 --size 1G --dir c");
}

}  // namespace fdsm::cli
