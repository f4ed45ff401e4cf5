// Whatever the graph, its strips are soon passed by the ranks alone. FDSM_GRAPHS=1..5000 draws others.
#include "../../support/known_issue.h"
#include "drawn_job.h"

namespace fdsm::sim {
namespace {

using Counter = std::pair<const char*, std::uint64_t Counters::*>;
#define FDSM_COUNTER(name) \
  Counter { #name, &Counters::name }
constexpr std::array messages{FDSM_COUNTER(demand_faults),      FDSM_COUNTER(pages_fetched),
                              FDSM_COUNTER(invalidations),      FDSM_COUNTER(imports),
                              FDSM_COUNTER(strips_unforeseen),  FDSM_COUNTER(strips_late),
                              FDSM_COUNTER(strips_overwritten), FDSM_COUNTER(strips_refused),
                              FDSM_COUNTER(strips_disturbed),   FDSM_COUNTER(strips_without_room),
                              FDSM_COUNTER(local_faults)};
#undef FDSM_COUNTER

/// Empty if no rank has faulted in the step, and no node has handled a page.
std::string work_of_nodes(DrawnJob& job, bool checkpoint = false) {
  const Counters before = job.counters();
  if (!job.run_step(checkpoint)) return " stuck";
  const Counters after = job.counters();
  std::string text;
  for (const auto& [name, counter] : messages) {
    if (after.*counter != before.*counter)
      text += fmt::format(" {} {}", after.*counter - before.*counter, name);
  }
  return text;
}

void for_each_graph(std::uint64_t count, const std::function<void(const Graph&, DrawnJob&)>& test,
                    std::uint64_t unused_pages = 0) {
  const std::string range =
      std::getenv("FDSM_GRAPHS") != nullptr ? std::getenv("FDSM_GRAPHS") : "1.." + std::to_string(count);
  for (std::uint64_t seed = std::stoull(range); seed <= std::stoull(range.substr(range.rfind('.') + 1));
       ++seed) {
    Graph graph{seed};
    graph.pages += unused_pages;
    SCOPED_TRACE(fmt::format("FDSM_GRAPHS={}: {}", seed, graph.describe()));
    DrawnJob job{graph, seed};
    job.start();
    test(graph, job);
    EXPECT_EQ(job.wrong_loads(), 0);
  }
}

/// Few need more than five, but a stream that runs on into the next strip can cost some.
constexpr int learning_steps = 14;

void learn(DrawnJob& job) {
  for (int step = 0; step < learning_steps; ++step) ASSERT_TRUE(job.run_step());
}

void expect_steady(DrawnJob& job) {
  for (int step = 0; step < 4; ++step) EXPECT_EQ(work_of_nodes(job), "");
}

TEST(Graphs, InTheSteadyStateNoRankFaultsAndNoNodeHandlesAPage) {
  for_each_graph(200, [](const Graph& /*graph*/, DrawnJob& job) {
    learn(job);
    expect_steady(job);
  });
}

// About one draw in 400 is not steady by then. This one is not in nearly half of its runs.
TEST(Graphs, RanksThatShareANodeAreNeverSlowToLearn) {
  const Graph graph{585};
  bool steady = true;
  for (std::uint64_t seed = 1; steady && seed <= 40; ++seed) {
    DrawnJob job{graph, seed};
    job.start();
    learn(job);
    steady = work_of_nodes(job).empty();
  }
  KNOWN_ISSUE("shared-strips-slow-to-learn", steady);
}

TEST(Graphs, PlansHoldThroughCheckpoints) {
  for_each_graph(40, [](const Graph& /*graph*/, DrawnJob& job) {
    learn(job);
    const Counters before = job.counters();
    for (const bool checkpoint : {true, false, true, true, false}) ASSERT_TRUE(job.run_step(checkpoint));
    EXPECT_EQ(job.counters().imports, before.imports);
    EXPECT_EQ(job.counters().pages_fetched, before.pages_fetched);
    EXPECT_EQ(job.counters().invalidations, before.invalidations);
  });
}

TEST(Graphs, PlansComeBackAfterARestart) {
  for_each_graph(40, [](const Graph& /*graph*/, DrawnJob& job) {
    learn(job);
    ASSERT_TRUE(job.run_step(true));
    ASSERT_TRUE(job.run_step());
    job.kill();
    job.start();
    learn(job);
    expect_steady(job);
  });
}

// Draws are tried until one has an import that covers the page after the last strip.
TEST(Graphs, AnImportEndsWhereItsStripDoes) {
  bool exact = true;
  for (std::uint64_t seed = 1; exact && seed < 4000; ++seed) {
    const Graph graph{seed};
    DrawnJob job{graph, seed};
    job.start();
    learn(job);
    const std::uint64_t before = job.counters().imports;
    job.race_on(PageId{graph.pages});
    for (int step = 0; step < 3; ++step) ASSERT_TRUE(job.run_step());
    exact = job.counters().imports == before;
  }
  KNOWN_ISSUE("import-runs-past-its-strip", exact);
}

// The last rank loads a page as the first stores to it, which no plan can serve. No import runs on that far.
TEST(Graphs, AnEdgeThatStaysOffThePlanIsNamedAndTakesNoOtherWithIt) {
  constexpr std::uint64_t gap = 64;
  const auto race = [](const Graph& graph, DrawnJob& job) {
    const auto imported_in_a_step = [&] {
      const std::uint64_t before = job.pages_imported();
      EXPECT_TRUE(job.run_step());
      return job.pages_imported() - before;
    };
    learn(job);
    const std::uint64_t imported = imported_in_a_step();
    const Counters before = job.counters();
    job.race_on(PageId{graph.pages});
    for (int step = 0; step < 2 * learning_steps; ++step) EXPECT_EQ(imported_in_a_step(), imported);
    EXPECT_EQ(job.counters().imports, before.imports);
    const auto is_named = [&](const SlowEdge& edge) {
      return edge.page == PageId{graph.pages} && edge.reader == graph.ranks.size() - 1 && edge.writer == 1 &&
             edge.reason == Fallback::overwritten;
    };
    EXPECT_EQ(std::ranges::count_if(job.slow_edges(), is_named), 1);
  };
  for_each_graph(40, race, gap);
}

}  // namespace
}  // namespace fdsm::sim
