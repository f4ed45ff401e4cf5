// What one handle waits for on behalf of its process's others, its earlier image and its children.
#include "job_story.h"

namespace fdsm::sim {
namespace {

constexpr LockName familys_lock{LockSpace::program, 1};

/// The keepers' answers to that node's saves are lost, and nothing else.
void lose_saves(Story& story, NodeId node) {
  story.lose(
      [node](NodeId, NodeId to, const Batch& batch) { return to == node && carries<msg::Saved>(batch); });
}

TEST(Family, ADeadHoldersLockWaitsForAWriteOnItsOtherHandle) {
  Story story{7};
  const NodeId node = story.bystanders()[0];
  Process& locker = story.attach(node);
  Process& writer = story.attach(node);
  for (const Process* handle : {&locker, &writer}) story.host(node).input().relate(handle->id(), {1, 1});
  ASSERT_TRUE(story.write(node, 1));
  ASSERT_EQ(story.outcome(locker.call(call::Lock{familys_lock})), Outcome::ok);
  lose_saves(story, node);
  story.begin(writer.write(Story::word, 2));
  story.wait(10ms);
  for (Process* handle : {&locker, &writer}) handle->kill();

  const Pending<Answer> next = story.begin(story.attach(node).call(call::Lock{familys_lock}));
  EXPECT_EQ(story.outcome(next, 100ms), std::nullopt);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(next), Outcome::holder_died);
  EXPECT_EQ(story.read(node), 2U);
}

TEST(Family, ASyncAfterExecWaitsForTheStoresOfTheEarlierImage) {
  Story story{7};
  const NodeId node = story.bystanders()[0];
  Process& before = story.map(node);
  ASSERT_TRUE(story.store(before, 2));
  lose_saves(story, node);
  before.kill();
  Process& after = story.attach(node);
  story.host(node).input().relate(after.id(), {2, Kin::alone(before.id()).family, true});

  const Pending<Answer> sync = story.begin(after.call(call::Sync{}));
  EXPECT_EQ(story.outcome(sync, 100ms), std::nullopt);
  EXPECT_EQ(story.outcome(story.attach(node).call(call::Sync{}), 100ms), Outcome::ok);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(sync), Outcome::ok);
}

/// The first rank stores 2 and dies. Its relative attaches outside the job, once its handle is forgotten.
Process& orphan_of_a_rank(JobStory& story) {
  EXPECT_EQ(story.resume(), 0U);
  Process& rank = *story.ranks[0];
  EXPECT_TRUE(story.store(rank, 2));
  rank.kill();
  story.wait(20ms);
  Process& orphan = story.attach(story.node_of(0));
  orphan.machine().input().relate(orphan.id(), {raw(orphan.id()), Kin::alone(rank.id()).family});
  return orphan;
}

TEST(Family, AnOrphanOutsideTheJobSavesItsRanksStores) {
  JobStory story;
  Process& orphan = orphan_of_a_rank(story);
  ASSERT_EQ(story.disks_with(2), 0U);
  ASSERT_EQ(story.outcome(orphan.call(call::Sync{})), Outcome::ok);
  EXPECT_GE(story.disks_with(2), quorum);
}

TEST(Family, AnOrphanOutsideTheJobDoesNotConfirmItsRanksUndoneStores) {
  JobStory story;
  Process& orphan = orphan_of_a_rank(story);
  orphan.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  ASSERT_EQ(story.resume(), 0U);
  EXPECT_EQ(story.outcome(orphan.call(call::Sync{}), 20s), Outcome::fenced);
}

TEST(Family, AParentThatDoesNotMapSavesItsChildsStores) {
  Story story{7};
  const NodeId node = story.bystanders()[0];
  Process& parent = story.attach(node);
  ASSERT_TRUE(story.store(story.fork(parent), 2));
  ASSERT_EQ(story.outcome(parent.call(call::Sync{})), Outcome::ok);
  story.destroy(node);
  EXPECT_EQ(story.read(story.keepers()[0], 10s), 2U);
}

TEST(Family, AndIsFencedIfItsNodeHasLostThem) {
  Story story{7};
  const NodeId node = story.bystanders()[0];
  Process& parent = story.attach(node);
  Process& child = story.fork(parent);
  ASSERT_TRUE(story.store(child, 2));
  story.pause(node);
  child.kill();
  ASSERT_TRUE(story.write(story.keepers()[0], 3, 10s));
  story.host(node).resume();
  EXPECT_NE(story.outcome(parent.call(call::Sync{}), 10s), Outcome::ok);
}

TEST(Family, ButNotForAStrangersBesideAChildThatOnlyLoads) {
  Story story{7};
  const NodeId node = story.bystanders()[0];
  Process& parent = story.attach(node);
  ASSERT_EQ(story.load(story.fork(parent)), 0U);
  ASSERT_TRUE(story.store(story.map(node), 2));
  story.pause(node);
  ASSERT_TRUE(story.write(story.keepers()[0], 3, 10s));
  story.host(node).resume();
  parent.resume();
  story.wait(Story::lease);
  EXPECT_EQ(story.outcome(parent.call(call::Sync{}), 10s), Outcome::ok);
}

TEST(Family, AndIsFencedIfARestoreHasUndoneThem) {
  JobStory story;
  Process& restorer = story.attach(story.bystanders()[1]);
  ASSERT_EQ(story.outcome(restorer.call(checkpoint(1))), Outcome::ok);
  Process& parent = story.attach(story.bystanders()[0]);
  parent.deserves = [](Fence) { return true; };
  Process& child = story.fork(parent);
  ASSERT_TRUE(story.store(child, 2));
  child.kill();
  ASSERT_EQ(story.outcome(restorer.call(restore())), Outcome::ok);
  EXPECT_NE(story.outcome(parent.call(call::Sync{})), Outcome::ok);
  EXPECT_TRUE(parent.fenced());
}

}  // namespace
}  // namespace fdsm::sim
