#include "launch/slurm/batch.h"

#include <charconv>

#include "launch/archive_source.h"
#include "launch/slurm/batch_input.h"
#include "launch/slurm/batch_steps.h"
#include "launch/slurm/member_paths.h"
#include "launch/slurm/requeue.h"
#include "launch/slurm/slurm.h"
#include "launch/slurm/submission.h"
#include "launch/story.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t usual_batch_size = std::uint64_t{64} << 30;
constexpr Duration usual_stop_before = 5min;

/// Every host comes to the same result.
Result<> complete_batch(BatchOptions& options) {
  Order& order = options.run.order;
  SiteOptions& site = options.run.site;
  if (!site.host_file.empty() || !site.host.empty() || site.nodes != 0)
    return fail("`fdsm batch` takes its hosts from Slurm; leave out --hosts, --host and --nodes");
  if (environment_variable("SLURM_JOB_ID").empty())
    return fail("`fdsm batch` is for a Slurm batch script; submit it with sbatch, or use `fdsm run`");
  if (order.command.size() > 1 && order.command[1] == "--") order.command.erase(order.command.begin() + 1);
  const std::string_view ranks = order.command.front();
  if (std::from_chars(ranks.begin(), ranks.end(), order.ranks).ptr != ranks.end() || order.ranks == 0 ||
      order.command.size() < 2)
    return fail("give the options, the number of ranks, and then the program");

  const std::string& index = order.batch_job.array_index;
  if (options.launch.empty()) {
    order.batch_job = slurm::submission(options.chain);
    const auto taken = is_taken_by_other_member(site, index);
    FDSM_TRY(taken);
    options.dir_is_taken = *taken;
  }
  const std::string branch = order.archive.from ? fmt::format("-from-{}", *order.archive.from) : "";
  site.dir = site.dir.empty()
                 ? folder_named_after(order.command) + branch + (index.empty() ? "" : "-" + index)
                 : for_member(site.dir, index, options.dir_is_taken);
  order.command.erase(order.command.begin());
  order.archive.folder = for_member(order.archive.folder, index);
  settle_source(order.archive);
  site.usual_size = usual_batch_size;
  site.slurm = options.run.label = true;
  return {};
}

Result<int> be_launcher(BatchOptions options) {
  FDSM_TRY(receive_batch_input());
  ::setenv("FDSM_LAUNCH", options.launch.c_str(), 1);
  if (!options.all_hosts.empty()) ::setenv("SLURM_STEP_NODELIST", options.all_hosts.c_str(), 1);
  Order& order = options.run.order;
  order.is_batch = true;
  if (options.rejoins) {
    order.fresh = order.resume = order.accept_loss = false;
    order.continues = true;
  }
  if (options.has_spent_fresh) order.fresh = false;
  StepReporter reporter{options.launch};
  order.on_record = [&](const job::JobRecord& record) { reporter.follow(record); };
  bool job_ended = false;
  options.run.on_end = [&] { job_ended = true; };
  const std::time_t launched_at = std::time(nullptr);
  Result<int> status = run_job(options.run);
  // A cluster that waits in vain for the batch host is never opened, so nothing has watched that.
  if (!status && !reporter.has_told(StepNews::attempt) && slurm::has_controller())
    (void)slurm::end_job_if_batch_host_is_lost(launched_at);
  const bool signalled = status.value_or(0) > 128;
  reporter.tell(job_ended   ? StepNews::job_ended
                : signalled ? StepNews::dismissed
                            : StepNews::left,
                status.value_or(1));
  return status;
}

}  // namespace

Result<int> run_batch(BatchOptions options) {
  const bool has_own_folder = options.run.site.dir.empty();
  FDSM_TRY(complete_batch(options));
  if (!options.launch.empty()) return be_launcher(std::move(options));

  FDSM_TRY(settle_batch_input());
  const Fd signals = take_signals();
  Order& order = options.run.order;
  auto words = own_arguments();
  FDSM_TRY(words);
  words->erase(words->begin(), words->begin() + 2);
  if (options.chain) ::unsetenv("SLURM_ARRAY_TASK_ID");
  auto submission = Submission::find(options, has_own_folder);
  FDSM_TRY(submission);
  if (const std::optional<int> status = submission->earlier_end()) return *status;
  FDSM_TRY(submission->begin());
  words->insert(words->begin(), {fmt::format("--submission={}", order.batch_job.id),
                                 fmt::format("--start={}", submission->start_number())});
  if (!order.batch_job.array_index.empty())
    words->insert(words->begin(), "--member=" + order.batch_job.array_index);
  if (options.dir_is_taken) words->insert(words->begin(), "--dir-is-taken");
  if (submission->has_spent_fresh()) words->insert(words->begin(), "--spent-fresh");
  if (submission->continues() && !order.fresh) words->insert(words->begin(), {"--continue", "--unasked"});
  if (order.stop.before == Duration{} && slurm::has_controller()) {
    const Duration quarter = (slurm::time_limit().value_or(never) - boot_time()) / 4;
    order.stop.before =
        std::chrono::ceil<std::chrono::seconds>(std::clamp<Duration>(quarter, 1s, usual_stop_before));
    words->insert(words->begin(), "--stop-before=" + format_duration(order.stop.before));
  }

  Requeuer requeuer{options.chain, signals};
  const auto end = run_steps(*words, options.run.site, signals, [&](const BatchStory& story) {
    submission->follow(story);
    requeuer.tend(story, submission->idle_starts());
  });
  submission->end(end.value_or(BatchStory{}));
  FDSM_TRY(end);
  requeuer.decide(*end, submission->idle_starts());
  return end->status;
}

}  // namespace fdsm::launch
