// Shards that have left their first keepers, and nodes that do not know.
#include "keeping/directory.h"
#include "story.h"

namespace fdsm::sim {
namespace {

void restart(Story& story, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) story.host(node).crash();
  for (const NodeId node : nodes) story.host(node).start();
}

std::vector<NodeId> running(Story& story) {
  std::vector<NodeId> nodes;
  for (const Machine& machine : story.cluster().machines()) {
    if (machine.up()) nodes.push_back(machine.id());
  }
  return nodes;
}

/// They fail one by one, and each is replaced before the next.
void replace_while_away(Story& story, std::span<const NodeId> keepers, NodeId asking) {
  for (const NodeId keeper : keepers) {
    story.host(keeper).crash();
    ASSERT_TRUE(story.becomes_whole(asking));
  }
}

TEST(Finding, AShardWhoseFirstKeepersWereAllRetiredIsFoundAtOnceAfterAPowerCut) {
  for (const bool back_empty : {false, true}) {
    SCOPED_TRACE(back_empty);
    Story story{60};
    const std::vector<NodeId> first = story.keepers();
    ASSERT_TRUE(story.write(first[0], 7));
    for (const NodeId keeper : first) story.cluster().retire(keeper);
    story.wait(Story::lease);
    ASSERT_TRUE(story.becomes_whole(first[0]));
    for (const NodeId keeper : first) story.destroy(keeper);
    restart(story, running(story));
    for (const NodeId keeper : back_empty ? first : std::vector<NodeId>{}) story.host(keeper).start();
    story.wait(3 * Story::lease);
    const std::vector<NodeId> readers = story.bystanders();
    for (const NodeId reader : std::span{readers}.last(10)) EXPECT_EQ(story.read(reader, 500ms), 7U);
  }
}

TEST(Finding, AShardWhoseFirstKeepersAllCameBackEmptyIsFoundAfterAPowerCut) {
  Story story{20};
  const std::vector<NodeId> first = story.keepers();
  const NodeId client = story.bystanders()[0];
  ASSERT_TRUE(story.write(client, 7));
  replace_while_away(story, first, client);
  for (const NodeId keeper : first) story.host(keeper).disk().wipe();
  restart(story, running(story));
  for (const NodeId keeper : first) story.host(keeper).start();
  EXPECT_EQ(story.read(story.bystanders().back(), 10s), 7U);
}

TEST(Finding, ANodeThatHasRestartedDoesNotCallAShardLostForItsFirstKeepers) {
  Story story{30};
  const std::vector<NodeId> first = story.keepers();
  const NodeId client = story.bystanders()[0];
  replace_while_away(story, first, client);
  for (const NodeId keeper : first) story.cluster().declare_lost(keeper);
  const NodeId stranger = story.bystanders().back();
  const std::vector<NodeId> keepers = story.keepers();

  // While nobody knows where it went, it is not known to be lost either, and those who might know are named.
  for (const NodeId keeper : keepers) story.host(keeper).crash();
  restart(story, running(story));
  const Health unknown = story.survey(stranger).value_or(Health{});
  EXPECT_TRUE(unknown.lost.empty());
  EXPECT_EQ(std::ranges::count(unknown.missing, keepers[0]), 1);

  for (const NodeId keeper : keepers) story.host(keeper).start();
  ASSERT_TRUE(story.becomes_whole(keepers[0]));
  restart(story, {stranger});
  const Health health = story.survey(stranger).value_or(Health{});
  EXPECT_TRUE(health.lost.empty());
  EXPECT_EQ(health.serving, 1U);
}

TEST(Finding, AShardThatHasLostThreeKeepersIsCalledLostAlsoAfterAPowerCut) {
  Story story{30};
  const std::vector<NodeId> keepers = story.keepers();
  for (const NodeId keeper : std::span{keepers}.first(3)) {
    story.destroy(keeper);
    story.cluster().declare_lost(keeper);
  }
  story.wait(Story::lease);
  const NodeId stranger = story.bystanders().back();
  EXPECT_EQ(story.survey(stranger).value_or(Health{}).lost.size(), 1U);
  restart(story, running(story));
  EXPECT_EQ(story.survey(stranger).value_or(Health{}).lost.size(), 1U);
}

// Of the five that were replaced, two never heard of it, two have new disks, and one has an old copy of its
// own.
TEST(Finding, KeepersThatWereReplacedLongAgoWaitForTheirSuccessors) {
  Story story{12};
  const std::vector<NodeId> first = story.keepers();
  ASSERT_TRUE(story.write(first[0], 7));
  story.host(first[1]).crash();
  story.host(first[2]).crash();
  ASSERT_TRUE(story.becomes_whole(first[0]));
  replace_while_away(story, std::span{first}.last(2), first[0]);
  ASSERT_TRUE(story.write(first[0], 8));

  const std::vector<NodeId> others = running(story);
  for (const NodeId node : others) story.host(node).crash();
  story.host(first[0]).disk().roll_back_to_formatting();
  for (const NodeId keeper : {first[3], first[4]}) story.host(keeper).disk().wipe();
  for (const NodeId keeper : first) story.host(keeper).start();
  EXPECT_EQ(story.read(first[1], 20s), std::nullopt);
  EXPECT_EQ(std::ranges::count(story.survey(first[1]).value_or(Health{}).missing, story.keepers()[1]), 1);
  for (const NodeId node : others) {
    if (node != first[0]) story.host(node).start();
  }
  EXPECT_EQ(story.read(first[1], 20s), 8U);
}

TEST(Finding, FormerKeepersWithDisksFromABackupWaitForTheirSuccessorsRetiredOrNot) {
  for (const bool retired : {false, true}) {
    SCOPED_TRACE(retired);
    Story story{10};
    const std::vector<NodeId> first = story.keepers();
    const std::vector<NodeId> others = story.bystanders();
    ASSERT_TRUE(story.write(first[0], 7));
    std::map<NodeId, FakeDisk::Backup> backups;
    for (const NodeId keeper : first) backups[keeper] = story.host(keeper).disk().back_up();
    replace_while_away(story, first, others[0]);
    ASSERT_TRUE(story.write(others[0], 8));

    for (const NodeId node : others) {
      story.host(node).crash();
      if (retired) story.cluster().retire(node);
    }
    for (const NodeId keeper : first) {
      story.host(keeper).disk().put_back(backups[keeper]);
      story.host(keeper).start();
    }
    EXPECT_EQ(story.read(first[1], 20s), std::nullopt);
    for (const NodeId node : others) story.host(node).start();
    EXPECT_EQ(story.read(first[1], 20s), 8U);
  }
}

TEST(Finding, FormerKeepersWithFoldersFromBeforeTheFirstStartAreNoNewCluster) {
  Story story{10};
  const std::vector<NodeId> first = story.keepers();
  const std::vector<NodeId> others = story.bystanders();
  replace_while_away(story, first, others[0]);
  ASSERT_TRUE(story.write(others[0], 8));
  for (const NodeId node : others) story.pause(node);
  for (const NodeId keeper : first) {
    story.host(keeper).disk().roll_back_to_formatting();
    story.host(keeper).start();
  }
  EXPECT_EQ(story.read(first[1], 20s), std::nullopt);
  for (const NodeId node : others) story.host(node).resume();
  EXPECT_EQ(story.read(first[1], 20s), 8U);
}

TEST(Finding, AKeeperThatHasMissedAMoveIsTheNextToBeReplaced) {
  Story story{6};
  const std::vector<NodeId> first = story.keepers();
  for (const std::size_t seat : {3, 4}) story.host(first[seat]).crash();
  story.wait(30s);
  story.cluster().retire(first[1]);
  story.cluster().add_host();
  story.wait(30s);
  for (const std::size_t seat : {3, 4}) EXPECT_NE(story.keepers()[seat], first[seat]);
}

TEST(Finding, OfTwoThatAreDeadTheOneThatHasMissedAMoveGoesFirst) {
  Story story{6};
  const std::vector<NodeId> first = story.keepers();
  for (const std::size_t seat : {3, 4}) story.host(first[seat]).crash();
  story.wait(30s);
  story.host(first[1]).crash();
  story.wait(30s);
  for (int count = 0; count < 2; ++count) story.cluster().add_host();
  EXPECT_TRUE(story.becomes_whole(first[0]));
}

using Backups = std::map<NodeId, FakeDisk::Backup>;

Backups back_up(Story& story) {
  Backups backups;
  for (Machine& machine : story.cluster().machines()) backups[machine.id()] = machine.disk().back_up();
  return backups;
}

/// Returns once the record of its replacement has gone out. From then on the `deaf` get no message.
void retire_unheard(Story& story, NodeId leaver, const std::set<NodeId>& deaf) {
  story.steady();  // If the steward hears of the retirement last, the first reset replaces nobody.
  const auto proposed = std::make_shared<bool>();
  story.lose([=](NodeId, NodeId to, const Batch& batch) {
    *proposed = *proposed || carries<msg::Accept>(batch);
    return *proposed && deaf.contains(to);
  });
  story.cluster().retire(leaver);
  EXPECT_TRUE(story.wait_until([&] { return *proposed; }, 10s));
}

/// All lose power. The `early` start first, and from their backups, but for a third present keeper.
void expect_wait_and_then(std::uint64_t value, Story& story, const std::vector<NodeId>& early,
                          const Backups& backups) {
  for (const NodeId node : running(story)) story.host(node).crash();
  int present = 0;
  for (const NodeId node : early) {
    if (!seat_of(story.view().seats, node) || ++present <= 2)
      story.host(node).disk().put_back(backups.at(node));
    story.host(node).start();
  }
  EXPECT_EQ(story.read(early[0], 20s), std::nullopt);
  for (Machine& machine : story.cluster().machines()) {
    if (!machine.up()) machine.start();
  }
  EXPECT_EQ(story.read(early[0], 20s), value);
}

// Two die during a move, and there is a spare for only one. Just two present keepers go back in time.
TEST(Finding, AKeeperThatHasMissedTwoMovesDoesNotVouchForTheFirstKeepers) {
  Story story{5};
  const std::vector<NodeId> first = story.keepers();
  EXPECT_TRUE(story.write(first[0], 7));
  const Backups backups = back_up(story);
  story.cluster().add_host();
  retire_unheard(story, first[4], {first[2], first[3]});
  for (const std::size_t seat : {2, 3}) story.host(first[seat]).crash();
  story.lose_nothing();
  story.cluster().add_host();
  story.wait(30s);
  EXPECT_TRUE(story.write(first[0], 8));
  expect_wait_and_then(8, story, first, backups);
}

// The newcomer and the leaver finish it with the other two.
TEST(Finding, TwoKeepersThatDiedInTheOnlyMoveDoNotVouchForTheFirstKeepers) {
  Story story{6};
  const std::vector<NodeId> first = story.keepers();
  EXPECT_TRUE(story.write(first[0], 7));
  const Backups backups = back_up(story);
  retire_unheard(story, first[4], {first[2], first[3]});
  for (const std::size_t seat : {2, 3}) story.host(first[seat]).crash();
  story.lose_nothing();
  EXPECT_TRUE(story.write(first[0], 8, 30s));
  expect_wait_and_then(8, story, first, backups);
}

TEST(Finding, AMoveThatWasNeverChosenDoesNotOpenWithoutTheLeaver) {
  Story story{6};
  const std::vector<NodeId> first = story.keepers();
  const NodeId newcomer = story.bystanders()[0];
  EXPECT_TRUE(story.write(first[0], 7));
  const Backups backups = back_up(story);
  retire_unheard(story, first[4], {first.begin() + 1, first.end()});
  story.wait(100ms);
  for (const NodeId node : {first[0], first[3], newcomer}) story.host(node).crash();
  story.lose_nothing();
  EXPECT_TRUE(story.write(first[1], 8, 30s));
  expect_wait_and_then(8, story, {first[1], first[2], first[0], first[3], newcomer}, backups);
}

void crash_with_nothing_synced(Machine& host, const Backups& backups) {
  host.crash();
  host.disk().put_back(backups.at(host.id()));
  host.disk().latency = 1ms;
}

// The other two newcomers are away, and the two that never left have gone back in time.
TEST(Finding, ANewcomerThatHasStoredNothingGetsNoSeat) {
  Story story{8};
  std::vector<NodeId> starting = story.keepers();
  EXPECT_TRUE(story.write(starting[0], 7));
  const Backups backups = back_up(story);
  replace_while_away(story, std::span{starting}.last(2), starting[0]);
  const std::vector<NodeId> spares = story.bystanders();
  const NodeId last = *std::ranges::find_if(spares, [&](NodeId node) { return story.host(node).up(); });
  story.host(last).disk().latency = 600s;
  story.host(starting[2]).crash();
  story.wait(30s);
  EXPECT_TRUE(story.write(starting[0], 8));
  crash_with_nothing_synced(story.host(last), backups);
  starting.push_back(last);
  expect_wait_and_then(8, story, starting, backups);
}

// It answers, so nobody replaces it, but its disk takes nothing.
TEST(Finding, NoSecondSeatMovesPastAKeeperWhoseDiskHasMissedTheFirst) {
  Story story{7};
  const std::vector<NodeId> first = story.keepers();
  EXPECT_TRUE(story.write(first[0], 7));
  const Backups backups = back_up(story);
  story.host(first[2]).disk().latency = 600s;
  for (const std::size_t seat : {3, 4}) story.cluster().retire(first[seat]);
  story.wait(30s);
  EXPECT_TRUE(story.write(first[0], 8));
  crash_with_nothing_synced(story.host(first[2]), backups);
  expect_wait_and_then(8, story, first, backups);
}

TEST(Finding, AMoveThatIsOverHoldsUpNoStartEvenIfAKeeperNeverHeardItsEnd) {
  Story story{7};
  const std::vector<NodeId> first = story.keepers();
  EXPECT_TRUE(story.write(first[0], 7));
  retire_unheard(story, first[4], {first[3]});
  for (const std::size_t seat : {3, 4}) story.host(first[seat]).crash();
  story.wait(100ms);
  story.lose_nothing();
  restart(story, running(story));
  story.host(first[3]).start();
  EXPECT_EQ(story.read(first[0], 10s), 7U);
}

void crash_machine(Story& story, std::uint32_t machine) {
  for (Machine& node : story.cluster().machines()) {
    if (story.cluster().hosts()[raw(node.id())].machine == machine) node.crash();
  }
}

TEST(Finding, DeadMachinesOfThreeNodesEachHoldUpNoStartOnceTheyAreReplaced) {
  for (const auto& [machines, dead] : {std::pair{4U, 1}, {5U, 1}, {7U, 2}, {8U, 2}}) {
    SCOPED_TRACE(machines);
    Story story{std::size_t{3} * machines, 1, 1, 3};
    ASSERT_TRUE(story.write(story.keepers()[0], 7));
    for (int count = 0; count < dead; ++count) {
      crash_machine(story, story.cluster().hosts()[raw(story.keepers()[0])].machine);
      ASSERT_TRUE(story.becomes_whole(running(story)[0]));
    }
    restart(story, running(story));
    EXPECT_EQ(story.read(running(story)[0], 10s), 7U);
  }
}

TEST(Finding, ALargeMachineAmongSmallOnesIsReplacedToo) {
  std::vector<Host> founders;
  for (const std::uint32_t machine : {0, 0, 0, 0, 1, 1, 1, 1, 2, 3}) founders.push_back({machine, machine});
  Story story{founders, 1, 1};
  crash_machine(story, 1);
  EXPECT_TRUE(story.becomes_whole(NodeId{0}));
}

// That version may have given the machine three seats.
TEST(Finding, AStartFromFoldersOfAnEarlierVersionPassesOverNoWholeMachine) {
  for (const bool earlier : {false, true}) {
    Story story{21, 1, 1, 3};
    const std::vector<NodeId> keepers = story.keepers();
    ASSERT_TRUE(story.write(keepers[0], 7));
    std::set<std::uint32_t> unused{0, 1, 2, 3, 4, 5, 6};
    for (const NodeId keeper : keepers) {
      unused.erase(story.cluster().hosts()[raw(keeper)].machine);
      story.host(keeper).crash();
      FakeDisk::Backup folder = story.host(keeper).disk().back_up();
      const auto drop_moves = [&](auto& stored) {
        if constexpr (requires { stored.moves; }) stored.moves = {};
      };
      for (auto& entry : folder.entries) std::visit(drop_moves, entry);
      if (earlier) story.host(keeper).disk().put_back(folder);
    }
    crash_machine(story, *unused.begin());
    for (const NodeId keeper : keepers) story.host(keeper).start();
    EXPECT_EQ(story.read(keepers[0], 10s).has_value(), !earlier);
    for (Machine& machine : story.cluster().machines()) {
      if (!machine.up()) machine.start();
    }
    EXPECT_EQ(story.read(keepers[0], 10s), 7U);
  }
}

TEST(Finding, TheOnlyLargeMachineTakesAThirdSeatIfNeedBe) {
  std::vector<Host> founders;
  for (const std::uint32_t machine : {0, 0, 0, 0, 1, 2, 3, 4, 5}) founders.push_back({machine, machine});
  Story story{founders, 1, 1};
  for (const std::uint32_t machine : {1, 2, 3}) {
    crash_machine(story, machine);
    EXPECT_TRUE(story.becomes_whole(NodeId{0}));
  }
}

TEST(Finding, ASurveyTellsKeepersThatAreOnlyBusyFromOneThatHasStopped) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  story.host(keepers[2]).pause();
  for (const NodeId keeper : std::span{keepers}.last(2)) story.host(keeper).starve();
  for (int count = 0; count < 10; ++count) {
    const Health health = story.survey(keepers[0]).value_or(Health{});
    EXPECT_EQ(health.missing, std::vector{keepers[2]});
    EXPECT_EQ(health.busy, (std::vector{keepers[3], keepers[4]}));
    EXPECT_FALSE(is_healthy(health));
  }
}

// A start that passes over whole machines is safe only because of this.
TEST(Finding, TwoMachinesOfSevenNeverHoldThreeSeats) {
  Story story{21, 1, 1, 3};
  const auto machine_of = [&](NodeId node) { return story.cluster().hosts()[raw(node)].machine; };
  for (std::uint64_t count = 0; count < 4; ++count) {
    crash_machine(story, machine_of(story.keepers()[count]));
    story.wait(2 * story.cluster().settings().replace_after);
    EXPECT_TRUE(story.write(running(story)[0], count));
    std::set<std::uint32_t> used;
    for (const NodeId keeper : story.keepers()) used.insert(machine_of(keeper));
    EXPECT_EQ(used.size(), keeper_count);
  }
}

TEST(Finding, AShardOnRetiredHostsThatAreSwitchedOffIsNotCalledLost) {
  Story story{8};
  const std::vector<NodeId> first = story.keepers();
  for (const NodeId keeper : std::span{first}.first(3)) {
    story.destroy(keeper);
    story.cluster().declare_lost(keeper);
    ASSERT_TRUE(story.becomes_whole(first[4]));
  }
  ASSERT_TRUE(story.write(first[4], 7));
  const std::vector<NodeId> keepers = story.keepers();
  for (const NodeId keeper : keepers) story.host(keeper).crash();
  for (const NodeId keeper : keepers) {
    story.cluster().add_host();
    story.cluster().retire(keeper);
  }
  story.wait(3 * Story::lease);
  const NodeId stranger = running(story).back();
  const Health health = story.survey(stranger).value_or(Health{});
  EXPECT_TRUE(health.lost.empty());
  EXPECT_EQ(std::ranges::count(health.missing, keepers[0]), 1);
  for (const NodeId keeper : keepers) story.host(keeper).start();
  EXPECT_EQ(story.read(stranger, 20s), 7U);
}

TEST(Finding, HostsThatHaveHandedOverHoldUpNoStartEvenWithOneBlankDiskAndTwoHostsAway) {
  Story story{11};
  const std::vector<NodeId> first = story.keepers();
  ASSERT_TRUE(story.write(first[4], 7));
  for (const NodeId keeper : std::span{first}.first(4)) story.cluster().retire(keeper);
  story.wait(Story::lease);
  ASSERT_TRUE(story.becomes_whole(first[4]));
  for (const NodeId node : story.bystanders()) story.destroy(node);
  story.wait(Story::lease);
  const std::vector<NodeId> keepers = story.keepers();
  story.destroy(keepers[0]);
  restart(story, running(story));
  story.host(keepers[0]).start();
  EXPECT_EQ(story.read(keepers[0], 10s), 7U);
}

TEST(Finding, NorDoTheyWhileOthersAreRetiring) {
  Story story{14};
  const std::vector<NodeId> first = story.keepers();
  ASSERT_TRUE(story.write(first[4], 7));
  for (const NodeId keeper : std::span{first}.first(3)) story.cluster().retire(keeper);
  story.wait(Story::lease);
  ASSERT_TRUE(story.becomes_whole(first[4]));
  story.wait(Story::lease);
  for (const NodeId keeper : std::span{first}.first(3)) story.destroy(keeper);
  const std::vector<NodeId> keepers = story.keepers();
  const std::vector<NodeId> up = running(story);
  for (const NodeId node : up) story.host(node).crash();
  for (const NodeId keeper : std::span{keepers}.first(3)) story.cluster().retire(keeper);
  for (const NodeId node : up) story.host(node).start();
  EXPECT_EQ(story.read(keepers[4], 10s), 7U);
}

// Three of the shard's disks are lost, and the other two have missed the last write.
TEST(Finding, ABlankDiskThatWasOfferedASeatDoesNotPassForTheOneThatHadAnEarlierSeat) {
  Story story{6};
  const std::vector<NodeId> first = story.keepers();
  const NodeId successor = story.bystanders()[0];
  ASSERT_TRUE(story.write(first[0], 7));
  const std::array backups{story.host(first[0]).disk().back_up(), story.host(first[1]).disk().back_up()};
  story.destroy(first[4]);
  ASSERT_TRUE(story.becomes_whole(first[0]));
  ASSERT_TRUE(story.write(first[0], 8));

  bool sealed = false;
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    sealed = sealed || (from == first[4] && carries<msg::Sealed>(batch));
    return sealed;
  });
  story.host(successor).crash();
  // Or it would store its farewell before the offer came.
  story.wait(story.cluster().settings().replace_after);
  story.host(first[4]).start();
  ASSERT_TRUE(story.wait_until([&] { return sealed; }, 60s));
  for (const NodeId keeper : first) story.host(keeper).crash();
  story.lose_nothing();
  for (const std::size_t seat : {0, 1}) story.host(first[seat]).disk().put_back(backups.at(seat));
  for (const std::size_t seat : {2, 3}) story.host(first[seat]).disk().wipe();
  for (const NodeId keeper : first) story.host(keeper).start();
  Process& reader = story.attach(first[0]);
  reader.checks_refusals = true;
  const Pending<Answer> read = story.begin(reader.read(Story::word.page));
  EXPECT_EQ(story.outcome(read, 20s), std::nullopt);
  story.cluster().declare_lost(successor);
  EXPECT_EQ(story.outcome(read, 20s), Outcome::unavailable);
}

TEST(Finding, AKeeperThatWasReplacedWhileAwayStoresThatAndDropsItsPages) {
  Story story{9};
  const std::vector<NodeId> first = story.keepers();
  story.write_only_to({first[0], first[1], first[2]}, 7);
  story.host(first[1]).crash();
  ASSERT_TRUE(story.becomes_whole(first[0]));
  // Only the reset that replaces a keeper tells it so.
  restart(story, {first[3]});
  ASSERT_TRUE(story.becomes_whole(first[0]));
  story.cluster().retire(first[1]);  // Or it would get its seat back.
  story.host(first[1]).start();
  story.wait(10s);
  story.host(first[1]).crash();
  const Recovered disk = story.host(first[1]).disk().recover();
  ASSERT_EQ(disk.shards.size(), 1U);
  EXPECT_EQ(disk.shards[0].record.view.seats, story.view().seats);
  EXPECT_TRUE(disk.shards[0].record.versions.empty());
}

TEST(Finding, ASurveyLooksForAnotherWayToAKeeperThatItsNodeHasNoOtherUseFor) {
  Story story{9};
  story.wait(Story::lease);
  const NodeId asking = story.bystanders().back();
  const NodeId keeper = story.keepers().back();
  ASSERT_NE(keeper, story.view().steward.node);
  story.fabric().cut(asking, keeper);
  // The first may end before the way is found.
  ASSERT_TRUE(story.survey(asking));
  EXPECT_EQ(story.survey(asking).value().missing, std::vector<NodeId>{});
}

TEST(Finding, ANodeThatHostsListDifferentlyIsRefusedUntilTheyAgree) {
  Story story{5};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId disputed = keepers[3];
  std::vector<Host> other = story.cluster().hosts();
  other[raw(disputed)].name = 1;
  story.host(keepers[1]).input().set_hosts(other);
  story.wait(4 * Story::lease);
  EXPECT_TRUE(story.write(keepers[1], 7, 2 * Story::bound));
  EXPECT_EQ(story.read(keepers[0]), 7U);
  EXPECT_EQ(story.read(disputed, 20s), std::nullopt);
  EXPECT_EQ(story.survey(keepers[0]).value_or(Health{}).missing, std::vector{disputed});

  story.host(keepers[1]).input().set_hosts(story.cluster().hosts());
  EXPECT_TRUE(story.becomes_whole(keepers[0]));
  EXPECT_EQ(story.read(disputed), 7U);
}

TEST(Finding, AnAddressThatChangesEverywhereWithinASecondCostsNoReset) {
  Story story{5};
  std::vector<Host> other = story.cluster().hosts();
  other[3].name = 1;
  const Generation before = story.view().generation;
  for (const NodeId node : story.keepers()) {
    story.host(node).input().set_hosts(other);
    story.wait(250ms);
  }
  story.wait(20s);
  EXPECT_EQ(story.view().generation, before);
}

TEST(Finding, ASurveySaysThatHostListsOfOneLengthDiffer) {
  Story story{5};
  std::vector<Host> mine = story.cluster().hosts();
  mine[3].name = 1;
  const NodeId asking = story.keepers()[1];
  EXPECT_FALSE(story.survey(asking).value_or(Health{.lists_differ = true}).lists_differ);
  story.host(asking).input().set_hosts(mine);
  EXPECT_TRUE(story.survey(asking).value_or(Health{}).lists_differ);
}

}  // namespace
}  // namespace fdsm::sim
