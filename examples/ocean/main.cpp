// fdsm-ocean: a coupled ocean and sea ice model on the shared block. See docs/ocean.md.
#include <fdsm.h>
#include <fmt/format.h>
#include <omp.h>

#include <CLI/CLI.hpp>

#include "shared_team.h"
#include "simulation.h"
#include "solo_team.h"

namespace ocean {
namespace {

void run_serial(const Options& options, Layout layout) {
  constexpr int columns_per_thread = 40'000;  // With fewer, threads would mostly wait for each other.
  omp_set_num_threads(
      std::clamp(options.shape.nx * options.shape.ny / columns_per_thread, 1, omp_get_num_procs()));
  const Grid grid(options.shape, read_relief(options.data));
  const Plan plan(grid, options.fields, 1, layout);
  SoloTeam team(plan);
  simulate(options, plan, 0, team);
}

void run_shared(const Options& options, Layout layout, Sync sync) {
  const Grid grid(options.shape, read_relief(options.data));
  fdsm_t* dsm = nullptr;
  check(fdsm_attach(nullptr, &dsm), "start me with `fdsm run`, or with --serial. fdsm_attach");
  const Plan plan(grid, options.fields, fdsm_ranks(dsm), layout);
  SharedTeam team(dsm, plan, sync);
  simulate(options, plan, fdsm_rank(dsm), team);
  check(fdsm_detach(dsm), "fdsm_detach");
}

void print_size(const Options& options, Layout layout, int ranks) {
  const Grid grid(options.shape, read_relief(options.data));
  fmt::print("{}\n",
             BlockLayout(Plan(grid, options.fields, ranks, layout)).size_option(!options.log.empty()));
}

}  // namespace
}  // namespace ocean

int main(int argc, char** argv) {
  CLI::App app("A coupled ocean and sea ice model. Start it with: fdsm run -n RANKS -- fdsm-ocean",
               "fdsm-ocean");
  bool serial = false;
  int size_for_ranks = 0;
  std::string sync = "barrier", arrays = "packed";
  app.add_flag("--serial", serial, "Run without fdsm, in one process");
  app.add_option("--sync", sync, "How ice subcycles meet")
      ->capture_default_str()
      ->check(CLI::IsMember({"barrier", "neighbours"}));
  app.add_option("--layout", arrays,
                 "packed: a tile a rank, with strips for halos. global: one array a field")
      ->capture_default_str()
      ->check(CLI::IsMember({"packed", "global"}));
  app.add_option("--print-size", size_for_ranks, "Print the block size that this many ranks need, and stop")
      ->check(CLI::Range(1, 10'000));
  return ocean::run_command(app, argc, argv, [&](const ocean::Options& options) {
    const ocean::Layout layout = arrays == "packed" ? ocean::Layout::packed : ocean::Layout::global;
    if (layout == ocean::Layout::global && sync != "barrier")
      throw std::runtime_error("--layout global meets only at barriers, so leave out --sync");
    if (size_for_ranks > 0) {
      ocean::print_size(options, layout, size_for_ranks);
    } else if (serial) {
      ocean::run_serial(options, layout);
    } else {
      ocean::run_shared(options, layout, sync == "barrier" ? ocean::Sync::barrier : ocean::Sync::neighbours);
    }
  });
}
