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
    story.change_record([](JobRecord& record) {
      record = job::apply(record, job::BeginLoad{job::Seen::in(record)}).value();
    });
    ASSERT_EQ(story.outcome(loader.call(call::Lock{load_lock})), Outcome::ok);
    ASSERT_EQ(story.outcome(loader.call(call::Flush{})), Outcome::ok);
    const Pending<Answer> taken = story.begin(loader.call(checkpoint(7)));
    story.wait(delay);
    story.pause(slow);
    story.wait(3 * Story::lease);
    std::uint64_t before = 0;
    story.change_record([&before](JobRecord& record) {
      before = record.step;
      record.block = record.block.followed_by(Block::settled);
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

std::uint64_t step_of(JobStory& story) {
  std::uint64_t step = 0;
  story.change_record([&step](const JobRecord& record) { step = record.step; });
  return step;
}

TEST(LateLoad, ACheckpointThatHasTimedOutIsNotCommittedAfterALaterOne) {
  for (Duration delay = 100us; delay < 30ms; delay += delay / 2) {
    JobStory story;
    const NodeId slow = story.bystanders()[0];
    const auto taken = story.begin(story.attach(slow).call(checkpoint(7), Story::lease));
    story.wait(delay);
    story.host(slow).pause();
    ASSERT_EQ(story.outcome(story.attach(story.outside()).call(checkpoint(8)), 30s), Outcome::ok);
    story.wait(2 * Story::lease);
    story.host(slow).resume();
    story.wait(10 * Story::lease);
    EXPECT_EQ(step_of(story), 8U) << "paused after " << delay.count();
  }
}

TEST(LateLoad, ItsCheckpointIsRefusedOnceAJobHasComeFirst) {
  JobStory story;
  Milestones before;
  story.change_record([&before](const JobRecord& record) { before = record.milestones(); });
  story.start_job({story.bystanders()[0]})[0]->kill();
  story.end_job(job::State::finished);
  const Call late = call::Checkpoint{{.kind = Purpose::Kind::checkpoint, .argument = 7}, before, true};
  EXPECT_EQ(story.call_from_outside(late).value().outcome, Outcome::invalid);
  EXPECT_EQ(step_of(story), 0U);
}

TEST(LateLoad, AHostThatMissedItsBeginningIsKeptOutAfterAllOthersHaveRestarted) {
  JobStory story;
  const NodeId away = story.bystanders()[0];
  ASSERT_EQ(story.outcome(story.attach(away).call(call::Read{story.cluster().layout().control_page(0)})),
            Outcome::ok);
  step_of(story);
  story.wait(Story::lease);
  story.host(away).input().raise_era(story.host(story.outside()).engine().era());
  story.wait(Story::lease);
  story.lose([away](NodeId from, NodeId to, const Batch&) { return from == away || to == away; });
  story.change_record(
      [](JobRecord& record) { record = job::apply(record, job::BeginLoad{job::Seen::in(record)}).value(); });
  ASSERT_EQ(story.call_from_outside(call::Flush{}).value().outcome, Outcome::ok);
  for (const bool up : {false, true}) {
    for (Machine& machine : story.cluster().machines()) {
      if (machine.id() != away) up ? machine.start() : machine.crash();
    }
  }
  story.lose_nothing();
  EXPECT_EQ(story.outcome(story.attach(away).write(Story::word, 5), 30s), Outcome::invalid);
}

}  // namespace
}  // namespace fdsm::sim
