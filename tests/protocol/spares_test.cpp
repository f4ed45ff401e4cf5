// A host that has no rank cannot hold up the job for longer than its lease, however slow its link is.
#include "../support/known_issue.h"
#include "record/pages.h"
#include "story.h"

namespace fdsm::sim {
namespace {

struct SpareStory : Story {
  SpareStory() : Story(8) { EXPECT_TRUE(all_call(ranks, restore(), 10s)); }

  NodeId spare = bystanders()[0];
  std::vector<Process*> ranks = start_job({bystanders()[1]});
};

TEST(Spares, ACheckpointDoesNotWaitForOneThatKeepsReadingTheJobRecord) {
  SpareStory story;
  Process& launcher = story.attach(story.spare);
  const PageId record = story.cluster().layout().control_page(job::record_page);
  for (int read = 0; read < 3; ++read) {
    story.wait(1s);
    ASSERT_EQ(story.outcome(launcher.read(record)), Outcome::ok);
    ASSERT_TRUE(read != 0 || story.all_call(story.ranks, checkpoint(1)));
  }
  story.fabric().isolate({story.spare});
  EXPECT_TRUE(story.all_call(story.ranks, checkpoint(2), 100ms));
}

TEST(Spares, ARecallWaitsOneLeaseForOneThatSomeKeepersStillHear) {
  SpareStory story;
  Process& launcher = story.attach(story.spare);
  ASSERT_EQ(story.outcome(launcher.call(call::Lock{{LockSpace::control, 7}})), Outcome::ok);
  story.wait(Story::lease);
  const std::vector<NodeId> keepers = story.keepers();
  const Generation before = story.view().generation;
  Time recalled_at = never;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    if (carries<msg::Recall>(batch)) recalled_at = std::min(recalled_at, story.now());
    return (from == story.spare && (to == keepers[0] || to == keepers[1])) ||
           (to == story.spare && carries<msg::Vacate>(batch));
  });
  ASSERT_TRUE(story.wait_until([&] { return story.view().generation != before; }, 20s));
  EXPECT_LT(story.now() - recalled_at, Story::lease * 6 / 5);
  story.lose_nothing();
  EXPECT_TRUE(story.store(*story.ranks[0], 7));
}

/// The longest that a step of two ranks takes, once the link of their shard's steward is so much slower.
Duration slowest_step(int slowness) {
  Story story{8};
  Uplinks& uplinks = story.fabric().limit({});
  const std::vector<Process*> ranks = story.start_job({story.bystanders()[0], story.bystanders()[1]});
  EXPECT_TRUE(story.all_call(ranks, restore(), 10s));
  const NodeId spare = story.view().steward.node;
  EXPECT_EQ(story.outcome(story.attach(spare).call(call::Lock{{LockSpace::control, 7}})), Outcome::ok);
  uplinks.slow_down(spare, slowness);
  Duration longest{};
  for (std::uint64_t step = 1; step <= 40; ++step) {
    const Time began = story.now();
    EXPECT_TRUE(story.store(*ranks[step % 2], step, 60s));
    EXPECT_TRUE(story.all_call(ranks, checkpoint(step), 60s));
    longest = std::max(longest, story.now() - began);
    story.wait(100ms);
  }
  return longest;
}

// The worst link is one that is just good enough for its lease, so many are tried.
TEST(Spares, OneBehindACongestedLinkCostsAStepOneFailure) {
  Duration longest{};
  for (int slowness = 500; longest <= Story::bound && slowness < 20'000; slowness += slowness / 50)
    longest = slowest_step(slowness);
  KNOWN_ISSUE("congested-spare-stalls-step", longest <= Story::bound);
}

TEST(Spares, OneThatWasMissedIsNoLongerHeededAsASteward) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Story story{8, seed};
    const std::vector<NodeId> keepers = story.keepers();
    const NodeId spare = story.view().steward.node;
    const std::vector<Process*> ranks = story.start_job({story.bystanders()[0]});
    ASSERT_TRUE(story.all_call(ranks, restore(), 10s));
    ASSERT_EQ(story.view().steward.node, spare);
    story.fabric().isolate({spare});
    ASSERT_TRUE(story.wait_until([&] { return story.view().steward.node != spare; }, 3s));
    // It has missed a record, and so begins a reset, for which its turn is first.
    story.fabric().heal();
    EXPECT_FALSE(story.wait_until([&] { return story.view().steward.node == spare; }, 5s));
    EXPECT_TRUE(story.store(*ranks[0], 7, 100ms));
    EXPECT_TRUE(story.cluster().becomes_whole(keepers[1], 3s));
  }
}

// Keepers that restart forget whom they suspected, and their reset needs all five.
TEST(Spares, OneThatWasMissedDoesNotHoldUpKeepersThatFollowIt) {
  for (const std::size_t restarts : {3, 4}) {
    SCOPED_TRACE(restarts);
    SpareStory story;
    const std::vector<NodeId> keepers = story.keepers();
    const NodeId missed = keepers[4];
    ASSERT_EQ(story.outcome(story.attach(missed).call(call::Lock{{LockSpace::control, 7}})), Outcome::ok);
    const Generation before = story.view().generation;
    story.lose([&](NodeId from, NodeId to, const Batch&) { return from == missed && to == keepers[1]; });
    ASSERT_TRUE(story.wait_until([&] { return story.view().generation != before; }, 20s));
    story.lose_nothing();
    ASSERT_TRUE(story.cluster().becomes_whole(keepers[0], 10s));

    // It alone misses a writer, and only keepers that have restarted hear of its reset.
    const Call lock = call::Lock{{LockSpace::control, 8}};
    ASSERT_EQ(story.outcome(story.attach(story.spare).call(lock)), Outcome::ok);
    bool recalls = false;
    std::set<NodeId> restarted;
    story.lose([&](NodeId from, NodeId to, const Batch& batch) {
      if (from != missed) return from == story.spare && to == missed;
      recalls = recalls || carries<msg::Recall>(batch);
      return carries<msg::Complain>(batch) || (carries<msg::Recall>(batch) && !restarted.contains(to));
    });
    ASSERT_TRUE(story.wait_until([&] { return recalls; }, 20s));
    // One at a time, or it would give up.
    for (const NodeId node : std::span(keepers).first(restarts)) {
      story.host(node).crash();
      story.host(node).start();
      restarted.insert(node);
      story.wait(Story::lease / 8);
    }
    story.lose_nothing();
    EXPECT_TRUE(story.cluster().becomes_whole(keepers[0], 4 * Story::lease));
  }
}

// The newcomer does not count yet, and a reset that needed all five would end any attempt.
TEST(Spares, TwoThatRestartDuringAReplacementEndNoAttempt) {
  SpareStory story;
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.store(*story.ranks[0], 7));
  bool recorded = false;
  story.lose([&](NodeId, NodeId, const Batch& batch) {
    recorded = recorded || carries<msg::Accepted>(batch);
    return carries<msg::Accepted>(batch);
  });
  story.cluster().retire(keepers[4]);
  ASSERT_TRUE(story.wait_until([&] { return recorded; }, 20s));
  story.wait(10ms);
  for (const NodeId node : {keepers[2], keepers[3]}) {
    story.host(node).crash();
    story.host(node).start();
  }
  story.wait(10ms);
  story.lose_nothing();
  ASSERT_TRUE(story.becomes_whole(keepers[0]));
  EXPECT_FALSE(story.ranks[0]->fenced());
  EXPECT_EQ(story.load(*story.ranks[0]), 7U);
}

}  // namespace
}  // namespace fdsm::sim
