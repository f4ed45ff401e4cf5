// Races within a reset that chance seldom arranges.
#include "story.h"

namespace fdsm::sim {
namespace {

TEST(Resets, KeepersBackWithEmptyDisksCannotOutvoteTheOneThatHasThePage) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  story.write_only_to({keepers[0], keepers[1], keepers[2]}, 7);
  story.fabric().isolate({keepers[2]});
  for (const NodeId keeper : {keepers[0], keepers[1]}) {
    story.destroy(keeper);
    story.host(keeper).start();
  }
  EXPECT_EQ(story.read(keepers[3], 20s), std::nullopt);
  story.fabric().heal();
  EXPECT_EQ(story.read(keepers[3], 20s), 7U);
}

TEST(Resets, KeeperThatLosesItsDiskBetweenRecallAndSealHasNoVote) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  story.write_only_to({keepers[2], keepers[3], keepers[4]}, 7);
  story.fabric().isolate({keepers[3], keepers[4]});
  bool sealing = false;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    return to == keepers[2] && (sealing = sealing || carries<msg::Seal>(batch));
  });
  ASSERT_TRUE(story.wait_until([&] { return sealing; }, 5s));
  story.destroy(keepers[2]);
  story.host(keepers[2]).start();
  story.lose_nothing();
  story.wait(3s);
  story.fabric().heal();
  EXPECT_EQ(story.read(keepers[1], 20s), 7U);
}

TEST(Resets, SaveThatArrivesAfterTheSealIsNotAcknowledged) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& owner = story.map(hosts[0]);
  ASSERT_TRUE(story.store(owner, 7));
  story.fabric().isolate({hosts[0]});
  const Pending<Answer> sync = story.begin(owner.call(call::Sync{}));
  bool chosen = false;
  story.lose([&](NodeId, NodeId, const Batch& batch) {
    chosen = chosen || carries<msg::Accept>(batch);
    return carries<msg::Accept>(batch);
  });
  ASSERT_TRUE(story.wait_until([&] { return chosen; }, 5s));
  story.fabric().heal_within({hosts[0], story.keepers()[1], story.keepers()[2], story.keepers()[3]});
  story.wait(2s);
  story.lose_nothing();
  story.fabric().heal();
  EXPECT_EQ(story.read(hosts[1], 10s), 0U);
  EXPECT_NE(story.outcome(sync), Outcome::ok);
}

TEST(Resets, UnacknowledgedSaveThatAResetMissedNeverComesBack) {
  for (const std::uint64_t before : {7, 0}) {
    Story story{7};
    const NodeId absent = story.keepers()[4];
    const std::vector<NodeId> hosts = story.bystanders();
    Process& owner = story.map(hosts[0]);
    if (before != 0) {
      ASSERT_TRUE(story.write(hosts[0], before));
    }
    ASSERT_TRUE(story.store(owner, 8));
    story.lose(
        [&](NodeId, NodeId to, const Batch& batch) { return carries<msg::Save>(batch) && to != absent; });
    ASSERT_EQ(story.outcome(owner.call(call::Sync{}), 400ms), std::nullopt);
    story.destroy(hosts[0]);
    story.lose_nothing();
    story.fabric().isolate({absent});
    ASSERT_EQ(story.read(hosts[1]), before);
    story.wait(4s);
    story.fabric().heal();
    ASSERT_TRUE(story.becomes_whole(hosts[1]));
    EXPECT_EQ(story.read(absent), before);
  }
}

// Each takes the other for dead, and a reset lasts longer than a steward waits to try again.
TEST(Resets, KeepersThatMissedOneEraseNothingForASaveThatItsWriterHasGivenUp) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  const std::set apart{keepers[3], keepers[4]};
  const NodeId writer = story.bystanders()[1];
  Process& program = story.map(writer);
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    return carries<msg::Save>(batch) && (to == keepers[0] || to == keepers[1]);
  });
  ASSERT_TRUE(story.write(writer, 8));
  story.wait(Story::lease / 2);

  bool writer_is_apart = true;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    // They get its heartbeats, and so no word of the reset.
    if (!writer_is_apart && apart.contains(to) && !(batch.numbered.empty() && batch.casual.empty()))
      return true;
    if (from == writer || to == writer) return writer_is_apart && !apart.contains(from == writer ? to : from);
    return apart.contains(from) != apart.contains(to);
  });
  const Generation before = story.view().generation;
  story.begin(program.write(Story::word, 9));
  ASSERT_EQ(story.read(keepers[0], 5s), 8U);
  ASSERT_GT(story.view().generation, before);
  writer_is_apart = false;
  const auto versions = [&] { return story.host(keepers[3]).disk().versions_of(Story::word.page); };
  ASSERT_EQ(versions(), 2U);
  EXPECT_FALSE(story.wait_until([&] { return versions() < 2; }, 1s));
}

TEST(Resets, TwoStewardsThatCannotHearEachOtherDoNotOutbidEachOtherForEver) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story{7, seed};
    const std::vector<NodeId> keepers = story.keepers();
    const std::vector<NodeId> hosts = story.bystanders();
    ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
    for (const NodeId keeper : keepers) story.host(keeper).disk().latency = 100ms;
    const std::set rivals{keepers[0], keepers[1]};
    story.lose([&](NodeId from, NodeId to, const Batch&) { return std::set{from, to} == rivals; });
    story.destroy(hosts[0]);
    EXPECT_TRUE(story.write(hosts[1], 2, 2 * Story::bound)) << "seed " << seed;
  }
}

TEST(Resets, OvertakenStewardCannotServeWritesThatItsRivalWouldErase) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId client = story.bystanders()[1];
  story.write_only_to({keepers[2], keepers[3], keepers[4]}, 7);

  // The first two keepers each get as far as sending a record, and are then cut off.
  std::map<NodeId, std::vector<Batch>> records;
  std::set<NodeId> stalled;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    if (carries<msg::Accept>(batch) && records.size() < 2 && !records.contains(from)) stalled.insert(from);
    if (carries<msg::Accept>(batch) && stalled.contains(from)) records[from].push_back(batch);
    return stalled.contains(from) || stalled.contains(to);
  });
  const auto release = [&](NodeId steward) {
    stalled.erase(steward);
    for (const Batch& batch : std::vector(records[steward]))
      story.fabric().send(steward, batch.to.node, batch);
  };
  ASSERT_TRUE(story.wait_until([&] { return records.size() == 2; }, 10s));
  ASSERT_EQ(stalled, (std::set{keepers[0], keepers[1]}));
  release(keepers[0]);
  ASSERT_TRUE(story.write(client, 8, 10s));
  story.destroy(client);
  release(keepers[1]);
  EXPECT_EQ(story.read(keepers[2], 10s), 8U);
}

TEST(Resets, TwoStewardsThatCannotHearEachOtherNeverBothOwnAPage) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Story story{7, seed};
    const std::vector<NodeId> keepers = story.keepers();
    story.write_only_to({keepers[2], keepers[3], keepers[4]}, 7);
    story.lose([&](NodeId from, NodeId to, const Batch&) {
      return std::set{from, to} == std::set{keepers[0], keepers[1]};
    });
    story.wait(2s);
    story.lose_nothing();
    ASSERT_TRUE(story.store(story.map(keepers[0]), 8, 10s));
    ASSERT_EQ(story.load(story.map(keepers[1]), 10s), 8U);
  }
}

TEST(Resets, ReaderThatThreeKeepersStillRenewIsNotEvicted) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& writer = story.map(hosts[0]);
  Process& reader = story.map(hosts[1]);
  ASSERT_TRUE(story.store(writer, 1));
  ASSERT_EQ(story.load(reader), 1U);
  std::set<NodeId> out_of_reach{story.keepers()[3], story.keepers()[4]};
  story.lose([&](NodeId from, NodeId to, const Batch&) {
    return (from == hosts[1] && out_of_reach.contains(to)) || (to == hosts[1] && out_of_reach.contains(from));
  });
  story.wait(3s);
  out_of_reach.insert(hosts[0]);
  ASSERT_TRUE(story.store(writer, 2));
  EXPECT_EQ(story.load(reader), 2U);
}

TEST(Resets, HolderThatIsSlowToReclaimKeepsItsLock) {
  constexpr call::Lock lock{{LockSpace::program, 42}};
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& holder = story.attach(hosts[0]);
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  const Pending<Answer> waiting = story.begin(story.attach(hosts[1]).call(lock));
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    return from == hosts[0] && carries<msg::LockRequest>(batch);
  });
  const Generation before = story.view().generation;
  story.host(story.keepers()[4]).crash();
  story.host(story.keepers()[4]).start();
  ASSERT_TRUE(story.wait_until([&] { return story.view().generation > before; }, 5s));
  EXPECT_EQ(story.outcome(waiting, 500ms), std::nullopt);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(holder.call(call::Unlock{lock.name})), Outcome::ok);
  EXPECT_EQ(story.outcome(waiting), Outcome::ok);
}

TEST(Resets, RankPastABarrierNeverLoadsBytesFromBeforeItsNeighboursLostStore) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& writer = story.map(hosts[0]);
  Process& neighbour = story.map(hosts[1]);
  writer.join({1, 0, hosts});
  neighbour.join({1, 1, hosts});
  ASSERT_TRUE(story.store(writer, 7));
  story.begin(writer.call(call::Barrier{}));
  ASSERT_EQ(story.outcome(neighbour.call(call::Barrier{})), Outcome::ok);
  story.destroy(hosts[0]);
  EXPECT_EQ(story.load(neighbour, 10s), std::nullopt);
  EXPECT_TRUE(neighbour.fenced());
}

// Its loss would not end the attempt, of which no keeper has heard.
TEST(Resets, NewRankCannotStoreToAPageThatWasHeldForAnOutsider) {
  Story story{7, 1, 1, 1, Settings{}.resident_limit, {.hold = 50ms}};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
  story.fabric().isolate({hosts[0]});
  Process& rank = story.map(hosts[0]);
  rank.join({1, 0, hosts});
  story.wait(1ms);
  EXPECT_FALSE(story.store(rank, 2));
}

// The keeper that is catching up could answer the rank's first request only in the next generation.
TEST(Resets, RankThatHasLeftAShardIsNotMissedThere) {
  for (const bool hears_release : {true, false}) {
    SCOPED_TRACE(hears_release);
    Story story{7};
    const NodeId host = story.bystanders()[0];
    const NodeId keeper = story.keepers()[4];
    story.host(keeper).crash();
    story.host(keeper).start();
    story.wait(500ms);
    const Generation before = story.view().generation;
    Process& rank = story.map(host);
    rank.join({1, 0, {host}});
    ASSERT_TRUE(story.store(rank, 7));
    ASSERT_EQ(story.view().generation, before);
    // The keeper hears either of the rank's leaving, or its answer to a late registration.
    story.lose([&](NodeId from, NodeId to, const Batch& batch) {
      return from == host && to == keeper && carries<msg::Release>(batch) &&
             (story.view().generation > before && story.view().opened) == hears_release;
    });
    ASSERT_TRUE(story.becomes_whole(keeper));

    const Generation whole = story.view().generation;
    story.wait(10s);
    EXPECT_EQ(story.view().generation, whole);
    EXPECT_EQ(story.load(rank), 7U);
    EXPECT_FALSE(rank.fenced());
  }
}

// It takes the page and dies, as fast as it can. Unbarred, it would stop the shard nearly all the time.
TEST(Resets, NodeThatKeepsCausingThemIsBarredForADoublingTime) {
  for (const bool keeper : {false, true}) {
    Story story{7};
    const NodeId flapper = keeper ? story.keepers()[0] : story.bystanders()[0];
    const NodeId client = story.bystanders()[1];
    const auto fail_once = [&](Duration limit) {
      const bool stored = story.store(story.map(flapper), 1, limit);
      story.host(flapper).crash();
      story.host(flapper).start();
      EXPECT_TRUE(story.write(client, 2));
      return stored;
    };
    for (int failure = 0; failure < 4; ++failure) ASSERT_TRUE(fail_once(100ms));
    for (const Duration bar : {1500ms, 3000ms, 6000ms, 12000ms, 24000ms, 24000ms}) {
      SCOPED_TRACE(fmt::format("keeper {}, bar {} s", keeper, seconds(bar)));
      const Duration drift = bar / 200;  // Of the keepers' clocks, either way.
      ASSERT_FALSE(story.store(story.map(flapper), 1, bar - drift - 100ms));
      ASSERT_TRUE(fail_once(2 * drift + 500ms));
    }
    story.wait(35s);
    EXPECT_TRUE(fail_once(100ms));
    EXPECT_TRUE(fail_once(100ms));
  }
}

// It forgets its own failures. The others must count each, whatever their clocks, so many seeds are tried.
TEST(Resets, KeeperThatKeepsCausingThemNeverBecomesTheStewardAgain) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Story story{7, seed};
    const NodeId flapper = story.keepers()[0];
    const NodeId client = story.bystanders()[1];
    for (int failure = 1; failure <= 7; ++failure) {
      ASSERT_TRUE(story.store(story.map(flapper), 1, 30s));
      story.host(flapper).crash();
      story.host(flapper).start();
      ASSERT_TRUE(story.write(client, 2));
      ASSERT_TRUE(failure < 4 || story.view().steward.node != flapper) << "seed " << seed;
    }
  }
}

// It has forgotten that it let the reader's lease run out, and would be the third to renew it.
TEST(Resets, RestartedKeeperDoesNotRenewAnEvictedReader) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  const std::vector<NodeId> hosts = story.bystanders();
  Process& writer = story.map(hosts[0]);
  Process& reader = story.map(hosts[1]);
  ASSERT_TRUE(story.store(writer, 1));
  ASSERT_EQ(story.load(reader), 1U);
  std::set<NodeId> heard{keepers[3], keepers[4]};

  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    return carries<msg::Unreachable>(batch) || (from == hosts[1] && !heard.contains(to)) ||
           (to == hosts[1] && !heard.contains(from));
  });
  ASSERT_TRUE(story.store(writer, 2));
  ASSERT_EQ(story.outcome(writer.call(call::Sync{})), Outcome::ok);
  story.host(keepers[2]).crash();
  story.host(keepers[2]).start();
  heard.insert(keepers[2]);
  story.wait(1s);
  EXPECT_NE(story.load(reader, 100ms), 1U);
}

// The last reset's record and opening are repeated, and reach its next start.
TEST(Resets, KeeperThatIsBackEmptyIsNotAdmittedByTheResetBefore) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  const msg::Open old_opening{ShardId{0}, story.view(), {story.host(keepers[2]).peer().incarnation}};
  story.write_only_to({keepers[2], keepers[3], keepers[4]}, 7);
  story.fabric().isolate({keepers[3], keepers[4]});
  story.destroy(keepers[2]);
  story.host(keepers[2]).start();
  const Batch late{.from = story.host(keepers[0]).peer(),
                   .to = {keepers[2]},
                   .casual = {msg::Accept{ShardId{0}, old_opening.view}, old_opening}};
  story.fabric().send(keepers[0], keepers[2], late);
  EXPECT_EQ(story.read(keepers[1], 10s), std::nullopt);
  story.fabric().heal();
  EXPECT_EQ(story.read(keepers[1], 10s), 7U);
}

TEST(Resets, AfterAllFiveRestartAReaderThatIsCutOffLoadsNothingStale) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& reader = story.map(hosts[0]);
  ASSERT_TRUE(story.write(hosts[1], 1));
  ASSERT_EQ(story.load(reader), 1U);
  story.fabric().isolate({hosts[0]});
  for (const NodeId keeper : story.keepers()) story.host(keeper).crash();
  for (const NodeId keeper : story.keepers()) story.host(keeper).start();
  ASSERT_TRUE(story.write(story.keepers()[1], 2, 2 * Story::bound));
  EXPECT_EQ(story.load(reader), std::nullopt);
}

TEST(Resets, OnlyHolderOfAnUnacknowledgedSaveThatCannotReadItDoesNotStopTheShard) {
  Story story{7};
  const NodeId holder = story.keepers()[1];
  const std::vector<NodeId> hosts = story.bystanders();
  Process& owner = story.map(hosts[0]);
  ASSERT_TRUE(story.store(owner, 8));
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    if (from == holder && carries<msg::Sealed>(batch)) story.host(holder).disk().fail();
    return carries<msg::Save>(batch) && to != holder;
  });
  ASSERT_EQ(story.outcome(owner.call(call::Sync{}), 400ms), std::nullopt);
  story.destroy(hosts[0]);
  EXPECT_EQ(story.read(hosts[1], 2 * Story::bound), 0U);
}

TEST(Resets, KeeperThatIsBackAfterTheRecallStandsInForOneWithASlowDisk) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  story.write_only_to({keepers[0], keepers[1], keepers[2]}, 7);
  story.host(keepers[2]).disk().latency = 60s;
  story.fabric().isolate({keepers[3], keepers[4]});
  story.wait(3s);
  story.fabric().heal_within({keepers[0], keepers[1], keepers[3]});
  EXPECT_EQ(story.read(keepers[1]), 7U);
}

}  // namespace
}  // namespace fdsm::sim
