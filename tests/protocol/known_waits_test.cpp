// Waits that outlast their bound although the page's keepers are healthy.
#include "../support/known_issue.h"
#include "link/weight.h"
#include "story.h"

namespace fdsm::sim {
namespace {

// Its transport cannot find out that packets must be smaller.
TEST(KnownWaits, OwnerWhoseLargePacketsVanishWithNoUdpKeepsItsPage) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  story.fabric().conditions.blocks_deputies = true;
  ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    const auto large = [](const Message& message) { return weight(message) > 1500; };
    return from == hosts[0] && (carries<msg::Save>(batch) || std::ranges::any_of(batch.numbered, large));
  });
  KNOWN_ISSUE("wrong-mtu-without-udp", story.read(hosts[1], 30s).has_value());
}

// As with TCP that backs off: all arrives in order, in a burst now and then, and each renews its lease.
TEST(KnownWaits, HostThatHearsOnlyNowAndThenHoldsUpHealthyOnes) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  const NodeId lossy = story.view().steward.node;
  Process& process = story.map(lossy);
  ASSERT_TRUE(story.store(process, 1));
  story.fabric().tap = [&](NodeId /*from*/, NodeId to, const Batch& batch) {
    if (to != lossy) return true;
    constexpr Duration period = 1100ms;
    Machine& receiver = story.host(to);
    receiver.later(period - (story.now() - Time{}) % period,
                   [&receiver, batch] { receiver.input().receive(batch); });
    return false;
  };
  Duration longest{};
  for (std::uint64_t round = 0; round < 20; ++round) {
    story.begin(process.touch(Story::word.page, Access::write));
    story.wait(round * 130ms);
    const Time began = story.now();
    ASSERT_TRUE(story.write(hosts[round % 2], round, 60s));
    longest = std::max(longest, story.now() - began);
  }
  KNOWN_ISSUE("lossy-host-stalls-others", longest <= Story::bound);
}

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
