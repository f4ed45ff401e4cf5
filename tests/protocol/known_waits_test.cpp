// Waits that outlast their bound although the page's keepers are healthy.
#include "../support/known_issue.h"
#include "story.h"

namespace fdsm::sim {
namespace {

TEST(KnownWaits, OnlyRelayOutsideThePeersRowAndColumnIsSoughtLate) {
  Story story{144};
  const std::vector<NodeId> keepers = story.keepers();
  const std::vector<NodeId> hosts = story.bystanders();
  const auto in_line = [](NodeId one, NodeId other) {
    return raw(one) / 12 == raw(other) / 12 || raw(one) % 12 == raw(other) % 12;
  };
  const NodeId bridge = *std::ranges::find_if(hosts, [&](NodeId node) {
    return std::ranges::none_of(keepers, [&](NodeId keeper) { return in_line(node, keeper); });
  });
  const NodeId reader = hosts.back();
  ASSERT_TRUE(story.write(keepers[0], 1));
  story.fabric().isolate({reader});
  story.fabric().heal_within({reader, bridge});
  const Time began = story.now();
  ASSERT_EQ(story.read(reader, 120s), 1U);
  KNOWN_ISSUE("distant-relay-found-late", story.now() - began <= Story::bound);
}

}  // namespace
}  // namespace fdsm::sim
