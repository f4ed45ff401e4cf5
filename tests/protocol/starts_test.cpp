// Starts of a whole cluster that are cut short, or that meet disks from other times and from copies.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr NodeId odd_one{4};

void cut_the_power(Story& story) {
  for (Machine& machine : story.cluster().machines()) machine.crash();
}

void start_all(Story& story) {
  for (Machine& machine : story.cluster().machines()) machine.start();
}

/// Returns once a reset has its seals. Its record reaches no keeper.
void seal_and_record_nowhere(Story& story) {
  const Generation before = story.cluster().witness().newest_seal(ShardId{0});
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Sealed>(batch); });
  ASSERT_TRUE(
      story.wait_until([&] { return story.cluster().witness().newest_seal(ShardId{0}) > before; }, 20s));
  story.wait(200ms);
}

/// Of a copy that has been started twice more than a new story's cluster.
FakeDisk::Backup disk_of_a_copy() {
  Story copy{5, 2};
  for (int start = 0; start < 2; ++start) {
    cut_the_power(copy);
    start_all(copy);
    EXPECT_TRUE(copy.write(odd_one, 9, 20s));
  }
  cut_the_power(copy);
  return copy.host(odd_one).disk().back_up();
}

void expect_a_refusal_that_loses_nothing(Story& story) {
  story.lose_nothing();
  EXPECT_EQ(story.read(NodeId{0}, 20s), std::nullopt);
  cut_the_power(story);
  story.host(odd_one).disk().wipe();
  start_all(story);
  EXPECT_EQ(story.read(NodeId{0}, 20s), 7U);
}

TEST(Starts, ThoseThatWereCutShortDoNotPassForACopys) {
  const FakeDisk::Backup foreign = disk_of_a_copy();
  Story story{5};
  ASSERT_TRUE(story.write(NodeId{0}, 7));
  cut_the_power(story);
  for (int start = 0; start < 20; ++start) {
    start_all(story);
    seal_and_record_nowhere(story);
    cut_the_power(story);
  }
  story.host(odd_one).disk().put_back(foreign);
  start_all(story);
  expect_a_refusal_that_loses_nothing(story);
}

TEST(Starts, NorDoTheResetsOfARunningCluster) {
  const FakeDisk::Backup foreign = disk_of_a_copy();
  Story story{5};
  ASSERT_TRUE(story.write(odd_one, 7));
  for (int restart = 0; restart < 8; ++restart) {
    story.host(odd_one).crash();
    story.host(odd_one).start();
    // Each promise of a rival makes the next reset's generation higher.
    story.fabric().isolate({NodeId(restart % 2)});
    seal_and_record_nowhere(story);
    story.fabric().heal();
  }
  story.host(odd_one).crash();
  story.host(odd_one).disk().put_back(foreign);
  story.host(odd_one).start();
  story.wait(2s);
  expect_a_refusal_that_loses_nothing(story);
}

TEST(Starts, ACopyThatHasStartedAsOftenIsToldApartByMoreThanSixteenBits) {
  Story story{5};
  cut_the_power(story);
  start_all(story);
  ASSERT_TRUE(story.write(odd_one, 7, 20s));
  const Peer steward = story.view().steward;
  cut_the_power(story);

  Story copy{5};
  cut_the_power(copy);
  const auto alike = [&](std::uint64_t other) {
    const std::uint64_t own = raw(steward.incarnation);
    return other != own && (scramble(other) & 0xffff) == (scramble(own) & 0xffff);
  };
  while (!alike(raw(copy.cluster().next_incarnation()) + 1 + raw(steward.node))) {
  }
  start_all(copy);
  for (int write = 0; write < 2; ++write) ASSERT_TRUE(copy.write(odd_one, 9, 20s));
  ASSERT_TRUE(alike(raw(copy.view().steward.incarnation)));
  EXPECT_NE(copy.view().generation, story.view().generation);
  cut_the_power(copy);

  story.host(odd_one).disk().put_back(copy.host(odd_one).disk().back_up());
  start_all(story);
  EXPECT_EQ(story.read(NodeId{0}, 20s).value_or(7), 7U);
}

TEST(Starts, OneThatASingleKeeperRecordedIsStillKnownAfterManyMore) {
  Story story{5};
  ASSERT_TRUE(story.write(NodeId{0}, 7));
  cut_the_power(story);
  start_all(story);
  bool proposed = false;
  story.lose([&](NodeId, NodeId, const Batch& batch) {
    proposed = proposed || carries<msg::Accept>(batch);
    return carries<msg::Accept>(batch);
  });
  ASSERT_TRUE(story.wait_until([&] { return proposed; }, 20s));
  story.wait(200ms);
  for (int start = 0; start < 20; ++start) {
    cut_the_power(story);
    start_all(story);
    seal_and_record_nowhere(story);
  }
  story.lose_nothing();
  EXPECT_EQ(story.read(NodeId{0}, 20s), 7U);
}

// These four disks are just what a power cut before the write would have left.
TEST(Starts, FourSoundDisksDoNotServeWithoutTheFifth) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  const std::array backups{story.host(keepers[0]).disk().back_up(), story.host(keepers[1]).disk().back_up()};
  story.write_only_to({keepers[0], keepers[1], keepers[4]}, 7);
  for (const NodeId keeper : keepers) story.host(keeper).crash();
  for (const std::size_t seat : {0, 1}) story.host(keepers[seat]).disk().put_back(backups.at(seat));
  for (const NodeId keeper : std::span{keepers}.first(4)) story.host(keeper).start();
  EXPECT_EQ(story.read(keepers[2], 20s), std::nullopt);
  story.host(keepers[4]).start();
  EXPECT_EQ(story.read(keepers[2], 20s), 7U);
}

}  // namespace
}  // namespace fdsm::sim
