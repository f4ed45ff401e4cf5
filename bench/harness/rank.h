#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

#include "harness/block.h"
#include "harness/crew.h"
#include "harness/figures.h"
#include "harness/options.h"
#include "harness/usage.h"

namespace fdsm::bench {

/// The node counters that benchmarks report, over the timed part.
#define FDSM_BENCH_COUNTERS(X) \
  X(demand_faults)             \
  X(pages_fetched)             \
  X(prefetches)                \
  X(upgrades)                  \
  X(requests)                  \
  X(hops)                      \
  X(invalidations)             \
  X(copies_relayed) X(saves) X(pages_dropped) X(messages_sent) X(batches_sent) X(far_sends) X(bytes_sent)

struct NodeWork {
#define FDSM_DECLARE(name) std::uint64_t name = 0;
  FDSM_BENCH_COUNTERS(FDSM_DECLARE)
#undef FDSM_DECLARE
};

/// The timed part of a run, over all ranks.
struct Outcome {
  std::string workload;
  double seconds = 0;
  double cpu_seconds = 0;  ///< Of ranks, nodes and launchers.
  Tally total;
  std::vector<std::uint64_t> operations;  ///< Of each rank.
  NodeWork work;                          ///< Summed over the nodes that have ranks.
  std::vector<std::uint64_t> node_cpu;    ///< Of each such node.
  std::vector<std::uint64_t> node_messages;
  std::uint64_t most_hops = 0;
  std::uint64_t nodes = 0;  ///< Those whose CPU time was counted.
  NodeMemory memory;

  /// The figures that every workload has. Each sample of a wait timed `batch` operations.
  [[nodiscard]] Figures figures(double batch = 1) const;
};

/// One rank of a benchmark job. Methods marked "all" must be called by every rank, in the same order.
class Rank : public Block {
 public:
  /// The pages at the start of the block through which ranks agree and report.
  static std::uint64_t reserved_pages(std::uint64_t ranks);

  Rank(std::string workload, const Options& options);

  const std::uint64_t index;
  const std::uint64_t count;
  const std::uint64_t first_page;  ///< The first that a workload may use.
  const std::uint64_t seed;        ///< Fresh for the run, and the same in every rank.
  const Pattern pattern;

  [[nodiscard]] bool leads() const { return index == 0; }
  [[nodiscard]] std::uint64_t node_count() const { return node_count_; }
  [[nodiscard]] Random own_random(std::uint64_t stream = 0) const {
    return Random{hash(seed + index, stream)};
  }

  /// All.
  void barrier() const { must(fdsm_barrier(handle()), "fdsm_barrier"); }
  /// All. Every rank gets every rank's value.
  [[nodiscard]] std::vector<std::uint64_t> exchange(std::uint64_t value) const;
  [[nodiscard]] std::uint64_t sum(std::uint64_t value) const;
  /// All. The leader gets every rank's bytes, and the others nothing.
  [[nodiscard]] std::vector<std::string> gather(std::string_view bytes) const;

  /// All. With --spoil, damages that word of the block, so that the check which follows must fail.
  void spoil_on_request(std::uint64_t place) const;

  /// All. Bracket the timed part.
  void start_clock();
  void stop_clock();
  /// For ranks that do not wait for each other.
  [[nodiscard]] std::uint64_t deadline() const { return deadline_; }
  /// All. A barrier that also tells every rank alike whether there is time for another round.
  bool end_round();
  /// All. The same, with a checkpoint every so often and after the last round, unless the run is --strict.
  bool end_round_with_checkpoints();

  /// All, after the checks. Only the leader's result is complete.
  [[nodiscard]] Outcome collect(const Tally& tally) const;
  /// Prints the leader's line.
  void report(const Figures& figures) const;

 private:
  struct Reading {
    std::uint64_t clock_ns = 0;
    std::uint64_t cpu_ns = 0;
    std::uint64_t node_cpu_ns = 0;
    NodeWork work;
  };
  struct Report;

  [[nodiscard]] std::uint64_t agree_on_seed(bool restoring) const;
  [[nodiscard]] Reading read_meters() const;

  std::string workload_;
  const Options& options_;
  pid_t node_ = 0;
  std::uint64_t node_count_ = 0;
  bool first_on_node_ = false;
  /// This machine's nodes, for the one rank that accounts for them.
  std::vector<pid_t> machine_nodes_;
  Reading at_start_;
  Reading at_stop_;
  std::uint64_t deadline_ = 0;
  std::uint64_t round_ = 0;
  std::uint64_t checkpointed_at_ = 0;
};

}  // namespace fdsm::bench
