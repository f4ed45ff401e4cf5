#include "launch/join/relaunch.h"

#include <poll.h>

#include <set>

#include "job/presence.h"
#include "launch/processes/nodes.h"
#include "launch/processes/process.h"
#include "launch/story.h"
#include "transport/observer.h"

namespace fdsm::launch {
namespace {

class Relauncher {
 public:
  Relauncher(const Site& site, const JoinOptions& options, const Relaunch& relaunch)
      : site_(site), order_(options.order), relaunch_(relaunch), patience_(options.site.patience) {}

  Result<int> run() {
    auto before = record(std::chrono::ceil<Timeout>(patience_));
    FDSM_TRY(before);
    auto nodes = answering_nodes();
    FDSM_TRY(nodes);
    bool begun = false;
    for (std::uint32_t stalls = 0;; ++stalls) {
      auto status = launch(*nodes, before->run, begun);
      FDSM_TRY(status);
      if (stop_signal_ != 0) return 128 + stop_signal_;
      if (*status == 0) {
        // A site's script around mpirun may drop its status.
        const auto now = record(10 * look_interval);
        if (!now || now->run == before->run || now->state != job::State::failed) return 0;
        status = now->status;
      }
      FDSM_TRY(keep_own_node());
      const auto left = answering_nodes();
      FDSM_TRY(left);
      const bool lost_nodes = std::exchange(lost_own_nodes_, false) || !std::ranges::includes(*left, *nodes);
      const auto after = record_once_ended(before->run);
      if (stop_signal_ != 0) return 128 + stop_signal_;
      FDSM_TRY(after);
      const bool ran = after->run != before->run && after->begun;
      if (ran && after->stopped()) return job::stopped_status;
      if (ran && after->state == job::State::finished) return 0;
      // Open MPI gives 132 if it cannot start a rank, as if a signal had come.
      const bool never_started = after->run == before->run && *status != 128 + SIGKILL;
      if (!lost_nodes && (never_started || !tells_of_loss(*status, ran ? after->reason.get() : "")))
        return status;
      if (ran && !after->can_restart() && after->contents != job::Contents::whole) {
        say("the job is not started again, since it has changed the block and never called fdsm_restore");
        return status;
      }
      if (ran && after->step != before->step) stalls = 0;
      if (stalls >= order_.most_stalls) {
        say("giving up after {} with no new checkpoint", counted(stalls, "restart"));
        return status;
      }
      say("a rank or host was lost, so the job is started again");
      begun = begun || ran;
      before = after;
      nodes = left;
    }
  }

 private:
  static constexpr Timeout look_interval = std::chrono::seconds{1};
  /// A launcher may wait for ever for a host that has lost power.
  static constexpr Duration time_to_exit = std::chrono::seconds{15};

  /// A program's own failure would only come again.
  static bool tells_of_loss(int status, std::string_view reason) {
    return (status > 128 && status <= 128 + SIGRTMAX) ||
           (status == 1 && reason.find("lost") != std::string_view::npos);
  }

  [[nodiscard]] std::vector<std::string> command(bool begun) const {
    std::vector<std::string> words{"sh", "-c",  "exec env " + relaunch_.launcher + " \"$@\"",
                                   "sh", self_, "join"};
    words.insert(words.end(), relaunch_.options.begin(), relaunch_.options.end());
    if (begun || order_.continues) words.emplace_back("--continue");
    if (!begun && order_.fresh) words.emplace_back("--fresh");
    if (!begun && order_.accept_loss) words.emplace_back("--accept-loss");
    if (order_.resume) words.emplace_back("--resume");
    words.emplace_back("--");
    words.insert(words.end(), order_.command.begin(), order_.command.end());
    return words;
  }

  /// A cluster on one machine has a loopback address of its own, which mpirun would try to reach by ssh.
  [[nodiscard]] std::string host_of(NodeId node) const {
    const std::string& address = site_.config.hosts[raw(node)].address;
    const bool all_here = std::ranges::all_of(
        site_.config.hosts, [&](const HostConfig& host) { return host.address == address; });
    return all_here && address.starts_with("127.") ? "localhost" : address;
  }

  Result<int> launch(const std::set<NodeId>& nodes, std::uint32_t last_run, bool begun) {
    std::vector<std::string> hosts;
    for (const NodeId node : nodes) hosts.push_back(host_of(node));
    const auto process =
        Process::start({.program = "/bin/sh",
                        .arguments = command(begun),
                        .environment = {fmt::format("FDSM_HOSTS={}", fmt::join(hosts, ","))},
                        .input = ::isatty(STDIN_FILENO) != 0 ? null_device() : STDIN_FILENO});
    FDSM_TRY(process);
    std::array<pollfd, 2> events{{{process->fd(), POLLIN}, {signals_.get(), POLLIN}}};
    Time overdue = never;
    int own_signal = 0;
    while (events[0].revents == 0) {
      const int ready = ::poll(events.data(), events.size(), static_cast<int>(look_interval.count()));
      if (const int number = take_signal(); number != 0) process->signal(number);
      if (ready != 0) continue;
      if (overdue == never) {
        if (stop_signal_ == 0 && !lost_own_nodes_) (void)keep_own_node();
        const auto now = record(look_interval);
        if (now && now->run != last_run && !now->active() && now->state != job::State::finished)
          overdue = boot_time() + time_to_exit;
      } else if (boot_time() > overdue) {
        own_signal = own_signal == 0 ? SIGTERM : SIGKILL;
        process->signal_group(own_signal);
        overdue += time_to_exit;
      }
    }
    const Exit exit = process->reap().value_or(Exit{.signal = SIGKILL});
    if (input_start_ >= 0 && exit.status() != 0) ::lseek(STDIN_FILENO, input_start_, SEEK_SET);
    return own_signal != 0 ? 128 + own_signal : exit.status();
  }

  int take_signal() {
    const int number = next_signal(signals_);
    if (number != 0 && number != SIGUSR1 && number != SIGUSR2) stop_signal_ = number;
    return number;
  }

  [[nodiscard]] Result<std::set<NodeId>> answering_nodes() const {
    const auto reports = load_key(site_.folder.key()).and_then([&](const ClusterKey& key) {
      return observe(site_.config, key, {}, std::chrono::seconds{3});
    });
    FDSM_TRY(reports);
    std::set<NodeId> nodes;
    for (std::size_t index = 0; index < reports->size(); ++index) {
      if ((*reports)[index] && takes_ranks(site_.config.hosts[index]))
        nodes.insert(static_cast<NodeId>(index));
    }
    return nodes;
  }

  /// Without one, we could not even learn how the job has ended.
  [[nodiscard]] Result<> keep_own_node() {
    if (std::ranges::any_of(site_.nodes, [&](NodeId node) { return running_pid(site_.folder, node) != 0; }))
      return {};
    lost_own_nodes_ = true;
    const auto up =
        Process::start({.program = self_,
                        .arguments = {self_, "cluster", "up", "--dir=" + site_.folder.root.string(),
                                      fmt::format("--node={}", raw(site_.nodes.front()))},
                        .input = null_device()});
    FDSM_TRY(up);
    if (up->ends_within(patience_) && up->reap().value_or(Exit{}).status() == 0) return {};
    return fail("this host's nodes are lost, and cannot be started again");
  }

  [[nodiscard]] Result<job::JobRecord> record(Timeout timeout) const {
    for (const NodeId node : site_.nodes) {
      if (const auto connection = Connection::attach(site_.folder.socket(node).c_str()))
        return job::current_job(*connection, timeout).map_error([](Outcome) { return Error{last_error()}; });
    }
    return fail(fmt::format("no node of the cluster in {} runs on this host; `fdsm cluster up` starts them",
                            site_.folder.root.string()));
  }

  Result<job::JobRecord> record_once_ended(std::uint32_t last_run) {
    for (const Time deadline = boot_time() + patience_;;) {
      auto now = record(10 * look_interval);
      if (now && (now->run == last_run || !now->active())) return now;
      pollfd signals{signals_.get(), POLLIN};
      if (::poll(&signals, 1, 100) > 0) take_signal();
      if (stop_signal_ != 0 || boot_time() > deadline)
        return now ? fail("the launcher has ended, and its ranks have not") : now;
    }
  }

  const Site& site_;
  const Order& order_;
  const Relaunch& relaunch_;
  const Duration patience_;
  const std::string self_ = std::filesystem::read_symlink("/proc/self/exe");
  const off_t input_start_ = ::lseek(STDIN_FILENO, 0, SEEK_CUR);
  const Fd signals_ = take_signals();
  int stop_signal_ = 0;
  bool lost_own_nodes_ = false;  ///< During this launch.
};

}  // namespace

Result<int> launch_until_done(const JoinOptions& options, const Relaunch& relaunch) {
  ignore_user_signals();
  return open_site(options.site).and_then([&](const Site& site) {
    return Relauncher{site, options, relaunch}.run();
  });
}

}  // namespace fdsm::launch
