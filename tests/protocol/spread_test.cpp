// A checkpoint ends with a spread. A node that had not heard of it would stamp its next writes as part of it.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr Era checkpointed{.checkpoint = 1, .informed = true};

Pending<Answer> spread_from(Story& story, NodeId node) {
  story.host(node).input().raise_era(checkpointed);
  return story.begin(story.attach(node).call(call::Spread{}));
}

TEST(Spread, WaitsWhileAWriterAndThreeKeepersGoOnWithoutHearing) {
  Story story{8};
  const std::vector<NodeId> keepers = story.keepers();
  const std::vector<NodeId> others = story.bystanders();
  story.fabric().isolate({keepers[0], keepers[1], keepers[2], others[0]});
  const Pending<Answer> spread = spread_from(story, others[1]);
  story.wait(10s);
  ASSERT_TRUE(story.write(others[0], 1, 5 * Story::bound));
  EXPECT_FALSE(spread->has_value());

  story.fabric().heal();
  EXPECT_EQ(story.outcome(spread), Outcome::ok);
  EXPECT_EQ(story.host(others[0]).input().era().checkpoint, checkpointed.checkpoint);
}

TEST(Spread, ReachesAWriterThatOnlyTheOthersHaveBeenToldOf) {
  Story story{6};
  const NodeId unaware = story.bystanders()[0];
  const NodeId added = story.cluster().add_host().id();
  std::vector<Host> shorter = story.cluster().hosts();
  shorter.pop_back();
  story.host(unaware).crash();
  story.host(unaware).hosts_at_start = shorter;
  story.host(unaware).start();
  story.wait(Story::lease);
  ASSERT_TRUE(story.write(added, 1, 2 * Story::bound));
  ASSERT_EQ(story.outcome(spread_from(story, unaware), 2 * Story::bound), Outcome::ok);
  EXPECT_EQ(story.host(added).input().era().checkpoint, checkpointed.checkpoint);
}

TEST(Spread, AForgottenHostThatComesBackWithItsOldListWritesNothing) {
  Story story{6};
  const NodeId forgotten = story.bystanders()[0];
  story.host(forgotten).crash();
  story.host(forgotten).hosts_at_start = story.cluster().hosts();
  story.cluster().declare_lost(forgotten);
  story.wait(Story::lease);
  story.host(forgotten).start();
  EXPECT_FALSE(story.write(forgotten, 1, 10s));
}

TEST(Spread, OutlivesAllWhoHeardItWhenANodeThatDidNotGoesOn) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId deaf = story.bystanders()[0];
  story.fabric().isolate({deaf});
  ASSERT_EQ(story.outcome(spread_from(story, keepers[0]), 2 * Story::bound), Outcome::ok);
  story.cluster().on_start = nullptr;
  for (const NodeId keeper : keepers) story.host(keeper).crash();
  for (const NodeId keeper : keepers) story.host(keeper).start();
  story.fabric().heal();
  ASSERT_TRUE(story.write(deaf, 1, 10s));
  EXPECT_EQ(story.host(deaf).input().era().checkpoint, checkpointed.checkpoint);
}

TEST(Spread, CostsOneBoundWhenTwoKeepersAndAnotherHostAreGone) {
  Story story{8};
  std::vector<NodeId> keepers = story.keepers();
  std::erase(keepers, story.view().steward.node);
  const std::vector<NodeId> others = story.bystanders();
  for (const NodeId node : {keepers[0], keepers[1], others[0]}) story.destroy(node);
  EXPECT_EQ(story.outcome(spread_from(story, others[1])), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
