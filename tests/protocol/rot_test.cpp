// Disks damage single versions, and say so.
#include "checks/copies.h"
#include "story.h"

namespace fdsm::sim {
namespace {

std::vector<NodeId> holders(Story& story) {
  std::vector<NodeId> nodes = story.keepers();
  std::erase_if(nodes,
                [&](NodeId node) { return story.host(node).disk().versions_of(Story::word.page) == 0; });
  return nodes;
}

void rot(Story& story, NodeId node) {
  story.host(node).input().disk_spoilt({.versions = story.host(node).disk().rot(Story::word.page)});
}

TEST(Rot, EachCopyOfAPageInTurnIsMadeAgainAndNoKeeperStops) {
  Story story{6};
  const NodeId writer = story.bystanders()[0];
  ASSERT_TRUE(story.write(writer, 7));
  story.wait(1s);
  const std::vector<NodeId> first = holders(story);
  ASSERT_EQ(first.size(), quorum);
  for (const NodeId node : first) {
    rot(story, node);
    ASSERT_TRUE(story.wait_until([&] { return holders(story).size() == quorum; }, Story::bound));
    ASSERT_TRUE(story.becomes_whole(writer));
  }
  const Generation settled = story.view().generation;
  story.wait(10s);
  EXPECT_EQ(story.view().generation, settled);
  story.destroy(writer);
  EXPECT_EQ(story.read(first[0]), 7U);
}

TEST(Rot, AShardIsNotWholeWhileACopyIsBeingMadeAgain) {
  Story story{6};
  const NodeId writer = story.bystanders()[0];
  ASSERT_TRUE(story.write(writer, 7));
  story.wait(1s);
  const NodeId holder = holders(story).back();
  story.host(holder).disk().latency = 500ms;
  rot(story, holder);
  ASSERT_TRUE(story.becomes_whole(writer));
  require_three_copies(story.cluster());
}

TEST(Rot, PageWhoseCopiesAllRotAtOnceWaitsAndNeverReadsAsOlder) {
  Story story{6};
  const NodeId writer = story.bystanders()[0];
  ASSERT_TRUE(story.write(writer, 7));
  story.wait(1s);
  for (const NodeId node : holders(story)) rot(story, node);
  story.destroy(writer);
  const NodeId reader = story.keepers()[0];
  EXPECT_EQ(story.read(reader, 10s), std::nullopt);
  EXPECT_EQ(story.outcome(story.attach(reader).write({PageId{4}, 0}, 1)), Outcome::ok);
}

TEST(Rot, PageWhoseCopiesAllReadWrongIsNamedAndComesBackWithAnyOfThem) {
  for (const bool restarts : {false, true}) {
    Story story{6};
    const NodeId writer = story.bystanders()[0];
    ASSERT_TRUE(story.write(writer, 7));
    story.wait(1s);
    const std::vector<NodeId> first = holders(story);
    for (const NodeId node : first) rot(story, node);
    story.destroy(writer);
    story.wait(5s);
    for (const NodeId node : restarts ? story.keepers() : std::vector<NodeId>{}) {
      story.host(node).crash();
      story.host(node).start();
    }
    const NodeId reader = story.keepers()[0];
    ASSERT_EQ(story.read(reader, 10s), std::nullopt);
    const Generation settled = story.view().generation;
    story.wait(10s);
    EXPECT_EQ(story.view().generation, settled);
    EXPECT_EQ(story.survey(reader).value_or(Health{}).copyless, std::vector{Story::word.page});

    story.host(first[1]).disk().heal();
    EXPECT_EQ(story.read(reader, 5s), 7U);
    EXPECT_TRUE(story.becomes_whole(reader));
    story.wait(2 * Story::lease);
    for (const NodeId node : first) EXPECT_EQ(story.host(node).disk().versions_of(Story::word.page), 1U);
  }
}

// After a restart no keeper knows which of its saves were acknowledged.
TEST(Rot, AfterAPowerCutOneDamagedCopyAndOneLostDiskCostNothing) {
  for (const std::size_t damaged : {0, 1}) {
    Story story{6};
    const std::vector<NodeId> keepers = story.keepers();
    ASSERT_TRUE(story.write(keepers[0], 7));
    const std::vector<NodeId> first = holders(story);
    for (const NodeId keeper : keepers) story.host(keeper).crash();
    story.destroy(first[2]);
    std::ignore = story.host(first[damaged]).disk().rot(Story::word.page);
    for (const NodeId keeper : keepers) story.host(keeper).start();
    EXPECT_EQ(story.read(keepers[0], 10s), 7U);
    EXPECT_TRUE(story.becomes_whole(keepers[0]));
  }
}

TEST(Rot, OnlyCopyOfAnUnacknowledgedSaveIsDroppedIfItIsDamaged) {
  Story story{7};
  const NodeId holder = story.keepers()[1];
  const std::vector<NodeId> hosts = story.bystanders();
  Process& owner = story.map(hosts[0]);
  ASSERT_TRUE(story.store(owner, 8));
  story.lose(
      [&](NodeId, NodeId to, const Batch& batch) { return carries<msg::Save>(batch) && to != holder; });
  ASSERT_EQ(story.outcome(owner.call(call::Sync{}), 400ms), std::nullopt);
  ASSERT_EQ(story.host(holder).disk().rot(Story::word.page).size(), 1U);
  story.destroy(hosts[0]);
  EXPECT_EQ(story.read(hosts[1], 2 * Story::bound), 0U);
}

TEST(Rot, ADamagedVersionStaysOnTheDiskUntilARecordListsIt) {
  Story story{6};
  ASSERT_TRUE(story.write(story.bystanders()[0], 7));
  story.wait(1s);
  const NodeId holder = holders(story)[0];
  for (const NodeId node : story.keepers()) {
    if (node != holder) story.host(node).crash();
  }
  const std::size_t held = story.host(holder).disk().live_versions();
  rot(story, holder);
  story.wait(1s);
  EXPECT_EQ(story.host(holder).disk().live_versions(), held);
}

TEST(Rot, DamagedRecordIsReplaced) {
  Story story{6};
  ASSERT_TRUE(story.write(story.bystanders()[0], 7));
  const Generation before = story.view().generation;
  story.host(story.keepers()[2]).input().disk_spoilt({.shards = {ShardId{0}}});
  EXPECT_TRUE(story.wait_until([&] { return story.view().generation > before; }, Story::bound));
}

}  // namespace
}  // namespace fdsm::sim
