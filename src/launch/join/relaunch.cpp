#include "launch/join/relaunch.h"

#include <poll.h>

#include <map>
#include <set>

#include <fmt/ranges.h>
#include "job/presence.h"
#include "launch/processes/nodes.h"
#include "launch/processes/process.h"
#include "launch/processes/source.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "launch/systemd.h"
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
        const auto now = record(10 * look_interval);
        if (now && now->run != before->run && now->state == job::State::finished) return 0;
      }
      const auto after = record_once_ended(before->run, *nodes);
      if (stop_signal_ != 0) return 128 + stop_signal_;
      FDSM_TRY(after);
      const bool gathered = after->run != before->run, ran = gathered && after->begun;
      if (ran && after->stopped()) return job::stopped_status;
      if (ran && after->state == job::State::finished) return 0;
      for (const auto& [node, start] : node_starts_) (void)start.command.ends_within(time_to_exit);
      const auto left = answering_nodes();
      FDSM_TRY(left);
      const bool lost = std::exchange(lost_own_nodes_, false) || !std::ranges::includes(*left, *nodes) ||
                        (gathered ? was_lost(*after, *status) : was_lost_early(begun, *status));
      if (*status == 0) {
        // A site's script around mpirun may drop its status.
        status = gathered ? std::max<int>(after->status, 1) : 1;
        if (!lost) say("the launcher has exited with 0, but the job has not {}", ran ? "finished" : "begun");
      }
      if (!lost) return status;
      if ((stop_on_came_ || (ran && after->stop != job::Stop::none)) && (ran || begun) &&
          after->can_restart() && after->has_checkpoint) {
        if (after->keeps_files) {
          say("the job has failed before its stop, so leave its kept files alone until --continue");
          return status;
        }
        say("the job has stopped at step {}, which is saved", after->step);
        return job::stopped_status;
      }
      if (ran && !after->can_restart() && after->contents != job::Contents::whole) {
        say("the job is not started again, since it has changed the block and never called fdsm_restore");
        return status;
      }
      if (ran && after->step != before->step) stalls = 0;
      if (stalls >= order_.most_stalls) {
        say("giving up after {} with no new checkpoint", counted(stalls, "restart"));
        return status;
      }
      if (!rewind_input()) {
        say("the job is not started again, since its standard input has been read, and cannot be given "
            "twice. "
            "Give the command anew with --continue. A job restarts by itself if that input is in a file");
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

  static constexpr Duration between_node_starts = std::chrono::seconds{5};

  struct NodeStart {
    Process command;
    Time at;
  };

  /// A program's own failure would only come again.
  static bool was_lost(const job::JobRecord& record, int status) {
    if (record.blame >= job::Blame::program) return record.blame == job::Blame::loss;
    if (record.state == job::State::failed && record.attempts == 0) return false;  // It was refused.
    // No `join` has lived to tell. After MPI_Abort that is MPI's doing, and the status is the program's.
    // MPICH gives the bare number of the signal with which it has ended them.
    return status == 0 || status > 128 || status == SIGKILL ||
           (status == 1 && record.blame == job::Blame::other_rank);
  }

  /// Before any rank had joined. A line that has begun the job once is sound, and `join` refuses with 1.
  /// Otherwise only a kill counts: Open MPI gives 132 if it cannot start a rank, as if a signal had come.
  static bool was_lost_early(bool begun, int status) { return begun ? status != 1 : status % 128 == SIGKILL; }

  bool rewind_input() {
    Fd anew = source_.from_start(true);
    if (!anew) return source_.size() == 0 && !source_.consumed();
    input_ = std::move(anew);
    return true;
  }

  [[nodiscard]] std::vector<std::string> command(bool begun) const {
    std::vector<std::string> words{"sh", "-c",  "exec env " + relaunch_.launcher + " \"$@\"",
                                   "sh", self_, "join"};
    words.insert(words.end(), relaunch_.options.begin(), relaunch_.options.end());
    if (begun || order_.continues) words.emplace_back("--continue");
    if (begun || order_.is_unit) words.emplace_back("--restarts");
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
    const auto process = Process::start({.program = "/bin/sh",
                                         .arguments = command(begun),
                                         .environment = {fmt::format("FDSM_HOSTS={}", fmt::join(hosts, ","))},
                                         .input = input_.get()});
    FDSM_TRY(process);
    std::array<pollfd, 2> events{{{process->fd(), POLLIN}, {signals_.get(), POLLIN}}};
    Time overdue = never;
    int own_signal = 0;
    bool stop_is_heard = false;
    while (events[0].revents == 0) {
      const Timeout pause = stop_on_came_ && !stop_is_heard ? look_interval / 50 : look_interval;
      const int ready = ::poll(events.data(), events.size(), static_cast<int>(pause.count()));
      if (const int number = take_signal(); number != 0 && number != order_.stop.signal)
        process->signal(number);
      if (ready != 0) continue;
      if (overdue == never) {
        if (stop_signal_ == 0) keep_own_nodes(nodes);
        const auto now = record(look_interval);
        if (now && now->run != last_run) order_.on_record(*now);
        if (stop_on_came_ && now && now->run != last_run) stop_is_heard = ask_to_stop(*now);
        if (now && now->run != last_run && !now->active() && now->state != job::State::finished)
          overdue = boot_time() + time_to_exit;
      } else if (boot_time() > overdue) {
        own_signal = own_signal == 0 ? SIGTERM : SIGKILL;
        process->signal_group(own_signal);
        overdue += time_to_exit;
      }
    }
    const Exit exit = process->reap().value_or(Exit{.signal = SIGKILL});
    return own_signal != 0 ? 128 + own_signal : exit.status();
  }

  int take_signal() {
    const int number = next_signal(signals_);
    if (number != 0 && number != SIGUSR1 && number != SIGUSR2) stop_signal_ = number;
    stop_on_came_ = stop_on_came_ || (number != 0 && number == order_.stop.signal);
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

  /// Starts those of this host that do not run, without waiting. `used` have answered before this launch.
  void keep_own_nodes(const std::set<NodeId>& used) {
    std::erase_if(node_starts_, [](const auto& entry) {
      const auto& [command, at] = entry.second;
      return boot_time() - at > between_node_starts && command.ends_within({}) && command.reap();
    });
    for (const NodeId node : site_.nodes) {
      if (!takes_ranks(site_.config.hosts[raw(node)]) || running_pid(site_.folder, node) != 0) continue;
      lost_own_nodes_ = lost_own_nodes_ || used.contains(node);
      if (node_starts_.contains(node)) continue;
      auto up =
          Process::start({.program = self_,
                          .arguments = {self_, "cluster", "up", "--dir=" + site_.folder.root.string(),
                                        "--host=" + site_.address(), fmt::format("--node={}", raw(node))},
                          .input = null_device()});
      if (up) node_starts_.emplace(node, NodeStart{std::move(*up), boot_time()});
    }
  }

  [[nodiscard]] std::unique_ptr<Connection> attach() const {
    for (const NodeId node : site_.nodes) {
      if (auto connection = Connection::attach(site_.folder.socket(node).c_str())) return connection;
    }
    return nullptr;
  }

  [[nodiscard]] bool ask_to_stop(const job::JobRecord& record) const {
    const auto connection = attach();
    return connection && job::submit(*connection, record, stop_on_signal(record, order_.stop), look_interval);
  }

  [[nodiscard]] Result<job::JobRecord> record(Timeout timeout) const {
    if (const auto connection = attach()) {
      return job::current_job(*connection, timeout).map_error([](Outcome) {
        return Error{fmt::format("the cluster does not serve ({}); see `fdsm status`", last_error())};
      });
    }
    return fail(fmt::format("no node of the cluster in {} runs on this host; `fdsm cluster up` starts them",
                            site_.folder.root.string()));
  }

  Result<job::JobRecord> record_once_ended(std::uint32_t last_run, const std::set<NodeId>& nodes) {
    for (const Time deadline = boot_time() + patience_;;) {
      keep_own_nodes(nodes);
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
  const Source source_{STDIN_FILENO};
  Fd input_ = source_.from_start(false);
  const Fd signals_ = take_signals();
  std::map<NodeId, NodeStart> node_starts_;
  int stop_signal_ = 0;
  bool stop_on_came_ = false;
  bool lost_own_nodes_ = false;  ///< During this launch.
};

}  // namespace

Result<int> launch_until_done(JoinOptions options, const Relaunch& relaunch) {
  ignore_user_signals();
  FDSM_TRY(prepare_for_stop(options.order.stop));
  options.order.batch_job = slurm::batch_job();
  FDSM_TRY(complete_from_systemd(options.order, options.site));
  return open_site(options.site).and_then([&](const Site& site) {
    return Relauncher{site, options, relaunch}.run();
  });
}

}  // namespace fdsm::launch
