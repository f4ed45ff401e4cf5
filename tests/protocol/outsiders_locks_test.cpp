// Where a restore meets the locks of processes outside a job.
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

TEST(OutsidersLocks, TriesAtAShardOutOfReachLeaveNothingBehind) {
  Story story{9};
  const NodeId node = story.bystanders()[0];
  Process& tool = story.attach(node);
  constexpr call::Lock lock{{LockSpace::program, 7}};
  ASSERT_EQ(story.outcome(tool.call(lock)), Outcome::ok);
  ASSERT_EQ(story.outcome(tool.call(call::Unlock{lock.name})), Outcome::ok);
  story.fabric().isolate({node});
  story.wait(2 * Story::lease);  // A try that leaves while the lease lasts stays until it is answered.
  for (int tries = 0; tries < 100; ++tries) ASSERT_NE(story.outcome(tool.call(lock, 1ms)), Outcome::ok);
  EXPECT_EQ(story.host(node).engine().describe().find("lock 7"), std::string::npos);
  story.fabric().heal();
  EXPECT_EQ(story.outcome(tool.call(lock), 2 * Story::bound), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
