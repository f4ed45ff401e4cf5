// The fdsm command, as an operator uses it.
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/connection/connection.h"
#include "job/record.h"
#include "node/succession.h"
#include "programs/server.h"
#include "scratch.h"
#include "system/clock.h"
#include "system/files.h"
#include "transport/observer.h"
#include "transport/tcp.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Arguments = std::vector<std::string>;

bool eventually(const std::function<bool()>& condition) {
  for (const Time deadline = boot_time() + 60s; boot_time() < deadline; std::this_thread::sleep_for(10ms)) {
    if (condition()) return true;
  }
  return false;
}

class Command : public ScratchCluster {
 protected:
  struct Ended {
    int status = 0;
    std::string output;
  };

  ~Command() override {
    while (!nodes_.empty()) stop(nodes_.begin()->first, SIGKILL);
  }

  Ended run(const Arguments& arguments) {
    const int status = wait_for(spawn(arguments, scratch / "output"));
    return {status, read_file(scratch / "output").value()};
  }

  void expect_error(const Arguments& arguments, std::string_view cause) {
    const Ended ended = run(arguments);
    EXPECT_NE(ended.status, 0);
    EXPECT_THAT(ended.output, HasSubstr(cause));
  }

  void start(std::uint16_t node, Arguments options = {}) {
    options.insert(options.begin(), {"node", "--node", std::to_string(node)});
    nodes_[node] = spawn(options, scratch / fmt::format("output-{}", node));
    ASSERT_TRUE(eventually([&] { return attach(node) != nullptr; })) << log(node);
  }

  void start_all() {
    for (std::uint16_t node = 0; node < 5; ++node) {
      ASSERT_TRUE(format_node(folder, config, NodeId{node}));
      start(node);
    }
    expect_healthy();
  }

  void expect_healthy() {
    const Ended status = run({"status", "--wait", "60"});
    EXPECT_EQ(status.status, 0) << status.output;
  }

  int stop(std::uint16_t node, int signal) {
    const pid_t pid = nodes_.extract(node).mapped();
    ::kill(pid, signal);
    return wait_for(pid);
  }

  std::unique_ptr<Connection> attach(std::uint16_t node) {
    return Connection::attach(folder.socket(NodeId{node}).c_str());
  }
  std::string log(std::uint16_t node) { return read_file(folder.log(NodeId{node})).value_or(""); }
  bool logs(std::uint16_t node, std::string_view text) {
    return eventually([&] { return log(node).find(text) != std::string::npos; });
  }

  static Answer add_one(Connection& connection) {
    EXPECT_TRUE(job::read_record(connection, 60s));  // As fdsm_attach does: writes wait until someone has.
    return connection.call(call::Modify{PageId{2}, {.kind = Operation::Kind::fetch_add, .operand = 1}}, 60s);
  }

 private:
  pid_t spawn(Arguments arguments, const std::filesystem::path& output) {
    arguments.insert(arguments.begin(), FDSM_COMMAND);
    arguments.insert(arguments.end(), {"--dir", folder.root});
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](std::string& text) { return text.data(); });
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, output.c_str(), O_WRONLY | O_CREAT | O_TRUNC,
                                     0600);
    posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
    pid_t pid = 0;
    const int failure = ::posix_spawn(&pid, FDSM_COMMAND, &actions, nullptr, pointers.data(), environ);
    posix_spawn_file_actions_destroy(&actions);
    if (failure != 0) throw std::system_error{failure, std::generic_category(), FDSM_COMMAND};
    return pid;
  }

  static int wait_for(pid_t pid) {
    int status = 0;
    ::waitpid(pid, &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }

  std::map<std::uint16_t, pid_t> nodes_;
};

// Launchers take a node for started once they can connect, and an engine for a full block takes long to
// build.
TEST_F(Command, NoProgramCanConnectBeforeThereIsAnEngineToServeIt) {
  const auto server = ProgramServer::create({.socket_path = scratch / "socket",
                                             .settings = config.core_settings(NodeId{0}),
                                             .log = [](Severity, const std::string&) {}});
  ASSERT_TRUE(server) << server.error();
  EXPECT_FALSE(std::filesystem::exists(scratch / "socket"));
}

TEST_F(Command, ANodeThatWasKilledStartsAgainThoughItsPortIsFreedAMomentAfterItsLock) {
  ASSERT_TRUE(format_node(folder, config, NodeId{0}));
  start(0);
  stop(0, SIGKILL);
  const HostConfig& host = config.hosts[0];
  Fd lingering = net::listen_on(*net::Address::numeric(host.address, 0), host.port).value();
  const std::jthread closer{[&] {
    eventually([&] { return running_pid(folder, NodeId{0}) != 0; });
    std::this_thread::sleep_for(200ms);
    lingering.reset();
  }};
  start(0);
}

TEST_F(Command, ANodeRefusesAFolderInUseAndLeavesItsOwnerAlone) {
  start(0);
  const std::string pid = read_file(folder.pid(NodeId{0})).value();
  EXPECT_EQ(pid, fmt::format("{}\n", running_pid(folder, NodeId{0})));
  expect_error({"node", "--node", "0"}, "is in use: node 0 is already running as process " + pid);
  EXPECT_NE(attach(0), nullptr);
  EXPECT_EQ(stop(0, SIGTERM), 0);
  EXPECT_FALSE(exists(folder.pid(NodeId{0})));
}

TEST_F(Command, AKilledNodeHasEndedOnlyOnceItsLastProgramHasLetGo) {
  start(0);
  auto program = attach(0);
  stop(0, SIGKILL);
  const std::filesystem::path file = folder.incarnation(NodeId{0});
  std::filesystem::copy_file(file, scratch / "backup");
  EXPECT_EQ((Succession{scratch / "backup", Incarnation{1}, never}.look(boot_time())), std::nullopt);

  Succession successor{file, Incarnation{1}, never};
  EXPECT_EQ(successor.look(boot_time()), std::nullopt);
  program.reset();
  const std::optional<Incarnation> ended = successor.look(successor.next_look());
  EXPECT_THAT(log(0), HasSubstr(fmt::format("incarnation {:x}:", raw(ended.value_or(Incarnation{})))));
}

TEST_F(Command, ANodeNamesWhatKeepsItFromStarting) {
  const HostConfig& host = config.hosts[1];
  const Fd squatter = net::listen_on(*net::Address::numeric(host.address, 0), host.port).value();
  expect_error({"node", "--node", "1"}, fmt::format("{}: the port is taken", host.port));
  expect_error({"node", "--node", "5"}, "there is no node 5");
  expect_error({"node", "--node", "0", "--metrics", "http"}, "no place for metrics");
  expect_error({"node", "--node", "0", "--spin", "long"}, "is not a duration");

  ASSERT_TRUE(format_node(folder, config, NodeId{0}));
  config.size *= 2;
  ASSERT_TRUE(save_cluster(folder, config));
  expect_error({"node", "--node", "0"}, "size=64M");
  remove(folder.description());
  expect_error({"node", "--node", "0"}, "holds no cluster");
}

TEST_F(Command, ANodesFilesArePrivate) {
  start_all();
  using std::filesystem::perms;
  for (const auto& entry : std::filesystem::recursive_directory_iterator{folder.root}) {
    EXPECT_EQ(entry.status().permissions() & (perms::group_all | perms::others_all), perms::none)
        << entry.path();
  }
}

TEST_F(Command, StatusAndDoctorFollowANodeThatGoesAndComesBack) {
  expect_error({"status", "--json"}, "\"healthy\": false");
  start_all();
  const auto healthy = nlohmann::json::parse(run({"status", "--json", "--wait", "60"}).output);
  EXPECT_EQ(healthy["healthy"], true);
  EXPECT_EQ(healthy["survives_machines"], 0);
  EXPECT_THAT(run({"doctor"}).output, HasSubstr("nodes 0-4 answer"));

  stop(3, SIGKILL);
  expect_error({"status"}, "missing   node 3");
  expect_error({"doctor"}, "Connection refused; start it");
  start(3);
  expect_healthy();
}

TEST_F(Command, ANodeWhoseClockWasSetBackRestartsItselfAboveItsFormerSelf) {
  start_all();
  stop(3, SIGTERM);
  ::setenv("FDSM_INCARNATION_ABOVE", std::to_string(std::uint64_t{1} << 63).c_str(), 1);
  start(3);
  ::unsetenv("FDSM_INCARNATION_ABOVE");
  expect_healthy();
  stop(3, SIGTERM);

  start(3);
  EXPECT_TRUE(logs(3, "peers know a later start of this node"));
  expect_healthy();
  EXPECT_EQ(stop(3, SIGTERM), 0);
}

TEST_F(Command, WhereAndTopShowWhoUsesAPage) {
  start_all();
  const auto writer = attach(1);
  const auto reader = attach(2);
  const auto turn = [&] {
    ASSERT_EQ(add_one(*writer).outcome, Outcome::ok);
    ASSERT_EQ(reader->call(call::Read{PageId{2}}, 60s).outcome, Outcome::ok);
  };
  turn();
  const auto where = nlohmann::json::parse(run({"where", "0x2008", "--json"}).output);
  EXPECT_EQ(where["page"], 2);
  EXPECT_EQ(where["keepers"].size(), 5);
  auto holders = where["readers"].get<std::vector<int>>();
  holders.push_back(where["owner"]);
  EXPECT_THAT(holders, testing::Contains(2));
  expect_error({"where", "64M"}, "beyond the block");

  const std::jthread load{[&](const std::stop_token& stop) {
    while (!stop.stop_requested()) turn();
  }};
  const auto counted = nlohmann::json::parse(run({"top", "--json"}).output);
  EXPECT_GT(counted["nodes"][0]["counters"]["batches_sent"], 0);
  const std::string top = run({"top", "--once"}).output;
  EXPECT_THAT(top, HasSubstr("5 of 5 nodes answer"));
  EXPECT_THAT(top, HasSubstr("offset 8192"));
}

TEST_F(Command, AHostIsAddedAndAnotherRetiredWhileTheClusterRuns) {
  start_all();
  ASSERT_EQ(add_one(*attach(0)).outcome, Outcome::ok);
  ASSERT_TRUE(write_private_file(folder.description(), "size = = 1"));
  EXPECT_TRUE(logs(0, "ignoring the changed cluster.toml"));

  config.hosts.push_back(loopback_hosts(1).value().front());
  config.hosts[4].retired = true;
  ASSERT_TRUE(save_cluster(folder, config));
  start(5);
  EXPECT_TRUE(logs(0, "6 hosts, 1 retired"));
  EXPECT_EQ(add_one(*attach(5)).value, 1);
  expect_healthy();
  stop(4, SIGTERM);
  EXPECT_EQ(run({"status"}).status, 0);
}

TEST_F(Command, CountersAreServedToProgramsObserversAndPrometheus) {
  const HostConfig place = loopback_hosts(1).value().front();
  start(0, {"--metrics", fmt::format("{}:{}", place.address, place.port)});
  EXPECT_GT(attach(0)->counter("rss_bytes"), 0);
  EXPECT_GT(observe(config, key, {}, 60s).value()[0].value()["cpu_ns"], 0);

  const auto get = [&](const std::string& request) {
    const Fd socket = net::dial(*net::Address::numeric(place.address, place.port), {}).value();
    ::fcntl(socket.get(), F_SETFL, 0);
    ::send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL);
    return read_all(socket.get(), "the response").value_or("");
  };
  EXPECT_THAT(get("nonsense\r\n\r\n"), HasSubstr("400 Bad Request"));
  const std::string page = get("GET /metrics HTTP/1.1\r\n\r\n");
  EXPECT_THAT(page, HasSubstr("\nfdsm_handoffs_total{node=\"0\"} 0\n"));
  EXPECT_THAT(page, HasSubstr("# TYPE fdsm_rss_bytes gauge\n"));
}

}  // namespace
}  // namespace fdsm
