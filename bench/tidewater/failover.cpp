#include <csignal>
#include <cstring>

#include "config/config.h"
#include "harness/launch.h"
#include "harness/usage.h"
#include "system/environment.h"
#include "tidewater/plan.h"
#include "tidewater/tidewater.h"
#include "tidewater/timeline.h"

namespace fdsm::bench::tidewater {
namespace {

/// How long after its time a healthy client may still be waiting before the run is called stuck.
constexpr double patience_seconds = 60;

volatile std::sig_atomic_t interrupted = 0;

/// Ends the run by unwinding, so that the cluster is stopped.
struct Abandoned {
  std::string why;
  bool wrong = false;
};

/// In options.dir, or else in a temporary folder that is removed after a success.
class LocalCluster {
 public:
  explicit LocalCluster(Options options) : temporary_(options.dir.empty()) {
    if (temporary_) {
      const std::string_view parent = environment_variable("TMPDIR");
      options.dir = fmt::format("{}/fdsm-failover-XXXXXX", parent.empty() ? "/tmp" : parent);
      if (mkdtemp(options.dir.data()) == nullptr)
        give_up("cannot make {}: {}", options.dir, std::strerror(errno));
    }
    folder.root = options.dir;
    Command up{fdsm_program(), "cluster", "up", "-n",
               std::to_string(std::max<std::uint64_t>({5, options.nodes, options.ranks}))};
    std::ranges::copy(cluster_arguments(options, Plan::pages_needed(options)), std::back_inserter(up));
    if (Child{up, "/dev/null"}.wait() != 0) give_up("the cluster did not start");
  }

  ~LocalCluster() {
    Child{{fdsm_program(), "cluster", "down", "--dir", folder.root}, "/dev/null"}.wait();
    std::error_code ignored;
    if (temporary_ && std::uncaught_exceptions() == 0) std::filesystem::remove_all(folder.root, ignored);
  }

  ClusterFolder folder;

 private:
  bool temporary_;
};

Command client_command(const Options& options, std::uint64_t rank, const ClusterFolder& folder) {
  Command command{this_program(), "tidewater", "--socket", folder.socket(static_cast<NodeId>(rank))};
  const auto add = [&](const char* name, auto value) {
    command.insert(command.end(), {name, fmt::format("{}", value)});
  };
  add("--rank", rank);
  add("--ranks", options.ranks);
  add("--seconds", options.seconds);
  add("--threads", options.threads);
  add("--rank-size", options.rank_bytes);
  add("--hot-pages", options.hot_pages);
  add("--step-faults", options.step_faults);
  if (options.spread_boundary) command.emplace_back("--spread-boundary");
  if (options.no_hints) command.emplace_back("--no-hints");
  if (options.spoil) command.emplace_back("--spoil");
  return command;
}

/// Waits for `done`, and abandons the run if one of `clients` fails first.
void watch(std::span<Child> clients, auto done) {
  for (bool over = false; !over;) {
    std::this_thread::sleep_for(std::chrono::milliseconds{20});
    over = done();
    if (interrupted != 0) throw Abandoned{"interrupted"};
    for (Child& client : clients) {
      const int status = client.status().value_or(0);
      if (status == 0) continue;
      throw Abandoned{fmt::format("healthy client {} ended with status {}", &client - clients.data(), status),
                      status == wrong_answer_status};
    }
  }
}

void measure(const Options& options) {
  const LocalCluster cluster{options};
  std::vector<std::filesystem::path> logs;
  std::vector<Child> clients;
  for (std::uint64_t rank = 0; rank < options.ranks; ++rank) {
    logs.push_back(cluster.folder.root / fmt::format("client-{}.log", rank));
    clients.emplace_back(client_command(options, rank, cluster.folder), logs.back());
  }
  watch(clients, [&] { return Timeline{logs}.started() == options.ranks; });

  // The clients' first lines came up to a second into their run.
  const std::uint64_t began = now_ns();
  const auto nodes = node_processes(cluster.folder.root);
  const std::uint64_t cpu_before = cpu_ns(nodes);
  watch(clients, [&] { return now_ns() >= began + nanoseconds(options.seconds / 4); });

  const std::uint64_t victim = fresh_seed() / 2 % options.ranks;
  const pid_t node = running_pid(cluster.folder, static_cast<NodeId>(victim));
  if (node == 0) throw Abandoned{fmt::format("node {} is not running", victim)};
  if (clients[victim].status()) throw Abandoned{"the run was over before the failure; raise --seconds"};
  const std::uint64_t victim_cpu = cpu_ns(node);
  const std::time_t killed_at = std::time(nullptr);
  kill(node, SIGKILL);
  Child lost{std::move(clients[victim])};
  lost.kill();

  watch(clients, [&] {
    if (now_ns() > began + nanoseconds(options.seconds + patience_seconds)) {
      throw Abandoned{fmt::format("healthy clients still wait, {} s after the end", patience_seconds)};
    }
    return std::ranges::all_of(clients, [](Child& client) { return client.status().has_value(); });
  });

  auto survivors = nodes;
  std::erase(survivors, node);
  logs.erase(logs.begin() + static_cast<std::ptrdiff_t>(victim));
  const Timeline timeline{logs};
  timeline.print();
  timeline.figures("failover", ratio(cpu_ns(survivors) + victim_cpu - cpu_before, 1e9))
      .add("killed_node", victim)
      .add("killed_at", killed_at)
      .print();
}

}  // namespace

void run_failover(const Options& options) {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, [](int) { interrupted = 1; });
  try {
    measure(options);
  } catch (const Abandoned& abandoned) {
    if (abandoned.wrong) wrong_answer("{}", abandoned.why);
    give_up("{}", abandoned.why);
  }
}

}  // namespace fdsm::bench::tidewater
