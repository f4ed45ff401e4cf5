#include "launch/transitions.h"

#include <gtest/gtest.h>

#include "job/placement.h"

namespace fdsm::launch {
namespace {

using job::State;

/// Five hosts of one node each, with a job that has started.
class Transitions : public testing::Test {
 protected:
  void start(std::uint32_t ranks, bool restores) {
    for (const char* name : {"a", "b", "c", "d", "e"}) config.hosts.push_back({.address = name, .port = 1});
    order.ranks = ranks;
    begin_run(record, order, config);
    begin_job(record, order);
    begin_attempt(record, 0);
    record.restores = restores;
    record.set_exclusive(restores);
  }
  static job::NodeSet only(int node) { return job::NodeSet{}.set(node); }
  void lose_host(int host) { remove_host(record, order, static_cast<NodeId>(host), only(host), 1, "lost"); }
  void regain_host(int host) { offer_nodes(record, static_cast<NodeId>(host), only(host), only(host)); }

  ClusterConfig config;
  Order order{.command = {"model", "a b"}};
  job::JobRecord record;
};

TEST_F(Transitions, ALostHostEndsTheAttemptAndTheBlockStaysReadOnly) {
  start(4, true);
  EXPECT_EQ(record.era().ended, 0U);
  lose_host(1);
  EXPECT_EQ(record.state, State::starting);
  EXPECT_EQ(record.era().ended, 1U);
  EXPECT_EQ(record.exclusive % 2, 1U);
  begin_attempt(record, 1);
  EXPECT_EQ(job::placement(record)[1], NodeId{4});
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
  lose_attempt(record, order, 137, "killed");
  begin_attempt(record, 7);
  EXPECT_TRUE(record.runs(8));
  EXPECT_EQ(record.era().ended, 7U);
}

TEST_F(Transitions, TenFruitlessRestartsAreAllowedAndThenTheBlockIsWritable) {
  start(4, true);
  for (int restart = 0; restart < 10; ++restart) {
    lose_attempt(record, order, 137, "killed");
    ASSERT_EQ(record.state, State::starting);
    begin_attempt(record, 0);
  }
  lose_attempt(record, order, 137, "killed");
  EXPECT_EQ(record.state, State::failed);
  EXPECT_EQ(record.status, 137);
  EXPECT_EQ(record.exclusive, 2U);
}

TEST_F(Transitions, AReturningHostRestartsTheJobOnlyToRelieveACrowdedNode) {
  start(4, true);
  lose_host(0);
  lose_host(1);
  begin_attempt(record, 0);
  regain_host(0);
  EXPECT_EQ(record.state, State::starting);
  begin_attempt(record, 0);
  regain_host(1);
  EXPECT_EQ(record.state, State::running);
  EXPECT_TRUE(record.launchers[1]);
}

TEST_F(Transitions, ASuspectGetsNoRankSoItsLossCostsNoSecondRestart) {
  start(5, true);
  lose_attempt(record, order, 137, "killed");
  begin_attempt(record, 0, only(2));
  EXPECT_TRUE(could_spread(record, only(2)));
  EXPECT_FALSE(could_spread(record, only(3))) << "only the suspect itself can show that it lives";
  lose_host(2);
  EXPECT_TRUE(record.runs(2));
}

}  // namespace
}  // namespace fdsm::launch
