// One rank stores a word in each step, and sends it straight to two ranks of another node. Then something
// happens that they have not planned.
#include "story.h"
#include "world/direct.h"

namespace fdsm::sim {
namespace {

class DirectStrips : public testing::Test {
 protected:
  void SetUp() override {
    const std::vector<NodeId> nodes = story.bystanders();
    ranks = story.start_job({nodes[0], nodes[1], nodes[1]});
    for (Process* rank : ranks) directs.emplace_back(story.cluster().world(), *rank, lanes, false);
    ASSERT_TRUE(story.all_call(ranks, restore()));
    for (std::uint64_t value = 1; value < 12; ++value) step(value);
    const std::uint64_t before = counters().pages_imported;
    step(12);
    ASSERT_EQ(counters().pages_imported, before + 2);
  }

  void beat(std::uint32_t site) {
    bool for_node = false;
    for (FakeDirect& direct : directs) direct.arrive(site, for_node).handle().resume();
    ASSERT_TRUE(story.all_call(ranks, call::Barrier{.site = site}));
    for (int turn = 0; turn < 3; ++turn) {
      story.wait(2ms);
      for (FakeDirect& direct : directs) direct.pump().handle().resume();
    }
  }
  void store_and_send(std::uint64_t value) {
    ASSERT_TRUE(story.store(writer(), value));
    beat(1);
    ASSERT_EQ(story.load(reader()), value);
    ASSERT_EQ(story.load(*ranks[2]), value);
  }
  void step(std::uint64_t value) {
    store_and_send(value);
    beat(2);
  }

  Process& writer() { return *ranks[0]; }
  Process& reader() { return *ranks[1]; }
  const Counters& counters() { return reader().machine().engine().counters(); }
  std::optional<std::uint64_t> saved_by_readers_sync() {
    EXPECT_EQ(story.outcome(reader().call(call::Sync{})), Outcome::ok);
    story.destroy(writer().machine().id());
    return story.read(story.keepers()[0], 20s);
  }

  Story story{Settings{.block_pages = 16, .founders = 9}};
  std::vector<Process*> ranks;
  std::vector<FakeDirect*> lanes;
  std::deque<FakeDirect> directs;
};

TEST_F(DirectStrips, OutliveCheckpointsSyncsAndReadsByCall) {
  const Counters before = counters();
  ASSERT_TRUE(story.all_call(ranks, checkpoint(1)));
  step(20);
  ASSERT_TRUE(story.all_call(ranks, call::Sync{}));
  step(21);
  EXPECT_EQ(story.read(story.keepers()[0]), 21);
  step(22);
  EXPECT_EQ(counters().imports, before.imports);
  EXPECT_EQ(counters().pages_imported, before.pages_imported + 6);
  ASSERT_EQ(story.all_call(ranks, restore()), 1);
  EXPECT_EQ(story.load(reader()), 12);
}

TEST_F(DirectStrips, ASyncCoversWhatHasComeSinceTheLast) {
  ASSERT_EQ(story.outcome(reader().call(call::Sync{})), Outcome::ok);
  step(20);
  EXPECT_EQ(saved_by_readers_sync(), 20);
}

TEST_F(DirectStrips, ASyncCoversWhatCameByAnImportThatHasEnded) {
  ASSERT_EQ(story.outcome(reader().call(call::Sync{})), Outcome::ok);
  store_and_send(20);
  ASSERT_TRUE(story.store(writer(), 21));
  EXPECT_GE(saved_by_readers_sync(), 20);
}

TEST_F(DirectStrips, ARankWhoseNodeIsPausedLoadsNothingPastTheLease) {
  store_and_send(20);
  reader().machine().pause();
  ASSERT_FALSE(story.store(writer(), 21, 10 * Story::lease));
  ASSERT_TRUE(writer().fenced());
  ASSERT_EQ(story.cluster().total(&Counters::evictions), 1U);
  EXPECT_EQ(story.load(reader()), std::nullopt);
}

// Its node stops before it has found the lease lapsed, so only the deadline keeps the rank from the page.
TEST_F(DirectStrips, ARankWhoseNodeIsCutOffAndThenPausedLoadsNothingPastTheLease) {
  store_and_send(20);
  const NodeId node = reader().machine().id();
  story.lose([node](NodeId from, NodeId to, const Batch&) { return from == node || to == node; });
  story.wait(Story::lease * 4 / 5);
  reader().machine().pause();
  story.wait(Story::lease / 5);
  EXPECT_EQ(story.load(reader(), 1ms), std::nullopt);
}

TEST_F(DirectStrips, AReaderSeesTheNextStoreAfterItsNodesOtherReaderHasGone) {
  store_and_send(20);
  ranks[2]->kill();
  story.wait(20ms);
  ASSERT_TRUE(story.store(writer(), 21));
  EXPECT_EQ(story.load(reader()), 21);
}

TEST_F(DirectStrips, AllReadersOfANodeSeeAStoreThatCameTooSoon) {
  store_and_send(20);
  ASSERT_TRUE(story.store(writer(), 21));
  for (Process* rank : ranks) {
    for (const Roster::Import& import : rank->roster()->used_imports()) EXPECT_EQ(import.serial.load(), 0U);
  }
  EXPECT_EQ(story.load(*ranks[2]), 21);
  EXPECT_EQ(story.load(reader()), 21);
}

TEST_F(DirectStrips, ANodeThatAsksToImportAPageOfWhichItHasACopyStillHearsOfTheNextStore) {
  store_and_send(20);
  ASSERT_TRUE(story.store(writer(), 21));
  const NodeId node = reader().machine().id();
  std::optional<msg::Import> import;
  bool asked = false;
  // The request that follows the one for the copy becomes an Import.
  story.fabric().tap = [&](NodeId, NodeId, const Batch& batch) {
    for (Message& message : const_cast<Batch&>(batch).numbered) {  // NOLINT(*-const-cast)
      const auto* const request = std::get_if<msg::Request>(&message);
      if (request == nullptr || batch.from.node != node || request->subject.page != Story::word.page)
        continue;
      if (!import) {
        import = msg::Import{request->subject,          1, request->from.number, request->serial + 1, 1, {},
                             reader().roster()->address};
      } else if (!std::exchange(asked, true)) {
        message = *import;
      }
    }
    return true;
  };
  EXPECT_EQ(story.load(reader()), 21);
  story.begin(reader().call(call::Sync{}));
  story.wait(20ms);
  story.lose_nothing();
  ASSERT_TRUE(asked);
  ASSERT_TRUE(story.store(writer(), 22));
  EXPECT_EQ(story.load(reader()), 22);
}

// A third node's answer is held up, and the reader's request for a copy becomes an Import.
TEST_F(DirectStrips, AnImportThatIsAskedForAmidInvalidationsWaitsForThem) {
  store_and_send(20);
  ASSERT_TRUE(story.store(writer(), 21));
  const NodeId slow = story.bystanders()[2];
  ASSERT_EQ(story.load(story.map(slow)), 21);
  story.wait(50ms);
  const NodeId node = reader().machine().id();
  bool holds = true;
  bool asked = false;
  bool answered = false;
  story.fabric().tap = [&](NodeId, NodeId, const Batch& batch) {
    answered = answered || carries<msg::Exported>(batch);
    for (Message& message : const_cast<Batch&>(batch).numbered) {  // NOLINT(*-const-cast)
      const auto* const request = std::get_if<msg::Request>(&message);
      if (request == nullptr || batch.from.node != node || std::exchange(asked, true)) continue;
      message = msg::Import{request->subject,          1, request->from.number, request->serial, 1, {},
                            reader().roster()->address};
    }
    return !holds || batch.from.node != slow;
  };
  const Pending<Mapped> store = story.begin(writer().touch(Story::word.page, Access::write));
  story.wait(5ms);
  const Pending<Mapped> load = story.begin(reader().touch(Story::word.page, Access::read));
  story.wait(20ms);
  EXPECT_TRUE(asked);
  EXPECT_FALSE(store->has_value());
  EXPECT_FALSE(answered);
  holds = false;
  EXPECT_TRUE(story.finish(store));
  EXPECT_TRUE(story.finish(load));
  EXPECT_TRUE(answered);
  story.lose_nothing();
  ASSERT_TRUE(story.store(writer(), 22));
  EXPECT_EQ(story.load(reader()), 22);
}

// Nobody may map a page while a lock's holder saves a write to it. The simulator sees a node that spins.
TEST_F(DirectStrips, AnImportOfAPageThatCannotBeMappedYetLeavesItsNodeIdle) {
  store_and_send(20);
  const NodeId owner = writer().machine().id();
  Process& holder = writer();
  ASSERT_EQ(story.outcome(holder.call(call::Sync{})), Outcome::ok);
  ASSERT_EQ(story.outcome(holder.call(call::Lock{{LockSpace::program, 7}})), Outcome::ok);
  bool saving = false;
  bool asked = false;
  story.fabric().tap = [&](NodeId, NodeId to, const Batch& batch) {
    if (carries<msg::Save>(batch)) return saving = true, false;
    if (asked) return to != owner;
    for (Message& message : const_cast<Batch&>(batch).numbered) {  // NOLINT(*-const-cast)
      const auto* const request = std::get_if<msg::Request>(&message);
      if (request == nullptr || to != owner || !saving || std::exchange(asked, true)) continue;
      message = msg::Import{request->subject,          1, request->from.number, request->serial, 1, {},
                            reader().roster()->address};
    }
    return true;
  };
  const Pending<Answer> write = story.begin(holder.write(Story::word, 21));
  ASSERT_TRUE(story.wait_until([&] { return saving; }, Story::bound));
  story.begin(reader().touch(Story::word.page, Access::read));
  story.wait(Story::lease / 6);
  EXPECT_TRUE(asked);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(write), Outcome::ok);
  EXPECT_EQ(story.load(reader()), 21);
}

// A request for an import that has long ended comes now, in the place of another message.
TEST_F(DirectStrips, AnOvertakenRequestDoesNotHideALaterImportFromInvalidations) {
  store_and_send(20);
  const NodeId node = reader().machine().id();
  bool forged = false;
  story.fabric().tap = [&](NodeId, NodeId, const Batch& batch) {
    for (Message& message : const_cast<Batch&>(batch).numbered) {  // NOLINT(*-const-cast)
      const auto* const request = std::get_if<msg::Request>(&message);
      if (request == nullptr || batch.from.node != node || request->subject.page != Story::word.page)
        continue;
      if (!std::exchange(forged, true))
        message =
            msg::Import{request->subject, 1, request->from.number, 1, 1, {}, reader().roster()->address};
    }
    return true;
  };
  story.begin(reader().call(call::Sync{}));
  story.wait(20ms);
  story.lose_nothing();
  ASSERT_TRUE(forged);
  ASSERT_TRUE(story.store(writer(), 21));
  EXPECT_EQ(story.load(reader()), 21);
}

TEST_F(DirectStrips, AWriterHasItsPageBackOnceItsReadersHaveGone) {
  store_and_send(20);
  ranks[1]->kill();
  ranks[2]->kill();
  story.wait(20ms);
  EXPECT_NE(writer().machine().memory().usable(Story::word.page, Access::write), nullptr);
}

// The old cue is still right every second time. At the others it brings the page just as that is rewritten.
TEST_F(DirectStrips, AreImportedAgainOnceTheyAreUsedHalfAsOften) {
  const auto slow_step = [&](std::uint64_t value) {
    beat(1);
    ASSERT_TRUE(story.store(writer(), value));
    beat(2);
    beat(1);
    ASSERT_EQ(story.load(reader()), value);
    ASSERT_EQ(story.load(*ranks[2]), value);
    beat(2);
  };
  for (std::uint64_t value = 20; value < 300; ++value) slow_step(value);
  const Counters before = counters();
  for (std::uint64_t value = 300; value < 310; ++value) slow_step(value);
  EXPECT_EQ(counters().imports, before.imports);
  EXPECT_EQ(counters().pages_imported, before.pages_imported + 20);
}

TEST_F(DirectStrips, AreNoLongerSentOnceOthersHaveTakenTheirPlace) {
  const Address other{PageId{9}, 0};
  const auto other_step = [&](std::uint64_t value) {
    writer().touch(other.page, Access::write).then([=, this](const Mapped&) {
      writer().store(other, value);
    });
    story.wait(20ms);
    beat(1);
    ASSERT_TRUE(story.finish(story.begin(reader().touch(other.page, Access::read))));
    beat(2);
  };
  for (std::uint64_t value = 20; value < 60; ++value) step(value);
  for (std::uint64_t value = 60; value < 100; ++value) other_step(value);
  const std::uint64_t before = counters().pages_imported;
  other_step(100);
  EXPECT_EQ(counters().pages_imported, before + 1);
}

TEST_F(DirectStrips, APausedReaderDoesNotHoldItsWriterUp) {
  store_and_send(20);
  reader().pause();
  ASSERT_TRUE(story.store(writer(), 21, 50ms));
  reader().resume();
  EXPECT_EQ(story.load(reader()), 21);
}

}  // namespace
}  // namespace fdsm::sim
