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
    chosen.ranks_dirty_memory = false;
    return chosen;
  }

  void SetUp() override {
    start_job();
    ASSERT_TRUE(story.all_call(ranks, restore()));
    learn();
  }

  void start_job() {
    const std::vector<NodeId> nodes = story.bystanders();
    ranks = story.start_job({nodes[0], nodes[1], nodes[2]});
  }

  /// Ends where the writer is about to store, and the reader has asked for the result.
  void learn() {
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
  std::uint64_t fetched() { return reader().machine().engine().counters().pages_fetched; }
  bool keeps(NodeId node) { return std::ranges::count(story.keepers(), node) != 0; }
  bool lapses(Process& rank) {
    return story.wait_until([&] { return rank.machine().engine().counters().lapses > 0; }, 2 * Story::lease);
  }

  /// The first sync opens the page again, and the second finds it unchanged.
  bool sync_until_clean() {
    return story.outcome(writer().call(call::Sync{})) == Outcome::ok &&
           story.outcome(writer().call(call::Sync{})) == Outcome::ok;
  }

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

TEST_F(Pulls, ARestoreUndoesAStoreWhoseSaveWasWaitingForALostReader) {
  ASSERT_TRUE(story.all_call(ranks, checkpoint(1)));
  learn();
  store_and_push(20);
  const std::vector<NodeId> nodes = story.bystanders();
  story.host(reader().machine().id()).crash();
  story.begin(third().write({Story::word.page, 1}, 21));
  story.wait(20ms);
  writer().kill();
  story.host(nodes[2]).crash();
  ranks = story.start_job({nodes[0], nodes[3]});
  ASSERT_EQ(story.all_call(ranks, restore(), 20s), 1U);
  EXPECT_EQ(story.load(writer()), 12);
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

// The third node's saves hold up the checkpoint, while other threads of the first two ranks go on.
TEST_F(Pulls, APageThatIsGivenBackAmidACutStaysClosed) {
  ASSERT_TRUE(story.finish(story.begin(third().touch(PageId{8}, Access::write))));
  third().store({PageId{8}, 0}, 1);
  store_and_push(20);
  ASSERT_EQ(story.load(reader()), 20);
  story.lose(
      [&](NodeId from, NodeId to, const Batch&) { return from == third().machine().id() && keeps(to); });
  std::vector<Pending<Answer>> calls;
  calls.reserve(ranks.size());
  for (Process* rank : ranks) calls.push_back(story.begin(rank->call(checkpoint(1))));
  story.wait(100ms);
  // A wait is a beat, at which the reader gives up its copy.
  ASSERT_EQ(story.outcome(reader().call(call::Wait{.page = PageId{0}})), Outcome::ok);
  story.wait(20ms);
  ASSERT_EQ(reader().machine().memory().usable(Story::word.page, Access::read), nullptr);

  EXPECT_FALSE(story.store(writer(), 21, 20ms));
  // This would make a version of that store, which would pass for a part of the checkpoint.
  EXPECT_EQ(story.read(story.keepers()[0]), 20);
  story.lose_nothing();
  for (const Pending<Answer>& call : calls) ASSERT_EQ(story.outcome(call), Outcome::ok);
  story.wait(20ms);
  EXPECT_EQ(story.load(writer()), 21);
  ASSERT_EQ(story.all_call(ranks, restore()), 1);
  EXPECT_EQ(story.load(reader()), 20);
}

// The page is clean, since the save that a lapse begins would hold a dirty one back anyway. The reader gets
// it by a request instead.
TEST_F(Pulls, AnOwnerWhoseLeaseHasLapsedPushesNothing) {
  ASSERT_TRUE(story.store(writer(), 20));
  ASSERT_TRUE(sync_until_clean());
  story.lose(
      [&](NodeId from, NodeId to, const Batch&) { return from == writer().machine().id() && keeps(to); });
  ASSERT_TRUE(lapses(writer()));
  const std::uint64_t before = pushed();
  EXPECT_EQ(story.load(reader()), 20);
  EXPECT_EQ(pushed(), before);
}

TEST_F(Pulls, APushThatOutlastsItsReadersLeaseIsNotShown) {
  bool push_late = true;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    return (push_late && carries<msg::Push>(batch)) || (from == reader().machine().id() && keeps(to));
  });
  const std::uint64_t before = fetched();
  store_and_push(20);
  ASSERT_TRUE(lapses(reader()));
  ASSERT_EQ(fetched(), before);
  push_late = false;
  ASSERT_TRUE(story.wait_until([&] { return fetched() > before; }, Story::bound));
  EXPECT_EQ(story.load(reader(), 20ms), std::nullopt);
  story.lose_nothing();
  EXPECT_EQ(story.load(reader()), 20);
}

/// The job has not restored, so none of its nodes borrows.
class UnlentPulls : public Pulls {
 protected:
  void SetUp() override { start_job(); }
};

// The reader would refuse unsaved bytes, so only the packets show this.
TEST_F(UnlentPulls, AStoreIsSavedBeforeItIsPushed) {
  int saved = 0;
  int unsaved = 0;
  story.lose([&](NodeId, NodeId, const Batch& batch) {
    for (const Message& message : batch.numbered) {
      const auto* push = std::get_if<msg::Push>(&message);
      if (push == nullptr) continue;
      for (const msg::PushedPage& copy : push->copies) ++(copy.unsaved ? unsaved : saved);
    }
    return false;
  });
  learn();
  story.lose_nothing();
  EXPECT_GT(saved, 0);
  EXPECT_EQ(unsaved, 0);
}

}  // namespace
}  // namespace fdsm::sim
