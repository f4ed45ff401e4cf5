// fdsm-bench, which `fdsm bench` runs. It is a program of its own because, like any that maps the block, it
// has to be linked to libfdsm.
#include <list>

#include "catalogue.h"
#include "cli/command.h"
#include "harness/launch.h"
#include "system/environment.h"
#include "tidewater/tidewater.h"
#include "tidewater/timeline.h"

namespace fdsm::bench {
namespace {

constexpr const char* cluster_group = "The cluster, when not under `fdsm run`";
constexpr std::uint64_t most_pages = std::uint64_t{1} << 28;

CLI::Range between(std::uint64_t least, std::uint64_t most) { return CLI::Range{least, most}; }

void add_workload_options(CLI::App& command, const Workload& workload, Options& options) {
  const auto takes = [&](Takes what) { return (workload.takes & what) != 0; };
  if (takes(takes_seconds)) {
    command.add_option("--seconds", options.seconds, "How long to measure")->check(CLI::Range{0.001, 1e7});
  }
  if (takes(takes_threads)) {
    command.add_option("--threads", options.threads, "Threads a rank")
        ->check(between(1, takes(takes_mix) ? 16 : 512));
  }
  if (workload.pages_help != nullptr) {
    command.add_option("--pages", options.pages, workload.pages_help)->check(between(1, most_pages));
  }
  if (takes(takes_shape)) {
    command.add_option("--rows", options.rows, "Rows in all")->check(between(1, 1 << 20));
    command.add_option("--columns", options.columns, "Words in a row")->check(between(1, 1 << 30));
  }
  if (takes(takes_strict)) {
    command.add_flag("--strict", options.strict,
                     "Never call fdsm_restore, so that every store is saved before another node sees it");
  }
  if (takes(takes_hints)) command.add_flag("--no-hints", options.no_hints, "Never call fdsm_prefetch");
  if (takes(takes_migrations)) {
    command.add_option("--migrations", options.migrations, "Migrations in all")
        ->check(between(1, most_pages << 12));
    command.add_option("--order", options.order, "Who writes a page next")
        ->check(CLI::IsMember{{"random", "turns"}});
  }
  if (takes(takes_mix)) {
    cli::add_size(command, "--rank-size", options.rank_bytes,
                  "Data a rank (default: 160M on a cluster of its own, and otherwise a share of the block)");
    command.add_option("--hot-pages", options.hot_pages, "Pages that most ranks read")
        ->check(between(100, most_pages));
    command.add_option("--warm-up", options.warm_up_steps, "Steps that a job takes before it is timed")
        ->check(between(1, most_pages));
    command.add_flag("--no-checkpoints", options.no_checkpoints, "Take none while the job is timed");
    command.add_flag("--spread-boundary", options.spread_boundary,
                     "Put the boundary pages between the tiles, not all together");
    command
        .add_option("--step-faults", options.step_faults,
                    "Faults a rank in a step, if more than the mix needs")
        ->check(between(0, most_pages));
  }
  if (takes(takes_client)) {
    auto* rank =
        command.add_option("--rank", options.client_rank, "Be this one of --ranks clients outside a job");
    rank->check(CLI::Range{0, 65534})->default_str("");
    command.add_option("--socket", options.socket, "That client's node (default: $FDSM_SOCKET)")->needs(rank);
  }
  command.add_flag("--spoil", options.spoil, "Damage one word, to see the check fail");
}

void add_cluster_options(CLI::App& command, const Workload& workload, Options& options) {
  command.option_defaults()->group(cluster_group);
  command.add_option("-n,--ranks", options.ranks, "Ranks")->check(between(workload.least_ranks, 65535));
  command.add_option("--nodes", options.nodes, "Nodes (default: one a rank, and at least five)")
      ->default_str("");
  cli::add_size(command, "--size", options.block_bytes, "The block's size, if not what the workload needs");
  cli::add_size(command, "--memory-limit", options.memory_limit, "For the pages that one node holds");
  command.add_option("--durability", options.durability, "disk (the default) or memory");
  command.add_option("--lease", options.lease, "As for `fdsm run`")->type_name("DURATION");
  command.add_option("--tune", options.tune, "As for `fdsm run`")->type_name("NAME=VALUE")->default_str("");
  command.add_option("--dir", options.dir, "The cluster's folder (default: a temporary one)")
      ->type_name("DIR");
}

bool in_cluster_group(const CLI::Option* option) { return option->get_group() == cluster_group; }

[[noreturn]] void start_job(const CLI::App& command, const Workload& workload, const Options& options) {
  Command run{fdsm_program(), "run", "--quiet", "-n", std::to_string(options.ranks)};
  if (options.nodes != 0) run.insert(run.end(), {"--nodes", std::to_string(options.nodes)});
  std::ranges::copy(cluster_arguments(options, workload.pages_needed(options)), std::back_inserter(run));
  run.insert(run.end(), {"--", this_program(), workload.name});
  for (const CLI::Option* option : command.get_options()) {
    if (option->count() == 0 || in_cluster_group(option)) continue;
    run.push_back(option->get_name() + "=" + option->results().back());
  }
  ::unsetenv("FDSM_DIR");                 // The workload would overwrite that cluster's block.
  ::setenv("FDSM_NODES", "separate", 0);  // Each node stands for a host.
  become(run);
}

/// On a cluster that someone else started, options for the cluster would be silently wrong.
void refuse_cluster_options(const CLI::App& command, const std::string& except) {
  for (const CLI::Option* option : command.get_options(in_cluster_group)) {
    if (option->count() == 0 || option->get_name() == except) continue;
    give_up("{} has no effect on a cluster that is already running; give it to the command that starts that",
            option->get_name());
  }
}

void run_as_rank(const Workload& workload, Options options) {
  if (workload.run == nullptr)
    give_up("{} starts a cluster of its own; run it without `fdsm run`", workload.name);
  options.strict = options.strict || (workload.takes & takes_strict) == 0;
  Rank rank{workload.name, options};
  options.ranks = rank.count;
  options.memory_limit = 0;
  if (rank.count < workload.least_ranks)
    give_up("{} needs {} ranks or more", workload.name, workload.least_ranks);
  // Tidewater shares out whatever block it is given.
  const std::uint64_t needed =
      rank.first_page + ((workload.takes & takes_mix) != 0 ? 0 : workload.pages_needed(options));
  if (needed > rank.pages())
    give_up("{} needs a block of {} bytes; raise --size", workload.name, needed * page_bytes);
  workload.run(rank, options);
}

void run(const CLI::App& command, const Workload& workload, const Options& options) {
  if (options.client_rank >= 0) {
    refuse_cluster_options(command, "--ranks");
    tidewater::run_client(options);
  } else if (!fdsm::environment_variable("FDSM_RANK").empty() &&
             !fdsm::environment_variable("FDSM_SOCKET").empty()) {
    refuse_cluster_options(command, {});
    run_as_rank(workload, options);
  } else if (workload.run == nullptr) {
    tidewater::run_failover(options);
  } else {
    start_job(command, workload, options);
  }
}

int main(int argc, char** argv) {
  CLI::App app{"Runs a workload, checks its answers, and ends with one line of figures.", "fdsm bench"};
  app.footer("By itself it starts a cluster on this machine. Under `fdsm run` it is one rank of the job.");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();

  std::list<Options> all_options;
  for (const Workload& workload : catalogue()) {
    Options& options = all_options.emplace_back(workload.defaults);
    CLI::App* command = app.add_subcommand(workload.name, workload.summary)->group("Workloads");
    add_workload_options(*command, workload, options);
    add_cluster_options(*command, workload, options);
    command->callback([command, &workload, &options] { run(*command, workload, options); });
  }

  std::vector<std::string> logs;
  CLI::App* merge = app.add_subcommand("timeline", "Adds up the logs of tidewater clients")->group("Tools");
  merge->add_option("logs", logs, "What each client printed")->required()->check(CLI::ExistingFile);
  merge->callback([&] {
    const tidewater::Timeline timeline{{logs.begin(), logs.end()}};
    if (timeline.started() == 0) give_up("none of those files is the log of a tidewater client");
    timeline.print();
    timeline.figures("timeline", 0).print();
  });

  if (argc > 1 && argv[1][0] != '-' &&
      app.get_subcommands([&](CLI::App* command) { return command->check_name(argv[1]); }).empty()) {
    give_up("there is no workload \"{}\"; `fdsm bench --help` lists them", argv[1]);
  }
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace fdsm::bench

int main(int argc, char** argv) try {
  return fdsm::bench::main(argc, argv);
} catch (const std::exception& error) {
  fdsm::bench::give_up("{}", error.what());
}
