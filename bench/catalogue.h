#pragma once

#include <vector>

#include "harness/rank.h"

namespace fdsm::bench {

/// The options that only some workloads take.
enum Takes : unsigned {
  takes_seconds = 1,
  takes_threads = 2,
  takes_hints = 4,
  takes_migrations = 8,
  takes_mix = 16,
  takes_client = 32,
  takes_strict = 64,  ///< It stands for a job, and so begins with fdsm_restore.
  takes_shape = 128,
};

struct Workload {
  const char* name;
  const char* summary;
  /// Null for one that cannot be a job, because it kills part of the cluster.
  void (*run)(Rank&, const Options&);
  /// How many pages it needs beyond the reserved ones.
  std::uint64_t (*pages_needed)(const Options&);
  Options defaults;
  std::uint64_t least_ranks = 1;
  unsigned takes = takes_seconds;
  const char* pages_help = nullptr;  ///< What --pages means, if it takes that.
};

const std::vector<Workload>& catalogue();

}  // namespace fdsm::bench
