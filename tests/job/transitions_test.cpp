// What lost and returning hosts do to a run.
#include <gtest/gtest.h>

#include <random>
#include <set>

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

TEST_F(Transitions, ANewJobTakesTheBuildOfMostHostsWhicheverSpeaksFirst) {
  start(4, true);
  const Build odd{1, {{7, 70}}};
  const Build usual{1, {{7, 71}}};
  submit(NoteBuild{1, NodeId{2}, odd});
  for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{3}}) submit(NoteBuild{1, node, usual});
  submit(ShunHosts{1});
  EXPECT_EQ(record.drained, only(2));
  begin_attempt(0);
  submit(NoteBuild{2, NodeId{4}, usual});
  EXPECT_EQ(record.build, usual);
}

// The model: hosts are of some kinds, and their ranks speak in any order.
TEST_F(Transitions, AJobWorksOnlyOnHostsOfOneKindAndNeverChangesIt) {
  for (std::uint32_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random{seed};
    record = {};
    start(1 + random() % 9, true);
    std::set<std::uint8_t> worked_on;
    std::array<std::uint8_t, 5> kinds{1, 1, 1, 1, 1};
    for (int change = random() % 3; change > 0; --change) kinds.at(random() % 5) = 2 + random() % 2;
    for (int rounds = 0, restarts = 0; rounds < 4 && record.active(); begin_attempt(0)) {
      std::vector<NodeId> nodes = placement(record);
      std::ranges::shuffle(nodes, random);
      for (const NodeId node : nodes)
        record = job::apply(record, NoteBuild{record.attempt, node, {kinds.at(raw(node))}}).value_or(record);
      if (std::ranges::any_of(nodes,
                              [&](NodeId node) { return record.build.processor != kinds.at(raw(node)); })) {
        submit(ShunHosts{record.attempt});
        ASSERT_LE(++restarts, 5);
        if (record.active()) continue;
        ASSERT_TRUE(rounds != 0 || std::ranges::count(kinds, 1) < 4 || record.ranks < 3)
            << "one odd host ends a job";
        break;
      }
      for (const NodeId node : nodes) worked_on.insert(kinds.at(raw(node)));
      submit(Commit{record.attempt, ++rounds + 0U});
      kinds.at(random() % 5) = 1 + random() % 3;
      lose_attempt();
    }
    ASSERT_LE(worked_on.size(), 1U);
  }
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
