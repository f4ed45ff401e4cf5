// One rank stores a word in each step, and another's node has learnt to pull it. Then they break that
// pattern.
#include "story.h"

namespace fdsm::sim {
namespace {

class Pulls : public testing::Test {
 protected:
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
  Story story{9};
  std::vector<Process*> ranks;
};

TEST_F(Pulls, ALatePushIsNoGoodOnceItsReaderHasOwnedThePage) {
  story.lose([&](NodeId from, NodeId to, const Batch&) {
    return from == writer().machine().id() && to == reader().machine().id();
  });
  store_and_push(20);
  ASSERT_TRUE(story.store(third(), 21));
  ASSERT_TRUE(story.store(reader(), 22));
  ASSERT_TRUE(story.store(third(), 23));
  story.lose_nothing();
  story.wait(500ms);
  EXPECT_EQ(story.load(reader()), 23);
}

TEST_F(Pulls, BytesThatWereTakenBackDoNotOutlastARestore) {
  ASSERT_TRUE(story.all_call(ranks, checkpoint(1)));
  store_and_push(20);
  ASSERT_EQ(story.load(reader()), 20);
  ASSERT_TRUE(story.all_call(ranks, restore()));
  story.wait(100ms);
  EXPECT_EQ(story.load(reader()), 12);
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
