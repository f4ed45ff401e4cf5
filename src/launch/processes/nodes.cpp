#include "launch/processes/nodes.h"

#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <mutex>

#include "config/disks.h"
#include "launch/link.h"
#include "launch/processes/address_space.h"
#include "launch/processes/binding.h"
#include "launch/processes/installation.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "system/files.h"
#include "system/parallel.h"
#include "system/pid_file.h"
#include "system/process_state.h"
#include "system/stop_signals.h"
#include "system/text.h"
#include "system/unix_socket.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration readiness_interval = 2ms;
constexpr Duration first_retry = 100ms;
constexpr Duration time_to_save = 5s;
constexpr Duration longest_wait_for_others = 60s;
constexpr unsigned most_doublings = 7;
constexpr std::size_t most_started_at_once = 64;

// A killed node leaves its socket behind, so the file alone proves nothing.
bool accepts_programs(const std::filesystem::path& socket) {
  const auto address = UnixAddress::of(socket);
  if (!address) return false;
  for (const int type : {SOCK_SEQPACKET, SOCK_STREAM}) {
    const Fd probe{::socket(AF_UNIX, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
    if (::connect(probe.get(), address->get(), address->size()) == 0) return true;
    if (errno != EPROTOTYPE) return errno == EAGAIN;
  }
  return false;
}

std::string last_line_of(const std::filesystem::path& log) {
  constexpr off_t longest = 1000;
  const Fd file{::open(log.c_str(), O_RDONLY | O_CLOEXEC)};
  ::lseek(file.get(), -longest, SEEK_END);
  std::string text = boost::trim_copy(read_all(file.get(), log).value_or(""));
  text.erase(0, text.rfind('\n') + 1);
  return text.starts_with("fdsm: ") ? text.substr(text.find(' ') + 1) : text;
}

void mention_network_file_system(const Site& site, NodeId node) {
  const Backing backing = backing_of(site.folder, site.config, node);
  if (backing.kind != Backing::Kind::network) return;
  say("{} is on a network file system ({}), so all the copies there are lost or out of reach together; give "
      "a --dir on each host's own disk",
      site.folder.root.string(), printable(backing.holder));
}

/// Nodes that were left running may be of another version, which no waiting would mend.
Result<> check_running_nodes_usable(const ClusterFolder& folder, std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    if (!is_awake(folder, node)) continue;
    Outcome outcome{};
    if (Connection::attach(folder.socket(node).c_str(), &outcome, 1s) || outcome != Outcome::invalid) break;
    return fail(fmt::format("node {} runs already, but cannot be used: {}. `fdsm cluster down` stops it",
                            raw(node), last_error()));
  }
  return {};
}

/// Other hosts may be stopping too, and need these nodes as keepers until they have saved their stores.
void await_other_hosts_stores(const ClusterFolder& folder, std::span<const NodeId> nodes) {
  const Time limit = boot_time() + longest_wait_for_others;
  for (const NodeId node : nodes) {
    if (!is_awake(folder, node)) continue;
    const Timeout timeout = std::chrono::ceil<Timeout>(time_to_save);
    const auto connection = Connection::attach(folder.socket(node).c_str(), nullptr, timeout);
    if (!connection) continue;
    for (auto kept = connection->counter("saves_kept");
         connection->call(call::Flush{.of_those_running = true}, timeout).outcome != Outcome::ok;) {
      const auto before = std::exchange(kept, connection->counter("saves_kept"));
      if (kept <= before || boot_time() > limit) break;
    }
    return;
  }
}

struct Saving {
  bool complete = true;         ///< On the nodes that were asked.
  std::vector<NodeId> unasked;  ///< They cannot be attached to.
};

Saving ask_to_save(const ClusterFolder& folder, std::span<const NodeId> nodes) {
  std::atomic<Time> deadline = boot_time() + time_to_save;
  std::mutex mutex;
  Saving saving;
  const auto save = [&](std::size_t i) {
    const auto connection = is_awake(folder, nodes[i]) ? Connection::attach(folder.socket(nodes[i]).c_str(),
                                                                            nullptr, time_until(deadline))
                                                       : nullptr;
    if (!connection) {
      const std::scoped_lock lock{mutex};
      saving.unasked.push_back(nodes[i]);
      return;
    }
    for (auto saves = connection->counter("saves");
         connection->call(call::Sync{.whole_node = true}, time_until(deadline)).outcome != Outcome::ok;) {
      const auto before = std::exchange(saves, connection->counter("saves"));
      if (saves <= before) {
        const std::scoped_lock lock{mutex};
        saving.complete = false;
        return;
      }
      deadline = boot_time() + time_to_save;
    }
  };
  in_parallel(nodes.size(), save, connections_at_once());
  return saving;
}

std::optional<Process> process_of(const ClusterFolder& folder, NodeId node) {
  std::optional<Process> process = Process::find(running_pid(folder, node));
  // The lock shows that the pid was not given to another process in between.
  if (process && running_pid(folder, node) != process->pid()) process.reset();
  return process;
}

/// It opens even if an upgrade has replaced the file.
std::filesystem::path program_of(int pid) { return fmt::format("/proc/{}/exe", pid); }

bool same_program(int pid, int other) {
  std::error_code ignored;
  return std::filesystem::equivalent(program_of(pid), program_of(other), ignored);
}

/// The owner of its files in /proc does not tell: that is root for any process that hides its memory.
bool is_ours(int pid) {
  const std::string status = read_file(fmt::format("/proc/{}/status", pid)).value_or("");
  return status.find(fmt::format("\nUid:\t{0}\t{0}\t{0}\t{0}\n", ::geteuid())) != std::string::npos;
}

/// Only the fdsm that a node runs can ask it to save, if that is another version. False unless that has
/// stopped all such nodes and lost nothing.
bool stop_with_their_programs(const ClusterFolder& folder, std::span<const NodeId> nodes) {
  bool saved = true;
  for (const NodeId node : nodes) {
    const int pid = running_pid(folder, node);
    // A node that is dying has no program any more.
    if (same_program(pid, ::getpid()) || ::access(program_of(pid).c_str(), F_OK) != 0) continue;
    // Root must not run what another user has chosen.
    if (!is_ours(pid)) return false;
    Command command{.program = program_of(pid),
                    .arguments = {"fdsm", "cluster", "down", "--dir", folder.root, "--node"},
                    .input = null_device(),
                    .errors = null_device()};
    // All at once, whichever copy of it they run, since each is a keeper for the others.
    for (const NodeId other : nodes) {
      if (const int its = running_pid(folder, other); its != 0 && !same_program(::getpid(), its))
        command.arguments.push_back(std::to_string(raw(other)));
    }
    const auto down = Process::start(command);
    while (down && !down->ends_within(time_to_save)) {
    }
    saved = down && down->reap().value_or(Exit{.code = 1}).status() == 0 && saved;
  }
  return saved;
}

/// Found before anything is waited for, so that a node which dies meanwhile is still asked how it ended.
struct Leaver {
  NodeId node;
  Process process;
  Fd file;
  bool serves;
  bool runs_this_program;
};

/// A node that is told once saves by itself. False unless each has noted a clean stop, or had yet to serve.
bool let_save_and_stop(std::vector<Leaver>& leavers, std::span<const NodeId> nodes) {
  using pid_file::Stage;
  std::vector<Leaver*> told;
  for (Leaver& leaver : leavers) {
    const bool gone = leaver.process.ends_within({});
    // Another program's `down` has answered for its own.
    if (std::ranges::count(nodes, leaver.node) == 0 || (gone && !leaver.runs_this_program)) continue;
    leaver.serves |= !gone && pid_file::has_reached(leaver.file.get(), Stage::serving);
    leaver.process.signal(SIGTERM);
    told.push_back(&leaver);
  }
  const Time heard_by = boot_time() + time_to_save;
  bool saved = true;
  for (const Leaver* leaver : told) {
    const auto& [node, process, file, serves, ours] = *leaver;
    const bool ended = process.ends_within(heard_by - boot_time());
    // One that is still reading its store hears nothing, and has nothing to save.
    if (!serves && (ended || !pid_file::has_reached(file.get(), Stage::serving))) continue;
    if (pid_file::has_reached(file.get(), Stage::stopping))
      (void)process.ends_within(heard_by + longest_wait_for_others - boot_time());
    saved = saved && pid_file::stopped_cleanly(file.get());
  }
  return saved;
}

}  // namespace

void NodeGroup::end_unreachable() const {
  for (const auto& [id, node] : nodes_) {
    const std::filesystem::path socket = site_.folder.socket(id);
    if (node.state != State::up || !node.process || ::access(socket.c_str(), F_OK) == 0) continue;
    say("{}, so node {} is ended", fail_errno("no rank can reach " + socket.string()).value().message,
        raw(id));
    node.process->signal(SIGKILL);
  }
}

void NodeGroup::ask_to_stay() const {
  for (const auto& [id, node] : nodes_) {
    if (node.process && !node.adopted) node.process->signal(stay_signal);
  }
}

void NodeGroup::stop() {
  std::vector<Process> leaving;
  for (auto& [id, node] : nodes_) {
    if (!node.process) continue;
    poller_.forget(node.process->fd());
    // A cluster that failed to come up is not left half there.
    if (!node.adopted && (!policy_.stay || failure_)) leaving.push_back(std::move(*node.process));
  }
  nodes_.clear();
  terminate(leaving);
}

void NodeGroup::start(std::span<const NodeId> ids) {
  if (nodes_.empty() && !ids.empty()) mention_network_file_system(site_, ids.front());
  if (const auto usable = check_running_nodes_usable(site_.folder, ids); !usable) {
    failure_ = usable.error();
    return;
  }
  // Nodes that ran at once would fill the cores with calls to peers that we have yet to start.
  std::vector<const Process*> held;
  for (const NodeId id : ids) {
    Node& node = nodes_[id];
    node.adopted = running_pid(site_.folder, id) != 0;
    launch(id, node);
    if (node.adopted || !node.process || ids.size() <= most_started_at_once) continue;
    node.process->signal(SIGSTOP);
    held.push_back(&*node.process);
  }
  for (const Process* process : held) process->signal(SIGCONT);
}

void NodeGroup::launch(NodeId id, Node& node) {
  node.next_start = never;
  node.stopped_since.reset();
  node.process = Process::find(running_pid(site_.folder, id));
  if (!node.process) {
    auto started = spawn(id, policy_.stay || node.adopted);
    if (!started) return start_failed(id, node, started.error().message);
    node.process = std::move(*started);
  }
  node.state = State::starting;
  const auto watched =
      poller_.watch(node.process->fd(), EPOLLIN, [this, id, &node](auto) { on_exit(id, node); });
  if (!watched) failure_ = watched.error();
}

Result<Process> NodeGroup::spawn(NodeId id, bool detached) const {
  FDSM_TRY(make_private_folder(site_.folder.node(id)));
  const Fd log{::open(site_.folder.log(id).c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600)};
  if (!log) return fail_errno("cannot open " + site_.folder.log(id).string());
  const Installation& self = Installation::own();
  Command command{.program = self.command(),
                  .arguments = {self.name(), "node", "--dir", site_.folder.root, "--node",
                                std::to_string(raw(id)), "--quiet"},
                  .input = null_device(),
                  .output = log.get(),
                  .errors = log.get(),
                  .detached = detached,
                  .patient = crowds_cores(site_)};
  command.arguments.push_back(fmt::format("--move={}", site_.config.move));
  // Slurm may know a step's processes only by their parents, and would leave this one behind.
  if (static const int step = slurm::step_daemon(); detached && step != 0)
    command.arguments.push_back(fmt::format("--ends-with={}", step));
  if (!site_.interface.empty()) command.arguments.push_back("--listen=" + site_.interface);
  return Process::start(command);
}

void NodeGroup::bind(NodeId id, const Cores& cores) const {
  if (const Node& node = nodes_.at(id); node.process && !node.adopted)
    bind_process(node.process->pid(), cores);
}

void NodeGroup::on_exit(NodeId id, Node& node) {
  poller_.forget(node.process->fd());
  const std::optional<Exit> exit = node.process->reap();
  const std::string how = exit ? exit->describe() : "has stopped";
  node.process.reset();
  ++node.deaths;
  if (running_pid(site_.folder, id) != 0) return launch(id, node);  // Someone else has started it.
  if (node.state == State::starting && exit && !exit->killed()) {
    return start_failed(id, node, exit->signal != 0 ? "it " + how : last_line_of(site_.folder.log(id)));
  }
  node.state = State::down;
  const bool by_itself = exit && !exit->killed() && exit->status() != 0;
  say("node {} {}{}; {}", raw(id), how, by_itself ? " (see " + site_.folder.log(id).string() + ")" : "",
      policy_.restart ? "starting it again" : "it stays down");
  if (policy_.restart) launch(id, node);
}

void NodeGroup::start_failed(NodeId id, Node& node, const std::string& cause) {
  node.state = State::down;
  const std::string message = fmt::format("node {} cannot start: {}", raw(id), cause);
  if (!node.has_served && !node.adopted) {
    if (!failure_) failure_ = Error{message};
    return;
  }
  const Duration delay = first_retry * (1U << std::min(node.failed_starts++, most_doublings));
  say("{}; trying again in {}", message, format_duration(delay));
  node.next_start = boot_time() + delay;
}

void NodeGroup::look_for_pause(NodeId id, Node& node, Time now) {
  if (!node.process) {
    if (running_pid(site_.folder, id) != 0) launch(id, node);
  } else if (!node.process->stopped()) {
    node.stopped_since.reset();
    if (node.state != State::paused) return;
    say("node {} runs again", raw(id));
    node.state = State::starting;
  } else if (const std::string mark = mark_of_running(node.process->pid());
             std::exchange(node.stopped_with, mark) != mark || !node.stopped_since) {
    node.stopped_since = now;
  } else if (node.state != State::paused && now - *node.stopped_since >= site_.config.lease / 2) {
    say("node {} is paused; it gets no rank until it runs again", raw(id));
    node.state = State::paused;
  }
}

Duration NodeGroup::tend() {
  const Time now = boot_time();
  const bool check_readiness = now >= next_readiness_check_;
  const bool check_pauses = now >= next_pause_check_;
  bool starting = false;
  Time next_start = never;
  for (auto& [id, node] : nodes_) {
    if (node.next_start <= now) launch(id, node);
    if (check_pauses) look_for_pause(id, node, now);
    if (node.state == State::starting && check_readiness && accepts_programs(site_.folder.socket(id))) {
      node.state = State::up;
      node.has_served = true;
      node.failed_starts = 0;
    }
    starting = starting || node.state == State::starting;
    next_start = std::min(next_start, node.next_start);
  }
  // With a thousand nodes these rounds take long enough to need a rest in proportion.
  const Time done = boot_time();
  if (check_readiness) next_readiness_check_ = done + std::max(readiness_interval, 4 * (done - now));
  if (check_pauses) next_pause_check_ = done + std::max(site_.config.lease / 4, 50 * (done - now));
  return std::min({next_start, next_pause_check_, starting ? next_readiness_check_ : never}) - done;
}

std::vector<NodeId> NodeGroup::in_state(State state) const {
  std::vector<NodeId> found;
  for (const auto& [id, node] : nodes_) {
    if (node.state == state) found.push_back(id);
  }
  return found;
}

std::vector<NodeId> NodeGroup::adopted() const {
  std::vector<NodeId> found;
  for (const auto& [id, node] : nodes_) {
    if (node.adopted) found.push_back(id);
  }
  return found;
}

bool is_awake(const ClusterFolder& folder, NodeId node) {
  const auto process = Process::find(running_pid(folder, node));
  return process && !process->stopped();
}

bool save_all_stores(const ClusterFolder& folder, std::span<const NodeId> nodes) {
  return ask_to_save(folder, nodes).complete;
}

bool stop_nodes(const ClusterFolder& folder, std::span<const NodeId> nodes) {
  std::vector<Leaver> leavers;
  for (const NodeId id : nodes) {
    Fd file{::open(folder.pid(id).c_str(), O_RDONLY | O_CLOEXEC)};
    std::optional<Process> process = process_of(folder, id);
    if (!process) continue;
    if (process->stopped()) process->signal(SIGCONT);
    const bool serves = pid_file::has_reached(file.get(), pid_file::Stage::serving);
    const bool ours = same_program(process->pid(), ::getpid());
    leavers.push_back({id, std::move(*process), std::move(file), serves, ours});
  }
  // All before any stops, since each is a keeper for the others.
  const Saving saving = ask_to_save(folder, nodes);
  await_other_hosts_stores(folder, nodes);
  const bool others_saved = stop_with_their_programs(folder, saving.unasked);
  const bool saved = let_save_and_stop(leavers, saving.unasked) && others_saved && saving.complete;
  // A node that is told twice does not ask all others again.
  std::vector<Process> running;
  for (Leaver& leaver : leavers) {
    leaver.process.signal(SIGINT);
    leaver.process.signal(SIGTERM);
    running.push_back(std::move(leaver.process));
  }
  terminate(running);
  return saved;
}

}  // namespace fdsm::launch
