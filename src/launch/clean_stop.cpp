#include "launch/clean_stop.h"

#include <charconv>
#include <csignal>
#include <random>

#include "config/units.h"
#include "launch/slurm/slurm.h"
#include "launch/slurm/slurm_control.h"
#include "launch/story.h"
#include "system/clock.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

// The limit may be changed while the job runs.
constexpr Duration between_questions_to_slurm = 30s;
constexpr Duration time_for_answer = 2s;
constexpr Duration stop_look_interval = 50ms;

std::filesystem::path stop_note(const std::filesystem::path& folder) { return folder / "stop.request"; }

/// Slurm sets it from version 23.02 on.
Time time_limit_in_environment() {
  const std::string_view text = environment_variable("SLURM_JOB_END_TIME");
  std::uint32_t end = 0;
  std::from_chars(text.begin(), text.end(), end);
  if (end == 0) return never;
  return boot_time() + (std::chrono::system_clock::from_time_t(end) - std::chrono::system_clock::now());
}

}  // namespace

Result<> prepare_for_stop(const StopOptions& options) {
  if (options.before != Duration{} && environment_variable("SLURM_JOB_ID").empty() &&
      time_limit_in_environment() == never)
    return fail("--stop-before counts back from Slurm's time limit, and this is no Slurm job");
  if (options.signal == 0) return {};
  sigset_t held;
  sigemptyset(&held);
  sigaddset(&held, options.signal);
  ::pthread_sigmask(SIG_BLOCK, &held, nullptr);
  return {};
}

job::AskToStop stop_on_signal(const job::JobRecord& record, const StopOptions& options) {
  return {record.run, fmt::format("SIG{} has come", ::sigabbrev_np(options.signal)), job::Stopper::signal};
}

job::AskToStop stop_by_command(const job::JobRecord& record, std::uint32_t job_of_script) {
  const bool own = job_of_script != 0 && job_of_script == record.erasures.batch_job;
  return {record.run, std::string{stop_was_given}, own ? job::Stopper::script : job::Stopper::user};
}

Result<bool> ask_to_stop_by_note(const std::filesystem::path& folder, Duration patience) {
  const std::filesystem::path note = stop_note(folder);
  FDSM_TRY(
      write_private_file(note, fmt::format("{} {:x}\n", slurm::job_of_script(), std::random_device{}())));
  for (const Time due = boot_time() + patience; boot_time() < due && read_file(note);)
    std::this_thread::sleep_for(stop_look_interval);
  return ::unlink(note.c_str()) != 0;
}

StopWatch::StopWatch(const StopOptions& options, const std::filesystem::path& folder)
    : options_(options), note_(stop_note(folder)), stale_note_(read_file(note_).value_or("")) {
  if (options_.before != Duration{}) time_limit_ = time_limit_in_environment();
}

std::optional<job::AskToStop> StopWatch::request(const job::JobRecord& record, bool signalled, bool leads) {
  using job::Stopper;
  job::AskToStop stop{record.run, "", Stopper::nobody};
  if (const std::string note = leads ? read_file(note_).value_or(stale_note_) : stale_note_;
      note != stale_note_) {
    std::uint32_t job_of_script = 0;
    std::from_chars(note.data(), note.data() + note.size(), job_of_script);
    stop = stop_by_command(record, job_of_script);
    // That tells its writer that the job has heard.
    if (record.stopper >= stop.by) ::unlink(note_.c_str());
  } else if (leads && limit_is_near()) {
    stop = {record.run, fmt::format("Slurm's time limit is under {} away", format_duration(options_.before)),
            Stopper::time_limit};
  } else if (signalled) {
    stop = stop_on_signal(record, options_);
  }
  return record.active() && stop.by > record.stopper ? std::optional{stop} : std::nullopt;
}

bool StopWatch::limit_is_near() {
  if (options_.before == Duration{}) return false;
  if (!asker_.joinable()) asker_ = std::jthread{std::bind_front(&StopWatch::follow_time_limit, this)};
  return time_limit_.load() - boot_time() <= options_.before;
}

void StopWatch::follow_time_limit(const std::stop_token& dismissed) {
  std::mutex mutex;
  std::unique_lock lock{mutex};
  std::condition_variable_any sleep;
  for (bool first = true; !dismissed.stop_requested(); first = false) {
    const Result<Time> limit = slurm::time_limit(dismissed);
    if (limit) time_limit_ = *limit;
    if (!limit && first && time_limit_.load() == never && !dismissed.stop_requested())
      say("--stop-before does not know the time limit yet: {}", limit.error().message);
    const Duration to_last_question = time_limit_.load() - boot_time() - options_.before - time_for_answer;
    const Duration rest = to_last_question > time_for_answer
                              ? std::min(to_last_question, between_questions_to_slurm)
                              : between_questions_to_slurm;
    sleep.wait_for(lock, dismissed, rest, [] { return false; });
  }
}

}  // namespace fdsm::launch
