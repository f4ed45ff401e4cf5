#include "support/cluster.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <csignal>
#include <thread>

#include "config/config.h"
#include "launch/processes/process.h"
#include "system/files.h"

namespace fdsm::test {
namespace {

using namespace std::chrono_literals;

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

}  // namespace

Printed run_fdsm(const std::vector<std::string>& arguments) {
  const Fd output{::memfd_create("output", MFD_CLOEXEC)};
  ::fcntl(output.get(), F_SETFL, O_APPEND);
  launch::Command command{.program = FDSM_COMMAND,
                          .arguments = {FDSM_COMMAND},
                          .input = launch::null_device(),
                          .output = output.get(),
                          .errors = output.get()};
  command.arguments.insert(command.arguments.end(), arguments.begin(), arguments.end());
  const launch::Process process = must(launch::Process::start(command));
  while (!process.ends_within(1s)) {
  }
  const int status = process.reap().value_or(Exit{.code = -1}).status();
  ::lseek(output.get(), 0, SEEK_SET);
  return {status, must(read_all(output.get(), "the command's output"))};
}

LocalCluster::LocalCluster(int nodes, const std::string& size, const std::vector<std::string>& options) {
  std::string path = std::filesystem::temp_directory_path() / "fdsm-test-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) throw std::runtime_error("cannot make " + path);
  folder_ = path;
  std::vector<std::string> arguments{"cluster", "up", "-n", std::to_string(nodes), "--size", size};
  arguments.insert(arguments.end(), options.begin(), options.end());
  try {
    command(arguments);
  } catch (...) {
    (void)run_fdsm({"cluster", "down", "--dir", folder_});
    throw;
  }
}

LocalCluster::~LocalCluster() {
  EXPECT_NO_THROW(down());
  const ClusterFolder files{folder_};
  for (std::uint16_t i = 0; ::testing::Test::HasFailure() && exists(files.node(NodeId{i})); ++i) {
    std::cerr << read_file(files.log(NodeId{i})).value_or("");
  }
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

std::string LocalCluster::socket(int node) const {
  return ClusterFolder{folder_}.socket(static_cast<NodeId>(node));
}

Attached LocalCluster::attach(int node) const {
  fdsm_t* dsm = nullptr;
  if (fdsm_attach(socket(node).c_str(), &dsm) != FDSM_OK) throw std::runtime_error(fdsm_last_error());
  return Attached{dsm};
}

void LocalCluster::kill(int node) const { signal(node, SIGKILL); }
void LocalCluster::pause(int node) const { signal(node, SIGSTOP); }
void LocalCluster::resume(int node) const { signal(node, SIGCONT); }

void LocalCluster::wipe(int node) const {
  kill(node);
  std::filesystem::remove_all(ClusterFolder{folder_}.data(static_cast<NodeId>(node)));
}

void LocalCluster::restart(int node) const { command({"cluster", "up", "--node", std::to_string(node)}); }
void LocalCluster::up() const { command({"cluster", "up"}); }
void LocalCluster::down() const { command({"cluster", "down"}); }
void LocalCluster::await_healthy() const { command({"status", "--wait", "60"}); }

void LocalCluster::command(std::vector<std::string> arguments) const {
  arguments.insert(arguments.end(), {"--dir", folder_});
  const Printed printed = run_fdsm(arguments);
  if (printed.status != 0)
    throw std::runtime_error("fdsm " + arguments.front() + " failed: " + printed.output);
}

void LocalCluster::signal(int node, int number) const {
  const auto process = launch::Process::find(running_pid({folder_}, static_cast<NodeId>(node)));
  if (!process) throw std::runtime_error("node " + std::to_string(node) + " is not running");
  process->signal(number);
  while (number == SIGKILL && !process->ends_within(1s)) {
  }
  while (number == SIGSTOP && !process->stopped()) std::this_thread::sleep_for(1ms);
}

}  // namespace fdsm::test
