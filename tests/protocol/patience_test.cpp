// A job waits for a silent host about as long as a restart would cost, and nobody else does.
#include "job_story.h"

namespace fdsm::sim {
namespace {

/// The first rank's host has a store that only the second has seen, and is then cut off.
class Patience : public testing::Test {
 protected:
  static constexpr Duration lease = Story::lease;

  void SetUp() override {
    ASSERT_EQ(story.resume(), 0U);
    story.lend(7);
  }

  void fall_silent(std::size_t rank = 0) { story.fabric().isolate({story.node_of(rank)}); }
  bool ends_within(Duration limit) {
    return story.wait_until([&] { return story.ranks[1]->fenced(); }, limit);
  }
  void expect_to_go_on_after(Duration silence) {
    story.wait(silence);
    story.fabric().heal();
    EXPECT_TRUE(story.all_call(story.ranks, checkpoint(1), 4 * lease));
    EXPECT_FALSE(ends_within(2 * lease));
  }

  JobStory story;
};

TEST_F(Patience, AShortSilenceCostsOnlyItsTime) {
  fall_silent();
  const auto store = story.begin(story.ranks[1]->touch(Story::word.page, Access::write));
  expect_to_go_on_after(3 * lease);
  EXPECT_TRUE(store->has_value());
  EXPECT_EQ(story.read(story.outside()), 7U);
}

TEST_F(Patience, ARanksHostThatOnlyReadsIsNotEvictedMeanwhile) {
  fall_silent(1);
  EXPECT_FALSE(story.store(*story.ranks[0], 8, 2 * lease));
  EXPECT_EQ(story.load(*story.ranks[1], 1ms), std::nullopt);
  expect_to_go_on_after(lease);
  EXPECT_EQ(story.load(*story.ranks[1]), 8U);
}

TEST_F(Patience, ARecallForAKeepersReturnWaitsToo) {
  Machine& keeper = story.host(story.keepers()[story.keepers()[0] == story.view().steward.node ? 1 : 0]);
  keeper.crash();
  keeper.start();
  story.wait(lease * 3 / 4);
  fall_silent();
  expect_to_go_on_after(3 * lease);
}

TEST_F(Patience, ItsLockIsKeptThroughAResetThatItHadLeftBeforeTheSilence) {
  constexpr call::Lock lock{{LockSpace::program, 1}};
  ASSERT_EQ(story.outcome(story.ranks[0]->call(lock)), Outcome::ok);
  const Pending<Answer> next = story.begin(story.ranks[1]->call(lock));
  bool released = false;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    if (from == story.node_of(0) && carries<msg::Release>(batch)) released = true;
    return released && to == story.node_of(0);
  });
  story.rejoin_a_keeper();
  story.wait(2 * lease);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(story.ranks[0]->call(call::Unlock{lock.name})), Outcome::ok);
  EXPECT_EQ(story.outcome(next), Outcome::ok);
}

TEST_F(Patience, ItGrowsWithTheWorkThatWouldBeLostFromFourLeasesToAMinute) {
  story.steady();  // In a minute, clocks drift apart by more than this story allows.
  for (const auto& [work, patience] :
       {std::pair<Duration, Duration>{1s, 4 * lease}, {20s, 20s}, {90s, 60s}}) {
    story.wait(10s);
    ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
    ASSERT_TRUE(story.store(*story.ranks[0], 8));
    ASSERT_EQ(story.load(*story.ranks[1]), 8U);
    story.wait(work);
    fall_silent();
    EXPECT_FALSE(ends_within(patience - lease / 2));
    EXPECT_TRUE(ends_within(lease));
    story.fabric().heal();
    ASSERT_TRUE(story.becomes_whole(story.outside()));
    ASSERT_EQ(story.resume(), 1U);
  }
}

TEST_F(Patience, ItDoesNotGrowWhileTheJobWaitsForAHostThatIsHeardButCannotHear) {
  story.lose([&](NodeId, NodeId to, const Batch&) { return to == story.node_of(0); });
  EXPECT_FALSE(ends_within(3 * lease));
  EXPECT_TRUE(ends_within(2 * lease));
}

TEST_F(Patience, APortThatRefusesEndsIt) {
  story.host(story.node_of(0)).refuses_connections = true;
  story.host(story.node_of(0)).crash();
  for (const NodeId keeper : story.keepers()) story.fabric().report_loss(keeper, story.node_of(0));
  EXPECT_TRUE(ends_within(Story::bound));
}

TEST_F(Patience, ButNotIfTheHostIsHeardAfterwards) {
  for (const NodeId keeper : story.keepers()) story.host(keeper).input().connection_refused(story.node_of(0));
  story.wait(lease / 2);
  fall_silent();
  expect_to_go_on_after(3 * lease);
}

TEST_F(Patience, ANewStartOfTheHostEndsIt) {
  story.host(story.node_of(0)).crash();
  story.host(story.node_of(0)).start();
  story.begin(story.attach(story.node_of(0)).call(call::Survey{}));
  EXPECT_TRUE(ends_within(Story::bound));
}

TEST_F(Patience, TheEndOfTheAttemptEndsIt) {
  const Generation before = story.view().generation;
  fall_silent();
  story.host(story.node_of(1)).input().raise_era({.ended = 1});
  EXPECT_TRUE(story.wait_until([&] { return story.view().generation > before; }, Story::bound));
}

TEST_F(Patience, AnOutsidersReadKeepsItsBound) {
  fall_silent();
  EXPECT_EQ(story.read(story.outside()), 0U);
  EXPECT_TRUE(ends_within(lease));
}

TEST_F(Patience, SoDoesAnOutsidersLoad) {
  Process& monitor = story.map(story.outside());
  fall_silent();
  EXPECT_EQ(story.load(monitor), 0U);
}

TEST_F(Patience, AndAnOutsiderThatPollsWithShortTimeouts) {
  Process& monitor = story.attach(story.outside());
  fall_silent();
  const Time limit = story.now() + Story::bound;
  while (story.outcome(monitor.call(call::Read{Story::word.page}, 20ms)) != Outcome::ok)
    ASSERT_LT(story.now(), limit);
}

TEST_F(Patience, AndOneThatOnlyHoldsALockWhoseShardIsRecalled) {
  constexpr call::Lock ranks_lock{{LockSpace::program, 1}};
  ASSERT_EQ(story.outcome(story.ranks[0]->call(ranks_lock)), Outcome::ok);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Unlock{ranks_lock.name})), Outcome::ok);
  Process& tool = story.map(story.outside());
  ASSERT_EQ(story.outcome(tool.call(ranks_lock)), Outcome::ok);
  ASSERT_EQ(story.load(tool), 7U);
  story.wait(30s);
  fall_silent();
  const Layout& layout = story.cluster().layout();
  const ShardId shard = layout.shard_of(layout.lock_page(ranks_lock.name));
  const View view = story.cluster().witness().view(shard);
  Process& passer = story.attach(story.bystanders()[2]);
  story.begin(passer.call(ranks_lock));
  story.wait(lease / 10);
  passer.machine().crash();
  EXPECT_TRUE(
      story.wait_until([&] { return story.cluster().witness().view(shard).generation > view.generation; },
                       2 * lease + Story::bound));
  EXPECT_FALSE(tool.fenced());
}

TEST_F(Patience, ALaunchersRequestsWaitWithTheJob) {
  Process& launcher = story.attach(story.outside());
  ASSERT_EQ(story.outcome(launcher.call(call::Patience{true})), Outcome::ok);
  fall_silent();
  const Pending<Answer> read = story.begin(launcher.read(Story::word.page));
  expect_to_go_on_after(3 * lease);
  EXPECT_EQ(story.outcome(read), Outcome::ok);
}

TEST(Urges, ComeFromAnIdleHostThatHadNotHeardOfTheJob) {
  JobStory story{10};
  const NodeId idle = story.bystanders()[2];
  story.host(idle).input().raise_era(job::JobRecord{}.era());
  Process& monitor = story.map(idle);
  story.fabric().isolate({idle});
  ASSERT_EQ(story.resume(), 0U);
  story.wait(10s);
  story.fabric().heal();
  story.lend(7);
  story.fabric().isolate({story.node_of(0)});
  EXPECT_EQ(story.load(monitor), 0U);
}

/// So many hosts that the lock and the word have no keeper in common. The job has much to lose.
class FarLock : public testing::Test {
 protected:
  void SetUp() override {
    const std::vector<NodeId> keepers = story.keepers();
    const Layout& layout = story.cluster().layout();
    const auto keeps_word = [&](const Seat& seat) { return std::ranges::count(keepers, seat.node) != 0; };
    const auto seats = [&] {
      return story.cluster().witness().view(layout.shard_of(layout.lock_page(lock.name))).seats;
    };
    while (std::ranges::any_of(seats(), keeps_word)) ASSERT_LT(++lock.name.id, 100U);
    const std::vector<NodeId> nodes = story.bystanders();
    ASSERT_EQ(story.resume({nodes[0], nodes[1], nodes[2]}), 0U);
    story.wait(10s);
    story.lend(7);
  }

  JobStory story{24, Settings{}.resident_limit, 3};
  call::Lock lock{{LockSpace::program, 0}};
};

TEST_F(FarLock, AnOutsiderGetsItInTimeFromASilentHost) {
  ASSERT_EQ(story.outcome(story.ranks[0]->call(lock)), Outcome::ok);
  story.fabric().isolate({story.node_of(0)});
  EXPECT_EQ(story.outcome(story.attach(story.outside()).call(lock), 2 * Story::bound), Outcome::holder_died);
}

TEST_F(FarLock, AndFromARankThatWaitsForASilentHost) {
  ASSERT_EQ(story.outcome(story.ranks[1]->call(lock)), Outcome::ok);
  story.fabric().isolate({story.node_of(0)});
  story.begin(story.ranks[1]->touch(Story::word.page, Access::write));
  EXPECT_EQ(story.outcome(story.attach(story.outside()).call(lock), 2 * Story::bound), Outcome::holder_died);
}

}  // namespace
}  // namespace fdsm::sim
