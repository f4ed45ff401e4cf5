// A shard has lost three keepers' disks, and can never answer.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr Duration patience = 4 * Story::lease;

void expect_refusal(Story& story, Eventual<Answer> call) {
  const Answer answer = story.finish(story.begin(std::move(call)), patience).value_or(Answer{});
  EXPECT_EQ(answer.outcome, Outcome::unavailable);
  const auto* refusal = std::get_if<Refusal>(&answer.report);
  ASSERT_NE(refusal, nullptr);
  EXPECT_NE(refusal->cause.find("have lost their data"), std::string::npos);
}

class EndedShard : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Forgotten, EndedShard, testing::Bool());

TEST_P(EndedShard, CallsFailWithTheCauseAndLoadsEndTheirProcess) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  const std::vector<NodeId> clients = story.bystanders();
  ASSERT_TRUE(story.write(keepers[4], 7));
  Process& writer = story.map(clients[1]);
  ASSERT_TRUE(story.store(writer, 8));
  for (const NodeId keeper : std::span{keepers}.first(3)) story.destroy(keeper);
  for (const NodeId keeper : std::span{keepers}.first(3))
    GetParam() ? story.cluster().declare_lost(keeper) : story.host(keeper).start();

  Process& caller = story.attach(clients[0]);
  Process& beside_a_keeper = story.attach(keepers[4]);
  caller.checks_refusals = beside_a_keeper.checks_refusals = true;
  expect_refusal(story, caller.read(Story::word.page));
  expect_refusal(story, caller.call(call::Lock{{LockSpace::program, 1}}));
  expect_refusal(story, beside_a_keeper.read(Story::word.page));
  EXPECT_NE(story.outcome(caller.call(restore()), patience).value_or(Outcome::ok), Outcome::ok);
  Process& reader = story.map(clients[0]);
  EXPECT_EQ(story.load(reader, patience), std::nullopt);
  EXPECT_FALSE(reader.alive());
  EXPECT_FALSE(writer.alive());
  if (!GetParam()) {
    EXPECT_EQ(story.survey(clients[0]).value_or(Health{}).diskless.size(), 3U);
  }
}

TEST(EndedShards, CallsGoOnWaitingWhileOneOfTheThreeIsOnlyAway) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId client = story.bystanders()[0];
  ASSERT_TRUE(story.write(keepers[4], 7));
  story.host(keepers[2]).crash();
  for (const NodeId keeper : std::span{keepers}.first(2)) {
    story.destroy(keeper);
    story.host(keeper).start();
  }
  const Pending<Answer> read = story.begin(story.attach(client).read(Story::word.page));
  EXPECT_EQ(story.outcome(read, 60s), std::nullopt);
  story.host(keepers[2]).start();
  EXPECT_EQ(story.outcome(read, 20s), Outcome::ok);
}

TEST(EndedShards, TheOthersCanBeRestored) {
  Story story{20, 1, 2};
  Process& process = story.attach(story.keepers()[0]);
  ASSERT_TRUE(story.write(story.keepers()[0], 6));
  ASSERT_EQ(story.outcome(process.call(checkpoint(1))), Outcome::ok);
  const Seats seats = story.cluster().witness().view(ShardId{1}).seats;
  for (const Seat& seat : std::span{seats}.first(3)) {
    story.destroy(seat.node);
    story.cluster().declare_lost(seat.node);
  }
  story.wait(Story::lease);
  ASSERT_TRUE(story.write(story.keepers()[0], 7));
  // The flush must then ask each shard about this one.
  story.host(seats[3].node).crash();
  EXPECT_EQ(story.outcome(process.call(restore()), 60s), Outcome::ok);
  EXPECT_EQ(story.read(story.keepers()[0]), 6U);
}

/// Two shards with no keeper in common, of which the second will be lost.
class SecondShardEnds : public testing::Test {
 protected:
  SecondShardEnds() {
    const Layout& layout = story.cluster().layout();
    while (layout.shard_of(doomed_word.page) != ShardId{1})
      doomed_word.page = PageId{raw(doomed_word.page) + 1};
    while (layout.shard_of(layout.lock_page(doomed_lock)) != ShardId{1}) ++doomed_lock.id;
    while (layout.shard_of(layout.lock_page(sound_lock)) == ShardId{1}) ++sound_lock.id;
    process.checks_refusals = true;
  }
  void destroy_keepers() {
    for (const Seat& seat : std::span{seats}.first(3)) story.destroy(seat.node);
  }
  void forget_keepers() {
    for (const Seat& seat : std::span{seats}.first(3)) story.cluster().declare_lost(seat.node);
    story.wait(patience);
  }
  void lose_under_a_write() {
    ASSERT_EQ(story.outcome(process.write(doomed_word, 1)), Outcome::ok);
    destroy_keepers();
    ASSERT_EQ(story.outcome(process.write(doomed_word, 2, 100ms)), Outcome::unknown);
    forget_keepers();
  }

  Story story{20, 1, 2};
  Seats seats = story.cluster().witness().view(ShardId{1}).seats;
  Process& process = story.attach(story.keepers()[0]);
  Address doomed_word;
  LockName doomed_lock{LockSpace::program, 0};
  LockName sound_lock{LockSpace::program, 0};
};

TEST_F(SecondShardEnds, AWriteThatWasUnderWayHoldsUpNoUnlock) {
  ASSERT_EQ(story.outcome(process.call(call::Lock{sound_lock})), Outcome::ok);
  lose_under_a_write();
  EXPECT_EQ(story.outcome(process.call(call::Unlock{sound_lock}), patience), Outcome::ok);
}

TEST_F(SecondShardEnds, NorARestore) {
  ASSERT_EQ(story.outcome(process.call(checkpoint(1))), Outcome::ok);
  lose_under_a_write();
  EXPECT_EQ(story.outcome(process.call(restore()), 60s), Outcome::ok);
}

TEST_F(SecondShardEnds, ALockThatNobodyGotThereHoldsUpNoCheckpoint) {
  ASSERT_EQ(story.outcome(process.call(checkpoint(1))), Outcome::ok);
  destroy_keepers();
  ASSERT_NE(story.outcome(process.call(call::Lock{doomed_lock}, 100ms)), Outcome::ok);
  forget_keepers();
  EXPECT_EQ(story.outcome(process.call(checkpoint(2)), 60s), Outcome::ok);
}

TEST_F(SecondShardEnds, TheHolderOfOneOfItsLocksIsEnded) {
  process.map();
  ASSERT_EQ(story.outcome(process.call(call::Lock{doomed_lock})), Outcome::ok);
  destroy_keepers();
  forget_keepers();
  EXPECT_FALSE(process.alive());
}

}  // namespace
}  // namespace fdsm::sim
