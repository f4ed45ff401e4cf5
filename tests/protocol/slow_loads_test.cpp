// A slow disk or link gets no more work for being slow, and a load that is lost is still asked for again.
#include "job_story.h"

namespace fdsm::sim {
namespace {

/// A rank on a keeper, with pages that are only on the disks.
struct ColdStory : JobStory {
  static constexpr std::uint64_t pages = 3000;

  ColdStory() : JobStory(Settings{.block_pages = 16384, .founders = 5}, Random{1}) {}

  void save_and_cut_power() {
    ASSERT_EQ(resume({NodeId{0}, NodeId{1}}), 0U);
    for (std::uint64_t page = 0; page < pages; ++page)
      ASSERT_TRUE(store_at(*ranks[0], {PageId{page}, 0}, page + 1));
    ASSERT_TRUE(all_call(ranks, checkpoint(1), 10s));
    for (Machine& machine : cluster().machines()) machine.crash();
    for (Machine& machine : cluster().machines()) machine.start();
    ASSERT_TRUE(becomes_whole(NodeId{0}));
    ASSERT_EQ(resume({NodeId{0}, NodeId{1}}), 1U);
  }
  void slow_down(NodeId node, Duration time_a_load) { host(node).disk().time_a_load = time_a_load; }
  std::uint64_t reads() {
    std::uint64_t all = 0;
    for (std::uint16_t node = 0; node < keeper_count; ++node) all += host(NodeId{node}).disk().loads;
    return all;
  }
  /// Gives the longest wait for a page.
  Duration rewrite_all() {
    Duration longest{};
    for (std::uint64_t page = 0; page < pages; ++page) {
      const Time began = now();
      const auto mapped = finish(begin(ranks[0]->touch(PageId{page}, Access::write)), 60s);
      EXPECT_TRUE(mapped && word_of(mapped->bytes, 0) == page + 1) << page;
      if (!mapped) break;
      longest = std::max(longest, now() - began);
    }
    return longest;
  }
};

TEST(SlowLoads, AResumeReadsLittleMoreThanItsPagesFromDisksOfAnySpeed) {
  for (const Duration time_a_load : {Duration{30us}, Duration{1ms}, Duration{20ms}}) {
    SCOPED_TRACE(time_a_load.count());
    ColdStory story;
    story.save_and_cut_power();
    for (std::uint16_t node = 0; node < keeper_count; ++node) story.slow_down(NodeId{node}, time_a_load);
    const std::uint64_t before = story.reads();
    story.rewrite_all();
    EXPECT_GE(story.reads() - before, ColdStory::pages);
    EXPECT_LE(story.reads() - before, ColdStory::pages * 11 / 10);
  }
}

TEST(SlowLoads, AResumeKeepsASlowDisksQueueShort) {
  ColdStory story;
  story.save_and_cut_power();
  for (std::uint16_t node = 0; node < keeper_count; ++node) story.slow_down(NodeId{node}, 5ms);
  const Counters& counters = story.host(NodeId{0}).engine().counters();
  ASSERT_TRUE(story.store_at(*story.ranks[0], {PageId{0}, 1}, 1));
  ASSERT_TRUE(story.wait_until([&] { return counters.resident_pages >= ColdStory::pages / 2; }, 60s));
  EXPECT_LT(counters.pages_loaded, counters.resident_pages + 300);
}

TEST(SlowLoads, OtherKeepersTakeOverFromADiskThatHangs) {
  ColdStory story;
  story.save_and_cut_power();
  story.slow_down(NodeId{0}, 1h);
  const Time began = story.now();
  story.rewrite_all();
  EXPECT_LT(story.now() - began, Story::bound);
}

TEST(SlowLoads, LostOnesAreAskedForAgain) {
  ColdStory story;
  story.save_and_cut_power();
  std::uint64_t batches = 0;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    return from != to && carries<msg::Fetched>(batch) && batches++ % 3 == 0;
  });
  story.slow_down(NodeId{0}, 1h);
  EXPECT_LT(story.rewrite_all(), 2 * Story::bound);
  EXPECT_GT(batches, 0U);
}

TEST(SlowLoads, AKeeperReadsOnceForEqualFetches) {
  Story story{6};
  const NodeId asker = story.bystanders()[0];
  std::optional<std::pair<NodeId, ExtentPage>> saved;
  story.lose([&](NodeId /*from*/, NodeId to, const Batch& batch) {
    for (const Message& message : batch.casual) {
      if (const auto* save = std::get_if<msg::Save>(&message)) saved = {to, save->extent.pages.front()};
    }
    return false;
  });
  ASSERT_TRUE(story.write(asker, 7));
  ASSERT_TRUE(saved);
  Machine& keeper = story.host(saved->first);
  const msg::Fetch fetch{saved->second.page, saved->second.version};
  const std::uint64_t before = keeper.disk().loads;
  for (const std::uint64_t reads : {1U, 2U}) {
    keeper.input().receive(
        {.from = story.host(asker).peer(), .to = keeper.peer(), .casual = {fetch, fetch, fetch}});
    story.wait(100ms);
    EXPECT_EQ(keeper.disk().loads - before, reads);
  }
}

}  // namespace
}  // namespace fdsm::sim
