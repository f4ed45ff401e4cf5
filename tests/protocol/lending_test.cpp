// A value that anyone has read is never taken back, except by a restore.
#include "../support/known_issue.h"
#include "job_story.h"

namespace fdsm::sim {
namespace {

using job::State;

constexpr LockName lock{LockSpace::program, 7};

/// The checkpoint has 1. The first rank's host is lost with 2, which the second rank has seen.
void lose_a_lent_store(JobStory& story) {
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  story.lend(2);
  story.destroy(story.node_of(0));
  story.end_job(State::failed);
}

TEST(Lending, LostPageIsRefusedAndKeptOutOfCheckpointsUntilARestore) {
  JobStory story;
  lose_a_lent_store(story);
  EXPECT_TRUE(story.is_lost());
  EXPECT_EQ(story.call_from_outside(checkpoint(2)).value().outcome, Outcome::invalid);
  EXPECT_EQ(story.call_from_outside(restore()).value().value, 1U);
  EXPECT_EQ(story.read(story.outside()), 1U);
}

TEST(Lending, ProcessWhoseLoadWasServedOutlivesTheLossOfThatPage) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  story.end_job(State::failed);
  // The write access that was asked for ahead of use waits for an old copy to go.
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Invalidate>(batch); });
  Process& outsider = story.map(story.outside());
  story.host(story.outside()).input().prefetch(outsider.id(), Story::word.page, 1, Access::write);
  ASSERT_EQ(story.load(outsider, 100ms), 2U);
  story.rejoin_a_keeper();
  ASSERT_TRUE(story.is_lost());
  EXPECT_TRUE(outsider.alive());
}

TEST(Lending, JobThatNeverRestoresUncoversNoLostPage) {
  JobStory story;
  lose_a_lent_store(story);
  story.start_job({story.node_of(1)});
  story.wait(100ms);
  story.end_job(State::finished);
  EXPECT_TRUE(story.is_lost());
}

TEST(Lending, FinishedJobLosesNoPageWithItsHosts) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  // The page leaves with its mark and does not come back, so the sync cannot clear that.
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Regain>(batch); });
  story.rejoin_a_keeper();
  ASSERT_EQ(story.read(story.outside()), 2U);
  story.lose_nothing();
  ASSERT_TRUE(story.all_call(story.ranks, call::Sync{.whole_node = true}));
  story.end_job(State::finished);
  const Generation before = story.view().generation;
  story.destroy(story.node_of(0));
  ASSERT_TRUE(story.wait_until([&] { return story.view().generation > before; }, 10s));
  EXPECT_EQ(story.read(story.outside(), 10s), 2U);
}

TEST(Lending, JobThatHasNotRestoredSavesAPageThatAnEarlierJobMarked) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(1);
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  story.end_job(State::failed);
  ASSERT_EQ(story.call_from_outside(restore()).value().value, 1U);

  story.ranks = story.start_job({story.node_of(0), story.node_of(1)});
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  ASSERT_EQ(story.load(*story.ranks[1]), 2U);
  story.destroy(story.node_of(0));
  story.end_job(State::failed);
  EXPECT_EQ(story.read(story.outside(), 10s), 2U);
}

TEST(Lending, AcknowledgedStoresAndWritesCanBeReadAfterTheJobHasFailed) {
  for (const bool by_call : {false, true}) {
    JobStory story;
    ASSERT_EQ(story.resume(), 0U);
    story.lend(1);
    Process& writer = *story.ranks[by_call ? 1 : 0];
    ASSERT_TRUE(by_call || story.store(writer, 2));
    ASSERT_EQ(story.outcome(by_call ? writer.write(Story::word, 2) : writer.call(call::Sync{})), Outcome::ok);
    story.destroy(story.node_of(0));
    story.destroy(story.node_of(1));
    story.end_job(State::failed);
    EXPECT_EQ(story.read(story.outside(), 10s), 2U) << by_call;
  }
}

TEST(Lending, OwnerShortOfMemorySavesAPageThatCameUnsaved) {
  JobStory story{9, 6};
  ASSERT_EQ(story.resume(), 0U);
  story.lend(1);
  Process& heir = *story.ranks[1];
  ASSERT_TRUE(story.finish(story.begin(heir.touch(Story::word.page, Access::write))));
  ASSERT_EQ(story.load(*story.ranks[0]), 1U);
  for (std::uint64_t page = 4; page < 16; ++page) {
    ASSERT_TRUE(story.finish(story.begin(heir.touch(PageId{page}, Access::read))));
    story.wait(30ms);
  }
  ASSERT_EQ(heir.machine().memory().usable(Story::word.page, Access::read), nullptr);
  EXPECT_EQ(story.load(heir), 1U);
}

TEST(Lending, ForfeitedDebtKeepsTheJobFromFinishing) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  story.fabric().isolate({story.node_of(0)});
  story.wait(4 * Story::lease);
  story.fabric().heal();
  const auto synced =
      story.finish(story.begin(story.attach(story.node_of(0)).call(call::Sync{.whole_node = true})), 10s);
  EXPECT_EQ(synced.value().value, 1U);
}

TEST(Lending, KeepersRejoinEndsNoAttemptAndTakesNothingBack) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  story.rejoin_a_keeper();
  EXPECT_EQ(story.read(story.outside()), 2U);
  EXPECT_TRUE(story.all_call(story.ranks, call::Barrier{}));
}

TEST(Lending, RecallWhileASyncWaitsBehindADeadReaderEndsNoAttempt) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(1);
  const NodeId reader = story.bystanders()[2];
  ASSERT_EQ(story.load(story.map(reader)), 1U);
  story.destroy(reader);
  const auto stored = story.begin(story.ranks[0]->touch(Story::word.page, Access::write));
  story.wait(10ms);
  const auto synced = story.begin(story.ranks[0]->call(call::Sync{}));
  story.rejoin_a_keeper();
  EXPECT_EQ(story.outcome(synced), Outcome::ok);
  EXPECT_TRUE(story.finish(stored));
  EXPECT_TRUE(story.all_call(story.ranks, call::Barrier{}));
}

TEST(Lending, OldCopyThatOutlastedAResetDoesNotStandInForALostPage) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(1);
  const NodeId reader = story.bystanders()[2];
  ASSERT_EQ(story.load(story.map(reader)), 1U);
  story.rejoin_a_keeper();
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  ASSERT_EQ(story.load(*story.ranks[1]), 2U);
  story.destroy(story.node_of(0));
  story.end_job(State::failed);
  EXPECT_EQ(story.read(reader), std::nullopt);
  EXPECT_TRUE(story.is_lost());
}

// Only the rank that was cut off knows of the attempt, until the shard serves again.
TEST(Lending, ColdResetByKeepersThatHaveNotHeardOfTheAttemptSinceTheirRestartEndsIt) {
  JobStory story{7};
  story.ranks = story.start_job(story.bystanders());
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.all_call(story.ranks, call::Barrier{}));
  story.fabric().isolate({story.node_of(1)});
  story.destroy(story.node_of(0));
  const std::vector<NodeId> keepers = story.keepers();
  for (const NodeId keeper : keepers) story.host(keeper).crash();
  for (const NodeId keeper : keepers) story.host(keeper).start();
  ASSERT_TRUE(story.becomes_whole(keepers[0]));
  story.fabric().heal();
  EXPECT_EQ(story.load(*story.ranks[1], 10s), std::nullopt);
  EXPECT_TRUE(story.ranks[1]->fenced());
}

TEST(Lending, LockIsStillHeldAfterAKeepersRejoin) {
  JobStory story;
  ASSERT_EQ(story.resume({story.bystanders()[0], story.bystanders()[1], story.view().steward.node}), 0U);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Lock{lock})), Outcome::ok);
  const auto rival = story.begin(story.ranks[1]->call(call::Lock{lock}));
  story.rejoin_a_keeper();
  EXPECT_EQ(story.outcome(rival, 3 * Story::lease), std::nullopt);
  EXPECT_EQ(story.outcome(story.ranks[0]->call(call::Unlock{lock})), Outcome::ok);
  EXPECT_EQ(story.outcome(rival), Outcome::ok);
}

TEST(Lending, NextHolderAfterAnAcceptedLossIsToldOfTheRankThatDiedInside) {
  JobStory story;
  ASSERT_EQ(story.resume({story.bystanders()[0], story.view().steward.node}), 0U);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Lock{lock})), Outcome::ok);
  story.cut_power();
  story.end_job(State::failed);
  story.change_record([](job::JobRecord& record) { record.accept_loss(); });
  EXPECT_EQ(story.call_from_outside(call::Lock{lock}).value().outcome, Outcome::holder_died);
}

TEST(Lending, OutsiderGetsNoLockThatALostAttemptMayHaveHeld) {
  JobStory story;
  const NodeId steward = story.view().steward.node;
  ASSERT_EQ(story.resume({story.bystanders()[0], steward}), 0U);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Lock{lock})), Outcome::ok);
  story.destroy(story.node_of(0));
  story.destroy(steward);
  story.end_job(State::failed);
  EXPECT_EQ(story.call_from_outside(call::Lock{lock}).value().outcome, Outcome::invalid);
  ASSERT_EQ(story.call_from_outside(restore()).value().outcome, Outcome::ok);
  EXPECT_EQ(story.call_from_outside(call::Lock{lock}).value().outcome, Outcome::ok);
}

TEST(Lending, OutsiderThatWaitsForALockAtTheFirstRestoreIsRefused) {
  JobStory story;
  story.end_job(State::finished);
  Process& holder = story.attach(story.outside());
  holder.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  ASSERT_EQ(story.outcome(holder.call(call::Lock{lock})), Outcome::ok);
  const auto waiting = story.begin(story.attach(story.outside()).call(call::Lock{lock}));
  story.wait(Story::lease);
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(waiting->has_value());
  EXPECT_EQ((*waiting)->outcome, Outcome::invalid);
  EXPECT_EQ(story.outcome(story.ranks[0]->call(call::Lock{lock})), Outcome::holder_died);
}

TEST(Lending, SyncedStoreOnAPageThatHasMovedOnOutlastsACrash) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(5);
  ASSERT_TRUE(story.store_at(*story.ranks[1], {Story::word.page, 1}, 6));
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Sync{})), Outcome::ok);
  story.destroy(story.node_of(1));
  story.end_job(State::failed);
  KNOWN_ISSUE("lending-hides-synced-store", !story.is_lost());
}

// The stores are saved first, and the host is lost before the save of the holder's write reaches a keeper.
TEST(Lending, HoldersWriteMakesNoPageLosableThatOnlyItsNodeHasUsed) {
  JobStory story;
  const NodeId host = story.bystanders()[0];
  ASSERT_EQ(story.resume({host, host}), 0U);
  // It does not map the block, so its writes begin with no sync.
  Process& holder = story.attach(host);
  holder.join({1, 1, {host, host}});
  ASSERT_EQ(story.outcome(holder.call(call::Lock{lock})), Outcome::ok);
  const Address beside{Story::word.page, 1};
  ASSERT_TRUE(story.store_at(*story.ranks[0], beside, 4));
  ASSERT_EQ(story.outcome(holder.write(Story::word, 1)), Outcome::ok);
  ASSERT_TRUE(story.store_at(*story.ranks[0], beside, 5));
  story.begin(holder.write(Story::word, 2));
  const auto stored = [](std::uint64_t found) { return found == 5; };
  ASSERT_TRUE(
      story.wait_until([&] { return story.cluster().witness().disks_with(beside, stored) >= quorum; }, 1s));
  story.destroy(host);
  story.end_job(State::failed);
  EXPECT_EQ(story.read(story.outside(), 10s), 1U);
}

}  // namespace
}  // namespace fdsm::sim
