// fdsm stop
#include "cli/data.h"
#include "cli/local_node.h"
#include "cluster/site.h"
#include "job/presence.h"
#include "launch/clean_stop.h"
#include "launch/slurm/slurm.h"

namespace fdsm::cli {
namespace {

struct StopRequest {
  std::string dir;
  Duration timeout = std::chrono::seconds{60};
};

/// A node removes its socket when it stops.
bool may_run_elsewhere(const ClusterFolder& folder, const ClusterConfig& config) {
  return std::ranges::any_of(launch::working_hosts(config),
                             [&](NodeId host) { return ::access(folder.socket(host).c_str(), F_OK) == 0; });
}

Result<bool> ask_to_stop(Connection& connection, Timeout timeout) {
  const auto found = in_words(job::current_job(connection, timeout));
  FDSM_TRY(found);
  if (!found->active()) return false;
  const job::AskToStop stop = launch::stop_by_command(*found, launch::slurm::job_of_script());
  // The job may be gone, with its nodes, as soon as the record has changed.
  bool heard = false;
  const auto asked = job::submit(connection, *found, stop, timeout, [&] { heard = true; });
  if (!asked && !heard)
    return fail(fmt::format("the job may not have heard, so give the command again: {}", last_error()));
  if (asked && (asked->record.run != found->run || asked->record.stopper < stop.by)) return false;
  // So that no rank passes a step once this command has returned.
  (void)connection.call(call::Spread{}, job::lock_patience(connection));
  return true;
}

Result<int> run_stop(const StopRequest& request) {
  const ClusterFolder folder{request.dir};
  const auto config = load_cluster(folder);
  FDSM_TRY(config);
  const auto connection = attach_locally(folder, *config);
  const Result<bool> asked =
      connection ? ask_to_stop(**connection, std::chrono::ceil<Timeout>(request.timeout))
      : may_run_elsewhere(folder, *config) ? launch::ask_to_stop_by_note(folder.root, request.timeout)
                                           : false;
  FDSM_TRY(asked);
  if (!*asked && !connection && launch::working_hosts(*config).size() > 1)
    return fail("no job is running in " + request.dir +
                " on this host. If one runs on others, give the command there");
  if (!*asked) return fail("no job is running in " + request.dir);
  fmt::print(stderr, "the job will stop at its next fdsm_step or checkpoint\n");
  return 0;
}

}  // namespace

void add_stop(CLI::App& app) {
  const auto request = std::make_shared<StopRequest>();
  CLI::App& command =
      *app.add_subcommand("stop", "End the running job at its next step or checkpoint, saved and unfinished");
  add_dir(command, request->dir);
  add_duration(command, "--timeout", request->timeout, "How long to wait for the job to hear of it");
  command.footer(
      "This does not wait for the job. Its `fdsm run` exits with 75, and --continue goes on with it.");
  on_run(command, [request] { return run_stop(*request); });
}

}  // namespace fdsm::cli
