// Ranks in a ring exchange strips, each with its round in it. Once that is learnt they neither fault nor
// invalidate, and a reader's old copy is still gone before the next store lands.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint64_t rounds = 90;
constexpr std::uint64_t learning = 30;
constexpr std::uint64_t idle_barriers = 40;

struct Ring {
  std::uint32_t ranks = 3;
  std::uint32_t ranks_a_node = 1;
  bool waits = false;
  bool same_bytes = false;
  /// Rank 0 dawdles between its store and its meeting in this round, until its neighbours lose patience.
  std::uint64_t late_round = 0;
};

struct Progress {
  std::uint64_t round = 0;
  std::uint64_t wrong_loads = 0;
  Duration longest_round{};
};

Address strip(std::uint32_t rank, std::uint64_t round) {
  return {PageId{rank * std::uint64_t{2} + round % 2}, 0};
}

Task go_round(Story& story, Process& process, Ring ring, std::uint32_t rank, Progress& progress) {
  const std::array neighbours{(rank + 1) % ring.ranks, (rank + ring.ranks - 1) % ring.ranks};
  for (std::uint64_t round = 1; round <= rounds; progress.round = round++) {
    const Time began = story.now();
    const std::uint64_t value = ring.same_bytes ? 7 : round;
    co_await process.sleep(1ms + rank * 100us);
    co_await process.touch(strip(rank, round).page, Access::write);
    process.store(strip(rank, round), value);
    if (rank == 0 && round == ring.late_round) co_await process.sleep(200ms);
    if (!ring.waits) co_await process.call(call::Barrier{});
    for (const std::uint32_t other : neighbours) {
      if (ring.waits) co_await process.call(call::Wait{strip(other, round).page, 0, round});
      const Mapped halo = co_await process.touch(strip(other, round).page, Access::read);
      if (word_of(halo.bytes, 0) != value) ++progress.wrong_loads;
    }
    if (round > std::max(learning, ring.late_round + ring.ranks))
      progress.longest_round = std::max(progress.longest_round, story.now() - began);
  }
  for (; progress.round < rounds + idle_barriers; ++progress.round) co_await process.call(call::Barrier{});
}

Task keep_waiting(Process& process, call::Wait wait, const Progress& progress) {
  while (progress.round < rounds) co_await process.call(wait);
}

constexpr std::uint64_t wide_pages = 48;

/// Rank 0 rewrites a wide strip in each step of four barriers, and rank 1 reads it.
Task pass_wide_strip(Process& process, std::uint32_t rank, Progress& progress) {
  for (std::uint64_t step = 1; step <= 4; progress.round = step++) {
    for (std::uint64_t page = 0; rank == 0 && page < wide_pages; ++page) {
      co_await process.touch(PageId{page}, Access::write);
      process.store({PageId{page}, 0}, step);
    }
    co_await process.call(call::Barrier{});
    for (std::uint64_t page = 0; rank == 1 && page < wide_pages; ++page) {
      const Mapped halo = co_await process.touch(PageId{page}, Access::read);
      if (word_of(halo.bytes, 0) != step) ++progress.wrong_loads;
    }
    for (int barrier = 0; barrier < 3; ++barrier) co_await process.call(call::Barrier{});
    co_await process.sleep(5ms);
  }
}

/// Rank 1 loads rank 0's strip for a few steps. Later, other threads load it just as rank 1 begins a wait
/// that is over at once.
Task pass_strip_by_flags(Process& process, std::uint32_t rank, Progress& progress) {
  const auto flag = [](std::uint32_t of) { return Address{PageId{wide_pages - 1 - of}, 0}; };
  constexpr std::uint64_t pages = 12;
  constexpr PageId idle{pages};
  co_await process.touch(idle, Access::read);
  for (std::uint64_t step = 1; step <= learning; progress.round = step++) {
    for (std::uint64_t page = 0; rank == 0 && page < pages; ++page) {
      co_await process.touch(PageId{page}, Access::write);
      process.store({PageId{page}, 0}, step);
    }
    co_await process.write(flag(rank), 2 * step - 1);
    co_await process.call(call::Wait{flag(1 - rank).page, 0, 2 * step - 1});
    co_await process.sleep(5ms);
    for (std::uint64_t page = 0; rank == 1 && step <= 2 && page < pages; ++page) {
      const Mapped halo = co_await process.touch(PageId{page}, Access::read);
      if (word_of(halo.bytes, 0) != step) ++progress.wrong_loads;
    }
    co_await process.write(flag(rank), 2 * step);
    co_await process.call(call::Wait{flag(1 - rank).page, 0, 2 * step});
    for (std::uint64_t page = 0; rank == 1 && page < pages; ++page)
      process.machine().input().fault(process.id(), PageId{page}, Access::read);
    co_await process.call(call::Wait{idle, 0, 0});
    co_await process.sleep(5ms);
  }
}

class Exchanges : public testing::Test {
 protected:
  explicit Exchanges(std::uint64_t shards = 1) : story(9, 1, shards) {}

  void start(const Ring& ring) {
    for (std::uint32_t rank = 0; rank < ring.ranks; ++rank)
      nodes.push_back(story.bystanders()[rank / ring.ranks_a_node]);
    ranks = story.start_job(nodes);
    ASSERT_TRUE(story.all_call(ranks, restore()));
    progress.resize(ring.ranks);
    for (std::uint32_t rank = 0; rank < ring.ranks; ++rank)
      ranks[rank]->start_thread(go_round(story, *ranks[rank], ring, rank, progress[rank]));
  }

  void start_wide(Task (*program)(Process&, std::uint32_t, Progress&) = pass_wide_strip) {
    nodes = {story.bystanders()[0], story.bystanders()[1]};
    ranks = story.start_job(nodes);
    ASSERT_TRUE(story.all_call(ranks, restore()));
    progress.resize(2);
    for (const std::uint32_t rank : {0, 1})
      ranks[rank]->start_thread(program(*ranks[rank], rank, progress[rank]));
  }

  void run_to(std::uint64_t round) {
    ASSERT_TRUE(story.wait_until(
        [&] { return std::ranges::min(progress, {}, &Progress::round).round >= round; }, 20s));
  }

  std::uint64_t total(std::uint64_t Counters::* counter) {
    std::uint64_t sum = 0;
    for (const NodeId node : std::set(nodes.begin(), nodes.end()))
      sum += story.host(node).engine().counters().*counter;
    return sum;
  }

  void expect_steady_from(std::uint64_t round) {
    run_to(round);
    const std::uint64_t invalidations = total(&Counters::invalidations);
    const std::uint64_t waited = total(&Counters::demand_faults);
    const std::uint64_t local = total(&Counters::local_faults);
    run_to(rounds - 2);
    EXPECT_GT(invalidations, 0);
    EXPECT_EQ(total(&Counters::invalidations), invalidations);
    EXPECT_EQ(total(&Counters::demand_faults), waited);
    // Only the odd trial of whether a page is still in use.
    EXPECT_LE(total(&Counters::local_faults) - local, 6 * progress.size());
    run_to(rounds);
    for (const Progress& rank : progress) {
      EXPECT_EQ(rank.wrong_loads, 0);
      EXPECT_LT(rank.longest_round, 5ms);
    }
  }

  std::vector<Progress> progress;
  Story story;
  std::vector<NodeId> nodes;
  std::vector<Process*> ranks;
};

class WideExchanges : public Exchanges {
 protected:
  WideExchanges() : Exchanges(wide_pages / 16) {}
};

TEST_F(Exchanges, NeighbourWaitsNeedOnePacketForEachNeighbour) {
  start({.ranks = 4, .waits = true});
  run_to(learning);
  const auto packets = [&] { return total(&Counters::batches_sent) - total(&Counters::heartbeats_sent); };
  const std::uint64_t before = packets();
  const std::uint64_t hastened_before = total(&Counters::pulls_hastened);
  expect_steady_from(learning);
  // A neighbour that is late may have no beat to come to, and is reminded.
  const std::uint64_t reminders = total(&Counters::pulls_hastened) - hastened_before;
  EXPECT_LE(packets() - before - reminders, (rounds - learning + 1) * 4 * 2);
  EXPECT_LE(reminders, (packets() - before) / 50);
}

TEST_F(Exchanges, AStripThatIsRewrittenWithTheSameBytesTakesNoFault) {
  start({.same_bytes = true});
  expect_steady_from(learning);
}

TEST_F(Exchanges, RanksThatShareANodeWaitForTheirNeighboursEachAtItsOwnPace) {
  start({.ranks = 6, .ranks_a_node = 3, .waits = true});
  expect_steady_from(learning);
}

TEST_F(Exchanges, RanksThatShareANodeMeetAtBarriers) {
  start({.ranks = 6, .ranks_a_node = 3});
  expect_steady_from(learning);
}

TEST_F(Exchanges, OneLateRankMakesNoLaterRoundLate) {
  start({.ranks = 4, .waits = true, .late_round = learning});
  expect_steady_from(learning + 10);
}

TEST_F(WideExchanges, AStripIsNeverSavedForItsReaderAndIsInvalidatedOnce) {
  start_wide();
  const std::uint64_t saves_before = total(&Counters::saves);
  const Counters& reader = story.host(nodes[1]).engine().counters();
  run_to(1);
  const std::uint64_t waits = reader.demand_faults;
  run_to(2);
  const std::uint64_t invalidations = total(&Counters::invalidations);
  run_to(4);
  EXPECT_EQ(total(&Counters::saves), saves_before);
  EXPECT_EQ(total(&Counters::invalidations), invalidations);
  EXPECT_EQ(reader.demand_faults, waits);
  EXPECT_LE(reader.local_faults, wide_pages / 2);
  EXPECT_EQ(progress[1].wrong_loads, 0);
}

bool wide_strip_stays_on_the_plan(std::uint64_t seed) {
  Story story{9, seed, wide_pages / 16};
  const std::vector nodes{story.bystanders()[0], story.bystanders()[1]};
  const std::vector<Process*> ranks = story.start_job(nodes);
  EXPECT_TRUE(story.all_call(ranks, restore()));
  std::array<Progress, 2> progress;
  for (const std::uint32_t rank : {0, 1})
    ranks[rank]->start_thread(pass_wide_strip(*ranks[rank], rank, progress[rank]));
  const auto faults_after = [&](std::uint64_t round) {
    EXPECT_TRUE(
        story.wait_until([&] { return std::min(progress[0].round, progress[1].round) >= round; }, 20s));
    return story.host(nodes[1]).engine().counters().demand_faults;
  };
  const std::uint64_t first = faults_after(1);
  const std::uint64_t last = faults_after(4);
  EXPECT_EQ(progress[1].wrong_loads, 0);
  return last == first;
}

// With jitter, a request can cross an invalidation.
TEST(UnsteadyExchanges, AStripStaysOnThePlan) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) EXPECT_TRUE(wide_strip_stays_on_the_plan(seed)) << seed;
}

class SlowUnmapping : public WideExchanges, public testing::WithParamInterface<std::uint64_t> {};

TEST_P(SlowUnmapping, ACopyIsNotGivenUpBetweenItsStepAndItsInstall) {
  start_wide(pass_strip_by_flags);
  story.host(nodes[1]).memory().looks_at_unmapping = GetParam();
  run_to(learning);
  EXPECT_EQ(progress[1].wrong_loads, 0);
}

INSTANTIATE_TEST_SUITE_P(Looks, SlowUnmapping, testing::Range<std::uint64_t>(1, 6));

TEST_F(Exchanges, RanksThatUnmapAfterTheyHaveComeToTheBarrierKeepTheirPlans) {
  start({});
  for (const NodeId node : nodes) story.host(node).memory().looks_at_unmapping = 1;
  expect_steady_from(learning);
}

TEST_F(Exchanges, OtherThreadsMayWaitWhileOneUnmapsAtABarrier) {
  start({});
  story.host(nodes[0]).memory().looks_at_unmapping = 1;
  for (std::uint16_t offset = 8; offset <= 64; offset += 8)
    ranks[0]->start_thread(keep_waiting(*ranks[0], {PageId{10}, offset, 0}, progress[0]));
  run_to(rounds);
  for (const Progress& rank : progress) EXPECT_EQ(rank.wrong_loads, 0);
}

TEST_F(Exchanges, AWaitWhoseWordIsThereSucceedsHoweverShortItsTimeout) {
  start({.ranks = 2, .waits = true});
  run_to(learning);
  // The neighbour's next strips are due, and will not come.
  ranks[1]->pause();
  story.wait(50ms);
  const call::Declare round{{{{strip(0, 0).page}, 0}, {{strip(1, 0).page, 2}, 8}}};
  ASSERT_EQ(story.outcome(ranks[0]->call(round)), Outcome::ok);
  for (std::uint64_t value = 1; value <= 8; ++value) {
    const call::Wait wait{strip(0, 0).page, 0, value};
    EXPECT_EQ(story.outcome(ranks[0]->call(wait, 100us)), Outcome::ok) << value;
    // As when a later wait of the round has timed out. To hold this one again would use up every try.
    EXPECT_EQ(story.outcome(ranks[0]->call(wait), 200us), Outcome::ok) << value;
  }
}

TEST_F(Exchanges, PagesStopMovingWhenTheLoopIsOver) {
  start({});
  run_to(rounds + idle_barriers / 2);
  const std::uint64_t fetched = total(&Counters::pages_fetched);
  run_to(rounds + idle_barriers);
  EXPECT_EQ(total(&Counters::pages_fetched), fetched);
}

TEST_F(Exchanges, ARacingLoadNeverSeesAStripThatHasBeenOverwritten) {
  start({});
  run_to(learning);
  for (int look = 0; progress[0].round < rounds && look < 100'000; ++look, story.wait(20us)) {
    for (const std::uint64_t turn : {0, 1}) {
      const PageId page = strip(0, turn).page;
      const auto* writer = story.host(nodes[0]).memory().usable(page, Access::write);
      ASSERT_FALSE(writer != nullptr && story.host(nodes[1]).memory().usable(page, Access::read) != nullptr);
    }
  }
  EXPECT_GE(progress[0].round, rounds);
}

// The node gives up a page of flags as the wait ends, and the same copy has just answered a fault. The next
// store's invalidation comes with it.
TEST(Exchange, ALoadThatComesWithAnotherRanksFlagIsAnswered) {
  Story story{7};
  const std::vector<NodeId> nodes = story.bystanders();
  const std::vector<Process*> ranks = story.start_job({nodes[0], nodes[1], nodes[1]});
  ASSERT_TRUE(story.all_call(ranks, restore()));
  story.steady();
  const auto wait_for = [&](std::uint64_t value) {
    return story.begin(ranks[1]->call(call::Wait{Story::word.page, 0, value}));
  };
  for (std::uint64_t value = 1; value <= 2; ++value) {
    ASSERT_TRUE(story.store(*ranks[0], value));
    ASSERT_EQ(story.outcome(wait_for(value)), Outcome::ok);
  }
  ASSERT_TRUE(story.store(*ranks[0], 3));
  story.wait(5ms);
  story.lose([&](NodeId from, NodeId to, const Batch&) { return from == nodes[0] && to == nodes[1]; });
  const Pending<Answer> wait = wait_for(3);
  const Pending<Mapped> load = story.begin(ranks[2]->touch(Story::word.page, Access::read));
  story.wait(5ms);
  const Pending<Mapped> next_store = story.begin(ranks[0]->touch(Story::word.page, Access::write));
  story.wait(5ms);
  story.lose_nothing();
  EXPECT_TRUE(story.finish(load));
  EXPECT_TRUE(story.finish(next_store));
  EXPECT_EQ(story.outcome(wait), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
