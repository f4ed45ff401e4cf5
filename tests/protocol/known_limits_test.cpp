// Keepers' losses after which a shard waits, although the promises ask for more.
#include "../support/known_issue.h"
#include "story.h"

namespace fdsm::sim {
namespace {

// The absent two and the third keeper's disk may be the three that had the last save.
TEST(KnownIssues, AfterAPowerCutAMajorityOfKeepersServes) {
  Story story{5};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.write(keepers[0], 7));
  for (const NodeId keeper : keepers) story.host(keeper).crash();
  for (const NodeId keeper : std::span{keepers}.first(4)) story.host(keeper).start();
  KNOWN_ISSUE("power-cut-needs-all-five", story.read(keepers[0], 60s).has_value());
  story.host(keepers[4]).start();
  EXPECT_EQ(story.read(keepers[0], 10s), 7U);
}

TEST(KnownIssues, ACheckpointDoesNotWaitForAnUnusedShard) {
  Story story{20, 1, 2};
  const std::vector<NodeId> unused = [&] {
    std::vector<NodeId> nodes;
    for (const Seat& seat : story.cluster().witness().view(ShardId{1}).seats) nodes.push_back(seat.node);
    return nodes;
  }();
  Process& process = story.attach(story.keepers()[0]);
  ASSERT_EQ(story.outcome(process.call(checkpoint(1))), Outcome::ok);
  for (const NodeId keeper : std::span{unused}.first(3)) story.pause(keeper);
  ASSERT_TRUE(story.write(story.keepers()[0], 7));
  const Pending<Answer> second = story.begin(process.call(checkpoint(2)));
  KNOWN_ISSUE("unused-shard-holds-checkpoint", story.outcome(second, 60s).has_value());
  for (const NodeId keeper : std::span{unused}.first(3)) story.host(keeper).resume();
  EXPECT_EQ(story.outcome(second, 20s), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
