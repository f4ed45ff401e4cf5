// Control traffic that must not grow with the cluster.
#include "../support/known_issue.h"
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

  explicit LargeCluster(bool pulse = true)
      : story{Settings{.block_pages = std::uint64_t{16} * shards,
                       .founders = hosts,
                       .direct_peers = 14,
                       .tuning = {.pulse = pulse}}} {}

  void expect_rounds_to_end_with_a_burst() {
    for (const Machine& machine : story.cluster().machines())
      story.begin(story.attach(machine.id()).call(call::Spread{}));
    story.wait(4 * Story::lease);
    const std::uint64_t enclosed = story.cluster().total(&Counters::heartbeats_enclosed);
    ASSERT_GT(enclosed, 0U);
    story.wait(Story::lease);
    EXPECT_EQ(story.cluster().total(&Counters::heartbeats_enclosed), enclosed);
  }

  std::uint64_t sent_by_asker() { return story.host(asker).engine().counters().messages_sent; }
  View view(std::uint32_t shard) { return story.cluster().witness().view(ShardId{shard}); }

  Story story;
};

class LargeClusterWithoutPulses : public LargeCluster {
 protected:
  LargeClusterWithoutPulses() : LargeCluster{false} {}
};

TEST_F(LargeCluster, RoundsEndWithTheBurstThatBeganThem) { expect_rounds_to_end_with_a_burst(); }

TEST_F(LargeClusterWithoutPulses, RoundsEndWithTheBurstThatBeganThem) { expect_rounds_to_end_with_a_burst(); }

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

/// As launchers do.
void read_job_record_everywhere(Story& story) {
  const call::Read read{story.cluster().layout().control_page(0)};
  for (const Machine& machine : story.cluster().machines())
    ASSERT_EQ(story.outcome(story.attach(machine.id()).call(read)), Outcome::ok);
  story.wait(Story::lease);
}

TEST(JobRecordsKeepers, SendNoMoreHeartbeatsThanInASmallCluster) {
  Story story{100};
  read_job_record_everywhere(story);
  const Counters& counters = story.host(story.keepers()[1]).engine().counters();
  story.wait(2 * Story::lease);  // No node is in a pulse during its first lease.
  const std::uint64_t before = counters.heartbeats_sent + counters.heartbeats_enclosed;
  story.wait(3s);
  EXPECT_LE((counters.heartbeats_sent + counters.heartbeats_enclosed - before) / 3, 64U);
}

TEST(JobRecordsKeepers, HaveAtMostThreeTimesTheMeanOfARestoresMessages) {
  constexpr std::uint64_t hosts = 100;
  Story story{hosts, 1, hosts};
  read_job_record_everywhere(story);
  const Counters& stewards = story.host(story.view().steward.node).engine().counters();
  const std::uint64_t its_before = stewards.messages_sent;
  const std::uint64_t all_before = story.cluster().total(&Counters::messages_sent);
  ASSERT_EQ(story.outcome(story.attach(NodeId{hosts - 1}).call(call::Restore{{.number = 1}})), Outcome::ok);
  read_job_record_everywhere(story);
  const std::uint64_t mean = (story.cluster().total(&Counters::messages_sent) - all_before) / hosts;
  KNOWN_ISSUE("record-steward-recalls-all", stewards.messages_sent - its_before <= 3 * mean);
}

}  // namespace
}  // namespace fdsm::sim
