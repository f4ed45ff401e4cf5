#include "launch/join.h"

#include "cli/job_options.h"

namespace fdsm::cli {

void add_join(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("join", "Be one rank of a job that mpirun or srun starts, on a cluster that is up");
  const auto options = std::make_shared<launch::JoinOptions>();
  options->site.starts_nodes = false;
  add_dir(command, options->site.dir);
  command.add_option("--host", options->site.host, "Which of the cluster's hosts this is [found by name]")
      ->check(not_empty)
      ->type_name("NAME");
  add_duration(command, "--give-up-after", options->site.patience,
               "The longest wait for other ranks, or a cluster that does not serve; if given, also while all "
               "ranks wait")
      ->each([options](const std::string&) { options->give_up_on_ranks = true; });
  add_job(command, options->order, [options] { return launch::join_job(*options); });
  command.footer("Example: mpirun -n 16 fdsm join --dir c -- ./model");
}

}  // namespace fdsm::cli
