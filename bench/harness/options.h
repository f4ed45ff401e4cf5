#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace fdsm::bench {

/// Everything that a command line can set. Each workload has its own defaults, and accepts only the options
/// that it uses.
struct Options {
  std::uint64_t ranks = 1;
  double seconds = 5;
  std::uint64_t threads = 1;
  std::uint64_t pages = 0;
  std::uint64_t rows = 0;
  std::uint64_t columns = 0;
  std::uint64_t migrations = 0;
  std::string order = "random";
  bool no_hints = false;
  bool no_checkpoints = false;
  bool spread_boundary = false;
  bool strict = false;  ///< Never call fdsm_restore, so that every store is saved before it is seen.
  bool spoil = false;

  std::uint64_t rank_bytes = 0;  ///< Zero: an equal share of the block.
  std::uint64_t hot_pages = 3000;
  std::uint64_t warm_up_steps = 3;
  std::uint64_t step_faults = 0;  ///< Zero: the fewest that the mix allows.

  std::int64_t client_rank = -1;  ///< Set for a client outside a job.
  std::string socket;

  // For the cluster that the benchmark starts.
  std::uint64_t nodes = 0;
  std::uint64_t block_bytes = 0;
  std::uint64_t memory_limit = 0;
  std::string dir;
  std::string durability;
  std::string lease;
  std::vector<std::string> tune;
};

}  // namespace fdsm::bench
