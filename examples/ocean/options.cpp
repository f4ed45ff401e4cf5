#include "options.h"

#include <fmt/format.h>
#include <omp.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <sstream>

#include "model/state.h"

namespace ocean {
namespace {

constexpr Shape reference_tile{72, 54, 75};
constexpr int reference_tiles = 400, reference_fields = 70;
constexpr int min_side = 8, max_side = 10'000;

Shape parse_shape(const std::string& text) {
  Shape shape;
  char first = 0, second = 0;
  std::istringstream in(text);
  if (!(in >> shape.nx >> first >> shape.ny >> second >> shape.nz) || !in.eof() || first != 'x' ||
      second != 'x' || std::min(shape.nx, shape.ny) < min_side || std::max(shape.nx, shape.ny) > max_side ||
      shape.nz < 2 || shape.nz > max_levels) {
    throw CLI::ValidationError(
        "--grid", fmt::format("'{}' is not NXxNYxNZ, with sides of {} to {} and 2 to {} levels", text,
                              min_side, max_side, max_levels));
  }
  return shape;
}

Shape shape_of_tiles(int tiles) {
  const auto side = [&](int cells) { return static_cast<int>(std::lround(cells * std::sqrt(tiles))); };
  return {side(reference_tile.nx), side(reference_tile.ny), reference_tile.nz};
}

}  // namespace

int run_command(CLI::App& app, int argc, char** argv, const std::function<void(const Options&)>& run) {
  Options options;
  int tiles = 0;
  const CLI::Range count(0, 1'000'000'000);
  auto* grid = app.add_option_function<std::string>(
      "--grid", [&](const std::string& text) { options.shape = parse_shape(text); },
      "Cells, as NXxNYxNZ (default 360x170x12)");
  auto* tiled = app.add_option("--tiles", tiles, "A grid of this many 72x54x75 tiles, with 70 fields")
                    ->check(CLI::Range(1, 10'000))
                    ->excludes(grid);
  app.add_flag_callback(
         "--reference", [&] { tiles = reference_tiles; }, "1440x1080x75, with 70 fields: --tiles 400")
      ->excludes(grid, tiled);
  auto* fields = app.add_option("--fields", options.fields, "3-D fields: five, and the tracers (default 10)")
                     ->check(CLI::Range(first_tracer + 1, 1000));
  app.add_option("--steps", options.steps, "Steps to run")->capture_default_str()->check(count);
  app.add_option("--checkpoint-every", options.checkpoint_every,
                 "Steps between checkpoints; 0 for none, or auto to let fdsm choose")
      ->capture_default_str()
      ->transform([&](const std::string& text) {
        options.paced = text == "auto";
        return options.paced ? "0" : text;
      })
      ->check(count);
  // The step need not wait for the disks (journal/overlap.md), but a failure can then cost two steps and not
  // one. Use it when the checkpoint is a large part of the step.
  app.add_flag("--overlap", options.overlap, "With fdsm, save each checkpoint while the next step runs");
  app.add_option("--data", options.data, "The folder of NetCDF files")->capture_default_str();
  app.add_option("--map", options.map, "Draw the last step into this PNG file");
  app.add_option("--log", options.log, "Append each step's climate to this file, once whatever fails");
  app.add_option("--spans", options.spans, "Have each rank note in this folder how it spent each step");
  app.add_flag("-v,--verbose", options.verbose, "Print each step's time, and how rank 0 spent it");
  CLI11_PARSE(app, argc, argv);
  if (tiles > 0) {
    options.shape = shape_of_tiles(tiles);
    if (fields->empty()) options.fields = reference_fields;
  }

  omp_set_num_threads(1);
  try {
    run(options);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      throw std::runtime_error("the output cannot be written");
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", app.get_name(), error.what());
    return 1;
  }
}

}  // namespace ocean
