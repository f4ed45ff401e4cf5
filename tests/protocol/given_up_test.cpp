// A process outside a job gives up its checkpoint or restore, which goes on without it.
#include "job_story.h"

namespace fdsm::sim {
namespace {

constexpr Duration patience = 20s;

class GivenUp : public testing::Test {
 protected:
  GivenUp() {
    story.change_record([](const job::JobRecord&) {});
    EXPECT_TRUE(story.write(other, 1));
    EXPECT_EQ(story.outcome(caller.call(checkpoint(1))), Outcome::ok);
    // So that no flush can do without that node.
    EXPECT_TRUE(story.write(other, 1));
  }

  /// It times out because another node's answers are lost, until mend().
  void give_up(const Call& call) {
    story.lose([this](NodeId from, NodeId, const Batch& batch) {
      return from == other && carries<msg::Flushed>(batch);
    });
    EXPECT_EQ(story.outcome(caller.call(call, 100ms)), Outcome::unknown);
  }
  void mend() {
    story.lose_nothing();
    story.wait(Story::lease);
  }
  /// A restore is called off if its caller leaves before it is ordered, so this one is left later.
  void give_up_restore() {
    story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Inquire>(batch); });
    EXPECT_EQ(story.outcome(caller.call(restore(), 200ms)), Outcome::unknown);
    mend();
    story.wait(Story::lease);
  }
  std::optional<std::uint64_t> step_of(Eventual<Answer> restoring) {
    const std::optional<Answer> answer = story.finish(story.begin(std::move(restoring)), patience);
    return answer && answer->outcome == Outcome::ok ? std::optional{answer->value} : std::nullopt;
  }
  std::uint32_t checkpoints() {
    std::uint32_t number = 0;
    story.change_record([&number](const job::JobRecord& record) { number = record.checkpoint; });
    return number;
  }

  JobStory story;
  NodeId other = story.bystanders()[0];
  Process& caller = story.map(story.bystanders()[1]);
};

TEST_F(GivenUp, ARepeatedCheckpointHasTheStoresThatWereMadeInBetween) {
  give_up(checkpoint(2));
  mend();
  ASSERT_TRUE(story.store(caller, 7));
  ASSERT_EQ(story.outcome(caller.call(checkpoint(2)), patience), Outcome::ok);
  story.host(caller.machine().id()).crash();
  EXPECT_EQ(step_of(story.attach(other).call(restore())), 2U);
  EXPECT_EQ(story.read(other), 7U);
}

TEST_F(GivenUp, WithNoneItGetsTheAnswerOfTheFirst) {
  const std::uint32_t before = checkpoints();
  give_up(checkpoint(2));
  mend();
  const std::uint32_t after = checkpoints();
  EXPECT_GT(after, before);
  EXPECT_EQ(story.outcome(caller.call(checkpoint(2))), Outcome::ok);
  EXPECT_EQ(checkpoints(), after);
}

TEST_F(GivenUp, ItEndsWithinShortTimeoutsOnceItsProcessHasCeasedToStore) {
  for (std::uint64_t value = 2; value < 4; ++value) {
    give_up(checkpoint(2));
    mend();
    ASSERT_TRUE(story.store(caller, value));
    ASSERT_EQ(story.outcome(caller.write(JobStory::other_word, value)), Outcome::ok);
    ASSERT_TRUE(story.write(other, value));
  }
  give_up(checkpoint(2));
  mend();
  ASSERT_TRUE(story.write(other, 4));
  story.lose([this](NodeId from, NodeId, const Batch& batch) {
    return from == other && carries<msg::Flushed>(batch);
  });
  EXPECT_EQ(story.outcome(caller.call(checkpoint(2), 100ms)), Outcome::ok);
}

TEST_F(GivenUp, ACheckpointThatIsRepeatedTwiceHasTheLastStoreToo) {
  for (std::uint64_t value = 2; value < 4; ++value) {
    ASSERT_TRUE(story.write(other, value));
    give_up(checkpoint(2));
    mend();
    ASSERT_TRUE(story.store_at(caller, JobStory::other_word, value));
  }
  ASSERT_EQ(story.outcome(caller.call(checkpoint(2)), patience), Outcome::ok);
  ASSERT_EQ(step_of(caller.call(restore())), 2U);
  const auto page = story.finish(story.begin(caller.read(JobStory::other_word.page)));
  ASSERT_TRUE(page && page->bytes);
  EXPECT_EQ(page->bytes->front(), std::byte{3});
}

TEST_F(GivenUp, SoHasOneWhoseFirstCallStillWaitedWhenAnotherThreadStored) {
  // Once it is committed, it waits for that node to hear of it.
  story.lose([this](NodeId, NodeId to, const Batch&) { return to == story.bystanders()[2]; });
  const auto first = story.begin(caller.call(checkpoint(2), 800ms));
  story.wait(600ms);
  ASSERT_TRUE(story.store(caller, 7));
  ASSERT_FALSE(first->has_value());
  ASSERT_EQ(story.outcome(first), Outcome::unknown);
  mend();
  ASSERT_EQ(story.outcome(caller.call(checkpoint(2)), patience), Outcome::ok);
  ASSERT_EQ(step_of(caller.call(restore())), 2U);
  EXPECT_EQ(story.read(other), 7U);
}

TEST_F(GivenUp, ARepeatThatDependsOnTheRecordIsNotRefusedForItsOwnFirstCall) {
  const auto at_present = [this] {
    call::Checkpoint call{
        .purpose = {.kind = Purpose::Kind::checkpoint, .argument = 2}, .only_then = true, .anew = true};
    story.change_record([&call](const job::JobRecord& record) { call.follows = record.milestones(); });
    return call;
  };
  const call::Checkpoint first = at_present();
  story.lose([this](NodeId from, NodeId to, const Batch&) {
    return from == caller.machine().id() && to == story.bystanders()[2];
  });
  ASSERT_EQ(story.outcome(caller.call(first, 600ms)), Outcome::unknown);
  const call::Checkpoint repeat = at_present();
  ASSERT_NE(repeat.follows, first.follows);
  EXPECT_EQ(story.outcome(caller.call(repeat), patience), Outcome::ok);
}

TEST_F(GivenUp, AProcessThatHasStoredNothingSinceItsOwnRestoreIsNotFencedByAnothers) {
  ASSERT_TRUE(story.store(caller, 7));
  ASSERT_EQ(step_of(caller.call(restore())), 1U);
  ASSERT_TRUE(story.write(other, 2));
  caller.machine().input().prefetch(caller.id(), Story::word.page, 1, Access::write);
  story.wait(100ms);
  ASSERT_EQ(story.load(caller), 2U);
  ASSERT_EQ(step_of(story.attach(other).call(restore())), 1U);
  EXPECT_EQ(story.outcome(caller.call(call::Sync{})), Outcome::ok);
}

TEST_F(GivenUp, ACheckpointThatCannotEndDoesNotHoldUpItsNode) {
  give_up(checkpoint(2));
  EXPECT_TRUE(story.write(caller.machine().id(), 2, 2 * Story::lease));
}

TEST_F(GivenUp, ARepeatedRestoreUndoesTheWritesThatWereMadeInBetween) {
  give_up_restore();
  ASSERT_EQ(story.outcome(caller.write(Story::word, 9)), Outcome::ok);
  EXPECT_EQ(step_of(caller.call(call::Checkpoint{.purpose = {.kind = Purpose::Kind::restore}, .anew = true})),
            1U);
  EXPECT_EQ(story.read(other), 1U);
}

TEST_F(GivenUp, AndGoesBackToACheckpointThatWas) {
  give_up_restore();
  ASSERT_EQ(story.outcome(story.attach(other).call(checkpoint(2))), Outcome::ok);
  EXPECT_EQ(step_of(caller.call(restore())), 2U);
}

TEST_F(GivenUp, ARestoreThatIsNotRepeatedLeavesItsProcessFreeToSync) {
  ASSERT_TRUE(story.store(caller, 7));
  give_up_restore();
  EXPECT_EQ(story.read(other), 1U);
  EXPECT_EQ(story.outcome(caller.call(call::Sync{})), Outcome::ok);
}

TEST_F(GivenUp, ARestoreThatDependsOnTheRecordIsRefusedOnceThatHasMovedOn) {
  Milestones then;
  story.change_record([&then](const job::JobRecord& record) { then = record.milestones(); });
  ASSERT_EQ(story.outcome(caller.call(checkpoint(2))), Outcome::ok);
  ASSERT_TRUE(story.write(other, 3));
  EXPECT_EQ(story.outcome(caller.call(call::Checkpoint{{.kind = Purpose::Kind::restore}, then, true})),
            Outcome::invalid);
  EXPECT_EQ(story.read(other), 3U);
}

}  // namespace
}  // namespace fdsm::sim
