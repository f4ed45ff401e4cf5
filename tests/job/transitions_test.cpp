// What lost and returning hosts do to a run.
#include <gtest/gtest.h>

#include "record/events.h"
#include "record/placement.h"

namespace fdsm::job {
namespace {

/// Five hosts of one node each, with a job that has started.
class Transitions : public testing::Test {
 protected:
  void submit(const Event& event) { record = job::apply(record, event).value(); }
  void start(std::uint32_t ranks, bool restores) {
    submit(BeginRun{.ranks = ranks, .homes = 5, .launchers = 0b11111, .usable = 0b11111});
    submit(BeginJob{record.revision});
    begin_attempt(0);
    if (!restores) return;
    submit(HoldBlock{1});
    submit(Commit{1});
  }
  void begin_attempt(std::uint32_t ended, const NodeSet& suspects = {}) {
    submit(BeginAttempt{1, record.attempt, record.restore, ended, suspects});
  }
  void lose_attempt() { submit(LoseAttempt{1, {record.state, record.attempt}, {137, "killed", 10}}); }
  static NodeSet only(int node) { return NodeSet{}.set(node); }
  void lose_host(int host) { submit(RemoveHost{1, static_cast<NodeId>(host), only(host), {1, "lost", 10}}); }
  void regain_host(int host) { submit(OfferNodes{1, static_cast<NodeId>(host), only(host), only(host)}); }

  JobRecord record;
};

TEST_F(Transitions, ALostHostEndsTheAttemptAndTheBlockStaysReadOnly) {
  start(4, true);
  EXPECT_EQ(record.era().ended, 0U);
  lose_host(1);
  EXPECT_EQ(record.state, State::starting);
  EXPECT_EQ(record.era().ended, 1U);
  EXPECT_EQ(record.exclusive % 2, 1U);
  begin_attempt(1);
  EXPECT_EQ(placement(record)[1], NodeId{4});
}

TEST_F(Transitions, HostsThatAreFoundLostInTurnUseUpOneRestartAndOneThatKeepsReturningUsesMore) {
  start(5, true);
  const auto lose = [&](int host) {
    submit(RemoveHost{1, static_cast<NodeId>(host), only(host), {1, "lost", 1}});
    return record.state;
  };
  for (const int host : {1, 2, 3}) {
    ASSERT_EQ(lose(host), State::starting) << host;
    begin_attempt(0);
  }
  regain_host(3);
  begin_attempt(0);
  EXPECT_EQ(lose(3), State::failed);
}

TEST_F(Transitions, ALostSpareDisturbsNobody) {
  start(4, false);
  lose_host(4);
  EXPECT_TRUE(record.runs(1));
}

TEST_F(Transitions, AJobThatNeverRestoredFailsWithItsHost) {
  start(4, false);
  lose_host(0);
  EXPECT_EQ(record.state, State::failed);
  EXPECT_EQ(record.era().ended, 1U);
}

TEST_F(Transitions, AnAttemptIsNumberedAboveWhatTheNodesHaveEnded) {
  start(4, true);
  lose_attempt();
  begin_attempt(7);
  EXPECT_TRUE(record.runs(8));
  EXPECT_EQ(record.era().ended, 7U);
}

TEST_F(Transitions, TenFruitlessRestartsAreAllowedAndThenTheRunFails) {
  start(4, true);
  for (int restart = 0; restart < 10; ++restart) {
    lose_attempt();
    ASSERT_EQ(record.state, State::starting);
    begin_attempt(0);
  }
  lose_attempt();
  EXPECT_EQ(record.state, State::failed);
  EXPECT_EQ(record.status, 137);
  EXPECT_EQ(record.exclusive, 2U);
}

TEST_F(Transitions, AReturningHostRestartsTheJobOnlyToRelieveACrowdedNode) {
  start(4, true);
  lose_host(0);
  lose_host(1);
  begin_attempt(0);
  regain_host(0);
  EXPECT_EQ(record.state, State::starting);
  begin_attempt(0);
  regain_host(1);
  EXPECT_EQ(record.state, State::running);
  EXPECT_TRUE(record.launchers[1]);
}

TEST_F(Transitions, ASuspectGetsNoRankSoItsLossCostsNoSecondRestart) {
  start(5, true);
  lose_attempt();
  begin_attempt(0, only(2));
  EXPECT_TRUE(could_spread(record, only(2)));
  EXPECT_FALSE(could_spread(record, only(3))) << "only the suspect itself can show that it lives";
  lose_host(2);
  EXPECT_TRUE(record.runs(2));
}

TEST_F(Transitions, ADrainWaitsForACheckpointAndIsNoFailure) {
  start(5, true);
  submit(ConcludeRestore{1});
  submit(Drain{1, only(2), "drained"});
  EXPECT_TRUE(record.runs(1));
  EXPECT_EQ(record.era().stopping, 1U);
  submit(Commit{.attempt = 1, .step = 7, .stops = true});
  submit(LoseAttempt{1, {record.state, 1}, {.most_stalls = 0}});
  begin_attempt(1);
  EXPECT_FALSE(has_ranks_on(record, only(2)));
  EXPECT_FALSE(could_spread(record, only(2)));
  EXPECT_EQ(record.stalls, 0U);
  EXPECT_EQ(record.cadence.between_failures, Duration{});
  EXPECT_TRUE(record.restarts.at(0).planned);
  EXPECT_EQ(record.restarts.at(0).cause, "drained");

  submit(ConcludeRestore{2});
  submit(OfferNodes{.run = 1, .host = NodeId{2}, .nodes = only(2), .usable = only(2), .returns = true});
  EXPECT_TRUE(record.runs(2));
  EXPECT_EQ(record.era().stopping, 2U);
  lose_attempt();
  EXPECT_EQ(record.stalls, 1U) << "a loss before the checkpoint is still a failure";
}

TEST_F(Transitions, AStopOutranksAMove) {
  start(4, true);
  submit(ConcludeRestore{1});
  submit(Drain{1, only(2)});
  submit(Commit{.attempt = 1, .stops = true});
  submit(AskToStop{1});
  lose_attempt();
  EXPECT_TRUE(record.stopped());
}

TEST_F(Transitions, AStragglerIsReplacedOnlyByASpareAndIsThenTheLastSpare) {
  start(4, true);
  submit(ReplaceStraggler{1, only(1)});
  begin_attempt(1);
  EXPECT_EQ(placement(record)[1], NodeId{4});
  lose_host(3);
  begin_attempt(2);
  EXPECT_EQ(placement(record)[1], NodeId{1});
  EXPECT_FALSE(job::apply(record, ReplaceStraggler{3, only(1)}));
}

TEST_F(Transitions, AJobThatNeverRestoredIsNotMoved) {
  start(4, false);
  EXPECT_FALSE(job::apply(record, Drain{1, only(1)}));
  EXPECT_FALSE(job::apply(record, ReplaceStraggler{1, only(1)}));
}

TEST_F(Transitions, ALoadThatIsCalledOffLeavesTheOneThatWasCutShortToBeRepeated) {
  submit(BeginLoad{Seen::in(record), 7});
  submit(BeginLoad{Seen::in(record), 0});
  submit(CancelLoad{Seen::in(record), Block::loading, 7});
  EXPECT_TRUE(record.loading());
  EXPECT_EQ(record.load.target, 7U);
}

}  // namespace
}  // namespace fdsm::job
