// A rank with many private pages: they share records, come by the extent, and are given up a few shards at a
// time.
#include "../support/known_issue.h"
#include "job_story.h"

namespace fdsm::sim {
namespace {

struct LargeStory : JobStory {
  explicit LargeStory(const Settings& settings, std::uint64_t seed = 1) : JobStory(settings, Random{seed}) {}

  const Counters& counters(std::size_t rank = 0) { return host(node_of(rank)).engine().counters(); }
  void start() { ASSERT_EQ(resume({NodeId{0}, NodeId{1}}), 0U); }
  void fill(PageRun run, std::uint64_t value, std::size_t rank = 0) {
    for (const PageId page : run.pages()) ASSERT_TRUE(store_at(*ranks[rank], {page, 0}, value + raw(page)));
  }
  std::optional<std::uint64_t> load_at(std::size_t rank, Address address, Duration limit = bound) {
    const auto mapped = finish(begin(ranks[rank]->touch(address.page, Access::read)), limit);
    return mapped ? std::optional{word_of(mapped->bytes, address.word)} : std::nullopt;
  }
  std::optional<std::uint64_t> read_at(Address address, Duration limit = bound) {
    const auto answer = finish(begin(attach(NodeId{2}).read(address.page)), limit);
    return answer && answer->outcome == Outcome::ok ? std::optional{word_of(answer->bytes, address.word)}
                                                    : std::nullopt;
  }
  void restart_keeper() {
    host(NodeId{4}).crash();
    host(NodeId{4}).start();
  }
};

/// Its shards have 64 pages.
constexpr Settings wide{.block_pages = 16384, .founders = 5};

TEST(LargeRanks, FillComesByTheExtentAndStaysUnsavedBeyondTheLimitOfOtherProcesses) {
  Settings settings = wide;
  settings.dirty_limit = 16;
  LargeStory story{settings};
  story.start();
  const Counters before = story.counters();
  story.fill({PageId{0}, 1024}, 100);
  EXPECT_GT(story.counters().blank_pages_taken, 900U);
  EXPECT_LT(story.counters().requests - before.requests, 64U);
  EXPECT_EQ(story.counters().saves, before.saves);
  EXPECT_EQ(story.load_at(1, {PageId{700}, 0}), 800U);
  EXPECT_EQ(story.load_at(1, {PageId{1030}, 0}), 0U);
}

TEST(LargeRanks, SteadyCheckpointsSplitNoRunAndFaultOnNone) {
  LargeStory story{wide};
  story.start();
  Counters steady;
  for (std::uint64_t step = 1; step <= 6; ++step) {
    if (step == 4) steady = story.counters();
    story.fill({PageId{0}, 512}, 1000 * step);
    story.wait(50ms);
    ASSERT_TRUE(story.all_call(story.ranks, checkpoint(step)));
  }
  EXPECT_GE(story.counters().pages_in_private_runs, 500U);
  EXPECT_EQ(story.counters().runs_dissolved, steady.runs_dissolved);
  EXPECT_EQ(story.counters().local_faults, steady.local_faults);
}

TEST(LargeRanks, FieldsThatAreWrittenInTurnsStayOpen) {
  LargeStory story{wide};
  story.start();
  Counters steady;
  for (std::uint64_t step = 1; step <= 12; ++step) {
    if (step == 7) steady = story.counters();
    story.fill({PageId{step % 2 * 256}, 128}, 1000 * step);
    story.wait(50ms);
    ASSERT_TRUE(story.all_call(story.ranks, checkpoint(step)));
  }
  EXPECT_EQ(story.counters().local_faults, steady.local_faults);
  story.fill({PageId{0}, 384}, 7);
  const std::uint64_t loaded = story.counters().pages_loaded;
  ASSERT_EQ(story.resume({NodeId{0}, NodeId{1}}), 12U);
  EXPECT_EQ(story.load_at(0, {PageId{100}, 0}), 12100U);
  EXPECT_EQ(story.load_at(0, {PageId{300}, 0}), 11300U);
  EXPECT_LE(story.counters().pages_loaded, loaded + 1);  // The job record.
}

TEST(LargeRanks, FillIsGivenNoPageThatIsStoredOrAnothers) {
  for (const bool stored : {false, true}) {
    SCOPED_TRACE(stored);
    LargeStory story{wide};
    story.start();
    const Address marked{PageId{240}, 1};
    ASSERT_TRUE(story.store_at(*story.ranks[1], marked, 7));
    if (stored) {
      ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
      for (Machine& machine : story.cluster().machines()) machine.crash();
      for (Machine& machine : story.cluster().machines()) machine.start();
      ASSERT_TRUE(story.becomes_whole(NodeId{2}));
      ASSERT_EQ(story.resume({NodeId{0}, NodeId{3}}), 1U);
    }
    story.fill({PageId{0}, 256}, 100);
    EXPECT_GT(story.counters().blank_pages_taken, 100U);
    EXPECT_EQ(story.load_at(0, marked), 7U);
    EXPECT_EQ(story.load_at(1, {marked.page, 0}), 340U);
  }
}

TEST(LargeRanks, OutsiderGoesAheadOfTheRecallsThatWaitTheirTurnAndTheJobOutlastsThem) {
  constexpr std::uint64_t pages = 2048;
  LargeStory story{{.block_pages = pages, .founders = 5, .pages_in_recalls = 8}};
  story.start();
  story.fill({PageId{0}, pages}, 100);
  story.wait(50ms);
  for (Machine& machine : story.cluster().machines()) machine.disk().latency = 100ms;
  story.steady();
  story.restart_keeper();
  ASSERT_TRUE(story.wait_until([&] { return story.counters().recalls_postponed > 64; }, 10s));
  for (const std::uint64_t page : {pages - 1, pages - 100, pages / 2}) {
    EXPECT_GT(story.counters().dirty_pages, pages / 4);
    EXPECT_EQ(story.read_at({PageId{page}, 0}), 100 + page);
  }
  ASSERT_TRUE(story.becomes_whole(NodeId{2}));
  EXPECT_EQ(story.counters().fences, 0U);
  EXPECT_EQ(story.counters().lapses, 0U);
  for (std::uint64_t page = 0; page < pages; page += 7)
    EXPECT_EQ(story.load_at(0, {PageId{page}, 0}), 100 + page);
  EXPECT_LE(story.counters().pages_loaded, 4U);  // The outsider has come first for three, and the job record.
}

/// The first rank has 128 unsaved pages in each of so many shards.
struct UnsavedStory : LargeStory {
  static constexpr std::uint64_t half = 16384;

  explicit UnsavedStory(std::uint64_t shards, std::uint64_t pages_in_recalls = Settings{}.pages_in_recalls)
      : LargeStory({.block_pages = 2 * half, .founders = 5, .pages_in_recalls = pages_in_recalls}) {
    start();
    for (const std::uint64_t first : {std::uint64_t{0}, half}) fill({PageId{first}, 64 * shards}, 100);
    wait(50ms);
    steady();
  }
  void slow_disks() {
    for (Machine& machine : cluster().machines()) machine.disk().latency = 200ms;
  }
  bool begin_recalls() {
    const std::uint64_t before = counters().recalls;
    restart_keeper();
    return wait_until([&] { return counters().recalls > before + 1; }, 10s);
  }
};

/// How long after the recalls have begun an outsider has its answer, if the rank's saves are all lost.
Duration answered_after(Duration asks_after, std::uint64_t pages_in_recalls) {
  UnsavedStory story{8, pages_in_recalls};
  story.lose(
      [](NodeId from, NodeId, const Batch& batch) { return from == NodeId{0} && carries<msg::Save>(batch); });
  EXPECT_TRUE(story.begin_recalls());
  const Time began = story.now();
  story.wait(asks_after);
  EXPECT_TRUE(story.read_at({PageId{500}, 0}, 10s).has_value());
  return story.now() - began;
}

TEST(LargeRanks, NodeWhoseSavesAreLostPostponesNoRecall) {
  // All shards go together, or most wait in the line.
  for (const std::uint64_t pages_in_recalls : {1 << 15, 200}) {
    SCOPED_TRACE(pages_in_recalls);
    EXPECT_LE(answered_after(1s, pages_in_recalls), 1s + Story::bound);
    // Keepers wait a lease for its saves, and then until the lease that they have last given is over.
    const Duration first = answered_after(0s, pages_in_recalls);
    EXPECT_LE(first, 2 * Story::lease);
    KNOWN_ISSUE("lost-saves-cost-two-leases", first <= Story::bound);
  }
}

TEST(LargeRanks, NodeWhoseShardsWaitBehindConfirmedSavesIsKept) {
  constexpr std::uint64_t shards = 48;
  UnsavedStory story{shards};
  story.slow_disks();
  ASSERT_TRUE(story.begin_recalls());
  // While these wait, keepers have no patience to spare for the job.
  std::vector<Pending<Answer>> reads;
  for (std::uint64_t page = 0; page < 64 * shards; page += 512)
    reads.push_back(story.begin(story.attach(NodeId{2}).read(PageId{page})));
  story.wait(2 * Story::lease);
  ASSERT_GT(story.counters().dirty_pages + story.counters().debts, 128U);
  for (const Pending<Answer>& read : reads) EXPECT_EQ(story.outcome(read, 60s), Outcome::ok);
  ASSERT_TRUE(story.becomes_whole(NodeId{2}));
  EXPECT_EQ(story.counters().fences, 0U);
  EXPECT_EQ(story.counters().lapses, 0U);
  for (std::uint64_t page = 0; page < 64 * shards; page += 64)
    ASSERT_EQ(story.load_at(0, {PageId{page}, 0}), 100 + page);
}

TEST(LargeRanks, OutsidersOfManyShardsNeedNotWaitForAllOfThemToBeSaved) {
  constexpr std::uint64_t shards = 48;
  UnsavedStory story{shards, 200};
  story.slow_disks();
  ASSERT_TRUE(story.begin_recalls());
  story.wait(500ms);
  std::vector<Pending<Answer>> reads;
  for (std::uint64_t page = 0; page < 64 * shards; page += 64)
    reads.push_back(story.begin(story.attach(NodeId{2}).read(PageId{page})));
  const auto answered = [&] {
    return std::ranges::all_of(reads, [](const Pending<Answer>& read) { return read->has_value(); });
  };
  KNOWN_ISSUE("outsiders-await-whole-shards", story.wait_until(answered, Story::bound));
  ASSERT_TRUE(story.wait_until(answered, 60s));
  EXPECT_EQ(story.counters().fences, 0U);
}

TEST(LargeRanks, NodeWithRanksTakesMostOfItsMachinesMemory) {
  for (const bool shares : {false, true}) {
    LargeStory story{{.block_pages = 256, .founders = 5, .resident_limit = 64, .shares_memory = shares}};
    std::vector<Host> hosts = story.cluster().hosts();
    for (Host& host : hosts) host.machine = 0;
    story.host(NodeId{0}).input().set_hosts(hosts);
    ASSERT_EQ(story.resume({NodeId{0}}), 0U);
    story.fill({PageId{0}, 200}, 100);
    EXPECT_EQ(story.counters().pages_dropped == 0, shares);
  }
}

TEST(LargeRanks, DrawnStoresSyncsCheckpointsAndFailuresAgreeWithAPlainArray) {
  constexpr std::uint64_t pages = 96;
  Counters total;
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Random random{seed};
    LargeStory story{{.block_pages = pages,
                      .founders = 5,
                      .resident_limit = random.one_of<std::uint64_t>({40, 1000, 1000}),
                      .pages_in_recalls = random.one_of<std::uint64_t>({1, 16, 1000}),
                      .least_fill = random.between(1, 4),
                      .extent_pages = random.one_of<std::uint64_t>({3, 8, 64}),
                      .rash_early_saves = random.percent(50)},
                     seed};
    story.start();
    std::vector<std::uint64_t> now(pages);
    std::vector<std::uint64_t> saved = now;
    std::uint64_t saved_step = 0;
    const auto durable = [&](std::uint64_t page) {
      const auto is_it = [&](std::uint64_t found) { return found == now[page]; };
      return now[page] == 0 || story.cluster().witness().disks_with({PageId{page}, 0}, is_it) >= quorum;
    };
    for (std::uint64_t step = 1; step <= 80; ++step) {
      const std::size_t rank = random.percent(85) ? 0 : 1;
      const std::uint64_t first = random.below(pages);
      const std::uint64_t roll = random.below(100);
      if (roll < 45) {
        const std::uint64_t end = std::min(pages, first + (random.percent(30) ? 1 : random.between(2, 60)));
        for (std::uint64_t page = first; page < end; ++page) {
          if (random.percent(95)) now[page] = 1000 * step + page;
          ASSERT_TRUE(story.store_at(*story.ranks[rank], {PageId{page}, 0}, now[page]));
        }
        story.wait(random.one_of<Duration>({0ms, 30ms}));
      } else if (roll < 60) {
        for (std::uint64_t page = first; page < std::min(pages, first + 4); ++page)
          ASSERT_EQ(story.load_at(1 - rank, {PageId{page}, 0}), now[page]) << step;
      } else if (roll < 68) {
        ASSERT_EQ(story.read_at({PageId{first}, 0}), now[first]) << step;
        ASSERT_TRUE(durable(first)) << step;
      } else if (roll < 76) {
        for (Process* process : story.ranks)
          ASSERT_EQ(story.outcome(process->call(call::Sync{})), Outcome::ok);
        for (std::uint64_t page = 0; page < pages; ++page) ASSERT_TRUE(durable(page)) << step << ' ' << page;
      } else if (roll < 92) {
        ASSERT_TRUE(
            story.all_call(story.ranks, random.percent(50) ? checkpoint(step) : start_checkpoint(step)));
        if (random.percent(50)) {
          ASSERT_EQ(story.read_at({PageId{first}, 0}), now[first]) << step;
        }
        ASSERT_TRUE(story.all_call(story.ranks, call::AwaitCommit{}));
        saved = now;
        saved_step = step;
      } else if (roll < 96) {
        story.restart_keeper();
        ASSERT_TRUE(story.becomes_whole(NodeId{2})) << step;
      } else {
        ASSERT_EQ(story.resume({NodeId{0}, NodeId{1}}), saved_step);
        now = saved;
      }
    }
    total.runs_dissolved += story.counters().runs_dissolved;
    total.blank_pages_taken += story.counters().blank_pages_taken;
    total.recalls_postponed += story.counters().recalls_postponed;
    ASSERT_EQ(story.resume({NodeId{3}, NodeId{2}}), saved_step);
    for (std::uint64_t page = 0; page < pages; ++page)
      ASSERT_EQ(story.load_at(0, {PageId{page}, 0}), saved[page]);
  }
  EXPECT_GT(total.runs_dissolved, 400U);
  EXPECT_GT(total.blank_pages_taken, 400U);
  EXPECT_GT(total.recalls_postponed, 40U);
}

}  // namespace
}  // namespace fdsm::sim
