// What lets a dump, and the next run, take the block for one moment.
#include "job_story.h"

namespace fdsm::sim {
namespace {

Whereabouts whereabouts_of_word(JobStory& story) {
  return std::get<Whereabouts>(story.call_from_outside(call::Where{Story::word.page}).value().report);
}

TEST(Moments, APageThatIsOpenForStoresIsNotSteady) {
  JobStory story;
  story.end_job(job::State::finished);
  ASSERT_EQ(whereabouts_of_word(story).changes, 0U);
  Process& writer = story.map(story.outside());
  ASSERT_TRUE(story.store(writer, 1));
  EXPECT_FALSE(whereabouts_of_word(story).steady);
  ASSERT_EQ(story.outcome(writer.call(call::Sync{})), Outcome::ok);
  const Whereabouts saved = whereabouts_of_word(story);
  EXPECT_TRUE(saved.steady);
  EXPECT_NE(saved.changes, 0U);
}

TEST(Moments, AStoreThatIsTakenBackCountsAsAChange) {
  JobStory story;
  story.end_job(job::State::finished);
  Process& writer = story.map(story.outside());
  ASSERT_TRUE(story.store(writer, 1));
  ASSERT_EQ(story.outcome(writer.call(call::Sync{})), Outcome::ok);
  const Whereabouts before = whereabouts_of_word(story);
  ASSERT_TRUE(story.store(writer, 2) && story.store(writer, 1));
  ASSERT_EQ(story.outcome(writer.call(call::Sync{})), Outcome::ok);
  const Whereabouts after = whereabouts_of_word(story);
  EXPECT_TRUE(before.steady && after.steady);
  EXPECT_NE(after.changes, before.changes);
}

TEST(Moments, AnOwnerThatHasBeenReplacedVouchesForNothing) {
  JobStory story;
  story.end_job(job::State::finished);
  Process& cut_off = story.attach(story.outside());
  Process& writer = story.map(story.outside());
  ASSERT_TRUE(story.store(writer, 1));
  ASSERT_EQ(story.outcome(writer.call(call::Sync{})), Outcome::ok);
  writer.kill();
  story.fabric().isolate({story.outside()});
  story.wait(2 * Story::lease);
  const auto answer = story.finish(story.begin(cut_off.call(call::Where{Story::word.page})), Story::lease);
  EXPECT_FALSE(answer && answer->outcome == Outcome::ok && std::get<Whereabouts>(answer->report).steady);
}

TEST(Moments, AnotherJobFindsTheCheckpointOfOneThatFailedInAStep) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Sync{})), Outcome::ok);
  story.end_job(job::State::failed);
  story.submit(job::BeginRun{});
  story.change_record([](job::JobRecord& record) {
    record = job::apply(record, job::BeginJob{record.revision, job::BeginJob::Start::resume}).value();
  });
  EXPECT_EQ(story.load(*story.start_job({story.bystanders()[2]}).front()), 1U);
}

}  // namespace
}  // namespace fdsm::sim
