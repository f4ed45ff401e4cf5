// Keepers' losses after which a shard waits, and why going on would be wrong.
#include "../support/known_issue.h"
#include "story.h"

namespace fdsm::sim {
namespace {

TEST(KnownLimits, AfterAPowerCutFourKeepersServe) {
  Story story{5};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.write(keepers[0], 7));
  for (const NodeId keeper : keepers) story.host(keeper).crash();
  for (const NodeId keeper : std::span{keepers}.first(4)) story.host(keeper).start();
  KNOWN_ISSUE("power-cut-waits-for-fifth", story.read(keepers[0], 60s).has_value());
  story.host(keepers[4]).start();
  EXPECT_EQ(story.read(keepers[0], 10s), 7U);
}

// To the four, this is the story above.
TEST(KnownLimits, AfterAPowerCutTheFifthKeeperMayHaveTheOnlyCopyOfTheLastWrite) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.write(keepers[0], 7));
  const std::array backups{story.host(keepers[0]).disk().back_up(), story.host(keepers[1]).disk().back_up()};
  story.write_only_to({keepers[0], keepers[1], keepers[4]}, 8);
  for (const NodeId keeper : keepers) story.host(keeper).crash();
  for (const std::size_t seat : {0, 1}) story.host(keepers[seat]).disk().put_back(backups.at(seat));
  for (const NodeId keeper : std::span{keepers}.first(4)) story.host(keeper).start();
  EXPECT_EQ(story.read(keepers[0], 60s), std::nullopt);
  story.host(keepers[4]).start();
  EXPECT_EQ(story.read(keepers[0], 10s), 8U);
}

TEST(KnownLimits, AfterAPowerCutFiveKeepersServeWithoutThreeOtherHosts) {
  Story story{8};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.write(keepers[0], 7));
  for (Machine& machine : story.cluster().machines()) machine.crash();
  for (const NodeId keeper : keepers) story.host(keeper).start();
  KNOWN_ISSUE("start-waits-for-other-hosts", story.read(keepers[0], 60s).has_value());
  story.host(story.bystanders()[0]).start();
  EXPECT_EQ(story.read(keepers[0], 10s), 7U);
}

// To those that run, this is the story above, however many they are.
TEST(KnownLimits, AfterAPowerCutAnyThreeOtherHostsMayBeTheOnlyOnesThatKnowOfTheirSeats) {
  Story story{20};
  const std::vector<NodeId> first = story.keepers();
  ASSERT_TRUE(story.write(first[0], 7));
  std::map<NodeId, FakeDisk::Backup> backups;
  for (Machine& machine : story.cluster().machines()) backups[machine.id()] = machine.disk().back_up();
  for (const NodeId keeper : std::span{first}.last(3)) {
    story.host(keeper).crash();
    ASSERT_TRUE(story.becomes_whole(first[0]));
  }
  ASSERT_TRUE(story.write(first[0], 8));
  const std::vector<NodeId> keepers = story.keepers();
  for (Machine& machine : story.cluster().machines()) machine.crash();
  for (const NodeId newcomer : std::span{keepers}.last(3)) backups.erase(newcomer);
  for (const auto& [node, backup] : backups) {
    story.host(node).disk().put_back(backup);
    story.host(node).start();
  }
  EXPECT_EQ(story.read(first[0], 30s), std::nullopt);
  for (const NodeId newcomer : std::span{keepers}.last(3)) story.host(newcomer).start();
  EXPECT_EQ(story.read(first[0], 20s), 8U);
}

/// Machines 0 and 1 have four nodes each, and two more have one. Machine 1 dies and is replaced. It may come
/// back and take over from machine 0. All then lose power, and machine 1 stays down.
std::optional<std::uint64_t> read_without_a_large_machine(bool takes_over) {
  std::vector<Host> founders;
  for (const std::uint32_t machine : {0, 0, 0, 0, 1, 1, 1, 1, 2, 3}) founders.push_back({machine, machine});
  Story story{founders, 1, 1};
  const NodeId small{9};
  const auto run_without = [&](std::uint32_t machine) {
    for (Machine& node : story.cluster().machines()) {
      const bool wanted = founders[raw(node.id())].machine != machine;
      if (wanted != node.up()) wanted ? node.start() : node.crash();
    }
  };
  EXPECT_TRUE(story.write(small, 7));
  run_without(1);
  EXPECT_TRUE(story.becomes_whole(small));
  std::map<NodeId, FakeDisk::Backup> backups;
  for (Machine& node : story.cluster().machines()) backups[node.id()] = node.disk().back_up();
  if (takes_over) {
    for (const std::uint32_t away : {4, 0}) {
      run_without(away);
      story.wait(Story::lease);
      EXPECT_TRUE(story.becomes_whole(small));
    }
    EXPECT_TRUE(story.write(small, 8));
  }
  for (Machine& node : story.cluster().machines()) {
    node.crash();
    if (founders[raw(node.id())].machine != 1) node.disk().put_back(backups[node.id()]);
  }
  run_without(1);
  return story.read(small, 30s);
}

TEST(KnownLimits, AfterAPowerCutTheOthersServeWithoutALargeMachineThatWasReplaced) {
  KNOWN_ISSUE("large-machine-blocks-start", read_without_a_large_machine(false) == 7U);
}

// Those that run have the same disks as in the story above.
TEST(KnownLimits, AfterAPowerCutThatMachineMayHaveTakenThreeSeatsSince) {
  EXPECT_EQ(read_without_a_large_machine(true), std::nullopt);
}

/// Seven new machines of three nodes lose power. One that has none of the keepers stays down.
bool new_cluster_starts_without_a_machine(bool written, std::uint64_t seed) {
  Story story{21, seed, 1, 3};
  const std::vector<NodeId> keepers = story.keepers();
  const auto machine_of = [&](NodeId node) { return story.cluster().hosts()[raw(node)].machine; };
  std::set<std::uint32_t> unused{0, 1, 2, 3, 4, 5, 6};
  for (const NodeId keeper : keepers) unused.erase(machine_of(keeper));
  EXPECT_TRUE(!written || story.write(keepers[0], 7));
  story.wait(3s);
  for (Machine& node : story.cluster().machines()) node.crash();
  for (Machine& node : story.cluster().machines()) {
    if (machine_of(node.id()) != *unused.begin()) node.start();
  }
  const bool served = story.read(keepers[0], 30s).has_value();
  for (Machine& node : story.cluster().machines()) {
    if (!node.up()) node.start();
  }
  EXPECT_EQ(story.read(keepers[0], 10s), written ? 7U : 0U);
  return served;
}

TEST(KnownLimits, AShardThatWasNeverWrittenStartsWithoutAMachineToo) {
  // A crash keeps unsynced writes by chance, and all five keepers must lose theirs.
  for (std::uint64_t seed = 1; seed < 300; ++seed)
    ASSERT_TRUE(new_cluster_starts_without_a_machine(false, seed)) << seed;
  EXPECT_TRUE(new_cluster_starts_without_a_machine(true, 1));
}

TEST(KnownLimits, ARetirementEndsAlthoughThreeDisksAreSlow) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.write(keepers[1], 7));
  story.wait(1s);
  for (const NodeId slow : std::span{keepers}.last(3)) story.host(slow).disk().latency = 2 * Story::lease;
  story.cluster().retire(keepers[4]);
  story.wait(30s);
  EXPECT_TRUE(story.becomes_whole(keepers[1]));
  for (const NodeId keeper : keepers) story.host(keeper).disk().latency = 1ms;
  EXPECT_TRUE(story.becomes_whole(keepers[1]));
  EXPECT_EQ(story.read(keepers[1], 10s), 7U);
}

TEST(KnownLimits, DisksThatWereSlowToSealAreAwaitedForTheRecordToo) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.write(keepers[1], 7));
  story.wait(1s);
  story.steady();  // A leaver that seals long before the others would have the replacement called off.
  for (const NodeId slow : std::span{keepers}.last(3)) story.host(slow).disk().latency = 2 * Story::lease;
  int records = 0;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    records += to == keepers[1] && carries<msg::Accept>(batch) ? 1 : 0;
    return false;
  });
  story.cluster().retire(keepers[4]);
  EXPECT_TRUE(story.wait_until([&] { return story.keepers() != keepers; }, 60s));
  story.lose_nothing();
  EXPECT_EQ(records, 1);
}

TEST(KnownLimits, ARetirementEndsAlthoughTwoAreLateWithEveryRecord) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.write(keepers[1], 7));
  story.wait(1s);
  Time sealed_at{};
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    if (to == keepers[2] && carries<msg::Seal>(batch)) sealed_at = story.now();
    return (from == keepers[2] || from == keepers[3]) && carries<msg::Accepted>(batch) &&
           story.now() < sealed_at + Story::lease * 2 / 3;
  });
  story.cluster().retire(keepers[4]);
  EXPECT_TRUE(story.wait_until([&] { return story.keepers() != keepers; }, 30s));
  story.lose_nothing();
  EXPECT_EQ(story.read(keepers[1], 10s), 7U);
}

TEST(KnownLimits, ARetirementEndsAlthoughTwoThatStayAreFarSlowerThanTheLeaver) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.write(keepers[1], 7));
  story.wait(1s);
  for (const NodeId slow : {keepers[2], keepers[3]}) story.host(slow).disk().latency = 2 * Story::lease;
  story.cluster().retire(keepers[4]);
  KNOWN_ISSUE("slow-stayers-hold-retirement",
              story.wait_until([&] { return story.keepers() != keepers; }, 60s));
  EXPECT_TRUE(story.write(keepers[1], 8));
  for (const NodeId keeper : keepers) story.host(keeper).disk().latency = 1ms;
  EXPECT_TRUE(story.becomes_whole(keepers[1]));
}

/// The steward, a keeper and the newcomer are cut off from the other three as that message goes out. Gives
/// one host of the new set's side, and one of the old set's.
template <class Step>
std::pair<NodeId, NodeId> split_a_replacement(Story& story) {
  const std::vector<NodeId> keepers = story.keepers();
  const std::set side{keepers[0], keepers[1], story.bystanders()[0]};
  EXPECT_TRUE(story.write(keepers[0], 7));
  story.wait(100ms);
  story.steady();  // If the steward hears of the retirement last, the first reset replaces nobody.
  story.lose([side, split = false](NodeId from, NodeId to, const Batch& batch) mutable {
    split = split || carries<Step>(batch);
    return split && side.contains(from) != side.contains(to);
  });
  story.cluster().retire(keepers[4]);
  story.wait(8s);
  return {keepers[1], keepers[2]};
}

TEST(KnownLimits, ThreeOfTheNewSetWaitBecauseThreeOfTheOldMayBeServing) {
  Story story{6};
  const auto [in_new, in_old] = split_a_replacement<msg::Accept>(story);
  ASSERT_TRUE(story.write(in_old, 8, 10s));
  EXPECT_EQ(story.read(in_new, 20s), std::nullopt);
  story.lose_nothing();
  EXPECT_EQ(story.read(in_new, 20s), 8U);
}

TEST(KnownLimits, ThreeOfTheOldSetWaitBecauseThreeOfTheNewMayBeServing) {
  Story story{6};
  const auto [in_new, in_old] = split_a_replacement<msg::Open>(story);
  ASSERT_TRUE(story.write(in_new, 8, 10s));
  EXPECT_EQ(story.read(in_old, 20s), std::nullopt);
  story.lose_nothing();
  EXPECT_EQ(story.read(in_old, 20s), 8U);
}

TEST(KnownLimits, NorDoBothSetsServeIfTheLeaverChangesSidesTwice) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId leaver = keepers[4];
  std::set side{keepers[0], keepers[1], story.bystanders()[0]};
  ASSERT_TRUE(story.write(keepers[0], 7));
  story.wait(100ms);
  story.steady();  // If the steward hears of the retirement last, the first reset replaces nobody.
  enum class Act : std::uint8_t { whole, split, leaver_with_new_set, leaver_back } act = Act::whole;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    // Each side's record begins the next act, and does not reach the leaver.
    if (act != Act::leaver_back && carries<msg::Accept>(batch) &&
        side.contains(from) != (act == Act::split)) {
      act = static_cast<Act>(raw(act) + 1);
      act == Act::leaver_with_new_set ? void(side.insert(leaver)) : void(side.erase(leaver));
    }
    return act != Act::whole && side.contains(from) != side.contains(to);
  });
  story.cluster().retire(leaver);
  ASSERT_TRUE(story.wait_until([&] { return act == Act::leaver_back; }, 60s));
  ASSERT_TRUE(story.write(keepers[1], 8, 10s));
  EXPECT_EQ(story.read(keepers[2], 20s), std::nullopt);
  story.lose_nothing();
  EXPECT_EQ(story.read(keepers[2], 20s), 8U);
}

TEST(KnownLimits, ACheckpointDoesWithoutAnUnusedShard) {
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
  KNOWN_ISSUE("checkpoint-waits-for-unused-shard", story.outcome(second, 60s).has_value());
  for (const NodeId keeper : std::span{unused}.first(3)) story.host(keeper).resume();
  EXPECT_EQ(story.outcome(second, 20s), Outcome::ok);
}

// To the checkpoint's node, this is the story above. Only those three could tell it that the shard is in use.
TEST(KnownLimits, ACheckpointHasNoLaterWriteOfKeepersThatWereCutOff) {
  Story story{20, 1, 2};
  const Seats seats = story.cluster().witness().view(ShardId{1}).seats;
  const Address word{PageId{story.cluster().layout().shard_pages()}, 0};
  Process& process = story.attach(story.keepers()[0]);
  Process& writer = story.attach(seats[0].node);
  ASSERT_EQ(story.outcome(process.call(checkpoint(1))), Outcome::ok);
  story.fabric().isolate({seats[0].node, seats[1].node, seats[2].node});
  const Pending<Answer> second = story.begin(process.call(checkpoint(2)));
  const bool came_first = story.outcome(second, 60s).has_value();
  ASSERT_EQ(story.outcome(writer.write(word, 7)), Outcome::ok);
  story.fabric().heal();
  ASSERT_EQ(story.outcome(second, 20s), Outcome::ok);
  ASSERT_EQ(story.outcome(process.call(restore()), 20s), Outcome::ok);
  const std::optional<Answer> read = story.finish(story.begin(process.read(word.page)));
  ASSERT_TRUE(read);
  EXPECT_EQ(word_of(read.value_or(Answer{}).bytes, word.word), came_first ? 0U : 7U);
}

}  // namespace
}  // namespace fdsm::sim
