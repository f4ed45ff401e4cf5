// Keepers that come and go.
#include "../support/known_issue.h"
#include "story.h"

namespace fdsm::sim {
namespace {

// Two disks are destroyed at the moment when the retired keeper's successor takes its seat.
TEST(Keepers, RetiringOneNeverLeavesAPageWithFewerThanThreeCopies) {
  for (std::size_t retired = 0; retired < keeper_count; ++retired) {
    for (std::size_t first = 0; first < keeper_count; ++first) {
      for (std::size_t second = 0; second < first; ++second) {
        if (first == retired || second == retired) continue;
        SCOPED_TRACE(fmt::format("retired {}, destroyed {} and {}", retired, first, second));
        Story story{9};
        const std::vector<NodeId> keepers = story.keepers();
        const NodeId client = story.bystanders()[0];
        ASSERT_TRUE(story.write(client, 7));
        story.cluster().retire(keepers[retired]);
        ASSERT_TRUE(story.wait_until([&] { return story.keepers() != keepers; }, 10s));
        story.destroy(keepers[first]);
        story.destroy(keepers[second]);
        story.host(keepers[first]).start();
        story.host(keepers[second]).start();
        EXPECT_EQ(story.read(client, 30s), 7U);
      }
    }
  }
}

TEST(Keepers, RetiredOneThatHasTheLastCopyStaysUntilThatIsCopied) {
  Story story{9};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId client = story.bystanders()[1];
  story.write_only_to({keepers[0], keepers[1], keepers[2]}, 7);
  // The two come back empty, and count again before anything has been copied to them.
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Mend>(batch); });
  ASSERT_EQ(story.read(client), 7U);
  for (const NodeId keeper : {keepers[0], keepers[1]}) {
    story.destroy(keeper);
    story.host(keeper).start();
  }
  story.wait(3s);
  story.host(keepers[2]).crash();
  story.cluster().retire(keepers[2]);
  story.host(keepers[2]).start();
  story.wait(5s);
  story.lose_nothing();
  EXPECT_TRUE(story.becomes_whole(client));
  story.destroy(keepers[2]);
  EXPECT_EQ(story.read(client, 10s), 7U);
}

TEST(Keepers, OneWithASlowDiskIsAvoidedByWritersThatHaveNotMetItYet) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_EQ(story.read(hosts[1]), 0U);
  story.host(story.keepers()[0]).disk().latency = 5s;
  ASSERT_TRUE(story.write(hosts[0], 1));
  story.wait(1s);
  Process& writer = story.map(hosts[1]);
  ASSERT_TRUE(story.store(writer, 2));
  ASSERT_EQ(story.outcome(writer.call(call::Sync{})), Outcome::ok);
  EXPECT_EQ(story.host(hosts[1]).engine().counters().saves_hedged, 0U);
}

TEST(Keepers, OneWhoseDiskWasFullComesBackByItselfWithWhatItMissed) {
  for (const Duration full_for : {1s, 20s}) {
    Story story{5};
    const std::vector<NodeId> keepers = story.keepers();
    story.host(keepers[0]).disk().fill();
    ASSERT_TRUE(story.write(keepers[0], 7));
    story.wait(full_for);
    ASSERT_TRUE(story.write(keepers[0], 8));
    story.host(keepers[0]).disk().make_room();
    EXPECT_TRUE(story.becomes_whole(keepers[4]));
    story.destroy(keepers[1]);
    story.destroy(keepers[2]);
    EXPECT_EQ(story.read(keepers[4], 2 * Story::bound), 8U);
    EXPECT_TRUE(story.write(keepers[4], 9, 2 * Story::bound));
  }
}

TEST(Keepers, AWriteWaitsWhileAllTheirDisksAreFullAndEndsOnceThereIsRoom) {
  Story story{6};
  Process& writer = story.map(story.bystanders()[0]);
  ASSERT_TRUE(story.store(writer, 7));
  for (Machine& machine : story.cluster().machines()) machine.disk().fill();
  const auto sync = story.begin(writer.call(call::Sync{}));
  EXPECT_EQ(story.outcome(sync, 30s), std::nullopt);
  for (Machine& machine : story.cluster().machines()) machine.disk().make_room();
  EXPECT_EQ(story.outcome(sync), Outcome::ok);
  EXPECT_TRUE(story.becomes_whole(story.keepers()[0]));
  EXPECT_EQ(story.read(story.keepers()[0]), 7U);
}

TEST(Keepers, ASurveyNamesThemAllWhenAllTheirDisksAreFull) {
  Story story{5};
  for (Machine& machine : story.cluster().machines()) machine.disk().fill();
  ASSERT_FALSE(story.write(NodeId{0}, 7));
  story.wait(10s);
  EXPECT_EQ(story.survey(NodeId{0}).value_or(Health{}).missing.size(), keeper_count);
}

TEST(Keepers, TwoThatAreDeadAreReplacedAlthoughTheSparesHaveSlowDisks) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.write(keepers[4], 7));
  for (const NodeId spare : story.bystanders()) story.host(spare).disk().latency = Story::lease / 4;
  for (const NodeId keeper : std::span{keepers}.first(2)) story.host(keeper).crash();
  EXPECT_TRUE(story.becomes_whole(keepers[4]));
}

TEST(Keepers, ASlowDiskIsSparedEvenIfItIsTheOnlyOneOnItsMachine) {
  for (std::size_t slow = 0; slow < keeper_count; ++slow) {
    SCOPED_TRACE(slow);
    Story story{6, 1, 1, 2};
    const NodeId writer = story.bystanders()[0];
    story.host(story.keepers()[slow]).disk().latency = 5s;
    ASSERT_TRUE(story.write(writer, 1));
    story.wait(1s);
    const Counters& counters = story.host(writer).engine().counters();
    const std::uint64_t hedged = counters.saves_hedged;
    for (std::uint64_t value = 2; value < 5; ++value) ASSERT_TRUE(story.write(writer, value));
    EXPECT_EQ(counters.saves_hedged, hedged);
  }
}

TEST(Keepers, OneThatWasReplacedWhileAwayBringsBackTheLastCopy) {
  Story story{9};
  const std::vector<NodeId> keepers = story.keepers();
  story.write_only_to({keepers[0], keepers[1], keepers[2]}, 7);
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Mend>(batch); });
  const NodeId client = story.bystanders()[1];
  ASSERT_EQ(story.read(client), 7U);
  story.fabric().isolate({keepers[2]});
  ASSERT_TRUE(story.wait_until([&] { return story.keepers() != keepers; }, 20s));
  for (const NodeId keeper : {keepers[0], keepers[1]}) {
    story.destroy(keeper);
    story.host(keeper).start();
  }
  story.lose_nothing();
  story.wait(5s);
  // The first client still has the bytes of its own read.
  const NodeId stranger = keepers[4];
  EXPECT_EQ(story.read(stranger, 10s), std::nullopt);
  EXPECT_EQ(story.read(client, 10s).value_or(7), 7U);
  story.fabric().heal();
  EXPECT_EQ(story.read(stranger, 60s), 7U);
  EXPECT_EQ(story.read(client), 7U);
}

// Its replacement is tried once a lease, and fails until the two empty keepers have been refilled.
TEST(Keepers, ACrowdedShardIsRefilledAlthoughARetirementKeepsResettingIt) {
  Story story{40};
  const std::vector<NodeId> keepers = story.keepers();
  story.write_only_to({keepers[0], keepers[1], keepers[2]}, 7);
  const auto crowd_reads_for = [&](Duration time) {
    for (const Time end = story.now() + time; story.now() < end; story.wait(100ms)) {
      for (const NodeId node : story.bystanders()) {
        if (!story.host(node).up()) continue;
        ASSERT_EQ(story.read(node), 7U);
      }
    }
  };
  crowd_reads_for(2s);
  story.host(keepers[0]).disk().latency = 10ms;
  for (const NodeId keeper : {keepers[1], keepers[2]}) {
    story.destroy(keeper);
    story.host(keeper).start();
  }
  story.cluster().retire(keepers[4]);
  crowd_reads_for(15s);
  EXPECT_EQ(std::ranges::count(story.keepers(), keepers[4]), 0);
}

// It has only ever been told of its seat, and that is lost with its disk. The others must go on calling it.
TEST(Keepers, ANewcomerThatIsBackLateAndEmptyAfterAPowerCutIsFound) {
  Story story{6};
  const std::vector<NodeId> founders = story.keepers();
  const NodeId newcomer = story.bystanders()[0];
  ASSERT_TRUE(story.write(founders[0], 7));
  story.cluster().retire(founders[4]);
  ASSERT_TRUE(story.wait_until([&] { return story.keepers() != founders; }, 10s));
  ASSERT_TRUE(story.becomes_whole(founders[0]));
  story.destroy(founders[4]);
  story.destroy(newcomer);
  for (const NodeId keeper : std::span{founders}.first(4)) story.host(keeper).crash();
  for (const NodeId keeper : std::span{founders}.first(4)) story.host(keeper).start();
  story.wait(10s);
  const Generation before = story.view().generation;
  story.host(newcomer).start();
  EXPECT_TRUE(story.wait_until([&] { return story.view().generation > before; }, 10s));
  EXPECT_EQ(story.read(founders[0]), 7U);
}

TEST(Keepers, OneThatSleptThroughAResetIsCountedAgain) {
  Story story{5};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.store(story.map(keepers[4]), 1));
  story.pause(keepers[4]);
  ASSERT_TRUE(story.write(keepers[1], 2));
  story.wait(5s);
  story.host(keepers[4]).resume();
  EXPECT_TRUE(story.becomes_whole(keepers[1]));
}

TEST(Keepers, RetiredOneDoesNotHoldUpTheReplacementOfTwoDeadOnes) {
  Story story{9};
  const std::vector<NodeId> keepers = story.keepers();
  story.destroy(keepers[3]);
  story.destroy(keepers[4]);
  story.wait(2s);
  story.cluster().retire(keepers[0]);
  EXPECT_TRUE(story.becomes_whole(keepers[1]));
}

// No copy gets through, so the keeper must stay out of every quorum, although it has the list of versions.
void expect_no_part_before_the_copies(Story& story, NodeId client, std::size_t seat) {
  const auto counts = [&] {
    return story.cluster().witness().caught_up(ShardId{0}, story.host(story.keepers()[seat]).peer());
  };
  EXPECT_FALSE(counts());
  EXPECT_EQ(story.read(client), 7U);
  const Generation waiting = story.view().generation;
  story.lose_nothing();
  EXPECT_TRUE(story.wait_until(counts, Story::bound));
  EXPECT_EQ(story.view().generation, waiting);

  const std::vector<NodeId> keepers = story.keepers();
  story.destroy(keepers[(seat + 1) % 3]);
  story.destroy(keepers[(seat + 2) % 3]);
  story.destroy(client);
  EXPECT_EQ(story.read(keepers[seat], 2 * Story::bound), 7U);
}

TEST(Keepers, OneThatIsBackEmptyOrNewCountsOnlyOnceEveryVersionHasThreeCopies) {
  for (const bool comes_back : {true, false}) {
    for (const std::size_t seat : {0, 2}) {
      SCOPED_TRACE(fmt::format("seat {}, comes back {}", seat, comes_back));
      Story story{12};
      const std::vector<NodeId> keepers = story.keepers();
      story.write_only_to({keepers[0], keepers[1], keepers[2]}, 7);
      bool emptied = false;
      story.lose([&](NodeId from, NodeId, const Batch& batch) {
        // As the steward, it would fetch its copy without a message that could be lost here.
        return carries<msg::Mend>(batch) || (emptied && from == keepers[seat] && carries<msg::Recall>(batch));
      });
      ASSERT_EQ(story.read(keepers[4]), 7U);
      story.destroy(keepers[seat]);
      emptied = true;
      if (comes_back) story.host(keepers[seat]).start();
      story.wait(15s);
      expect_no_part_before_the_copies(story, story.bystanders().back(), seat);
    }
  }
}

TEST(Keepers, AfterAPowerCutThatCostTwoDisksAnyThreeThatServeHaveEveryPage) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  story.write_only_to({keepers[0], keepers[1], keepers[2]}, 7);
  ASSERT_EQ(story.read(keepers[4]), 7U);
  const Generation before = story.view().generation;
  for (const NodeId keeper : keepers) story.host(keeper).crash();
  for (const NodeId keeper : {keepers[0], keepers[1]}) story.destroy(keeper);
  for (const NodeId keeper : keepers) story.host(keeper).start();
  ASSERT_TRUE(story.wait_until([&] { return story.view().generation > before; }, 5s));
  story.fabric().isolate({keepers[2]});
  EXPECT_EQ(story.read(keepers[4], 2 * Story::bound), 7U);
}

/// Retires the last keeper. Its steward and one more die as the record or the opening is on its way.
template <class Step>
void die_during_a_replacement(Story& story) {
  const std::vector<NodeId> keepers = story.keepers();
  story.write_only_to({keepers[0], keepers[1], keepers[4]}, 7);
  ASSERT_EQ(story.read(keepers[2]), 7U);
  bool reached = false;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    reached = reached || carries<Step>(batch);
    return carries<msg::Open>(batch) ||
           (carries<msg::Accept>(batch) && to != keepers[2] && std::is_same_v<Step, msg::Accept>);
  });
  story.wait(100ms);
  reached = false;
  story.cluster().retire(keepers[4]);
  ASSERT_TRUE(story.wait_until([&] { return reached; }, 10s));
  story.destroy(keepers[0]);
  story.destroy(keepers[1]);
  story.lose_nothing();
}

TEST(Keepers, TwoThatDieDuringAReplacementNeedNoOperator) {
  for (const auto die : {die_during_a_replacement<msg::Accept>, die_during_a_replacement<msg::Open>}) {
    Story story{10};
    const NodeId survivor = story.keepers()[2];
    die(story);
    EXPECT_EQ(story.read(survivor, 2 * Story::bound), 7U);
    EXPECT_TRUE(story.becomes_whole(survivor));
  }
}

// Only the steward has the record. It spreads the view, and then loses its disk as another keeper restarts.
TEST(Keepers, AllFiveStartAShardWhoseNewcomerCannotCompleteAQuorum) {
  Story story{8};
  const std::vector<NodeId> keepers = story.keepers();
  ASSERT_TRUE(story.write(keepers[0], 7));
  bool proposed = false;
  story.lose([&](NodeId, NodeId, const Batch& batch) {
    proposed = proposed || carries<msg::Accept>(batch);
    return carries<msg::Accept>(batch) || (proposed && carries<msg::Seal>(batch));
  });
  story.cluster().retire(keepers[4]);
  ASSERT_TRUE(story.wait_until([&] { return proposed; }, 10s));
  story.wait(10ms);
  story.host(keepers[0]).crash();
  story.host(keepers[0]).start();
  story.wait(3s);
  story.destroy(keepers[0]);
  story.host(keepers[3]).crash();
  story.lose_nothing();
  for (const NodeId node : {keepers[0], keepers[3]}) story.host(node).start();
  EXPECT_EQ(story.read(keepers[1], 10s), 7U);
  EXPECT_TRUE(story.becomes_whole(keepers[1]));
}

// The keeper that was to leave and two others could be serving the old set, beyond a partition.
TEST(Keepers, NewcomerThatNoOpeningReachedCountsOnlyTogetherWithTheOneThatItReplaced) {
  Story story{10};
  const std::vector<NodeId> keepers = story.keepers();
  die_during_a_replacement<msg::Accept>(story);
  story.fabric().isolate({keepers[4]});
  EXPECT_EQ(story.read(keepers[2], 20s), std::nullopt);
  story.fabric().heal();
  EXPECT_EQ(story.read(keepers[2], 2 * Story::bound), 7U);
}

TEST(Keepers, ThreeOfTheNewSetServeWhenTheKeeperThatWasBeingReplacedDiesToo) {
  Story story{10};
  const std::vector<NodeId> keepers = story.keepers();
  die_during_a_replacement<msg::Accept>(story);
  story.host(keepers[4]).crash();
  KNOWN_ISSUE("replacement-cut-short", story.read(keepers[2], 60s).has_value());
}

TEST(Keepers, ThreeOfTheOldSetServeWhenAReplacementOfOneOfThemIsCutShort) {
  Story story{10};
  const std::vector<NodeId> keepers = story.keepers();
  const std::set<NodeId> healthy{keepers[0], keepers[2], keepers[4]};
  ASSERT_TRUE(story.write(keepers[0], 7));
  story.wait(100ms);
  bool proposed = false;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    proposed = proposed || carries<msg::Accept>(batch);
    return carries<msg::Accept>(batch) && !healthy.contains(to);
  });
  story.fabric().isolate({keepers[4]});
  ASSERT_TRUE(story.wait_until([&] { return proposed; }, 2 * story.cluster().settings().replace_after));
  story.fabric().heal_within(healthy);
  story.fabric().isolate(healthy);
  story.lose_nothing();
  KNOWN_ISSUE("replacement-cut-short", story.read(keepers[2], 60s).has_value());
  story.fabric().heal();
  EXPECT_EQ(story.read(keepers[2], 2 * Story::bound), 7U);
}

TEST(Keepers, TwoThatAreDeadAreReplacedAlthoughSparesHaveSlowDisks) {
  for (const unsigned slow : {0b001, 0b010, 0b100, 0b111}) {
    SCOPED_TRACE(slow);
    Story story{8};
    const std::vector<NodeId> keepers = story.keepers();
    ASSERT_TRUE(story.write(keepers[0], 7));
    for (std::size_t spare = 0; spare < 3; ++spare) {
      if ((slow >> spare & 1U) != 0) story.host(story.bystanders()[spare]).disk().latency = 2s;
    }
    story.destroy(keepers[3]);
    story.destroy(keepers[4]);
    EXPECT_TRUE(story.becomes_whole(keepers[0]));
  }
}

TEST(Keepers, ThreeServeWithoutLongBreaksWhileTheOnlySparesSeal) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  for (const NodeId spare : story.bystanders()) story.host(spare).disk().latency = 6s;
  story.destroy(keepers[3]);
  story.destroy(keepers[4]);
  for (std::uint64_t value = 0; value < 400; ++value) {
    ASSERT_TRUE(story.write(keepers[0], value));
    story.wait(100ms);
  }
  EXPECT_TRUE(story.becomes_whole(keepers[0]));
}

// Each survey tells a node without a seat that it may drop what it has of the shard.
TEST(Keepers, ASlowNewcomerIsSeatedAlthoughItKeepsAskingHowTheClusterIs) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId newcomer = story.bystanders()[0];
  ASSERT_TRUE(story.write(keepers[0], 7));
  story.host(newcomer).disk().latency = 2 * Story::lease;
  story.cluster().retire(keepers[4]);
  for (const Time end = story.now() + 20s; story.now() < end && story.keepers() == keepers; story.wait(50ms))
    story.survey(newcomer);
  EXPECT_NE(story.keepers(), keepers);
  EXPECT_EQ(story.read(keepers[0]), 7U);
}

TEST(Keepers, AFormerOneWithTheLastCopyIsFoundAtOnceAmongManyHosts) {
  Story story{120};
  const std::vector<NodeId> keepers = story.keepers();
  story.write_only_to({keepers[2], keepers[3], keepers[4]}, 7);
  story.wait(3 * Story::lease);
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Mend>(batch); });
  story.host(keepers[4]).crash();
  ASSERT_TRUE(story.wait_until([&] { return story.keepers() != keepers; }, 30s));
  story.host(keepers[4]).start();
  for (const NodeId node : {keepers[2], keepers[3]}) {
    story.destroy(node);
    story.cluster().declare_lost(node);
  }
  story.lose_nothing();
  const Generation before = story.view().generation;
  ASSERT_TRUE(story.wait_until([&] { return story.view().generation != before; }, 30s));
  EXPECT_EQ(story.read(keepers[1], Story::bound), 7U);
}

TEST(Keepers, ACopyThatWasRepairedOutlastsAPowerCutThatCostsTheOtherTwo) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story{6, seed};
    const std::vector<NodeId> keepers = story.keepers();
    story.write_only_to({keepers[2], keepers[3], keepers[4]}, 7);
    story.wait(3 * Story::lease);
    Machine& repaired = story.host(keepers[4]);
    repaired.input().disk_spoilt({.versions = repaired.disk().rot(Story::word.page)});
    story.wait(Story::lease);
    for (const NodeId keeper : keepers) story.host(keeper).crash();
    for (const NodeId keeper : {keepers[2], keepers[3]}) story.destroy(keeper);
    for (const NodeId keeper : keepers) story.host(keeper).start();
    EXPECT_EQ(story.read(keepers[0], 10s), 7U) << seed;
  }
}

TEST(Keepers, OneThatHasJustSaidThatItsDiskHasFailedIsNoCopy) {
  Story story{6};
  const NodeId keeper = story.keepers()[2];
  story.host(keeper).input().disk_failed();
  EXPECT_EQ(story.survey(story.bystanders()[0]).value_or(Health{.whole = 1}).whole, 0U);
}

TEST(Keepers, OneWhoseDiskIsInDoubtServesButItsShardIsNotWhole) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  story.host(keepers[2]).disk().doubted = true;
  for (const NodeId asking : {keepers[2], story.bystanders()[0]}) {
    const Health health = story.survey(asking).value_or(Health{});
    EXPECT_EQ(health.serving, 1U);
    EXPECT_EQ(health.whole, 0U);
  }
  story.host(keepers[2]).disk().doubted = false;
  EXPECT_TRUE(story.becomes_whole(keepers[0]));
}

TEST(Keepers, EntriesOfAReaderThatKeepsRestartingDoNotPileUp) {
  Story story{6};
  const NodeId reader = story.bystanders()[0];
  ASSERT_TRUE(story.write(story.keepers()[0], 7));
  std::map<Generation, int> restarts_in;
  for (int restart = 0; restart < 120; ++restart) {
    ASSERT_EQ(story.read(reader), 7U);
    ++restarts_in[story.view().generation];
    story.host(reader).crash();
    story.host(reader).start();
    story.wait(100ms);
  }
  for (const auto& [generation, restarts] : restarts_in) EXPECT_LT(restarts, 48);
  EXPECT_LE(restarts_in.size(), 5U);
}

// One of the two is needed for the quorum, and goes on hearing from it and taking its saves.
TEST(Keepers, WriterThatReachesOnlyTwoCostsOneFailureBesideADeadKeeper) {
  for (const std::size_t first : {0, 1, 2, 3}) {
    SCOPED_TRACE(first);
    Story story{7};
    const std::vector<NodeId> keepers = story.keepers();
    const std::vector<NodeId> hosts = story.bystanders();
    Process& writer = story.map(hosts[0]);
    for (std::uint64_t page = 0; page < story.cluster().layout().shard_pages(); ++page)
      story.finish(story.begin(writer.touch(PageId{page}, Access::write)));
    ASSERT_TRUE(story.store(writer, 7));
    const std::set<NodeId> reached{keepers[first], keepers[first + 1]};
    story.host(keepers[(first + 2) % keeper_count]).crash();
    story.lose([&](NodeId from, NodeId to, const Batch&) {
      return (from == hosts[0] && !reached.contains(to)) || (to == hosts[0] && !reached.contains(from));
    });
    const Time began = story.now();
    EXPECT_TRUE(story.write(hosts[1], 8, 60s));
    EXPECT_LE((story.now() - began) / 1ms, Story::bound / 1ms);
  }
}

// Only the steward stored the new set, but told everyone of it. The leaver has the last copy.
TEST(Keepers, ReplacementThatNoSurvivorRecordedIsUndoneWhenTwoDisksAreLost) {
  for (const std::size_t variant : {0, 1, 2, 3}) {
    SCOPED_TRACE(variant);
    const std::size_t leaver = variant % 2 == 0 ? 1 : 4;
    Story story{8};
    const std::vector<NodeId> keepers = story.keepers();
    story.lose([&](NodeId, NodeId to, const Batch& batch) {
      return carries<msg::Save>(batch) && to != keepers[0] && to != keepers[2] && to != keepers[leaver];
    });
    ASSERT_TRUE(story.write(keepers[0], 7));
    story.wait(500ms);
    story.host(keepers[leaver]).crash();
    std::optional<NodeId> newcomer;
    bool replacing = false;
    story.lose([&](NodeId, NodeId to, const Batch& batch) {
      const bool to_spare = std::ranges::count(keepers, to) == 0;
      // A reset for the leaver's lease alone may come first, and must get through.
      replacing = replacing || (to_spare && carries<msg::Seal>(batch));
      if (to_spare && carries<msg::Accept>(batch)) newcomer = to;
      return (replacing && carries<msg::Accept>(batch)) || carries<msg::Mend>(batch) ||
             (newcomer && carries<msg::Seal>(batch));
    });
    story.wait(2 * Story::lease);  // The copies of a leaver that passes for working would be made first.
    story.cluster().retire(keepers[leaver]);
    ASSERT_TRUE(story.wait_until([&] { return newcomer.has_value(); }, 10s));
    story.wait(10ms);
    story.host(keepers[0]).crash();
    story.host(keepers[0]).start();
    story.wait(3s);
    story.host(newcomer.value_or(NodeId{})).crash();
    story.destroy(keepers[0]);
    story.cluster().declare_lost(keepers[0]);
    if (variant < 2) {
      story.destroy(keepers[2]);
      story.cluster().declare_lost(keepers[2]);
    } else {
      story.host(keepers[2]).crash();
      story.host(keepers[2]).disk().roll_back_to_formatting();
      story.host(keepers[2]).start();
    }
    story.lose_nothing();
    story.host(newcomer.value_or(NodeId{})).start();
    EXPECT_EQ(story.read(keepers[3], 10s), std::nullopt);
    story.host(keepers[leaver]).start();
    EXPECT_EQ(story.read(keepers[3], 10s), 7U);
    EXPECT_TRUE(story.becomes_whole(keepers[3]));
  }
}

TEST(Keepers, NewcomerWhoseDiskWasLostLongAgoIsNoThirdLossWhenItCrashesBeforeItsRecord) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId newcomer = story.bystanders()[0];
  story.destroy(newcomer);
  story.host(newcomer).start();
  ASSERT_TRUE(story.write(keepers[2], 7));
  story.lose(
      [&](NodeId, NodeId to, const Batch& batch) { return to == newcomer && carries<msg::Accept>(batch); });
  story.cluster().retire(keepers[4]);
  ASSERT_TRUE(story.wait_until([&] { return story.keepers() != keepers; }, 10s));
  story.host(newcomer).crash();
  story.destroy(keepers[0]);
  story.destroy(keepers[1]);
  story.lose_nothing();
  for (const NodeId node : {newcomer, keepers[0], keepers[1]}) story.host(node).start();
  EXPECT_EQ(story.read(keepers[2], 2 * Story::bound), 7U);
}

TEST(Keepers, CopiesThatOnlyStandInAQueueAreNotSentAgain) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  story.write_only_to({keepers[0], keepers[1], keepers[2]}, 7);
  ASSERT_EQ(story.read(keepers[0]), 7U);
  story.steady();  // A keeper that seals late would be sent a copy too.
  for (const NodeId keeper : keepers) story.host(keeper).disk().latency = 600ms;
  std::size_t copies = 0;
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    copies += carries<msg::Mend>(batch) ? 1 : 0;
    return from == keepers[2] && carries<msg::Recall>(batch);  // As the steward it would be sent none.
  });
  story.destroy(keepers[2]);
  story.host(keepers[2]).start();
  ASSERT_TRUE(story.becomes_whole(keepers[0]));
  EXPECT_EQ(copies, 1U);
}

}  // namespace
}  // namespace fdsm::sim
