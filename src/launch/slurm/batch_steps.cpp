#include "launch/slurm/batch_steps.h"

#include <deque>
#include <random>
#include <set>

#include "launch/processes/process.h"
#include "launch/slurm/batch_host_watch.h"
#include "launch/slurm/batch_input.h"
#include "launch/slurm/slurm.h"
#include "launch/slurm/slurm_control.h"
#include "launch/story.h"
#include "system/environment.h"
#include "system/poller.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;
using Dismissal = BatchStory::Dismissal;

constexpr Duration first_step_retry = 2s;
constexpr unsigned most_step_doublings = 7;
// Before steps that show no sign of ending are ended. Slurm's own signal comes first, and ranks have 10 s.
constexpr Duration time_to_follow = 5s;
constexpr Duration time_after_signal = 25s;
constexpr std::size_t longest_held_line = 1 << 16;

/// srun would take these for options that divert a launcher's input or news, end it, or run it elsewhere.
const std::vector<std::string_view> defaults_of_srun{
    "SLURM_STDINMODE=", "SLURM_STDOUTMODE=", "SLURM_STDERRMODE=", "SRUN_INPUT=",  "SRUN_OUTPUT=",
    "SRUN_ERROR=",      "SLURM_LABELIO=",    "SLURM_TIMELIMIT=",  "SLURM_BCAST=", "SLURM_CLUSTERS="};

struct Step {
  enum class State : std::uint8_t {
    first,      ///< Its launcher is one of those that begin the job.
    returning,  ///< It has been started again, and has yet to find the job.
    working,
    ending,   ///< Its launcher has seen the run end.
    leaving,  ///< Its launcher has said its last word.
    down,
  };
  std::string host;  ///< Empty for all of the job's.
  State state = State::down;
  std::optional<Process> srun;
  Fd errors;
  std::string unfinished_line;
  unsigned failures = 0;  ///< Since it last worked.
  Time next_start = never;
  bool told_to_end = false;
};

class Steps {
 public:
  Steps(const std::vector<std::string>& words, const SiteOptions& site, std::string srun, Poller poller)
      : words_(words), site_(site), srun_(std::move(srun)), poller_(std::move(poller)) {}

  Result<BatchStory> run(const Fd& signals, const Tend& tend) {
    const auto hosts =
        all_hosts_.empty() ? HostList(1) : parse_host_list(all_hosts_, "Slurm's list of hosts", 1);
    FDSM_TRY(hosts);
    FDSM_TRY(poller_.watch(signals.get(), EPOLLIN, [&](auto) { on_signal(next_signal_from(signals)); }));
    for (const ListedHost& host : *hosts)
      FDSM_TRY(start(steps_.emplace_back(Step{host.name}), Step::State::first));
    while (std::ranges::any_of(steps_, [](const Step& step) { return step.srun.has_value(); })) {
      if (clear_up_at_ == never) start_those_due();
      if (boot_time() > clear_up_at_) end_stragglers();
      tend(story_);
      poller_.poll(500ms);
    }
    story_.status = job_status_.value_or(std::max(worst_status_, 1));
    if (story_.has(StepNews::finished)) story_.status = std::max(story_.status, status_after_end_);
    return story_;
  }

 private:
  Result<> start(Step& step, Step::State state) {
    // With --overlap, a step that Slurm has not yet found dead does not hold up the next.
    std::vector<std::string> line{"srun",         "--no-kill",           "--overlap",
                                  "--export=ALL", "--ntasks-per-node=1", "--cpu-bind=none"};
    if (!step.host.empty()) line.insert(line.end(), {"--nodes=1", "--ntasks=1", "--nodelist=" + step.host});
    line.insert(line.end(), {self_, "batch", "--task-of=" + launch_});
    if (!step.host.empty()) line.push_back("--all-hosts=" + all_hosts_);
    if (story_.has(StepNews::attempt)) line.emplace_back("--rejoin");
    line.insert(line.end(), words_.begin(), words_.end());

    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
    step.errors.reset(ends[0]);
    ::fcntl(ends[0], F_SETFL, O_NONBLOCK);
    const Fd inlet{ends[1]};
    const Fd input = open_batch_input();
    auto srun = Process::start({.program = srun_,
                                .arguments = line,
                                .environment = {announce_batch_input()},
                                .withheld = defaults_of_srun,
                                .input = input.get(),
                                .errors = inlet.get()});
    FDSM_TRY(srun);
    step.srun = std::move(*srun);
    step.state = state;
    FDSM_TRY(poller_.watch(step.errors.get(), EPOLLIN, [this, &step](auto) { relay(step); }));
    return poller_.watch(step.srun->fd(), EPOLLIN, [this, &step](auto) { on_exit(step); });
  }

  void start_those_due() {
    const auto due = [now = boot_time()](const Step& step) { return !step.srun && step.next_start <= now; };
    if (std::ranges::none_of(steps_, due)) return;
    const auto hosts = slurm::has_controller() ? slurm::allocated_hosts() : HostList{};
    for (Step& step : steps_) {
      if (!due(step)) continue;
      if (hosts && std::ranges::count(*hosts, step.host, &ListedHost::name) == 0) {
        say("{} is no longer one of this Slurm job's hosts", step.host);
        step.next_start = never;
        story_.lacks_hosts = slurm::has_controller();
        if (!story_.has(StepNews::attempt)) clear_up_after({});  // A new cluster would wait for it.
      } else if (const Result<> started = start(step, Step::State::returning); !started) {
        say("{}", started.error().message);
        put_off(step);
      } else if (step.failures == 1) {
        say("starting the launcher on {} again", step.host);
      }
    }
  }

  static void put_off(Step& step) {
    step.next_start = boot_time() + first_step_retry * (1U << std::min(step.failures++, most_step_doublings));
  }

  /// False if there was nothing to read.
  bool relay(Step& step) {
    std::array<char, 4096> chunk{};
    const ssize_t count = ::read(step.errors.get(), chunk.data(), chunk.size());
    if (count == 0) poller_.forget(step.errors.get());
    if (count <= 0) return false;
    std::string& text = step.unfinished_line.append(chunk.data(), static_cast<std::size_t>(count));
    for (std::size_t end = text.find('\n'); end != std::string::npos;
         end = text.erase(0, end + 1).find('\n')) {
      const std::size_t mark = std::string_view{text}.substr(0, end).find(mark_);
      // Each host's srun makes the same remarks.
      const bool remark = text.starts_with("srun: cluster configuration");
      if (!remark || remarks_.insert(text.substr(0, end)).second)
        std::fwrite(text.data(), 1, std::min(mark, end + 1), stderr);
      // It would wait another 32 s for the task of a host that has rebooted.
      if (text.starts_with("srun: error: Aborting, io error and missing step")) step.srun->signal(SIGKILL);
      if (mark == std::string::npos) continue;
      const char* const news = &text[mark + mark_.size()];
      hear(step, StepNews{*news}, static_cast<int>(std::strtol(news + 1, nullptr, 10)));
    }
    if (text.size() > longest_held_line) flush(step);
    return true;
  }

  static void flush(Step& step) {
    std::fwrite(step.unfinished_line.data(), 1, step.unfinished_line.size(), stderr);
    step.unfinished_line.clear();
  }

  void hear(Step& step, StepNews news, int status) {
    story_.news.insert(news);
    if (news == StepNews::saw_end) step.state = Step::State::ending;
    const bool last_word =
        news == StepNews::job_ended || news == StepNews::dismissed || news == StepNews::left;
    if (!last_word && news != StepNews::attempt) return;
    // Only one host has the last copy to make, and may fail at that.
    if (news == StepNews::job_ended && step.state == Step::State::ending)
      status_after_end_ = std::max(status_after_end_, status);
    if (story_.dismissal <= Dismissal::launchers)
      story_.dismissal = news == StepNews::dismissed ? Dismissal::launchers : Dismissal::none;
    step.state = last_word ? Step::State::leaving : Step::State::working;
    worst_status_ = std::max(worst_status_, status);
    if (news == StepNews::attempt) {
      step.failures = 0;
      worst_status_ = 0;
    } else if (news == StepNews::job_ended) {
      if (job_status_ != 0) job_status_ = status;
      clear_up_after(time_to_follow);
    } else if (!story_.has(StepNews::attempt) && step.failures == 0 && 2 * ++refusals_ >= steps_.size()) {
      clear_up_after(time_to_follow);
    }
  }

  void on_exit(Step& step) {
    while (relay(step)) {
    }
    flush(step);
    poller_.forget(step.errors.get());
    poller_.forget(step.srun->fd());
    const int status = step.srun->reap().value_or(Exit{}).status();
    if (clear_up_at_ == never) worst_status_ = std::max(worst_status_, status);
    step.errors = {};
    step.srun.reset();
    step.state = Step::State::down;
    put_off(step);
    const auto carries_job = [](const Step& one) {
      return one.state == Step::State::first || one.state == Step::State::working ||
             one.state == Step::State::ending;
    };
    if (std::ranges::none_of(steps_, carries_job)) clear_up_after(time_to_follow);
  }

  void on_signal(Signal signal) {
    const int number = signal.number;
    if (number == SIGUSR1 || number == SIGUSR2) {
      for (const Step& step : steps_) {
        // Before its task runs, srun would give up its step.
        if (step.state == Step::State::working) step.srun->signal(number);
      }
    } else if (number != 0) {
      const bool from_within =
          number != SIGTERM || (signal.sender != 0 && (signal.sender == slurm::step_daemon() ||
                                                       ::getsid(signal.sender) == ::getsid(0)));
      if (story_.dismissal <= Dismissal::launchers)
        story_.dismissal = from_within ? Dismissal::from_within : Dismissal::shutdown;
      worst_status_ = Exit{.signal = number}.status();
      clear_up_after(time_after_signal);
    }
  }

  void clear_up_after(Duration time) { clear_up_at_ = std::min(clear_up_at_, boot_time() + time); }

  // A launcher that has worked may take long to save. The srun of a dead host waits until Slurm marks it
  // down. One that has missed the end, and is left alone, can do nothing more.
  void end_stragglers() {
    const Time pause = boot_time() + time_to_follow;
    const auto winds_up = [](const Step& step) {
      return step.state == Step::State::ending || step.state == Step::State::leaving;
    };
    const bool all_gone = story_.has(StepNews::saw_end) && std::ranges::none_of(steps_, winds_up);
    for (Step& step : steps_) {
      const bool busy = winds_up(step) || (step.state == Step::State::working && !all_gone);
      const auto port = static_cast<std::uint16_t>(site_.base_port() + 1);
      if (!step.srun || (busy && story_.dismissal <= Dismissal::launchers &&
                         (step.host.empty() || host_answers(step.host + site_.suffix, port))))
        continue;
      step.srun->signal(std::exchange(step.told_to_end, true) ? SIGKILL : SIGTERM);
    }
    clear_up_at_ = pause;
  }

  const std::vector<std::string>& words_;
  const SiteOptions& site_;
  const std::string srun_;
  const std::string self_ = std::filesystem::read_symlink("/proc/self/exe");
  const std::string all_hosts_{environment_variable("SLURM_JOB_NODELIST")};
  const std::string launch_ = fmt::format("batch-{:08x}", std::random_device{}());
  const std::string mark_ = news_mark(launch_);
  Poller poller_;
  std::deque<Step> steps_;
  std::set<std::string> remarks_;

  BatchStory story_;
  std::optional<int> job_status_;
  int status_after_end_ = 0;  ///< The worst of those that have seen the run end.
  int worst_status_ = 0;      ///< Of the launchers that have gone since the last attempt began.
  std::size_t refusals_ = 0;  ///< Hosts that left before any attempt. A job needs more than half.
  Time clear_up_at_ = never;  ///< Set once the job is over.
};

}  // namespace

Result<BatchStory> run_steps(const std::vector<std::string>& words, const SiteOptions& site,
                             const Fd& signals, const Tend& tend) {
  auto srun = find_program("srun");
  FDSM_TRY(srun);
  auto poller = Poller::create();
  FDSM_TRY(poller);
  raise_file_limit();
  return Steps{words, site, std::move(*srun), std::move(*poller)}.run(signals, tend);
}

}  // namespace fdsm::launch
