// A deaf thread or a frozen clock lets a rank load old bytes after others have passed its node over. Its
// attempt has ended by then.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint64_t ice = 1;
constexpr std::uint64_t water = 2;

/// The second rank only reads the first one's word, and its node has registered or goes by the keepers'
/// lists.
class Containment : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ranks = story.start_job({hosts[0], hosts[1]});
    ASSERT_TRUE(story.store(*ranks[0], ice));
    ASSERT_EQ(story.load(*ranks[1]), ice);
    story.wait(Story::lease);
  }

  bool has_ended(NodeId node) { return story.host(node).engine().era().ended != 0; }
  void reset_the_shard() {
    const View before = story.view();
    story.host(story.keepers().back()).crash();
    story.host(story.keepers().back()).start();
    ASSERT_TRUE(story.wait_until([&] { return story.view().generation > before.generation; }, 10s));
  }
  /// The reader wakes with a clock that has stood still since then, and its node has yet to run.
  void expect_a_stale_load_and_no_checkpoint(Time stopped) {
    story.host(hosts[1]).lose_time(story.now() - stopped);
    ASSERT_NE(story.host(hosts[1]).memory().usable(*ranks[1], Story::word.page, Access::read), nullptr);
    EXPECT_TRUE(has_ended(hosts[0]));
    EXPECT_EQ(story.all_call(ranks, checkpoint(1), 10s), std::nullopt);
    story.host(hosts[1]).crash();
  }

  Story story{Settings{.block_pages = 16, .founders = 9, .registered_reads = GetParam() ? 0U : 32U}};
  std::vector<NodeId> hosts = story.bystanders();
  std::vector<Process*> ranks;
};

TEST_P(Containment, AnEvictionEndsTheReadersAttemptFirst) {
  const Time stopped = story.now();
  story.host(hosts[1]).pause();
  ASSERT_TRUE(story.write(hosts[2], water));
  EXPECT_TRUE(has_ended(hosts[2]));
  story.wait(Story::lease / 2);
  expect_a_stale_load_and_no_checkpoint(stopped);
}

// The reader's node is a little late twice. The second time, its keepers have let its lease run out.
TEST_P(Containment, AReaderThatWasLateLongAgoStillGetsTimeToAnswer) {
  for (const bool has_run_out : {false, true}) {
    std::optional<msg::Evict> asked;
    story.lose([&, until = story.now() + Story::lease / 4](NodeId from, NodeId to, const Batch& batch) {
      for (const Message& message : batch.casual) {
        if (const auto* evict = std::get_if<msg::Evict>(&message)) asked = *evict;
      }
      if (has_run_out && asked && to == hosts[0] && from != hosts[1]) {
        const_cast<Batch&>(batch).casual.emplace_back(  // NOLINT(*-const-cast)
            msg::Evicted{asked->shard, asked->generation, asked->tenant, false, 1});
      }
      return carries<msg::Invalidated>(batch) && story.now() < until;
    });
    ASSERT_TRUE(story.store(*ranks[0], has_run_out ? ice : water));
    story.lose_nothing();
    ASSERT_TRUE(asked);
    ASSERT_FALSE(has_ended(hosts[0]));
    ASSERT_EQ(story.load(*ranks[1]), has_run_out ? ice : water);
    story.wait(2 * Story::lease);
  }
}

TEST_P(Containment, AResetEndsTheReadersAttemptFirst) {
  const Time stopped = story.now();
  story.host(hosts[1]).pause();
  reset_the_shard();
  ASSERT_TRUE(story.write(hosts[2], water));
  EXPECT_TRUE(has_ended(hosts[2]));
  expect_a_stale_load_and_no_checkpoint(stopped);
}

TEST_P(Containment, APauseInWhichNobodyGoesPastItEndsNothing) {
  story.pause(hosts[1]);
  story.wait(5 * Story::lease);
  story.host(hosts[1]).resume();
  EXPECT_EQ(story.load(*ranks[1]), ice);
  ASSERT_TRUE(story.store(*ranks[0], water));
  reset_the_shard();
  EXPECT_EQ(story.load(*ranks[1]), water);
  EXPECT_EQ(story.all_call(ranks, checkpoint(1), 10s), 0U);
}

TEST_P(Containment, AReaderWhoseFarewellsAreLostIsAskedAndGoesOn) {
  const NodeId deaf = story.keepers()[1];
  std::size_t asked = 0;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    asked += carries<msg::Leave>(batch) ? 1 : 0;
    return from == hosts[1] && to == deaf;
  });
  story.wait(3 * Story::lease);
  reset_the_shard();
  EXPECT_EQ(asked != 0, GetParam());  // Other keepers have a registered reader's release.
  EXPECT_FALSE(has_ended(story.view().steward.node));
  story.lose_nothing();
  EXPECT_EQ(story.all_call(ranks, checkpoint(1), 10s), 0U);
}

TEST_P(Containment, AKeepersRestartHasNobodyAsked) {
  bool asked = false;
  story.lose([&](NodeId, NodeId, const Batch& batch) { return asked = asked || carries<msg::Leave>(batch); });
  reset_the_shard();
  EXPECT_FALSE(asked);
  story.lose_nothing();
}

TEST_P(Containment, AJobThatRestoresWaitsForAReaderThatPausesAsItIsAsked) {
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 0U);
  ASSERT_EQ(story.load(*ranks[1]), ice);
  const NodeId deaf = story.keepers()[1];
  bool asked = false;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    asked = asked || carries<msg::Leave>(batch);
    return (from == hosts[1] && to == deaf) || (to == hosts[1] && asked);
  });
  story.wait(10 * Story::lease);
  story.host(story.keepers().back()).crash();
  story.host(story.keepers().back()).start();
  EXPECT_EQ(story.wait_until([&] { return asked; }, 10s), GetParam());
  story.wait(Story::lease);
  story.lose_nothing();
  EXPECT_EQ(story.all_call(ranks, checkpoint(1), 10s), 0U);
}

TEST_P(Containment, NorDoesAPauseJustAfterTheStartEndAnything) {
  Process& rank = *story.start_job({hosts[0], hosts[1]})[1];
  story.wait(Story::lease / 20);
  story.pause(hosts[1]);
  story.wait(2 * Story::lease);
  story.host(hosts[1]).resume();
  story.wait(Story::lease);
  EXPECT_FALSE(rank.fenced());
}

INSTANTIATE_TEST_SUITE_P(Readers, Containment, testing::Bool(),
                         [](const auto& info) { return info.param ? "ByList" : "Registered"; });

TEST(UnheardRank, IsEndedByItsOwnNodeWhenTheLeaseRunsOut) {
  Story story{9};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_TRUE(story.write(hosts[0], ice));
  ASSERT_EQ(story.load(story.map(hosts[1])), ice);
  story.lose([&](NodeId from, NodeId, const Batch& batch) { return from == hosts[1] && batch.attempt != 0; });
  Process& rank = *story.start_job({hosts[0], hosts[1]})[1];
  story.wait(1ms);
  ASSERT_EQ(story.load(rank), ice);
  story.host(hosts[1]).pause();
  ASSERT_TRUE(story.write(hosts[2], water));
  ASSERT_EQ(story.host(hosts[2]).engine().era().ended, 0U);
  story.lose_nothing();
  story.host(hosts[1]).resume();
  EXPECT_TRUE(story.wait_until([&] { return rank.fenced(); }, Story::lease / 10));
}

}  // namespace
}  // namespace fdsm::sim
