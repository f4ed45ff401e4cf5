#include "launch/slurm/requeue.h"

#include <poll.h>

#include "launch/processes/process.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;
using Dismissal = BatchStory::Dismissal;

constexpr unsigned most_idle_starts = 5;
constexpr Duration longest_warning = 65535s + 1min;  // Of sbatch's --signal.
constexpr Duration time_to_requeue = 3s;
constexpr Duration between_questions = 1min;  // The limit may be changed.
constexpr Duration between_tries = 2s;

RequeueVerdict judge_ending(const BatchStory& story, const slurm::JobStatus& job, bool chain) {
  if (story.has(StepNews::finished)) return {};
  if (story.has(StepNews::user_stop)) return {false, std::string{stop_was_given}};
  const bool signalled = story.has(StepNews::stopped_on_signal);
  const bool stopped = signalled || story.has(StepNews::stopped_for_limit);
  if (job.preempted && (stopped || story.has(StepNews::dismissed) || !story.has(StepNews::job_ended)))
    return {true, "the job is preempted"};
  if (story.dismissal == Dismissal::from_within) return {false, "it was told to end"};
  if (signalled && job.time_left > longest_warning)
    return {false, "its signal cannot have been Slurm's warning of a time limit"};
  if (stopped && chain) return {false, "the chain's next member goes on"};
  if (stopped) return {true, "the job is saved"};
  if (story.has(StepNews::job_ended)) return {false, story.status == 0 ? "" : "it has failed"};
  if (story.dismissal == Dismissal::shutdown) return {true, "the job is losing the host of its script"};
  if (story.dismissal == Dismissal::launchers) return {false, "its launchers were told to end"};
  if (story.lacks_hosts) return {true, "the job cannot go on without the hosts that it has lost"};
  if (!story.has(StepNews::attempt)) return {false, "it could not begin"};
  if (!story.has(StepNews::saved)) return {false, "it has no checkpoint to go on from"};
  return {true, "the job keeps its last checkpoint"};
}

}  // namespace

RequeueVerdict judge_requeue(const BatchStory& story, const slurm::JobStatus& job, bool chain,
                             unsigned idle_starts) {
  RequeueVerdict verdict = judge_ending(story, job, chain);
  if (!job.running) return {};  // Slurm has ended or requeued it, and says so itself.
  if (!verdict.requeue) return verdict;
  if (!job.may_be_requeued) return {false, "Slurm does not allow that. Submit it again to go on"};
  if (idle_starts >= most_idle_starts && !job.preempted)
    return {false, fmt::format("its last {} starts have saved no new step", idle_starts)};
  return verdict;
}

void Requeuer::tend(const BatchStory& story, unsigned idle_starts) {
  if (decided_) return;
  if (story.dismissal == Dismissal::shutdown) return decide(story, idle_starts);
  // A job that has saved nothing in a whole allocation would do no better in the next.
  if (chain_ || !story.has(StepNews::progress) || !time_is_up()) return;
  say("the job's time is up");
  decide(story, idle_starts);
}

void Requeuer::decide(const BatchStory& story, unsigned idle_starts) {
  if (std::exchange(decided_, true)) return;
  for (bool first = true; first || rest(); first = false) {
    const Result<slurm::JobStatus> job = slurm::job_status();
    // This host may have been cut off while the job was started again on others.
    if (job && job->restarts > slurm::restarts()) return;
    const auto [requeue, why] = judge_requeue(story, job.value_or(slurm::JobStatus{}), chain_, idle_starts);
    if (!requeue) return why.empty() ? void() : say("the job is not requeued, since {}", why);
    if (first) say("{}, and goes back into Slurm's queue", why);
    const Result<> queued = job.and_then([](const auto&) { return slurm::requeue(); });
    if (queued) return;
    if (first) say("Slurm has yet to requeue it: {}", queued.error().message);
    if (queued.error().code == ENOENT) break;
  }
  say("the job is not requeued, so submit it again to go on");
}

bool Requeuer::time_is_up() {
  if (boot_time() < next_question_) return false;
  limit_ = slurm::time_limit().value_or(limit_);
  next_question_ = std::min(limit_ - time_to_requeue, boot_time() + between_questions);
  return boot_time() >= limit_ - time_to_requeue;
}

bool Requeuer::rest() const {
  pollfd signals{signals_.get(), POLLIN};
  ::poll(&signals, 1, between_tries / 1ms);
  const int number = next_signal(signals_);
  return number == 0 || number == SIGUSR1 || number == SIGUSR2;
}

}  // namespace fdsm::launch
