#include "rehearsal/rehearsal.h"

#include <fnmatch.h>

#include <fstream>

#include "launch/processes/process.h"
#include "launch/story.h"
#include "rehearsal/evidence.h"
#include "rehearsal/folder_copy.h"
#include "system/files.h"

namespace fdsm::rehearsal {
namespace {

namespace fs = std::filesystem;
using launch::counted;
using launch::say;

constexpr std::size_t most_told = 5;

void tell(const std::string& line) { fmt::print("{}\n", printable(line)); }

std::string last_lines(const fs::path& path) {
  constexpr std::size_t most = 12;
  std::vector<std::string> lines;
  std::ifstream file{path};
  for (std::string line; std::getline(file, line);) {
    lines.push_back("\n" + line);
    if (lines.size() > most) lines.erase(lines.begin());
  }
  return fmt::to_string(fmt::join(lines, ""));
}

class Director {
 public:
  Director(const Options& options, fs::path top, const Fd& signals)
      : options_(options), top_(std::move(top)), signals_(signals) {}

  Result<int> run() {
    FDSM_TRY(copy_working_folder(working_folder_, top_ / "start", top_, options_.copy_limit));
    const auto unbroken = play_unbroken("unbroken");
    FDSM_TRY(unbroken);
    FDSM_TRY(settle_steps());
    const auto restarted = play("restarted", true);
    FDSM_TRY(restarted);
    has_evidence_ = true;
    if (const std::string flaw = flaw_of_restarts(*restarted); !flaw.empty()) {
      fmt::print("A restart does not work: {}\n", printable_lines(flaw));
      return not_exact;
    }
    std::multiset<std::uint64_t> kills;
    for (std::size_t number = 0; number < steps_.size(); ++number)
      kills.merge(steps_in(kept("restarted").run.job(number).kills()));
    if (kills.empty())
      return fail("no restart was tried, since no step, checkpoint or detach follows those steps");
    const std::string restarts = kills.size() == 1
                                     ? fmt::format("A restart from step {} has", *kills.begin())
                                     : fmt::format("{} restarts, from steps {} to {}, have", kills.size(),
                                                   *kills.begin(), *kills.rbegin());
    return Evidence::of(kept("restarted")).and_then([&](const Evidence& evidence) {
      return judge(*unbroken, evidence, restarts);
    });
  }

  [[nodiscard]] int stop_signal() const { return stop_signal_; }
  /// Two runs have left what the user may want to compare.
  [[nodiscard]] bool has_evidence() const { return has_evidence_ && stop_signal_ == 0; }

 private:
  [[nodiscard]] Performance kept(const std::string& name) const {
    return {{top_ / name}, working_folder_, options_.command, options_.steps};
  }

  /// Returns its status. All runs have the same path, which a program may put into its output.
  Result<int> play(const std::string& name, bool restarts) {
    const Performance performance = kept("run");
    const job::Rehearsal& run = performance.run;
    for (const fs::path& folder : {run.own(), run.folder / "tmp"}) fs::create_directories(folder);
    for (std::size_t number = 0; number < steps_.size(); ++number) {
      if (!steps_[number]) continue;
      const job::Rehearsal::Job job = run.job(number);
      fs::create_directories(restarts ? job.kills() : job.folder);
      FDSM_TRY(write_private_file(job.steps(), steps_[number]->text()));
    }
    std::vector<std::string> writable = options_.writable;
    writable.push_back(run.folder);
    const auto confinement = Confinement::to(writable);
    FDSM_TRY(confinement);
    FDSM_TRY(copy_again(top_ / "start", run.copy()));
    FDSM_TRY(write_private_file(run.tripwire(), ""));
    say("running the job {}", name);
    const auto curtain = perform(performance, *confinement, signals_);
    FDSM_TRY(curtain);
    stop_signal_ = curtain->stop_signal;
    if (stop_signal_ != 0) return fail("the rehearsal was told to stop");
    std::error_code ignored;
    for (const fs::path& folder : {run.own(), run.folder / "tmp"}) fs::remove_all(folder, ignored);
    fs::rename(run.folder, top_ / name);
    fs::create_symlink(performance.work().lexically_relative(run.folder), top_ / name / "work");
    return curtain->status;
  }

  [[nodiscard]] std::string last_words(const std::string& name) const {
    return last_lines(kept(name).output()) + last_lines(kept(name).errors());
  }

  Result<Evidence> play_unbroken(const std::string& name) {
    const auto status = play(name, false);
    FDSM_TRY(status);
    if (*status == 0) return Evidence::of(kept(name));
    const std::string words = last_words(name);
    return fail(fmt::format("the job has ended with {} even when unbroken:{}{}", *status, words,
                            words.find("ermission denied") == std::string::npos
                                ? ""
                                : "\nA rehearsal writes only in its copy of the working folder. Give output "
                                  "a relative path there, or name a scratch folder by --may-write"));
  }

  Result<> settle_steps() {
    const job::Rehearsal run = kept("unbroken").run;
    const std::optional<job::StepRange>& given = options_.steps;
    steps_.resize(run.job_count());
    for (std::size_t number = 0; number < steps_.size(); ++number) {
      std::vector<std::uint64_t> chosen;
      std::ranges::copy_if(steps_in(run.job(number).digests()), std::back_inserter(chosen),
                           [&](std::uint64_t step) { return given ? given->has(step) : step != 0; });
      if (chosen.empty()) continue;
      const std::uint64_t last = chosen[std::min(chosen.size(), job::Rehearsal::usual_steps) - 1];
      steps_[number] = given.value_or(job::StepRange{chosen.front(), last});
    }
    if (std::ranges::any_of(steps_, [](const auto& steps) { return steps.has_value(); })) return {};
    return fail(fmt::format(
        "no job has called fdsm_step or taken a checkpoint {}, so there is nothing to restart from. The "
        "command must start one by `fdsm run` or `fdsm join`",
        given ? "in steps " + given->text() : "at a step above zero"));
  }

  /// Empty if each job has gone on from each.
  [[nodiscard]] std::string flaw_of_restarts(int status) const {
    const job::Rehearsal run = kept("restarted").run;
    std::string last_kill;
    std::string missed;
    for (std::size_t number = 0; number < steps_.size(); ++number) {
      const job::Rehearsal::Job job = run.job(number);
      const std::string of_job = steps_.size() > 1 ? fmt::format(" of job {}", number + 1) : "";
      const std::set<std::uint64_t> restores = steps_in(job.restores());
      for (const std::uint64_t step : steps_in(job.kills())) {
        last_kill = fmt::format(" after a kill that followed step {}{}", step, of_job);
        if (missed.empty() && !restores.contains(step)) missed = std::to_string(step) + of_job;
      }
      if (fs::exists(job.stop())) last_kill = " after a clean stop" + of_job;
    }
    if (status != 0)
      return fmt::format("the job has ended with {}{}:{}", status, last_kill, last_words("restarted"));
    return missed.empty()
               ? ""
               : fmt::format("no fdsm_restore has gone back to step {}:{}", missed, last_words("restarted"));
  }

  [[nodiscard]] bool is_ignored(const Thing& thing) const {
    return std::ranges::any_of(options_.ignored, [&](const std::string& pattern) {
      return pattern == thing.name || ::fnmatch(pattern.c_str(), thing.name.c_str(), 0) == 0;
    });
  }

  Result<int> judge(const Evidence& unbroken, const Evidence& restarted, const std::string& restarts) {
    std::vector<Sighting> found = unbroken.differences_from(restarted);
    std::erase_if(found, [&](const Sighting& sighting) { return is_ignored(sighting.thing); });
    std::set<Thing> unjudged;
    if (!found.empty()) {
      const auto again = play_unbroken("unbroken again");
      FDSM_TRY(again);
      std::set<Thing> unsteady;
      std::set<std::string> unsteady_patterns;
      for (const auto& [step, thing] : unbroken.differences_from(*again)) {
        unsteady.insert(thing);
        if (thing.kind == Kind::line) unsteady_patterns.insert(pattern_of(thing.name));
      }
      std::erase_if(found, [&](const Sighting& sighting) {
        const Thing& thing = sighting.thing;
        if (thing.kind == Kind::line && !unbroken.has(sighting))
          return unsteady_patterns.contains(pattern_of(thing.name));
        if (!unsteady.contains(thing)) return false;
        // A log with a time in each line still has a count of them.
        const auto lines = unbroken.lines_of(thing);
        if (lines && lines == again->lines_of(thing) && lines != restarted.lines_of(thing)) {
          miscounted_[thing] = fmt::format("{} has {} when unbroken, and {} when restarted", thing.label(),
                                           counted(*lines, "line"), restarted.lines_of(thing).value_or(0));
          return false;
        }
        // Nearly every program prints times.
        if (thing.kind != Kind::line) unjudged.insert(thing);
        return true;
      });
    }
    for (const Sighting& sighting : std::span{found}.first(std::min(found.size(), most_told))) {
      const auto count = miscounted_.find(sighting.thing);
      if (sighting.step == found.front().step && sighting.thing.job == found.front().thing.job) {
        tell("A restart is not exact: " +
             (count != miscounted_.end() ? count->second : unbroken.describe(sighting, restarted)));
      }
    }
    if (found.empty())
      tell(restarts + (unjudged.empty() ? " changed nothing." : " changed nothing that can be judged."));
    if (!unjudged.empty()) {
      std::vector<std::string> labels;
      for (const Thing& thing : unjudged) labels.push_back(thing.label());
      tell("Two unbroken runs differ too, so these cannot be judged: " + launch::some_of(labels));
    }
    return !found.empty() ? not_exact : unjudged.empty() ? 0 : cannot_tell;
  }

  const Options& options_;
  const fs::path top_;
  const Fd& signals_;
  const fs::path working_folder_ = fs::current_path();
  std::vector<std::optional<job::StepRange>> steps_;  ///< Of each job, once the first run has ended.
  std::map<Thing, std::string> miscounted_;
  int stop_signal_ = 0;
  bool has_evidence_ = false;
};

}  // namespace

Result<int> rehearse(const Options& options) {
  if (job::Rehearsal::current()) return fail("a rehearsal cannot run within another");
  FDSM_TRY(launch::find_program(options.command.front()));
  launch::ignore_user_signals();
  const Fd signals = launch::take_signals();
  const std::string_view parent = environment_variable("TMPDIR");
  std::string top = fmt::format("{}/fdsm-rehearsal-XXXXXX", parent.empty() ? "/var/tmp" : parent);
  if (::mkdtemp(top.data()) == nullptr)
    return fail_errno("cannot make a folder like " + top + "; set TMPDIR");
  top = fs::canonical(top);

  Director director{options, top, signals};
  Result<int> status;
  try {
    status = director.run();
  } catch (const fs::filesystem_error& error) {
    status = fail_errno("cannot write " + error.path1().string(), error.code().value());
  }
  const bool keeps = status && *status != 0 && director.has_evidence();
  std::error_code ignored;
  fs::remove(job::Rehearsal{top + "/run"}.tripwire(), ignored);
  fs::remove_all(keeps ? top + "/start" : top, ignored);
  if (keeps) tell("Each run's files and output are kept in " + top);
  return director.stop_signal() != 0 ? 128 + director.stop_signal() : status;
}

}  // namespace fdsm::rehearsal
