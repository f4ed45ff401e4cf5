// Batches that share one connection between two machines.
#include "story.h"

namespace fdsm::sim {
namespace {

/// 40 machines of three nodes, which have read all over. The writer and the reader share no row or column.
class Gateway : public testing::Test {
 protected:
  /// Without pulses, heartbeats stand in for the traffic of a node that has many peers.
  explicit Gateway(bool pulse = false) : story{120, 1, 512, 3, Settings{}.resident_limit, {.pulse = pulse}} {
    const Layout& layout = story.cluster().layout();
    for (const NodeId node : {writer, reader}) {
      Process& process = story.attach(node);
      for (std::uint64_t page = 0; page < layout.block_pages(); page += layout.shard_pages())
        story.begin(process.read(PageId{page}));
    }
    story.fabric().tap = [this](NodeId from, NodeId to, const Batch& batch) {
      if (batch.way == Way::gateway && batch.from.node == writer && batch.to.node == reader)
        hops.emplace(from, to);
      return true;
    };
    story.wait(2s);
  }

  bool exchange() {
    hops.clear();
    ++value;
    return story.store(mapper, value) && story.read(reader) == value;
  }

  void expect_no_search_after_a_death(Duration unused_for = {}) {
    ASSERT_TRUE(exchange() && exchange());
    ASSERT_EQ(hops, way);
    story.wait(unused_for);
    story.pause(NodeId{40});
    story.wait(Story::bound);
    const Time began = story.now();
    ASSERT_TRUE(exchange());
    EXPECT_LT((story.now() - began) / 1ms, Story::lease / 10 / 1ms);
  }

  static constexpr NodeId writer{0};
  static constexpr NodeId reader{41};
  const std::set<std::pair<NodeId, NodeId>> way{
      {writer, NodeId{1}}, {NodeId{1}, NodeId{40}}, {NodeId{40}, reader}};
  std::set<std::pair<NodeId, NodeId>> hops;
  std::uint64_t value = 0;
  Story story;
  Process& mapper = story.map(writer);
};

TEST_F(Gateway, OneThatStopsIsGoneRoundAndIsUsedAgainOnceItIsBack) {
  ASSERT_TRUE(exchange() && exchange());
  EXPECT_EQ(hops, way);
  story.pause(NodeId{40});
  EXPECT_TRUE(exchange() && exchange());
  story.host(NodeId{40}).resume();
  for (const Time until = story.now() + 3 * Story::lease; story.now() < until; story.wait(100ms))
    ASSERT_TRUE(exchange());
  EXPECT_EQ(hops, way);
}

// No batch that it held arrives late, to show that the way works.
TEST_F(Gateway, OneThatHasCrashedIsTriedAgain) {
  ASSERT_TRUE(exchange() && exchange());
  story.host(NodeId{40}).crash();
  EXPECT_TRUE(exchange() && exchange());
  story.host(NodeId{40}).start();
  for (const Time until = story.now() + 3 * Story::lease; story.now() < until; story.wait(100ms))
    ASSERT_TRUE(exchange());
  EXPECT_EQ(hops, way);
}

TEST_F(Gateway, OnesThatLoseBatchesAreLeft) {
  ASSERT_TRUE(exchange() && exchange());
  story.lose([](NodeId, NodeId, const Batch& batch) { return batch.way == Way::gateway; });
  EXPECT_TRUE(exchange() && exchange());
}

// The first message after a failure's lease has run out has no time left for a search.
TEST_F(Gateway, OneThatDiedInALullDelaysNobodyAfterIt) { expect_no_search_after_a_death(); }

TEST_F(Gateway, NorDoesOneThatNobodyHasLatelyUsed) { expect_no_search_after_a_death(9 * Story::lease); }

/// Its nodes use gateways only until their links have fallen quiet.
class GatewayWithPulses : public Gateway {
 protected:
  GatewayWithPulses() : Gateway{true} {}
};

TEST_F(GatewayWithPulses, OneThatStopsIsGoneRound) {
  ASSERT_TRUE(exchange() && exchange());
  ASSERT_EQ(hops, way);
  story.pause(NodeId{40});
  EXPECT_TRUE(exchange() && exchange());
}

TEST_F(GatewayWithPulses, OneThatDiedInALullDelaysNobodyAfterIt) { expect_no_search_after_a_death(); }

TEST_F(GatewayWithPulses, NorDoesOneThatNobodyHasLatelyUsed) {
  expect_no_search_after_a_death(9 * Story::lease);
}

}  // namespace
}  // namespace fdsm::sim
