// Programs that take no care over pages: what they cost in faults, and that no advice can starve anybody.
#include <numeric>
#include <random>

#include "prefetch/scripts.h"
#include "prefetch/streams.h"
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint32_t ranks = 3;
constexpr std::uint64_t pages = 48;

struct Visitor {
  std::vector<std::uint64_t> order;
  std::uint64_t rounds = 0;
  std::uint64_t done = 0;
  std::uint64_t wrong = 0;
};

/// Each round adds one to the rank's own word in each page of the order, and ends at a barrier.
Task visit(Process& process, std::uint32_t rank, Visitor& visitor) {
  std::map<std::uint64_t, std::uint64_t> counts;
  for (; visitor.done < visitor.rounds; ++visitor.done) {
    for (const std::uint64_t page : visitor.order) {
      const Address address{PageId{page}, static_cast<std::uint16_t>(rank)};
      const Mapped mapped = co_await process.touch(address.page, Access::write);
      visitor.wrong += word_of(mapped.bytes, rank) != counts[page] ? 1 : 0;
      process.store(address, ++counts[page]);
      co_await process.sleep(1us);
    }
    co_await process.call(call::Barrier{});
  }
}

/// Demand faults over all nodes, in the rounds after the first `learning`.
std::uint64_t faults_of(std::array<Visitor, ranks> visitors, std::uint64_t learning) {
  Story story{8, 1, pages / 16};
  const std::vector<NodeId> nodes{NodeId{5}, NodeId{6}, NodeId{7}};
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    Process& process = story.map(nodes[rank]);
    process.join({1, rank, nodes});
    process.start_thread(visit(process, rank, visitors.at(rank)));
  }
  EXPECT_TRUE(story.wait_until([&] { return visitors[0].done == learning; }, 60s));
  const std::uint64_t before = story.cluster().total(&Counters::demand_faults);
  EXPECT_TRUE(story.wait_until(
      [&] {
        return std::ranges::all_of(visitors, [](const Visitor& one) { return one.done == one.rounds; });
      },
      60s));
  for (const Visitor& visitor : visitors) EXPECT_EQ(visitor.wrong, 0);
  return story.cluster().total(&Counters::demand_faults) - before;
}

TEST(Sharing, RanksThatAllWriteTheSamePagesInAnOddOrderPassThemOnInRuns) {
  constexpr std::uint64_t rounds = 10;
  Visitor visitor{.rounds = 2 * rounds};
  for (std::uint64_t step = 1; step < pages - 1; ++step)
    visitor.order.push_back(step * step * step % (pages - 1));
  const std::uint64_t without_replay = rounds * (ranks - 1) * visitor.order.size();
  EXPECT_LT(faults_of({visitor, visitor, visitor}, rounds), without_replay / 3);
}

TEST(Sharing, RanksThatScatterOverFewPagesTakeTurnsWithAllOfThem) {
  constexpr std::uint64_t stores = 3000;
  std::array<Visitor, ranks> visitors;
  Random random{1};
  for (Visitor& visitor : visitors) {
    visitor.rounds = 1;
    for (std::uint64_t store = 0; store < stores; ++store) visitor.order.push_back(random.below(16));
  }
  EXPECT_LT(faults_of(visitors, 0), ranks * stores / 20);
}

std::vector<PageId> expected_at(Scripts& scripts, std::uint32_t site, const std::vector<PageId>& needed) {
  scripts.begin(site);
  std::vector<PageId> expected;
  for (const Line& line : scripts.lines()) expected.push_back(line.page);
  std::size_t reached = 0;
  for (const PageId page : needed) {
    if (!scripts.position(page, Access::read) && scripts.recognise(page, Access::read)) reached = 0;
    if (const auto position = scripts.position(page, Access::read)) {
      ++scripts.lines()[*position].now.faults;
      reached = *position + 1;
    } else {
      scripts.add(page, Access::read, reached);
    }
  }
  // As if none had been fetched ahead, so that each is tested.
  for (Line& line : scripts.lines()) line.now.absent = true;
  scripts.end();
  return expected;
}

TEST(Scripts, TwoArraysThatAreSwappedAndALoopInBetweenAreEachExpectedInTurn) {
  const std::array<std::vector<PageId>, 2> halos{{{PageId{9}, PageId{3}}, {PageId{19}, PageId{13}}}};
  const std::vector inner{PageId{3}, PageId{19}, PageId{40}};
  Scripts scripts{100};
  for (std::uint64_t step = 0; step < 12; ++step) {
    const std::vector<PageId> outer = expected_at(scripts, 1, halos.at(step % 2));
    EXPECT_TRUE(step < 4 || outer == halos.at(step % 2)) << step;
    for (std::uint64_t loop = 0; loop <= step % 5; ++loop) {
      const std::vector<PageId> found = expected_at(scripts, 2, inner);
      EXPECT_TRUE(step == 0 || found == inner) << step;
    }
  }
}

TEST(Scripts, WrongGuessesRefuteOnlyTheGuessesBesideThem) {
  Scripts scripts{100};
  scripts.begin(1);
  for (const std::uint64_t page : {0, 1, 2, 3, 4, 40}) scripts.add(PageId{page}, Access::read, 0, page < 3);
  scripts.end();
  scripts.begin(1);
  for (const std::size_t position : {0, 1}) scripts.lines()[position].now.absent = true;
  scripts.lines()[5].now.faults = 1;
  scripts.end();
  scripts.begin(1);
  EXPECT_FALSE(scripts.position(PageId{2}, Access::read));
  EXPECT_TRUE(scripts.position(PageId{3}, Access::read));
}

TEST(Scripts, ARivalThatHasConcededNowAndThenLeadsNoWavefront) {
  Scripts scripts{100};
  for (std::uint32_t level = 0; level < Line::first_wavefront_level; ++level)
    EXPECT_FALSE(scripts.join_wavefront(NodeId{2}, NodeId{3}, level));
}

TEST(Streams, AWriterOvershootsItsArrayByLessEachTime) {
  constexpr std::int64_t end = 100;
  Streams streams;
  std::vector<std::int64_t> overshoots;
  for (int sweep = 0; sweep < 5; ++sweep) {
    std::int64_t fetched_to = 0;
    for (std::int64_t page = 0; page < end; page = fetched_to) {
      Stretch ahead = streams.fault({PageId{static_cast<std::uint64_t>(page)}, Access::write, false}).ahead;
      for (fetched_to = page + 1; ahead.pages > 0 && !streams.fenced(ahead.take());) ++fetched_to;
    }
    streams.end();
    overshoots.push_back(fetched_to - end);
  }
  EXPECT_LE(overshoots.front(), end / 3);
  EXPECT_LT(overshoots.back(), overshoots.front() / 2);
}

struct Cost {
  std::size_t faults = 0;
  std::size_t fetched = 0;
};

/// Of storing to those pages in that order. One that was fetched and shows no change has that fate.
Cost cost_of_writing(const std::vector<std::uint64_t>& pages, bool changes, Streams::Fate idle) {
  Streams streams;
  std::set<PageId> here;
  std::set<PageId> changed;
  const auto fate = [&](PageId page) {
    if (changed.contains(page)) return Streams::Fate::used;
    return here.contains(page) ? idle : Streams::Fate::absent;
  };
  std::size_t faults = 0;
  for (const std::uint64_t number : pages) {
    const PageId page{number};
    if (changes) changed.insert(page);
    if (!here.insert(page).second) continue;
    ++faults;
    const Streams::Fault fault{
        .page = page, .access = Access::write, .passed = fate, .spare = [idle](PageId) {
          return idle == Streams::Fate::spare;
        }};
    for (Stretch ahead = streams.fault(fault).ahead; ahead.pages > 0;) here.insert(ahead.take());
  }
  return {faults, here.size()};
}

TEST(Streams, AWriterOfUnchangedBytesFaultsSeldom) {
  std::vector<std::uint64_t> pages(20'000);
  std::iota(pages.begin(), pages.end(), 0);
  for (const Streams::Fate idle : {Streams::Fate::spare, Streams::Fate::unchanged})
    EXPECT_LT(cost_of_writing(pages, false, idle).faults, pages.size() / 150);
}

TEST(Streams, SweepsWithUnevenGapsTakeEveryPageOnlyIfThoseAreSpare) {
  std::vector<std::uint64_t> pages;
  for (std::uint64_t row = 0; row < 1000; ++row) {
    for (const std::uint64_t array : {0U, 20'000U, 40'000U}) pages.push_back(array + row * 21 / 2);
  }
  EXPECT_LT(cost_of_writing(pages, true, Streams::Fate::spare).faults, pages.size() / 15);
  EXPECT_LT(cost_of_writing(pages, true, Streams::Fate::unchanged).fetched, pages.size() * 11 / 10);
}

TEST(Streams, ArraysOfOneSizeThatAreSweptTogetherEachGetAStream) {
  std::vector<std::uint64_t> pages;
  for (std::uint64_t page = 0; page < 400; ++page) {
    for (std::uint64_t array = 0; array < 4; ++array) pages.push_back(array * 500 + page);
  }
  EXPECT_LT(cost_of_writing(pages, true, Streams::Fate::spare).faults, pages.size() / 15);
}

TEST(Streams, ASweepThatTurnsSparseStopsTakingSparePages) {
  std::vector<std::uint64_t> pages(2000);
  std::iota(pages.begin(), pages.end(), 0);
  std::mt19937_64 random{1};
  while (pages.size() < 3000) pages.push_back(pages.back() + 100 + random() % 100);
  EXPECT_LT(cost_of_writing(pages, true, Streams::Fate::spare).fetched, 4 * pages.size());
}

}  // namespace
}  // namespace fdsm::sim
