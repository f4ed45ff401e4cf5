// What a node looks at while nothing happens, and that it still notices when something does.
#include "keeping/directory.h"
#include "story.h"

namespace fdsm::sim {
namespace {

/// One host has loaded from every shard.
class Upkeep : public testing::Test {
 protected:
  static constexpr std::uint64_t hosts = 20;
  static constexpr std::uint64_t shards = 16 * hosts;

  void SetUp() override {
    ASSERT_TRUE(story.write(writer, 1));
    ASSERT_EQ(story.load(program), 1U);
    for (std::uint64_t shard = 1; shard < shards; ++shard) ASSERT_TRUE(loads_from(shard, Story::bound));
    story.wait(4 * Story::lease);
  }

  bool loads_from(std::uint64_t shard, Duration limit) {
    return story.finish(story.begin(program.touch(PageId{16 * shard}, Access::read)), limit).has_value();
  }
  const Counters& counters() { return story.host(reader).engine().counters(); }

  Story story{Settings{.block_pages = 16 * shards, .founders = hosts, .grouped = true}};
  /// The word's shard is kept by the group of every fourth host.
  const NodeId reader{17};
  const NodeId writer{18};
  Process& program = story.map(reader);
};

TEST_F(Upkeep, AnIdleNodeLooksAtNoTenancyAndSeldomAtAKeptShard) {
  const Counters before = counters();
  ASSERT_EQ(before.tenancies, shards);
  story.wait(8 * Story::lease);
  EXPECT_EQ(counters().tenancies_looked_at, before.tenancies_looked_at);
  EXPECT_LE(counters().kept_shards_looked_at - before.kept_shards_looked_at,
            8 * 3 * keeper_count * shards / hosts);
  EXPECT_TRUE(loads_from(7, 1ms));
}

TEST_F(Upkeep, AShardWhoseKeepersAreLostLapsesAlone) {
  const std::vector<NodeId> keepers = story.keepers();
  story.lose([&](NodeId from, NodeId to, const Batch&) {
    return (from == reader && std::ranges::count(keepers, to) != 0) ||
           (to == reader && std::ranges::count(keepers, from) != 0);
  });
  ASSERT_TRUE(story.write(writer, 2));
  story.wait(2 * Story::lease);
  EXPECT_TRUE(loads_from(1, Story::lease / 10));
  EXPECT_NE(story.load(program, Story::lease / 10), 1U);
}

// They answer again before the common lease is next looked at, but know nothing of the tenancy.
TEST_F(Upkeep, KeepersThatHaveStartedAgainProlongNothing) {
  const std::vector<NodeId> keepers = story.keepers();
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    return to == reader && !(batch.casual.empty() && batch.numbered.empty());
  });
  for (const NodeId keeper : keepers) {
    story.host(keeper).crash();
    story.host(keeper).start();
  }
  ASSERT_TRUE(story.write(writer, 2, 4 * Story::bound));
  story.wait(Story::lease / 2);
  EXPECT_NE(story.load(program, Story::lease / 10), 1U);
}

TEST_F(Upkeep, ACalmShardIsResetAsSoonAsItsWritersLeaseEnds) {
  for (std::uint16_t moment = 0; moment < 4; ++moment) {
    const auto silent = static_cast<NodeId>(2 + 4 * moment);
    ASSERT_TRUE(story.store(story.map(silent), 3));
    story.wait(3 * Story::lease + moment * Story::lease / 10);
    const Generation before = story.view().generation;
    story.pause(silent);
    EXPECT_TRUE(story.wait_until([&] { return story.view().generation > before; }, Story::lease * 11 / 10));
    story.host(silent).resume();
    story.wait(4 * Story::lease);
  }
}

TEST_F(Upkeep, AndAsSoonAsATenantReportsThatItCannotReachAnother) {
  for (int moment = 0; moment < 4; ++moment) {
    ASSERT_TRUE(story.write(writer, 2));
    ASSERT_EQ(story.load(program), 2U);
    story.wait(4 * Story::lease + moment * Story::lease / 10);
    bool reported = false;
    story.lose([&](NodeId from, NodeId to, const Batch& batch) {
      reported = reported || carries<msg::Unreachable>(batch);
      return from == writer && to == reader;
    });
    const Generation before = story.view().generation;
    story.begin(story.map(writer).touch(Story::word.page, Access::write));
    ASSERT_TRUE(story.wait_until([&] { return reported; }, Story::bound));
    EXPECT_TRUE(story.wait_until([&] { return story.view().generation > before; }, Story::lease / 10));
    story.lose_nothing();
    story.wait(Story::lease);
  }
}

// Or the loss of any two of the others would stop its programs.
TEST_F(Upkeep, ATenancyGoesOnAskingAKeeperThatHasNotAnswered) {
  const NodeId keeper = story.keepers()[2];
  int asked = 0;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    const bool lost = from == reader && to == keeper && carries<msg::Register>(batch);
    asked += lost ? 1 : 0;
    return lost;
  });
  ASSERT_TRUE(story.store(program, 2));
  story.wait(3 * Story::lease);
  asked = 0;
  story.wait(2 * Story::lease);
  EXPECT_GT(asked, 0);
}

}  // namespace
}  // namespace fdsm::sim
