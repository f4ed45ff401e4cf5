// fdsm node: one node, in the foreground.
#include <thread>

#include "cli/command.h"
#include "launch/processes/process.h"
#include "node/daemon.h"
#include "system/files.h"

namespace fdsm::cli {
namespace {

constexpr const char* above_variable = "FDSM_INCARNATION_ABOVE";

/// Replaces this process with a fresh one that has the same arguments. Returns only on failure.
Result<int> start_again(Incarnation above) {
  auto words = own_arguments();
  FDSM_TRY(words);
  std::vector<char*> arguments;
  for (std::string& word : *words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  ::setenv(above_variable, std::to_string(raw(above)).c_str(), 1);
  ::execv("/proc/self/exe", arguments.data());
  return fail_errno("cannot restart the node");
}

void end_with(int pid) {
  sigset_t all, before;
  sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread{[other = launch::Process::find(pid)] {
    while (other && !other->ends_within(std::chrono::hours{1})) {
    }
    ::kill(::getpid(), SIGTERM);
  }}.detach();
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

struct NodeArguments {
  std::string dir;
  std::uint16_t node = 0;
  bool quiet = false;
  int ends_with = 0;  ///< A process.
  NodeOptions options;
};

Result<int> run(NodeArguments& arguments) {
  NodeOptions& options = arguments.options;
  options.folder = {arguments.dir};
  options.node = NodeId{arguments.node};
  options.log.to_terminal = !arguments.quiet;
  if (const char* above = std::getenv(above_variable); above != nullptr && *above != 0)
    options.above = Incarnation{std::strtoull(above, nullptr, 10)};
  if (arguments.ends_with != 0) end_with(arguments.ends_with);
  const auto superseded = run_node(options);
  FDSM_TRY(superseded);
  return *superseded ? start_again(**superseded) : 0;
}

}  // namespace

void add_node(CLI::App& app) {
  auto arguments = std::make_shared<NodeArguments>();
  NodeOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand("node", "Run one node of a cluster in the foreground");
  command.footer(
      "SIGTERM stops the node. It rereads the host list in DIR/cluster.toml on SIGHUP, and when the file "
      "changes.");
  add_dir(command, arguments->dir);
  command.add_option("--node", arguments->node, "Its place in the host list, from 0")
      ->transform(without_leading_zeros)
      ->type_name("I")
      ->required();
  command
      .add_option("--listen", options.listen,
                  "An address or interface to use instead of its own address in the list")
      ->type_name("WHERE");
  command
      .add_option("--metrics", options.metrics,
                  "Serve Prometheus at /metrics; on loopback unless an address is given")
      ->type_name("[ADDRESS:]PORT");
  add_duration(command, "--spin", options.spin,
               "How long to poll before sleeping, while cores are free; 0 never polls")
      ->envname("FDSM_SPIN");
  command.add_option("--ends-with", arguments->ends_with)->group("");
  command.add_option("--move", options.move)->group("");
  command.add_flag("--quiet", arguments->quiet, "Log only to DIR/node-I/log, and not to standard error");
  command.add_flag("--verbose", options.log.details, "Log details too")->envname("FDSM_VERBOSE");
  on_run(command, [arguments] { return run(*arguments); });
}

}  // namespace fdsm::cli
