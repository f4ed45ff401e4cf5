// Programs that repeat themselves stop faulting, and still load what was written.
#include <random>

#include "prefetch/streams.h"
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint32_t ranks = 3;
constexpr std::uint64_t rounds = 60;
enum class Meeting : std::uint8_t { barrier, flags };

Address strip(std::uint32_t rank, std::uint64_t round) {
  return {PageId{rank * std::uint64_t{5} + round % 2}, 0};
}
Address flag(std::uint32_t rank) { return {PageId{rank * std::uint64_t{5} + 3}, 0}; }

struct Progress {
  std::uint64_t round = 0;
  std::uint64_t wrong_loads = 0;
};

Task exchange_halos(Process& process, std::uint32_t rank, Meeting meeting, Progress& progress) {
  const std::array neighbours{(rank + 1) % ranks, (rank + ranks - 1) % ranks};
  for (std::uint64_t round = 1; round <= rounds; progress.round = round++) {
    co_await process.sleep(2ms);
    co_await process.touch(strip(rank, round).page, Access::write);
    process.store(strip(rank, round), round);
    if (meeting == Meeting::barrier) {
      co_await process.call(call::Barrier{});
    } else {
      co_await process.touch(flag(rank).page, Access::write);
      process.store(flag(rank), round);
      for (const std::uint32_t other : neighbours)
        co_await process.call(call::Wait{flag(other).page, 0, round});
    }
    for (const std::uint32_t other : neighbours) {
      const Mapped halo = co_await process.touch(strip(other, round).page, Access::read);
      if (word_of(halo.bytes, 0) != round) ++progress.wrong_loads;
    }
  }
}

class Prefetch : public testing::TestWithParam<Meeting> {};

TEST_P(Prefetch, SteadyHaloExchangeNeedsNoInvalidations) {
  std::array<Progress, ranks> progress;
  Story story{8};
  const std::vector<NodeId> nodes = story.bystanders();
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    Process& process = story.map(nodes[rank]);
    process.join({1, rank, nodes});
    process.start_thread(exchange_halos(process, rank, GetParam(), progress[rank]));
  }
  const Counters& counters = story.host(nodes[0]).engine().counters();
  ASSERT_TRUE(story.wait_until([&] { return progress[0].round == rounds / 3; }, 10s));
  const Counters learnt = counters;
  ASSERT_GT(learnt.invalidations, 0);

  ASSERT_TRUE(story.wait_until([&] { return progress[0].round == rounds; }, 10s));
  EXPECT_EQ(counters.invalidations, learnt.invalidations);
  EXPECT_GE(counters.pages_fetched - learnt.pages_fetched, rounds);
  for (const Progress& rank : progress) EXPECT_EQ(rank.wrong_loads, 0);
}

INSTANTIATE_TEST_SUITE_P(Meetings, Prefetch, testing::Values(Meeting::barrier, Meeting::flags));

Task exchange_with_checkpoints(Story& story, Process& process, std::uint32_t rank, Progress& progress,
                               Duration& longest) {
  const std::uint32_t other = (rank + 1) % ranks;
  for (std::uint64_t round = 1; round <= rounds; progress.round = round++) {
    co_await process.touch(strip(rank, round).page, Access::write);
    process.store(strip(rank, round), round);
    co_await process.call(call::Barrier{});
    if (round % 10 == 0) co_await process.call(checkpoint(round));
    const Time began = story.now();
    const Mapped halo = co_await process.touch(strip(other, round).page, Access::read);
    if (word_of(halo.bytes, 0) != round) ++progress.wrong_loads;
    if (round > rounds / 3) longest = std::max(longest, story.now() - began);
  }
}

bool no_load_waits_for_a_disk(std::uint64_t seed) {
  constexpr Duration sync = 5ms;
  std::array<Progress, ranks> progress;
  Duration longest{};
  Story story{8, seed};
  for (const NodeId keeper : story.keepers()) story.host(keeper).disk().latency = sync;
  const std::vector<Process*> job = story.start_job(story.bystanders());
  for (std::uint32_t rank = 0; rank < ranks; ++rank) {
    Process& process = *job[rank];
    process.start_thread(exchange_with_checkpoints(story, process, rank, progress[rank], longest));
  }
  EXPECT_TRUE(story.wait_until([&] { return progress[0].round == rounds; }, 10s));
  for (const Progress& rank : progress) EXPECT_EQ(rank.wrong_loads, 0);
  return longest < sync;
}

TEST(Habits, ACheckpointBetweenTheBarrierAndTheLoadsLeavesTheCopiesInPlace) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) EXPECT_TRUE(no_load_waits_for_a_disk(seed)) << seed;
}

// A save ends after its writer has reached the next barrier, whose script would open the page again.
TEST(Habits, APageThatWasSavedForAPushIsNotOpenedFirst) {
  for (const std::uint64_t seed : {568, 2244}) EXPECT_TRUE(no_load_waits_for_a_disk(seed)) << seed;
}

/// How many of the pages would still fault.
std::size_t faults_in(const std::vector<std::int64_t>& pages) {
  Streams streams;
  std::set<std::int64_t> fetched;
  return std::ranges::count_if(pages, [&](std::int64_t page) {
    if (fetched.contains(page)) return false;
    Stretch ahead = streams.fault({PageId{static_cast<std::uint64_t>(page)}}).ahead;
    while (ahead.pages > 0) fetched.insert(static_cast<std::int64_t>(raw(ahead.take())));
    return true;
  });
}

TEST(Streams, SweepsOfSeveralArraysAtOnceFaultSeldom) {
  std::vector<std::int64_t> pages;
  for (std::int64_t step = 0; step < 2000; ++step)
    pages.insert(pages.end(), {step, 900'000 - step, 100'000 + 37 * step});
  EXPECT_LT(faults_in(pages), pages.size() / 50);
}

TEST(Streams, ScatteredFaultsFetchNothing) {
  Streams streams;
  std::mt19937_64 random{1};
  std::size_t guesses = 0;
  for (int fault = 0; fault < 10'000; ++fault)
    guesses += streams.fault({PageId{random() % 100'000}}).ahead.pages > 0 ? 1 : 0;
  EXPECT_LT(guesses, 10);
}

}  // namespace
}  // namespace fdsm::sim
