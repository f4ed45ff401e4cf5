// One rank stores a word in each step, and another's node has learnt to pull it. Then they break that
// pattern.
#include "story.h"

namespace fdsm::sim {
namespace {

class Pulls : public testing::Test {
 protected:
  static Settings settings() {
    Settings chosen{.block_pages = 16, .founders = 9};
    chosen.dirty_limit = 2;
    return chosen;
  }

  /// Ends where the writer is about to store, and the reader has asked for the result.
  void SetUp() override {
    const std::vector<NodeId> nodes = story.bystanders();
    ranks = story.start_job({nodes[0], nodes[1], nodes[2]});
    ASSERT_TRUE(story.all_call(ranks, restore()));
    for (std::uint64_t step = 1; step <= 12; ++step) {
      ASSERT_TRUE(story.store(writer(), step));
      ASSERT_TRUE(story.all_call(ranks, after_store));
      ASSERT_EQ(story.load(reader(), 1s), step);
      ASSERT_TRUE(story.all_call(ranks, after_load));
      story.wait(5ms);
    }
  }

  Process& writer() { return *ranks[0]; }
  Process& reader() { return *ranks[1]; }
  Process& third() { return *ranks[2]; }
  std::uint64_t pushed() { return writer().machine().engine().counters().pages_pushed; }

  void store_and_push(std::uint64_t value) {
    const std::uint64_t before = pushed();
    ASSERT_TRUE(story.store(writer(), value));
    story.wait(5ms);
    for (Process* rank : ranks) story.begin(rank->call(after_store));
    story.wait(5ms);
    ASSERT_GT(pushed(), before);
  }

  const Call after_store = call::Barrier{.site = 1};
  const Call after_load = call::Barrier{.site = 2};
  Story story{settings()};
  std::vector<Process*> ranks;
};

// The third node has too many dirty pages to store when the page passes through, so it invalidates nobody.
TEST_F(Pulls, ALatePushIsNoGoodOnceItsReaderHasOwnedThePage) {
  bool grant_late = true;
  bool saves_late = true;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    if (from == third().machine().id()) return saves_late && carries<msg::Save>(batch);
    return from == writer().machine().id() &&
           (to == reader().machine().id() || (grant_late && carries<msg::Grant>(batch)));
  });
  store_and_push(20);
  story.begin(third().touch(Story::word.page, Access::write));
  for (std::uint64_t page = 8; page < 16; ++page) {
    story.wait(5ms);
    story.begin(third().touch(PageId{page}, Access::write));
    story.wait(5ms);
    if (third().machine().memory().usable(PageId{page}, Access::write) != nullptr)
      third().store({PageId{page}, 0}, 1);
  }
  grant_late = false;
  ASSERT_TRUE(story.store(reader(), 22));
  saves_late = false;
  ASSERT_TRUE(story.store(third(), 23));
  story.lose_nothing();
  story.wait(1s);
  EXPECT_EQ(story.load(reader()), 23);
}

TEST_F(Pulls, BytesThatWereTakenBackDoNotOutlastAReset) {
  ASSERT_EQ(story.outcome(writer().call(call::Sync{})), Outcome::ok);
  store_and_push(20);
  ASSERT_EQ(story.load(reader()), 20);
  story.destroy(writer().machine().id());
  story.wait(10s);
  ASSERT_EQ(story.outcome(story.attach(reader().machine().id()).read(PageId{0})), Outcome::ok);
  story.wait(100ms);
  EXPECT_EQ(story.read(reader().machine().id(), 20s), 12);
}

TEST_F(Pulls, ASyncCoversWhatWasPushedBetweenACutAndItsCommit) {
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Save>(batch); });
  ASSERT_TRUE(story.all_call(ranks, start_checkpoint(1)));
  store_and_push(20);
  ASSERT_EQ(story.load(reader()), 20);
  story.lose_nothing();
  ASSERT_TRUE(story.all_call(ranks, call::AwaitCommit{}));
  ASSERT_EQ(story.outcome(reader().call(call::Sync{})), Outcome::ok);
  story.destroy(writer().machine().id());
  EXPECT_EQ(story.read(story.keepers()[0], 20s), 20);
}

}  // namespace
}  // namespace fdsm::sim
