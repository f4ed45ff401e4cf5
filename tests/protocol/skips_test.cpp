// Restores that leave unchanged shards alone.
#include "job_story.h"

namespace fdsm::sim {
namespace {

class Skipping : public testing::Test {
 protected:
  static constexpr std::uint64_t shards = 4;
  /// Its keepers have no other shard.
  static constexpr Address still{PageId{35}, 0};

  void SetUp() override {
    story.end_job(job::State::finished);
    ASSERT_EQ(story.resume(nodes), 0U);
    ASSERT_TRUE(story.store(*story.ranks[0], 1));
  }
  void restart() {
    story.ranks[0]->kill();
    ASSERT_EQ(story.resume(nodes), 0U);
  }
  View view() { return story.cluster().witness().view(story.cluster().layout().shard_of(still.page)); }
  std::uint64_t read_still() {
    return word_of(story.call_from_outside(call::Read{still.page}).value_or(Answer{}).bytes, 0);
  }

  JobStory story{Settings{.block_pages = 16 * shards, .founders = 24, .expect_writers_back = false}};
  const std::vector<NodeId> nodes{story.bystanders()[0], story.bystanders()[1]};
};

TEST_F(Skipping, AShardThatWasOnlyReadKeepsItsGenerationAndItsCopies) {
  ASSERT_TRUE(story.finish(story.begin(story.ranks[1]->touch(still.page, Access::read))));
  const View before = view();
  restart();
  EXPECT_EQ(view().generation, before.generation);
  EXPECT_EQ(story.cluster().total(&Counters::resets_skipped), shards - 1);
  EXPECT_EQ(story.load(*story.ranks[1]), 0U);
}

TEST_F(Skipping, ASurveyMeanwhileFindsItServing) {
  restart();
  Process& launcher = story.attach(story.outside());
  Process& onlooker = story.attach(story.outside());
  const Pending<Answer> restore = story.begin(launcher.call(call::Restore{story.view().rewind}));
  const std::optional<Answer> survey = story.finish(story.begin(onlooker.call(call::Survey{})));
  ASSERT_TRUE(survey);
  EXPECT_EQ(std::get<Health>(survey->report).serving, shards);
  EXPECT_EQ(story.outcome(restore), Outcome::ok);
}

TEST_F(Skipping, ARestoreThatTheJobRecordDoesNotEnforceResetsIt) {
  restart();
  Rewind next = story.view().rewind;
  ++next.number;
  ASSERT_TRUE(story.call_from_outside(call::Restore{next}));
  story.wait(Story::lease / 10);
  EXPECT_EQ(view().rewind, next);
}

TEST_F(Skipping, ItRunsTheRestoreBeforeItsNextWriterStores) {
  restart();
  ASSERT_TRUE(story.store_at(*story.ranks[1], still, 5));
  EXPECT_EQ(view().rewind, story.view().rewind);
}

TEST_F(Skipping, AlsoIfThatIsItsSteward) {
  story.ranks[0]->kill();
  ASSERT_EQ(story.resume({nodes[0], view().steward.node}), 0U);
  ASSERT_TRUE(story.store_at(*story.ranks[1], still, 5));
  EXPECT_EQ(view().rewind, story.view().rewind);
}

TEST_F(Skipping, StoresThatNoKeeperHasSeenAreUndone) {
  for (const NodeId writer : {nodes[1], view().steward.node}) {
    story.ranks[0]->kill();
    ASSERT_EQ(story.resume({nodes[0], writer}), 0U);
    ASSERT_TRUE(story.store_at(*story.ranks[1], still, 5));
    story.ranks[0]->kill();
    ASSERT_EQ(story.resume({nodes[0], writer}), 0U);
    ASSERT_TRUE(story.all_call(story.ranks, checkpoint(0)));
    EXPECT_EQ(read_still(), 0U);
  }
}

TEST_F(Skipping, ALateQuestionAfterAPowerCutUndoesNoLaterWrite) {
  restart();
  const Rewind skipped = story.view().rewind;
  story.end_job(job::State::finished);
  // The other keepers, whose resets have stored it too, come back without their disks at first.
  const Seats seats = view().seats;
  std::map<NodeId, FakeDisk::Backup> disks;
  for (Machine& machine : story.cluster().machines()) {
    machine.crash();
    if (std::ranges::count(seats, machine.id(), &Seat::node) != 0) continue;
    disks[machine.id()] = machine.disk().back_up();
    machine.disk().wipe();
  }
  for (Machine& machine : story.cluster().machines()) machine.start();
  EXPECT_TRUE(story.wait_until([&] { return view().rewind == skipped; }, 10s));

  for (const auto& [node, disk] : disks) {
    story.host(node).crash();
    story.host(node).disk().put_back(disk);
    story.host(node).start();
  }
  story.end_job(job::State::finished);
  ASSERT_EQ(story.outcome(story.attach(story.outside()).write(still, 7)), Outcome::ok);
  ASSERT_TRUE(story.call_from_outside(call::Restore{skipped}));
  EXPECT_EQ(read_still(), 7U);
}

TEST_F(Skipping, ALockOfTheLostAttemptIsFreed) {
  const Layout& layout = story.cluster().layout();
  LockName name;
  while (layout.shard_of(layout.lock_page(name)) != layout.shard_of(still.page)) ++name.id;
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Lock{name})), Outcome::ok);
  const Generation before = view().generation;
  story.host(nodes[0]).crash();
  story.host(nodes[0]).start();
  ASSERT_TRUE(story.wait_until([&] { return view().generation > before; }, 20s));
  ASSERT_EQ(story.resume(nodes), 0U);
  // After one more restore, nothing would show that the first had freed it.
  EXPECT_EQ(view().rewind, story.view().rewind);
  EXPECT_EQ(story.outcome(story.ranks[1]->call(call::Lock{name})), Outcome::ok);
}

TEST_F(Skipping, ASyncFailsForUndoneStoresThoughItsNodeStillReadsASkippedShard) {
  story.ranks[0]->kill();
  story.end_job(job::State::finished);
  story.wait(2 * Story::lease);
  ASSERT_EQ(story.outcome(story.attach(story.outside()).call(checkpoint(1))), Outcome::ok);
  const NodeId host = story.bystanders()[2];
  Process& program = story.map(host);
  ASSERT_EQ(story.outcome(program.read(still.page)), Outcome::ok);
  ASSERT_TRUE(story.store(program, 9));
  story.rejoin_a_keeper();

  story.lose(
      [&](NodeId, NodeId to, const Batch& batch) { return to == host && batch.era.skipped.number != 0; });
  ASSERT_EQ(story.outcome(story.attach(story.outside()).call(restore())), Outcome::ok);
  const Pending<Answer> sync = story.begin(program.call(call::Sync{}));
  story.wait(10ms);
  story.lose_nothing();
  EXPECT_NE(story.outcome(sync), Outcome::ok);
  EXPECT_TRUE(program.fenced());
}

}  // namespace
}  // namespace fdsm::sim
