#include "programs/progress_log.h"

#include <charconv>
#include <utility>

#include "system/files.h"
#include "system/process_state.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

/// The mean. Gaps are random, so that they cannot keep time with whatever throttles the machine.
constexpr Duration sample_gap = 100ms;
/// A node that wakes so late for a sample was not let run, and its ranks are taken to share its fate.
constexpr Duration late_sample = 10ms;
constexpr Duration mark_gap = 1s;
constexpr Duration lately = 10s;

/// Of its first thread. Zero if the kernel does not tell.
Duration time_in_run_queue(int pid) {
  const std::string line = read_file("/proc/" + std::to_string(pid) + "/schedstat").value_or("");
  std::int64_t nanoseconds = 0;
  std::from_chars(line.data() + (line.find(' ') + 1), line.data() + line.size(), nanoseconds);
  return std::chrono::nanoseconds{nanoseconds};
}

}  // namespace

void ProgressLog::see(const Sighting& process, std::uint32_t checkpoint, Time now) {
  if (process.attempt < attempt_) return;
  if (std::exchange(attempt_, process.attempt) != process.attempt) ranks_.clear();
  note_checkpoint(checkpoint, now);
  next_sample_ = std::min(next_sample_, now + 2 * sample_gap);
  const auto [entry, is_new] = ranks_.try_emplace(process.rank);
  Rank& rank = entry->second;
  // A script may run one program after another.
  if (is_new ||
      (rank.progress.pid != process.pid && timesheet_.processes_of(process.rank).front() == process.pid)) {
    rank = {.progress = {process.rank, process.attempt, node_, process.pid},
            .queued = time_in_run_queue(process.pid),
            .sampled_at = now};
    rank.marks = {mark_of(rank, now)};
  }
  const bool goes_on = !rank.progress.has_step || process.next_step - 1 > rank.progress.step;
  const bool goes_back = process.pid == rank.stepper && process.next_step - 1 < rank.progress.step;
  if (process.next_step == 0 || (!goes_on && !goes_back)) return;
  rank.stepper = process.pid;
  note_step(rank, process.next_step - 1, now);
}

void ProgressLog::note_step(Rank& rank, std::uint64_t step, Time now) {
  const bool anew = !std::exchange(rank.progress.has_step, true) || step < rank.progress.step;
  rank.progress.step = step;
  rank.last_step = mark_of(rank, now);
  if (anew) rank.marks = {rank.first_step = rank.last_step};
  keep(rank, rank.last_step);
}

void ProgressLog::note_checkpoint(std::uint32_t checkpoint, Time now) {
  if (std::exchange(checkpoint_, checkpoint) != checkpoint)
    committed_at_ = next_sample_ != never ? now : never;
}

void ProgressLog::follow(const std::vector<Sighting>& processes, std::uint32_t checkpoint, Time now) {
  note_checkpoint(checkpoint, now);
  for (const Sighting& process : processes) see(process, checkpoint, now);
  if (now < next_sample_) return;
  for (auto& [number, rank] : ranks_) {
    if (!timesheet_.processes_of(number).empty()) sample(rank, now);
  }
  std::uniform_int_distribution gaps{sample_gap.count() / 2, sample_gap.count() * 3 / 2};
  next_sample_ = processes.empty() ? never : now + Duration{gaps(random_)};
}

void ProgressLog::sample(Rank& rank, Time now) {
  const Duration passed = now - std::exchange(rank.sampled_at, now);
  const Duration before = std::exchange(rank.queued, time_in_run_queue(rank.progress.pid));
  const bool stands_still = now - next_sample_ > late_sample || is_stopped(rank.progress.pid);
  rank.starved += stands_still ? passed : std::clamp(rank.queued - before, Duration{}, passed);
  if (!rank.progress.has_step) keep(rank, mark_of(rank, now));
}

ProgressLog::Mark ProgressLog::mark_of(const Rank& rank, Time now) {
  Mark mark{now, rank.progress.step, timesheet_.times_of(rank.progress.rank, now)};
  mark.times.starved = rank.starved;
  return mark;
}

void ProgressLog::keep(Rank& rank, const Mark& mark) {
  if (mark.time - rank.marks.back().time >= mark_gap) rank.marks.push_back(mark);
  while (rank.marks.size() > 1 && mark.time - rank.marks[1].time >= lately) rank.marks.pop_front();
}

NodeProgress ProgressLog::read(Time now) {
  NodeProgress all;
  if (committed_at_ != never) all = {.checkpoint = checkpoint_, .checkpoint_age = now - committed_at_};
  for (const auto& [number, rank] : ranks_) {
    RankProgress& one = all.ranks.emplace_back(rank.progress);
    one.attached = !timesheet_.processes_of(number).empty();
    one.in_all = mark_of(rank, now).times;
    one.lately = one.attached ? one.in_all.since(rank.marks.front().times) : one.in_all;
    const Mark& from = one.attached ? rank.marks.front() : rank.first_step;
    one.steps_made = one.step - from.step;
    if (one.steps_made == 0) continue;
    one.steps_took = rank.last_step.time - from.time;
    // The step under way counts once it is overdue.
    const Duration usual =
        one.steps_took / static_cast<Duration::rep>(std::min<std::uint64_t>(one.steps_made, INT64_MAX));
    if (one.attached) one.steps_took = std::max(one.steps_took, now - from.time - usual);
  }
  return all;
}

}  // namespace fdsm
