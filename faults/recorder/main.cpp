#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <filesystem>
#include <random>

#include "../../audit/commands.h"
#include "workload.h"

namespace {

using namespace fdsm::faults;

constexpr int status_cut_off = 3;
std::atomic<bool> stop{false};

struct Options {
  std::string mode;
  std::string socket;
  HistoryOptions history;
  Workload workload;
  bool mapped = false;
  std::uint32_t timeout_ms = 0;
  unsigned seconds = 0;
};

int cut_off() {
  std::cerr << "fdsm-recorder: " + std::string{fdsm_last_error()} + "\n";
  return status_cut_off;
}

int run(Options options) {
  std::array<char, 256> machine{};
  ::gethostname(machine.data(), machine.size() - 1);
  options.history.node = machine.data() + (":" + std::filesystem::weakly_canonical(options.socket).string());
  const bool until_stopped = options.mode == "load" || options.mode == "drift";
  if (until_stopped) {
    for (const int number : {SIGTERM, SIGINT, SIGALRM}) std::signal(number, [](int) { stop = true; });
  }

  fdsm_t* dsm = nullptr;
  void* block = nullptr;
  if (fdsm_attach(options.socket.c_str(), &dsm) != FDSM_OK) return cut_off();
  if (options.mapped && fdsm_map(dsm, &block) != FDSM_OK) return cut_off();
  fdsm_set_timeout(dsm, options.timeout_ms);
  History history{options.history};
  Client client{dsm, block, history};
  // Only now, since attaching and syncing the history can take seconds on a busy machine.
  if (until_stopped) ::alarm(options.seconds);
  const Ending ending = options.mode == "load" ? run_load(client, options.workload, history, stop)
                        : options.mode == "drift"
                            ? drift(dsm, block, options.workload, options.history.client, stop)
                        : options.mode == "sweep" ? sweep(client, options.workload)
                        : options.mode == "clear" ? clear(client, options.workload)
                                                  : obey(client);
  const int status = ending == Ending::finished ? 0 : cut_off();
  fdsm_detach(dsm);
  return status;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc > 1 && argv[1] == std::string_view{"audit"}) return audit::run_command(argc - 1, argv + 1);
  CLI::App app{"Uses a cluster, OVERWRITING pages all over its block, and records what it sees.",
               "fdsm-recorder"};
  app.footer(
      "`fdsm-faults check` judges the histories. Status 3: it was fenced, timed out or has no node.\n"
      "`fdsm-recorder audit` lists the audit's workloads.");
  app.option_defaults()->always_capture_default();
  Options options;
  options.history.client = std::random_device{}() | 1U;
  app.add_option("mode", options.mode,
                 "load: random operations. drift: moves other pages in bulk. sweep: reads everything. clear: "
                 "zeros the pages. obey: takes "
                 "commands from its input")
      ->required()
      ->check(CLI::IsMember({"load", "drift", "sweep", "clear", "obey"}));
  app.add_option("--socket", options.socket, "The node to attach to")->envname("FDSM_SOCKET")->required();
  app.add_option("--history", options.history.file, "A new file for the history")->required();
  app.add_option("--client", options.history.client, "Differs from every other recorder's; random by default")
      ->check(CLI::PositiveNumber.description(""));
  app.add_flag("--wall-clock", options.history.wall_clock, "For histories from several machines or boots");
  app.add_flag("--synced", options.history.synced, "Syncs the history at each step, for a power cut");
  app.add_flag("--mapped", options.mapped, "Also loads and stores");
  app.add_option("--pages", options.workload.pages, "Pages in use; the same for all recorders")
      ->check(CLI::Range(8, 1 << 18));
  app.add_option("--seed", options.workload.seed, "Chooses the operations");
  app.add_option("--threads", options.workload.threads)->check(CLI::Range(1, 256));
  app.add_option("--rest-us", options.workload.rest_us, "Mean rest between operations");
  app.add_option("--timeout-ms", options.timeout_ms, "For each call; 0 waits");
  app.add_option("--seconds", options.seconds, "Length of the load; 0 runs until SIGTERM");
  CLI11_PARSE(app, argc, argv);
  return run(options);
} catch (const std::exception& error) {
  std::cerr << "fdsm-recorder: " << error.what() << '\n';
  return 1;
}
