// Hosts that lose a part of their packets.
#include "../support/known_issue.h"
#include "story.h"

namespace fdsm::sim {
namespace {

/// The steward keeps asking for the page, while two healthy hosts write it in turn. Gives their longest wait.
Duration longest_write_beside(Story& story, Process& rival) {
  const std::vector<NodeId> hosts = story.bystanders();
  Duration longest{};
  for (std::uint64_t round = 0; round < 20; ++round) {
    story.begin(rival.touch(Story::word.page, Access::write));
    story.wait(round * 130ms);
    const Time began = story.now();
    EXPECT_TRUE(story.write(hosts[round % 2], round, 60s));
    longest = std::max(longest, story.now() - began);
  }
  return longest;
}

/// After `hears_for`, nothing reaches the lossy host until it knows of its loss. Gives the longest wait in
/// each run, shortest first.
std::vector<Duration> waits_beside_loss(Duration hears_for) {
  std::vector<Duration> waits;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story{7, seed};
    const NodeId lossy = story.view().steward.node;
    Process& process = story.map(lossy);
    EXPECT_TRUE(story.store(process, 1));
    story.fabric().conditions.lossy_hosts[lossy] = 50 + seed % 4 * 10;
    const Time deaf_from = story.now() + hears_for;
    bool knows = false;
    story.lose([&](NodeId from, NodeId to, const Batch& batch) {
      knows = knows || (from == lossy && batch.stands_aside);
      return to == lossy && story.now() >= deaf_from && !knows;
    });
    waits.push_back(longest_write_beside(story, process));
    EXPECT_TRUE(knows) << seed;

    story.fabric().conditions.lossy_hosts.clear();
    story.wait(2 * Story::lease);
    EXPECT_EQ(story.read(lossy), 19U);
    EXPECT_TRUE(story.becomes_whole(lossy));
  }
  std::ranges::sort(waits);
  return waits;
}

TEST(PacketLoss, HostThatLosesMostOfItsPacketsCostsTheOthersOneFailure) {
  EXPECT_LE(waits_beside_loss(Story::lease / 5).back() / 1ms, Story::bound / 1ms);
}

TEST(PacketLoss, SoDoesOneThatIsNotRenewedBeforeItKnowsOfItsLoss) {
  EXPECT_LE(waits_beside_loss(0ms).back() / 1ms, Story::bound / 1ms);
}

// The known issue below meets about one run in 160, and costs one more renewal.
TEST(PacketLoss, SoDoesOneThatIsNeverDeafUnlessItIsRenewedLate) {
  const std::vector<Duration> waits = waits_beside_loss(1h);
  EXPECT_LE(waits[waits.size() - 3] / 1ms, Story::bound / 1ms);
  EXPECT_LE(waits.back() / 1ms, (Story::bound + Story::lease / 2) / 1ms);
}

// Its lease may be renewed once more before it knows of its loss. Seeds are tried until one has that luck.
TEST(PacketLoss, AlsoIfItHearsNothingAfterALateRenewal) {
  bool in_time = true;
  for (std::uint64_t seed = 1; in_time && seed <= 1000; ++seed) {
    Story story{7, seed};
    const NodeId lossy = story.view().steward.node;
    ASSERT_TRUE(story.store(story.map(lossy), 1));
    story.fabric().conditions.lossy_hosts[lossy] = 80;
    in_time = story.write(story.bystanders()[0], 2);
  }
  KNOWN_ISSUE("lossy-host-renewed-late", in_time);
}

// As with TCP that backs off: all arrives in order, in a burst now and then, and each renews its lease.
Duration longest_write_beside_bursts(bool loses_datagrams) {
  Story story{7};
  const NodeId lossy = story.view().steward.node;
  Process& process = story.map(lossy);
  EXPECT_TRUE(story.store(process, 1));
  if (loses_datagrams) story.fabric().conditions.lossy_hosts[lossy] = 60;
  story.fabric().tap = [&](NodeId /*from*/, NodeId to, const Batch& batch) {
    if (to != lossy) return true;
    constexpr Duration period = 1100ms;
    Machine& receiver = story.host(to);
    receiver.later(period - (story.now() - Time{}) % period,
                   [&receiver, batch] { receiver.input().receive(batch); });
    return false;
  };
  return longest_write_beside(story, process);
}

TEST(PacketLoss, HostThatHearsOnlyNowAndThenDoesNotHoldUpHealthyOnes) {
  EXPECT_LE(longest_write_beside_bursts(true) / 1ms, Story::bound / 1ms);
}

TEST(PacketLoss, NorDoesItIfItsDatagramsPass) {
  KNOWN_ISSUE("bursty-host-stalls-others", longest_write_beside_bursts(false) <= Story::bound);
}

TEST(PacketLoss, NobodyStandsAsideForALittleLossOrForLossThatAllHave) {
  for (const std::size_t hosts : {1, 7}) {
    Story story{7};
    for (std::size_t node = 0; node < hosts; ++node)
      story.fabric().conditions.lossy_hosts[static_cast<NodeId>(node)] = hosts == 1 ? 15 : 25;
    std::size_t aside = 0;
    story.fabric().tap = [&](NodeId, NodeId, const Batch& batch) {
      aside += batch.stands_aside ? 1 : 0;
      return true;
    };
    story.wait(5s);
    if (hosts > 1) aside = 0;
    for (std::uint64_t round = 0; round < 70; ++round) {
      EXPECT_TRUE(story.write(static_cast<NodeId>(round % 7), round, 60s));
      story.wait(500ms);
    }
    EXPECT_EQ(aside, 0U) << hosts;
  }
}

}  // namespace
}  // namespace fdsm::sim
