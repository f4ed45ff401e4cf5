// Control traffic that must not grow with the cluster.
#include "keeping/directory.h"
#include "story.h"

namespace fdsm::sim {
namespace {

/// A row and a column have more nodes than get heartbeats directly, as with a thousand hosts.
class LargeCluster : public testing::Test {
 protected:
  static constexpr std::uint16_t hosts = 64;
  static constexpr std::uint32_t shards = 60;
  static constexpr NodeId asker{hosts - 1};

  std::uint64_t sent_by_asker() { return story.host(asker).engine().counters().messages_sent; }
  View view(std::uint32_t shard) { return story.cluster().witness().view(ShardId{shard}); }

  Story story{Settings{.block_pages = std::uint64_t{16} * shards, .founders = hosts, .direct_peers = 14}};
};

TEST_F(LargeCluster, RoundsEndWithTheBurstThatBeganThem) {
  for (const Machine& machine : story.cluster().machines())
    story.begin(story.attach(machine.id()).call(call::Spread{}));
  story.wait(4 * Story::lease);
  const std::uint64_t enclosed = story.cluster().total(&Counters::heartbeats_enclosed);
  ASSERT_GT(enclosed, 0U);
  story.wait(Story::lease);
  EXPECT_EQ(story.cluster().total(&Counters::heartbeats_enclosed), enclosed);
}

TEST_F(LargeCluster, ARestoreCostsItsNodeFarFewerMessagesThanThereAreShards) {
  const std::uint64_t before = sent_by_asker();
  ASSERT_EQ(story.outcome(story.attach(asker).call(call::Restore{})), Outcome::ok);
  EXPECT_LT(sent_by_asker() - before, shards / 2);
}

TEST_F(LargeCluster, ItGetsPastADelegateThatHasDied) {
  story.destroy(NodeId{1});
  EXPECT_EQ(story.outcome(story.attach(asker).call(call::Restore{})), Outcome::ok);
}

TEST_F(LargeCluster, ItTakesNoAnswerAboutAnEarlierRestore) {
  bool asked = false;
  story.lose([&](NodeId, NodeId, const Batch& batch) {
    asked = asked || carries<msg::Inquire>(batch);
    return carries<msg::Recall>(batch);
  });
  story.begin(story.attach(asker).call(call::Restore{}));
  ASSERT_TRUE(story.wait_until([&] { return asked; }, Story::bound));
  const Pending<Answer> restore = story.begin(story.attach(asker).call(call::Restore{{.number = 1}}));
  story.begin(story.attach(asker).call(call::Restore{}));
  EXPECT_EQ(story.outcome(restore, Story::lease / 4), std::nullopt);
  story.lose([](NodeId, NodeId, const Batch&) { return false; });
  ASSERT_EQ(story.outcome(restore), Outcome::ok);
  for (std::uint32_t shard = 0; shard < shards; ++shard) EXPECT_EQ(view(shard).rewind.number, 1U);
}

TEST_F(LargeCluster, EveryHostHearsOfASeatThatHasMoved) {
  std::set<NodeId> told;
  const NodeId leaver = story.keepers()[1];
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    for (const Message& message : batch.casual) {
      const auto* opened = std::get_if<msg::Opened>(&message);
      if (opened != nullptr && opened->shard == ShardId{} && !seat_of(opened->view.seats, leaver))
        told.insert({from, batch.to.node});
    }
    return false;
  });
  story.destroy(leaver);
  story.wait(Settings{}.replace_after + 2 * Story::lease);
  told.erase(leaver);
  EXPECT_EQ(told.size(), hosts - 1U);
}

}  // namespace
}  // namespace fdsm::sim
