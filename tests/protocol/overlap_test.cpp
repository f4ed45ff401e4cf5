// A checkpoint that is saved while the ranks go on is either whole or not there.
#include "job_story.h"

namespace fdsm::sim {
namespace {

using job::State;

/// Step 1 is saved, with 1 in both words. Step 2 has 2 in both, and the second rank's part reaches no disk.
void half_save(JobStory& story) {
  ASSERT_EQ(story.resume(), 0U);
  for (const std::uint64_t step : {1, 2}) {
    ASSERT_TRUE(story.store(*story.ranks[0], step));
    ASSERT_TRUE(story.store_at(*story.ranks[1], JobStory::other_word, step));
    if (step == 1) {
      ASSERT_TRUE(story.all_call(story.ranks, checkpoint(step)));
    }
  }
  story.lose([slow = story.node_of(1)](NodeId from, NodeId, const Batch& batch) {
    return from == slow && carries<msg::Save>(batch);
  });
  ASSERT_TRUE(story.all_call(story.ranks, start_checkpoint(2)));
}

TEST(Overlap, PowerCutWhileHalfSavedGoesBackToTheCheckpointBefore) {
  JobStory story;
  half_save(story);
  ASSERT_EQ(story.outcome(story.ranks[0]->write(Story::word, 3)), Outcome::ok);
  story.wait(Story::lease / 2);
  story.cut_power();
  EXPECT_EQ(story.resume(), 1U);
  EXPECT_EQ(story.load(*story.ranks[0]), 1U);
  EXPECT_EQ(word_of(story.call_from_outside(call::Read{JobStory::other_word.page}).value().bytes, 0), 1U);
}

TEST(Overlap, AttemptThatEndsWhileHalfSavedGoesBackAndItsSuccessorCheckpointsAsUsual) {
  JobStory story;
  half_save(story);
  for (const std::uint64_t value : {3, 4, 5}) {
    ASSERT_EQ(story.outcome(story.ranks[0]->write(Story::word, value)), Outcome::ok);
    story.wait(Story::lease / 6);
  }
  story.end_job(State::failed);
  story.lose_nothing();
  ASSERT_EQ(story.resume(), 1U);
  EXPECT_EQ(story.load(*story.ranks[0]), 1U);
  ASSERT_TRUE(story.store(*story.ranks[0], 6));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(2)));
  EXPECT_EQ(story.all_call(story.ranks, restore()), 2U);
  EXPECT_EQ(story.load(*story.ranks[0]), 6U);
}

TEST(Overlap, RestoreWaitsForTheCheckpointThatIsBeingSaved) {
  JobStory story;
  half_save(story);
  const auto first = story.begin(story.ranks[0]->call(restore()));
  const auto second = story.begin(story.ranks[1]->call(restore()));
  story.wait(Story::lease / 6);
  story.lose_nothing();
  EXPECT_EQ(story.finish(first).value().value, 2U);
  EXPECT_EQ(story.finish(second).value().value, 2U);
  EXPECT_EQ(story.load(*story.ranks[1]), 2U);
}

TEST(Overlap, WithNoLockInUseTheRanksWaitForTwoMeetings) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  const auto meetings = [&] { return story.ranks[0]->machine().engine().counters().barriers; };
  const std::uint64_t before = meetings();
  ASSERT_TRUE(story.all_call(story.ranks, start_checkpoint(1)));
  EXPECT_EQ(meetings(), before + 2);
}

/// The node does not hear that the others have left that meeting, counted from the next.
void hold_in_meeting(JobStory& story, NodeId node, std::uint64_t which) {
  story.lose(
      [=, first = std::make_shared<std::optional<std::uint64_t>>()](NodeId, NodeId to, const Batch& batch) {
        return to == node && std::ranges::any_of(batch.casual, [&](const Message& message) {
                 const auto* departure = std::get_if<msg::Depart>(&message);
                 if (departure != nullptr && !*first) *first = departure->number;
                 return departure != nullptr && departure->number + 1 >= **first + which;
               });
      });
}

TEST(Overlap, WriteOfAFastRankLeavesASlowRanksStoreInTheCheckpoint) {
  for (const bool lent : {false, true}) {
    SCOPED_TRACE(lent);
    JobStory story;
    const std::vector<NodeId> hosts = story.bystanders();
    ASSERT_EQ(story.resume({hosts[0], hosts[1], hosts[2]}), 0U);
    ASSERT_TRUE(story.store(*story.ranks[2], 1));
    // It is then a debt of its own, and otherwise a part of an extent.
    ASSERT_TRUE(!lent || story.load(*story.ranks[0]) == 1U);
    // The ranks leave at the second meeting.
    hold_in_meeting(story, hosts[2], 2);
    const auto slow = story.begin(story.ranks[2]->call(start_checkpoint(1)));
    ASSERT_TRUE(story.all_call({story.ranks[0], story.ranks[1]}, start_checkpoint(1)));
    ASSERT_EQ(story.outcome(story.ranks[1]->write(Story::word, 2)), Outcome::ok);
    ASSERT_FALSE(slow->has_value());
    story.lose_nothing();
    ASSERT_EQ(story.outcome(slow), Outcome::ok);
    EXPECT_EQ(story.all_call(story.ranks, restore()), 1U);
    EXPECT_EQ(story.load(*story.ranks[0]), 1U);
  }
}

TEST(Overlap, WriteFromANodeThatHasYetToStopIsInTheCheckpointWithItsLaterStore) {
  JobStory story;
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_EQ(story.resume({hosts[0], hosts[1], hosts[2]}), 0U);
  ASSERT_TRUE(story.store(*story.ranks[1], 1));
  // The nodes stop their stores after the first meeting.
  hold_in_meeting(story, hosts[2], 1);
  std::vector<Pending<Answer>> calls;
  calls.reserve(story.ranks.size());
  for (Process* rank : story.ranks) calls.push_back(story.begin(rank->call(start_checkpoint(1))));
  story.wait(30ms);
  ASSERT_EQ(story.outcome(story.ranks[2]->write(Story::word, 2)), Outcome::ok);
  ASSERT_TRUE(story.store_at(*story.ranks[2], JobStory::other_word, 3));
  story.lose_nothing();
  for (const Pending<Answer>& call : calls) ASSERT_EQ(story.outcome(call), Outcome::ok);
  EXPECT_EQ(story.all_call(story.ranks, restore()), 1U);
  EXPECT_EQ(word_of(story.call_from_outside(call::Read{JobStory::other_word.page}).value().bytes, 0), 3U);
  EXPECT_EQ(story.load(*story.ranks[0]), 2U);
}

TEST(Overlap, LoneCheckpointHasTheWritesThatFollowedOneThatWasNeverSaved) {
  JobStory story;
  half_save(story);
  ASSERT_EQ(story.outcome(story.ranks[0]->write(Story::word, 3)), Outcome::ok);
  story.end_job(State::failed);
  story.lose_nothing();
  story.submit(job::AcceptLoss{});
  ASSERT_EQ(story.call_from_outside(checkpoint(5)).value().outcome, Outcome::ok);
  ASSERT_TRUE(story.write(story.outside(), 4));
  EXPECT_EQ(story.call_from_outside(restore()).value().value, 5U);
  EXPECT_EQ(story.read(story.outside()), 3U);
}

TEST(Overlap, StoresAfterTheEndOfAnAttemptStayOutOfACheckpointThatStillCommits) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[1], 1));
  story.lose([leader = story.node_of(0)](NodeId from, NodeId, const Batch& batch) {
    return from == leader && (carries<msg::Save>(batch) || carries<msg::Request>(batch));
  });
  ASSERT_TRUE(story.all_call(story.ranks, start_checkpoint(1)));
  story.wait(50ms);
  ASSERT_TRUE(story.store(*story.ranks[1], 2));
  story.host(story.node_of(1)).input().raise_era({.ended = 1});
  story.wait(50ms);
  ASSERT_EQ(story.outcome(story.map(story.node_of(1)).call(call::Sync{})), Outcome::ok);
  story.lose_nothing();
  story.wait(Story::lease);
  EXPECT_EQ(story.resume(), 1U);
  EXPECT_EQ(story.load(*story.ranks[0]), 1U);
}

TEST(Overlap, WriteThatTimedOutBeforeARestoreDoesNotLandAfterIt) {
  JobStory story;
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_EQ(story.resume({hosts[0], hosts[1], hosts[2]}), 0U);
  ASSERT_TRUE(story.store(*story.ranks[2], 1));
  story.lose([&hosts](NodeId from, NodeId, const Batch& batch) {
    return from == hosts[2] && carries<msg::Results>(batch);
  });
  ASSERT_EQ(story.outcome(story.ranks[1]->write(Story::word, 2, 20ms)), Outcome::unknown);
  ASSERT_EQ(story.all_call(story.ranks, restore()), 0U);
  story.lose_nothing();
  story.wait(Story::lease);
  EXPECT_EQ(story.load(*story.ranks[0]), 0U);
}

TEST(Overlap, PinnedCheckpointOutlastsLaterOnesAndARestartOfAllItsKeepers) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  Pin pin;
  for (std::uint64_t step = 1; step <= 4; ++step) {
    ASSERT_TRUE(story.store(*story.ranks[0], step));
    ASSERT_TRUE(story.all_call(story.ranks, start_checkpoint(step)));
    ASSERT_TRUE(story.all_call(story.ranks, call::AwaitCommit{}));
    if (step > 1) continue;
    story.change_record([&pin](job::JobRecord& record) {
      record = job::apply(record, job::PinCheckpoint{}).value();
      pin = record.pinned;
    });
  }
  const std::vector<NodeId> keepers = story.keepers();
  for (Machine& machine : story.cluster().machines()) machine.crash();
  for (Machine& machine : story.cluster().machines()) machine.start();
  ASSERT_TRUE(story.becomes_whole(keepers[0]));
  const Answer read = story.call_from_outside(call::ReadPinned{Story::word.page, pin}).value();
  EXPECT_EQ(read.outcome, Outcome::ok);
  EXPECT_EQ(word_of(read.bytes, 0), 1U);
}

// As a node that helps to copy a checkpoint, and has not itself read the job record.
TEST(Overlap, PinnedReadThroughANodeThatHasYetToHearOfThePinWaitsForIt) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  const NodeId late = story.bystanders()[2];
  story.lose([late](NodeId, NodeId to, const Batch&) { return to == late; });
  Pin pin;
  story.change_record([&pin](job::JobRecord& record) {
    record = job::apply(record, job::PinCheckpoint{}).value();
    pin = record.pinned;
  });
  const call::ReadPinned read{Story::word.page, pin};
  const Pending<Answer> early = story.begin(story.attach(late).call(read));
  EXPECT_EQ(story.outcome(early, 100ms), std::nullopt);
  story.lose_nothing();
  ASSERT_EQ(story.outcome(early), Outcome::ok);
  EXPECT_EQ(word_of(early->value().bytes, 0), 1U);

  story.submit(job::Unpin{pin});
  story.wait(Story::lease);
  EXPECT_EQ(story.outcome(story.attach(late).call(call::ReadPinned{JobStory::other_word.page, pin})),
            Outcome::invalid);
}

}  // namespace
}  // namespace fdsm::sim
