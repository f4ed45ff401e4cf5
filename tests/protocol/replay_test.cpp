// Loops over global arrays: what they cost once their scripts are learnt.
#include "../support/known_issue.h"
#include "prefetch/drift.h"
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint32_t ranks = 4;

struct Progress {
  std::uint64_t round = 0;
  std::uint64_t wrong_loads = 0;
};

call::Barrier barrier_at(std::uint32_t site) {
  call::Barrier barrier;
  barrier.site = site;
  return barrier;
}

class Replays : public testing::Test {
 protected:
  using Program = Task (*)(Process&, std::uint32_t rank, std::uint64_t rounds, Progress&);

  /// Returns what all nodes counted in the rounds after the first `learning`.
  static Counters run(Program program, std::uint64_t learning, std::uint64_t rounds, std::uint64_t seed = 1) {
    std::array<Progress, ranks> progress;
    Story story{9, seed, 128};
    const std::vector<NodeId> nodes{NodeId{5}, NodeId{6}, NodeId{7}, NodeId{8}};
    const std::vector<Process*> job = story.start_job(nodes);
    EXPECT_TRUE(story.all_call(job, restore()));
    for (std::uint32_t rank = 0; rank < ranks; ++rank)
      job[rank]->start_thread(program(*job[rank], rank, learning + rounds, progress.at(rank)));
    const auto run_to = [&](std::uint64_t round) {
      EXPECT_TRUE(story.wait_until(
          [&] { return std::ranges::min(progress, {}, &Progress::round).round >= round; }, 60s));
    };
    const std::array counted{&Counters::demand_faults, &Counters::handoffs, &Counters::invalidations};
    Counters counters;
    run_to(learning);
    for (const auto counter : counted) counters.*counter = story.cluster().total(counter);
    run_to(learning + rounds);
    for (const auto counter : counted) counters.*counter = story.cluster().total(counter) - counters.*counter;
    for (const Progress& rank : progress) EXPECT_EQ(rank.wrong_loads, 0);
    return counters;
  }
};

/// A rank's band begins in the page of its number, and ends in the next.
Task relax_bands(Process& process, std::uint32_t rank, std::uint64_t rounds, Progress& progress) {
  for (std::uint64_t round = 1; round <= rounds; progress.round = round++) {
    for (const std::uint32_t page : {rank, rank + 1, rank}) {
      co_await process.touch(PageId{page}, Access::write);
      process.store({PageId{page}, static_cast<std::uint16_t>(rank)}, round);
    }
    co_await process.call(barrier_at(1));
    for (const std::uint32_t other : {rank - 1, rank + 1}) {
      if (other >= ranks) continue;
      const Mapped halo = co_await process.touch(PageId{std::max(rank, other)}, Access::read);
      progress.wrong_loads += word_of(halo.bytes, other) != round ? 1 : 0;
    }
    co_await process.call(barrier_at(2));
  }
}

TEST_F(Replays, APageBetweenTwoBandsChangesHandsOnceARoundWithHardlyAFault) {
  constexpr std::uint64_t rounds = 40;
  constexpr std::uint64_t seeds = 16;
  std::uint64_t misses = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    const Counters counters = run(relax_bands, 20, rounds, seed);
    EXPECT_LE(counters.handoffs, (rounds + 4) * (ranks - 1));
    misses += counters.demand_faults + counters.invalidations;
  }
  EXPECT_LT(misses, seeds * rounds / 6);
}

constexpr std::uint64_t arrays = 12;
constexpr std::uint64_t array_pages = 150;
constexpr std::uint64_t edge_pages = 12;

PageId edge(std::uint64_t array, std::uint32_t rank, std::uint64_t index) {
  return PageId{array * array_pages + rank * 36 + index * index * 7 % 31};
}

/// Each round reads the next rank's edge of an array that is always the same, and of one that never is.
Task take_arrays_in_turn(Process& process, std::uint32_t rank, std::uint64_t rounds, Progress& progress) {
  for (std::uint64_t page = 0; page < arrays * edge_pages; ++page) {
    const PageId own = edge(page / edge_pages, rank, page % edge_pages);
    co_await process.touch(own, Access::write);
    process.store({own, 0}, raw(own) + 1);
  }
  for (std::uint64_t round = 1; round <= rounds; progress.round = round++) {
    co_await process.call(barrier_at(1));
    for (std::uint64_t page = 0; page < 2 * edge_pages; ++page) {
      const PageId other = edge(page % 2 * round, (rank + 1) % ranks, page / 2);
      const Mapped halo = co_await process.touch(other, Access::read);
      progress.wrong_loads += word_of(halo.bytes, 0) != raw(other) + 1 ? 1 : 0;
      co_await process.sleep(20us);
    }
    co_await process.call(barrier_at(2));
    for (std::uint64_t page = 0; page < edge_pages; ++page) {
      const PageId own = edge(0, rank, page);
      co_await process.touch(own, Access::write);
      process.store({own, 1}, round);
    }
  }
}

TEST_F(Replays, PagesThatMoveToAnotherArrayEachRoundAreForeseen) {
  constexpr std::uint64_t rounds = 6;
  constexpr std::uint64_t unforeseen = rounds * ranks * edge_pages;
  // How soon the pattern is found depends on the order of messages.
  std::vector<std::uint64_t> faults;
  for (std::uint64_t seed = 1; seed <= 64; ++seed)
    faults.push_back(run(take_arrays_in_turn, 4, rounds, seed).demand_faults);
  std::ranges::sort(faults);
  KNOWN_ISSUE("moving-pages-foreseen-late", faults.back() < unforeseen / 6);
  EXPECT_LT(faults[21], unforeseen / 6);
  EXPECT_LT(faults[60], unforeseen / 3);
  EXPECT_LT(faults.back(), unforeseen * 2 / 3);
}

constexpr std::uint64_t rows = 100;

/// All write each row, and a rank may once the one before it has. That is not the order of their precedences.
Task pass_rows_along(Process& process, std::uint32_t rank, std::uint64_t rounds, Progress& progress) {
  for (std::uint64_t round = 1; round <= rounds; progress.round = round++) {
    for (std::uint64_t row = 0; row < rows; ++row) {
      while (rank > 0) {
        const Mapped flags = co_await process.touch(PageId{row}, Access::read);
        if (word_of(flags.bytes, rank - 1) == round) break;
        co_await process.sleep(10us);
      }
      co_await process.touch(PageId{row}, Access::write);
      process.store({PageId{row}, static_cast<std::uint16_t>(rank)}, round);
    }
    co_await process.call(barrier_at(1));
  }
}

TEST_F(Replays, RanksThatSpinOnEachOthersFlagsFindTheirOrder) {
  constexpr std::uint64_t rounds = 20;
  constexpr std::uint64_t unforeseen = rounds * ranks * rows;
  // How soon the order is found depends on the order of messages. About one seed in seven is late.
  std::vector<std::uint64_t> faults;
  for (std::uint64_t seed = 1; seed <= 32; ++seed)
    faults.push_back(run(pass_rows_along, 10, rounds, seed).demand_faults);
  std::ranges::sort(faults);
  EXPECT_LT(faults[15], unforeseen / 10);
  EXPECT_LT(faults[21], unforeseen / 5);
}

TEST(Drift, TheDistanceIsFoundAmongStraysAndNotAmongScatteredPages) {
  std::vector<std::int64_t> dense;
  std::vector<std::int64_t> sparse{3, 77, 20'000};
  for (std::int64_t page = 0; page < 540; ++page) dense.push_back(page / 10 * 42 + page % 10);
  for (std::size_t row = 0; row < 54; ++row)
    sparse.insert(sparse.end() - 1, {dense[10 * row] + 9113, dense[10 * row + 9] + 9113});
  EXPECT_EQ(distance_between(dense, sparse), 9113);
  EXPECT_EQ(distance_between(sparse, dense), -9113);

  std::array<std::vector<std::int64_t>, 2> scattered;
  Random random{1};
  for (std::vector<std::int64_t>& pages : scattered) {
    while (pages.size() < 300) pages.push_back(static_cast<std::int64_t>(random.below(100'000)));
    std::ranges::sort(pages);
  }
  EXPECT_EQ(distance_between(scattered[0], scattered[1]), std::nullopt);
}

TEST(Drift, TheWayBackToTheFirstArrayIsMissedOnce) {
  Drift drift;
  std::int64_t expected = drift.next_step();
  int misses = 0;
  for (std::int64_t round = 1; round < 30; ++round) {
    const std::int64_t error = round % 5 * 1000 - expected;
    if (error != 0) drift.correct(error);
    misses += error != 0 ? 1 : 0;
    expected += error + drift.next_step();
  }
  EXPECT_EQ(misses, 2);
}

}  // namespace
}  // namespace fdsm::sim
