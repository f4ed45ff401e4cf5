// A job whose ranks exchange strips along a drawn graph, and check every word that they load.
//
// In each step the ranks pass a halo between two barriers, and then go round a loop in which they pass one of
// two strips in turn, by barriers or by waiting for their neighbours' flags.
#pragma once

#include "story.h"
#include "world/direct.h"

namespace fdsm::sim {

struct Graph {
  /// Of one buffer, in words from its start.
  struct Slice {
    std::uint64_t first = 0;
    std::uint64_t count = 0;
    std::uint64_t page_stride = 1;  ///< The reader skips the pages between.
  };
  struct Edge {
    std::uint32_t from = 0;
    Slice halo;
    Slice strip;
    std::uint64_t flag = 0;
  };
  struct Rank {
    std::uint32_t node = 0;
    Duration work{};
    PageRun halo;
    std::array<PageRun, 2> strips;
    std::vector<std::uint64_t> flags;  ///< Their places in each strip. They are stored last.
    std::vector<Edge> in;
  };

  explicit Graph(std::uint64_t seed);
  [[nodiscard]] std::string describe() const;

  std::uint32_t nodes = 0;
  bool waits = false;
  bool same_bytes = false;   ///< Only the flags change.
  bool loads_first = false;  ///< A rank loads each of its pages before it first stores to it.
  std::uint32_t threads = 1;
  std::uint64_t rounds = 0;  ///< Of each step.
  std::uint64_t pages = 0;
  std::vector<Rank> ranks;
};

class DrawnJob {
 public:
  DrawnJob(const Graph& graph, std::uint64_t seed);

  /// Begins an attempt, from the last checkpoint if there is one.
  void start();
  void kill();
  /// The ranks then rest. False if they take far too long.
  [[nodiscard]] bool run_step(bool checkpoint = false);
  /// Over the ranks' nodes.
  [[nodiscard]] Counters counters();
  [[nodiscard]] std::vector<SlowEdge> slow_edges();
  [[nodiscard]] std::uint64_t wrong_loads() const { return wrong_loads_; }
  /// By the ranks' own count.
  [[nodiscard]] std::uint64_t pages_imported() const;
  /// From now on the last rank loads the page as each step begins, and the first stores to it soon after.
  void race_on(PageId page) { raced_ = page; }

 private:
  struct Rank {
    Rank(Process& own, World& world, std::vector<FakeDirect*>& lanes, std::uint64_t step)
        : process(own), direct(world, own, lanes, false), steps(step) {}
    Process& process;
    FakeDirect direct;
    std::uint64_t steps = 0;
    std::uint64_t barriers = 0;
    std::uint64_t last_awaited = 0;
    std::uint32_t busy_threads = 0;
  };
  struct Meeting {
    std::size_t arrived = 0;
    bool at_nodes = false;
    Time over_at = never;
  };
  struct Touch {
    Address address;
    Access access{};
    std::uint64_t value = 0;
  };

  Task run(std::uint32_t index);
  Task step(std::uint32_t index, std::uint64_t step);
  /// Shares them among the rank's threads.
  Task touch_all(Rank& rank, std::vector<Touch> touches);
  Task touch_some(Rank& rank, std::vector<Touch> touches);
  Task barrier(Rank& rank, std::uint32_t site);
  Task wait(Rank& rank, Address flag, std::uint64_t value);

  const Graph& graph_;
  Story story_;
  std::vector<NodeId> nodes_;
  std::vector<FakeDirect*> lanes_;
  std::deque<Rank> all_ranks_;
  std::vector<Rank*> ranks_;  ///< Of this attempt.
  std::map<std::uint64_t, Meeting> meetings_;
  std::map<std::uint32_t, std::uint64_t> visits_;
  std::optional<PageId> raced_;
  std::uint64_t steps_ = 0;
  std::uint64_t saved_step_ = 0;
  std::uint64_t wrong_loads_ = 0;
};

}  // namespace fdsm::sim
