// Pages may be saved ahead of their checkpoint, which still has them as they were at its cut.
#include "job_story.h"

namespace fdsm::sim {
namespace {

struct FieldStory : JobStory {
  using JobStory::JobStory;
  static constexpr std::uint64_t field = 16;

  const Counters& counters() { return host(node_of(0)).engine().counters(); }
  void rewrite(std::uint64_t value) {
    for (std::uint64_t page = 0; page < field; ++page)
      ASSERT_TRUE(store_at(*ranks[0], {PageId{page}, 0}, value + page));
    wait(5ms);
  }
  /// Each writes the field so many times, and ends in a checkpoint.
  void take_steps(std::uint64_t first, std::uint64_t last, std::uint64_t writes = 1) {
    for (std::uint64_t step = first; step <= last; ++step) {
      for (std::uint64_t left = writes; left-- > 0;) rewrite(100 * step + 20 * left);
      ASSERT_TRUE(all_call(ranks, checkpoint(step)));
    }
  }
  void start_on_slow_disks() {
    ASSERT_EQ(resume(), 0U);
    for (std::uint16_t node = 0; node < 9; ++node) host(NodeId{node}).disk().latency = 20ms;
  }
  std::uint64_t read(std::uint64_t page) {
    return word_of(call_from_outside(call::Read{PageId{page}}).value().bytes, 0);
  }
};

TEST(EarlySaves, FinishedFieldIsSavedOnceAndBeforeItsCheckpointIsCalled) {
  FieldStory story;
  story.start_on_slow_disks();
  story.take_steps(1, 4);
  const Counters before = story.counters();
  story.rewrite(500);
  EXPECT_TRUE(story.wait_until([&] { return story.disks_with(503) >= quorum; }, 1s));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(5)));
  EXPECT_EQ(story.counters().pages_in_extents, before.pages_in_extents + FieldStory::field);
  EXPECT_EQ(story.counters().local_faults, before.local_faults);
}

TEST(EarlySaves, RestoreUndoesThemAndKeepsAStoreThatFollowedOne) {
  FieldStory story;
  story.start_on_slow_disks();
  story.take_steps(1, 4);
  for (const std::uint64_t step : {5, 6, 7, 8}) {
    story.rewrite(100 * step);
    ASSERT_TRUE(story.store(*story.ranks[0], step));
    ASSERT_TRUE(story.all_call(story.ranks, checkpoint(step)));
  }
  EXPECT_EQ(story.counters().early_saves_wasted, 1U);
  const std::uint64_t saves = story.counters().saves;
  story.rewrite(900);
  ASSERT_TRUE(story.wait_until([&] { return story.counters().saves >= saves + FieldStory::field - 1; }, 1s));
  story.cut_power();
  ASSERT_EQ(story.resume(), 8U);
  for (std::uint64_t page = 0; page < FieldStory::field; ++page)
    EXPECT_EQ(story.read(page), PageId{page} == Story::word.page ? 8 : 800 + page);
}

TEST(EarlySaves, NoneIsMadeOfAFieldThatIsWrittenTwiceBetweenCheckpoints) {
  FieldStory story;
  story.start_on_slow_disks();
  story.take_steps(1, 8, 2);
  EXPECT_EQ(story.counters().early_saves, 0U);
}

TEST(EarlySaves, PagesTakenWhileTheLastCheckpointIsSavedAreNotInThatOne) {
  FieldStory story;
  story.start_on_slow_disks();
  story.rewrite(100);
  ASSERT_TRUE(story.all_call(story.ranks, start_checkpoint(1)));
  story.rewrite(200);
  story.begin(story.ranks[0]->call(start_checkpoint(2)));
  ASSERT_EQ(story.outcome(story.ranks[1]->call(call::AwaitCommit{})), Outcome::ok);
  ASSERT_EQ(story.counters().early_saves, FieldStory::field);
  ASSERT_EQ(story.outcome(story.map(story.node_of(0)).call(call::Sync{})), Outcome::ok);
  ASSERT_GE(story.disks_with(203), quorum);
  story.cut_power();
  ASSERT_EQ(story.resume(), 1U);
  for (std::uint64_t page = 0; page < FieldStory::field; ++page) EXPECT_EQ(story.read(page), 100 + page);
}

TEST(EarlySaves, PageThatFindsNoMemoryForItsDebtIsSavedBeforeItIsLent) {
  FieldStory story{Settings{.block_pages = FieldStory::field,
                            .founders = 9,
                            .dirty_limit = FieldStory::field,
                            .ranks_dirty_memory = false}};
  ASSERT_EQ(story.resume(), 0U);
  story.rewrite(100);
  for (std::uint64_t page = 0; page < FieldStory::field; ++page)
    ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{page}, 1}, 1));
  EXPECT_EQ(story.counters().debts, FieldStory::field - 1);
}

}  // namespace
}  // namespace fdsm::sim
