// Known issues where a restore meets the locks of processes outside a job.
#include "../support/known_issue.h"
#include "job_story.h"

namespace fdsm::sim {
namespace {

TEST(OutsidersLocks, AnOutsiderGetsALockWhileARankHasYetToCallTheRestore) {
  JobStory story;
  story.ranks = story.start_job({story.bystanders()[0], story.bystanders()[1]}, true);
  ASSERT_EQ(story.all_call(story.ranks, restore(), 10s), 0U);
  const auto first = story.begin(story.ranks[0]->call(restore()));
  story.wait(Story::lease);
  Process& tool = story.attach(story.outside());
  const auto locked = story.begin(tool.call(call::Lock{{LockSpace::program, 7}}));
  ASSERT_EQ(story.outcome(locked), Outcome::ok);
  ASSERT_EQ(story.outcome(tool.call(call::Unlock{{LockSpace::program, 7}})), Outcome::ok);
  ASSERT_EQ(story.outcome(story.ranks[1]->call(restore()), 10s), Outcome::ok);
  EXPECT_EQ(story.outcome(first), Outcome::ok);
}

// To the nodes, a process's two handles are two processes.
TEST(KnownIssues, ASectionReadsNothingRestoredThroughASecondNode) {
  JobStory story{20, Settings{}.resident_limit, 2};
  const Layout& layout = story.cluster().layout();
  LockName lock{LockSpace::program, 0};
  while (layout.shard_of(layout.lock_page(lock)) == layout.shard_of(Story::word.page)) ++lock.id;
  const NodeId locks_node = story.outside();
  const NodeId reads_node = story.bystanders()[1];
  const auto ranks = story.start_job({story.bystanders()[0]}, true);
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 0U);
  ASSERT_EQ(story.outcome(ranks[0]->write(Story::word, 1)), Outcome::ok);

  Process& holder = story.attach(locks_node);
  holder.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  ASSERT_EQ(story.outcome(holder.call(call::Lock{lock})), Outcome::ok);
  ASSERT_EQ(story.read(reads_node), 1U);
  story.lose([=](NodeId, NodeId to, const Batch&) { return to == locks_node; });
  const auto restored = story.begin(ranks[0]->call(restore()));
  story.wait(Story::lease / 4);
  const bool undone = story.read(reads_node, Story::lease / 4) == 0U;
  KNOWN_ISSUE("second-node-sees-half-restore", !undone || holder.fenced());
  story.lose_nothing();
  EXPECT_EQ(story.outcome(restored, 10s), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
