#include "launch/slurm/batch.h"

#include <charconv>
#include <regex>
#include <set>

#include "launch/slurm/batch_steps.h"
#include "launch/slurm/slurm_control.h"
#include "launch/slurm/submission.h"
#include "launch/story.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t usual_batch_size = std::uint64_t{64} << 30;
constexpr Duration usual_stop_before = 5min;

/// A path whose last number is the member's index is left as it is, so only one member can keep
/// "/disk1/run2". Scripts that set FDSM_DIR for each member may have put the index anywhere in it.
std::string for_member(std::string path, const std::string& index) {
  static const std::regex number{"[1-9][0-9]*|0(?![0-9])"};
  std::vector<std::string> numbers(std::sregex_token_iterator{path.cbegin(), path.cend(), number},
                                   std::sregex_token_iterator{});
  if (!numbers.empty() && path != environment_variable("FDSM_DIR"))
    numbers.erase(numbers.begin(), numbers.end() - 1);
  if (path.empty() || index.empty() || std::ranges::count(numbers, index) != 0) return path;
  return plain_path(path).string() + "-" + index;
}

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

  if (options.chain) ::unsetenv("SLURM_ARRAY_TASK_ID");
  const std::string index{environment_variable("SLURM_ARRAY_TASK_ID")};
  const std::string branch = order.archive.from ? fmt::format("-from-{}", *order.archive.from) : "";
  site.dir = site.dir.empty()
                 ? folder_named_after(order.command) + branch + (index.empty() ? "" : "-" + index)
                 : for_member(site.dir, index);
  order.command.erase(order.command.begin());
  order.archive.folder = for_member(order.archive.folder, index);
  site.usual_size = usual_batch_size;
  site.slurm = options.run.label = true;
  return {};
}

Result<int> be_launcher(BatchOptions options) {
  ::setenv("FDSM_LAUNCH", options.launch.c_str(), 1);
  if (!options.all_hosts.empty()) ::setenv("SLURM_STEP_NODELIST", options.all_hosts.c_str(), 1);
  Order& order = options.run.order;
  if (options.rejoins) {
    order.fresh = order.resume = order.accept_loss = false;
    order.continues = true;
  }
  StepNews last = StepNews::left;
  bool told = false;
  std::set<std::uint64_t> steps;
  order.on_record = [&](const job::JobRecord& record) {
    if (record.state != job::State::running) return;
    if (!std::exchange(told, true)) tell_batch(options.launch, StepNews::attempt);
    // Loading a copy changes the step too.
    if (record.filling == 0 && steps.size() < 2 && steps.insert(record.step).second && steps.size() == 2)
      tell_batch(options.launch, StepNews::progress);
  };
  options.run.on_end = [&] { last = StepNews::job_ended; };
  const std::time_t launched_at = std::time(nullptr);
  Result<int> status = run_job(options.run);
  // A cluster that waits in vain for the batch host is never opened, so nothing has watched that.
  if (!status && !told && slurm::has_controller()) (void)slurm::end_job_if_batch_host_is_lost(launched_at);
  tell_batch(options.launch, last, status.value_or(1));
  return status;
}

bool stopped_for_time_limit(const StopOptions& stop) {
  // Slurm may send its warning signal a minute early.
  const Duration slack = stop.signal != 0 ? 65s : 5s;
  return stop.before != Duration{} &&
         slurm::time_limit().value_or(never) <= boot_time() + stop.before + slack;
}

void requeue_because(std::string_view why) {
  say("{}, and goes back into Slurm's queue", why);
  if (const Result<> queued = slurm::requeue(); !queued)
    say("it cannot be requeued, so submit it again to go on; {}", queued.error().message);
}

/// For a job that may reach no checkpoint before its limit. Returns when to look again.
Time requeue_at_limit() {
  const Time due = slurm::has_controller() ? slurm::time_limit().value_or(never) - 3s : never;
  if (boot_time() < due) return std::min(due, boot_time() + 1min);  // The limit may be changed.
  requeue_because("the job's time is up. It keeps its last checkpoint");
  return never;
}

}  // namespace

Result<int> run_batch(BatchOptions options) {
  const bool has_own_folder = options.run.site.dir.empty();
  FDSM_TRY(complete_batch(options));
  if (!options.launch.empty()) return be_launcher(std::move(options));

  const Fd signals = take_signals();
  Order& order = options.run.order;
  auto words = own_arguments();
  FDSM_TRY(words);
  words->erase(words->begin(), words->begin() + 2);
  const auto submission = Submission::note(options, has_own_folder);
  FDSM_TRY(submission);
  if (submission->continues()) words->insert(words->begin(), "--continue");
  if (order.stop.before == Duration{} && slurm::has_controller()) {
    const Duration quarter = (slurm::time_limit().value_or(never) - boot_time()) / 4;
    order.stop.before =
        std::chrono::ceil<std::chrono::seconds>(std::clamp<Duration>(quarter, 1s, usual_stop_before));
    words->insert(words->begin(), "--stop-before=" + format_duration(order.stop.before));
  }

  const auto end = run_steps(*words, options.run.site, signals,
                             [&] { return options.chain ? never : requeue_at_limit(); });
  if (!end || !end->began) submission->withdraw();
  FDSM_TRY(end);
  if (end->status == 0) submission->close();
  if (end->status == job::stopped_status && !end->dismissed && !options.chain &&
      stopped_for_time_limit(order.stop)) {
    requeue_because("the job is saved");
  }
  if (end->lacks_hosts && !end->dismissed)
    requeue_because("the job cannot go on without the hosts that it has lost");
  return end->status;
}

}  // namespace fdsm::launch
