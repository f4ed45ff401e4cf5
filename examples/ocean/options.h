// The command line that fdsm-ocean and its twins have in common.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "model/grid.h"

namespace CLI {
class App;
}

namespace ocean {

enum class Sync { barrier, neighbours };

struct Options {
  Shape shape{360, 170, 12};
  int fields = 10;
  std::uint64_t steps = 40;
  std::uint64_t checkpoint_every = 1;  // 0: never.
  bool paced = false;                  // The team chooses the steps for checkpoints.
  bool overlap = false;
  std::string data = "/usr/share/ferret-vis/data";
  std::string map;
  std::string log;
  std::string spans;
  bool verbose = false;
};

// Adds the common options to `app`, parses, and calls `run`. Prints any failure; returns the exit status.
int run_command(CLI::App& app, int argc, char** argv, const std::function<void(const Options&)>& run);

}  // namespace ocean
