#include "launch/run.h"

#include <charconv>

#include "cli/job_options.h"
#include "cli/site_options.h"
#include "launch/archive_source.h"
#include "launch/slurm/batch.h"
#include "rehearsal/stand_ins.h"
#include "system/files.h"

namespace fdsm::cli {
namespace {

void add_archive_options(CLI::App& command, launch::ArchiveOptions& archive) {
  command.option_defaults()->group("Archive");
  auto* folder = command
                     .add_option("--archive", archive.folder,
                                 "A folder that all hosts share. Checkpoints are copied there now and then, "
                                 "and at a stop and the end")
                     ->type_name("DIR")
                     ->check(not_empty);
  add_duration(command, "--archive-every", archive.every, "The time from one copy to the next")
      ->needs(folder);
  command.add_option("--keep", archive.keep, "How many copies the archive keeps [5]")
      ->transform(without_leading_zeros)
      ->type_name("N")
      ->check(CLI::Range(1, INT32_MAX).description(""))
      ->needs(folder);
  const auto set_step = [&archive](const std::string& text) {
    const char* const end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data(), end, archive.from.emplace());
    if (error != std::errc{} || stop != end)
      throw CLI::ValidationError{"--from", "a step is a decimal number"};
  };
  auto* from = command
                   .add_option_function<std::string>(
                       "--from", set_step,
                       "Start a new folder from the archive's copy of that step, and change nothing there")
                   ->type_name("STEP");
  command
      .add_option("--from-archive", archive.source,
                  "Take that copy from here, so that --archive is the new job's own")
      ->type_name("DIR")
      ->check(not_empty)
      ->needs(from);
}

Result<> settle_archives(launch::ArchiveOptions& archive) {
  if (archive.every <= Duration{}) return fail("--archive-every must be above zero");
  for (std::string* folder : {&archive.folder, &archive.source}) {
    if (!folder->empty()) *folder = plain_path(*folder);
  }
  if (archive.from && archive.source.empty() && archive.folder.empty())
    return fail("--from needs --archive, where that copy is");
  return {};
}

void add_run_options(CLI::App& command, const std::shared_ptr<launch::RunOptions>& options,
                     std::function<Result<int>()> start) {
  launch::Order& order = options->order;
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
  add_job(command, order,
          [&order, start = std::move(start)] { return settle_archives(order.archive).and_then(start); });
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
  static const std::map<std::string, MemoryPolicy> policies{
      {"paced", MemoryPolicy::paced}, {"every-step", MemoryPolicy::every_step}, {"off", MemoryPolicy::off}};
  command
      .add_option_function<std::string>(
          "--memory-checkpoints",
          [&order](const std::string& name) { order.memory_policy = policies.at(name); },
          "When fdsm_step takes a checkpoint in other hosts' memory: paced (the default), every-step or off")
      ->type_name("WHEN")
      ->check([](const std::string& name) {
        return policies.contains(name) ? "" : "give paced, every-step or off";
      });
  command.add_flag("--no-node-restart", options->keep_nodes_down,
                   "A node that dies stays down, and its rank moves to another");
  add_duration(command, "--wait-for-hosts", options->limits.wait_for_hosts,
               "Then the job starts without late hosts, if most are there");
  add_duration(command, "--give-up-after", options->limits.give_up_after,
               "The longest wait for hosts, a cluster that does not serve, or a stopped rank; if given, also "
               "while all ranks wait")
      ->each([options](const std::string&) { options->limits.give_up_on_ranks = true; });
  add_archive_options(command, order.archive);
  add_site_options(command, options->site, nodes);
}

}  // namespace

void add_run(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("run", "Run a job: start nodes and ranks, and restart what fails");
  const auto options = std::make_shared<launch::RunOptions>();
  command
      .add_option("-n,--ranks", options->order.ranks,
                  "How many processes run the program, on all hosts together [with --slurm, its tasks]")
      ->transform(without_leading_zeros)
      ->type_name("RANKS")
      ->check(CLI::Range(1U, job::most_ranks).description(""));
  add_run_options(command, options, [options] {
    rehearsal::take_size(options->site);
    launch::settle_source(options->order.archive);
    return launch::run_job(*options);
  });
  command.footer("Example: fdsm run -n 16 --size 4G --dir run1 -- ./model --steps 1000");
}

void add_batch(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "batch", "In a Slurm batch script: run a job on all its hosts, through reboots and time limits");
  const auto options = std::make_shared<launch::BatchOptions>();
  command.add_flag("--chain", options->chain,
                   "The members of a job array are one job, and each goes on from the last");
  command.add_option("--task-of", options->launch)->group("");
  command.add_option("--all-hosts", options->all_hosts)->group("");
  command.add_option("--submission", options->run.order.batch_job.id)->group("");
  command.add_option("--start", options->run.order.batch_job.requeues)->group("");
  command.add_option("--member", options->run.order.batch_job.array_index)->group("");
  command.add_flag("--dir-is-taken", options->dir_is_taken)->group("");
  command.add_flag("--spent-fresh", options->has_spent_fresh)->group("");
  command.add_flag("--unasked", options->run.order.unasked)->group("");
  command.add_flag("--rejoin", options->rejoins)->group("");
  add_run_options(command, {options, &options->run}, [options] { return launch::run_batch(*options); });
  command.get_option("program")->description("The number of ranks, then the program and its arguments");
  command.get_option("--dir")->description(
      "The cluster's folder [named after the command, where it was submitted]");
  command.get_option("--size")
      ->envname("FDSM_SIZE")
      ->description("Size of a new block; only what is written takes room [64G]");
  for (const char* implied : {"--label", "--slurm", "--hosts", "--host", "--nodes"})
    command.get_option(implied)->group("");
  command.footer("Example: fdsm batch --dir /local/run1 16 ./model --steps 1000");
}

}  // namespace fdsm::cli
