#include "launch/run.h"

#include "cli/job_options.h"
#include "cli/site_options.h"

namespace fdsm::cli {

void add_run(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("run", "Run a job: start nodes and ranks, and restart what fails");
  const auto options = std::make_shared<launch::RunOptions>();
  launch::Order& order = options->order;
  command
      .add_option("-n,--ranks", order.ranks,
                  "How many processes run the program, on all hosts together [with --slurm, its tasks]")
      ->transform(without_leading_zeros)
      ->type_name("RANKS")
      ->check(CLI::Range(1U, job::most_ranks).description(""));
  auto* nodes = command
                    .add_option("--nodes", options->site.nodes,
                                "Nodes of a new cluster on this machine [one a rank, at least 5]")
                    ->transform(without_leading_zeros)
                    ->type_name("N");
  command
      .add_option("--dir", options->site.dir,
                  "The cluster's folder; a job continues from it [temporary, removed after a success]")
      ->type_name("DIR")
      ->envname("FDSM_DIR")
      ->check([](const std::string& path) { return path.empty() ? "the folder's name is empty" : ""; });
  add_job(command, order, [options] { return launch::run_job(*options); });
  command.add_flag("--label", options->label, "Start each line of output with its rank");
  command.add_flag("--no-bind", options->unbound, "Leave the ranks' cores and scheduling policy alone");
  command.add_flag("-q,--quiet", options->quiet, "Print no summary at the end");

  command.option_defaults()->group("Failures");
  command
      .add_option("--max-restarts", order.most_stalls,
                  "Restarts in a row that may reach no new checkpoint [10]")
      ->transform(without_leading_zeros)
      ->type_name("N")
      ->check(CLI::Range(0, INT32_MAX).description(""));
  command.add_flag("--no-node-restart", options->keep_nodes_down,
                   "A node that dies stays down, and its rank moves to another");
  add_duration(command, "--wait-for-hosts", options->limits.wait_for_hosts,
               "Then the job starts without late hosts, if most are there");
  add_duration(command, "--give-up-after", options->limits.give_up_after,
               "The longest wait for hosts, a cluster that does not serve, or a stopped rank; if given, also "
               "while all ranks wait")
      ->each([options](const std::string&) { options->limits.give_up_on_ranks = true; });
  add_site_options(command, options->site, nodes);
  command.footer("Example: fdsm run -n 16 --size 4G --dir run1 -- ./model --steps 1000");
}

}  // namespace fdsm::cli
