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

}  // namespace
}  // namespace fdsm::sim
