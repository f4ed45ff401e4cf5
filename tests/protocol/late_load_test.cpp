// A load's checkpoint belongs to that load, however late its node comes to commit it.
#include "job_story.h"

namespace fdsm::sim {
namespace {

using job::JobRecord;

TEST(LateLoad, ItsCheckpointIsNotCommittedOnceTheLoadHasBeenUndone) {
  int undone = 0;
  for (Duration delay = 100us; delay < 100ms; delay += delay / 4) {
    JobStory story;
    const NodeId slow = story.bystanders()[0];
    Process& loader = story.attach(slow);
    story.change_record([](JobRecord& record) { record.begin_load(0); });
    ASSERT_EQ(story.outcome(loader.call(call::Lock{load_lock})), Outcome::ok);
    ASSERT_EQ(story.outcome(loader.call(call::Flush{})), Outcome::ok);
    const Pending<Answer> taken = story.begin(loader.call(checkpoint(7)));
    story.wait(delay);
    story.pause(slow);
    story.wait(3 * Story::lease);
    std::uint64_t before = 0;
    story.change_record([&before](JobRecord& record) {
      before = record.step;
      record.release_block();
    });
    if (before == 7) break;
    ++undone;
    story.host(slow).resume();
    story.wait(10 * Story::lease);
    std::uint64_t after = 0;
    story.change_record([&after](const JobRecord& record) { after = record.step; });
    EXPECT_EQ(after, 0U) << "paused after " << delay.count();
  }
  EXPECT_GT(undone, 0);
}

}  // namespace
}  // namespace fdsm::sim
