#include "story.h"

namespace fdsm::sim {
namespace {

TEST(Durability, WriteSurvivesTheDestructionOfAnyTwoOfItsOwnerAndKeepers) {
  for (std::size_t first = 0; first <= keeper_count; ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      SCOPED_TRACE(fmt::format("hosts {} and {}", first, second));
      Story story{8};
      std::vector<NodeId> hosts = story.keepers();
      const std::vector<NodeId> others = story.bystanders();
      hosts.push_back(others[0]);
      Process& owner = story.map(others[0]);
      ASSERT_TRUE(story.store(owner, 7));
      ASSERT_EQ(story.outcome(owner.call(call::Sync{})), Outcome::ok);

      story.destroy(hosts[first]);
      story.destroy(hosts[second]);
      EXPECT_EQ(story.read(others[1], 2 * Story::bound), 7U);
      EXPECT_TRUE(story.write(others[1], 8, 2 * Story::bound));
      EXPECT_TRUE(story.becomes_whole(others[2]));
      EXPECT_EQ(story.read(others[2]), 8U);
    }
  }
}

TEST(Durability, WriteSurvivesAPowerCutThatAlsoCostsTwoDisks) {
  for (std::size_t first = 0; first < keeper_count; ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      SCOPED_TRACE(fmt::format("disks {} and {}", first, second));
      Story story{5};
      ASSERT_TRUE(story.write(NodeId{0}, 7));
      for (Machine& machine : story.cluster().machines()) machine.crash();
      story.host(NodeId(first)).disk().wipe();
      story.host(NodeId(second)).disk().roll_back_at_next_start();
      for (Machine& machine : story.cluster().machines()) machine.start();
      EXPECT_EQ(story.read(NodeId{1}, 10s), 7U);
    }
  }
}

// Such a keeper does not wait out its predecessor's leases. One of the reader's three supporters still does.
TEST(Durability, TwoKeepersThatTakeARestartForTheirFirstStartLoseNothingAndCutNoLeaseShort) {
  for (std::size_t first = 0; first < keeper_count; ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      SCOPED_TRACE(fmt::format("disks {} and {}", first, second));
      Story story{8};
      const std::vector<NodeId> keepers = story.keepers();
      const std::vector<NodeId> others = story.bystanders();
      ASSERT_TRUE(story.write(others[0], 7));
      Process& reader = story.map(others[1]);
      ASSERT_EQ(story.load(reader), 7U);
      story.fabric().isolate({others[1]});
      for (const NodeId keeper : keepers) story.host(keeper).crash();
      for (const std::size_t seat : {first, second}) {
        story.host(keepers[seat]).disk().roll_back_to_formatting();
        story.host(keepers[seat]).disk().feign_first_start();
      }
      for (const NodeId keeper : keepers) story.host(keeper).start();

      EXPECT_EQ(story.read(others[2], 10s), 7U);
      ASSERT_TRUE(story.write(others[2], 8, 10s));
      EXPECT_NE(story.load(reader), 7U);
    }
  }
}

}  // namespace
}  // namespace fdsm::sim
