#include "../support/known_issue.h"
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint64_t ice = 1;
constexpr std::uint64_t slush = 2;
constexpr std::uint64_t water = 3;

TEST(Fencing, OwnerWakingFromPauseCannotOverwriteItsSuccessor) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& former = story.map(hosts[0]);
  ASSERT_TRUE(story.write(hosts[0], ice));
  ASSERT_TRUE(story.store(former, slush));
  story.pause(hosts[0]);
  const Pending<Answer> sync = story.begin(former.call(call::Sync{}));
  ASSERT_TRUE(story.write(hosts[1], water));

  story.host(hosts[0]).resume();
  EXPECT_FALSE(story.store(former, slush));
  EXPECT_NE(story.outcome(sync), Outcome::ok);
  EXPECT_TRUE(former.fenced());
  for (const NodeId host : hosts) EXPECT_EQ(story.read(host), water);
}

TEST(Fencing, ReaderWhoseNodeIsPausedNeverLoadsAnOldValue) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& reader = story.map(hosts[0]);
  ASSERT_TRUE(story.write(hosts[1], ice));
  ASSERT_EQ(story.load(reader), ice);
  story.host(hosts[0]).pause();
  ASSERT_TRUE(story.write(hosts[1], water));
  EXPECT_EQ(story.load(reader), std::nullopt);

  story.host(hosts[0]).resume();
  EXPECT_EQ(story.load(reader), water);
  EXPECT_FALSE(reader.fenced());
}

TEST(Fencing, ReaderWhoseClockStoodStillNeverLoadsAnOldValue) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& reader = story.map(hosts[0]);
  ASSERT_TRUE(story.write(hosts[1], ice));
  ASSERT_EQ(story.load(reader), ice);
  const Time stopped = story.now();
  story.host(hosts[0]).pause();
  ASSERT_TRUE(story.write(hosts[1], water));
  story.host(hosts[0]).lose_time(story.now() - stopped);
  KNOWN_ISSUE("clock-stands-still", story.load(reader) != ice);
  story.host(hosts[0]).crash();
}

/// Freezes the host, with its clock and with all that is sent to it, for as long as `meanwhile` takes.
void freeze(Story& story, NodeId host, const std::function<void()>& meanwhile) {
  const Time stopped = story.now();
  story.lose([=](NodeId, NodeId to, const Batch&) { return to == host; });
  story.pause(host);
  meanwhile();
  story.host(host).lose_time(story.now() - stopped);
  story.lose_nothing();
  story.host(host).resume();
}

TEST(StoppedClock, AHostLearnsOfItOnWakingAndItsProgramsEnd) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& reader = story.map(hosts[0]);
  ASSERT_TRUE(story.write(hosts[1], ice));
  ASSERT_EQ(story.load(reader), ice);
  freeze(story, hosts[0], [&] { ASSERT_TRUE(story.write(hosts[1], water)); });
  EXPECT_TRUE(story.wait_until([&] { return !reader.alive(); }, Story::lease / 4));
  EXPECT_EQ(story.read(hosts[0]), water);
}

TEST(StoppedClock, OneThatLeapsAheadEndsNoOtherHostsPrograms) {
  for (const Duration leap : {Story::lease * 6 / 10, 2 * Story::lease, Duration{1h}}) {
    for (std::uint16_t leaper = 0; leaper < 8; ++leaper) {
      SCOPED_TRACE(fmt::format("host {} by {} ms", leaper, leap / 1ms));
      Story story{8};
      std::vector<Process*> readers;
      for (std::uint16_t host = 0; host < 8; ++host) {
        Process& reader = story.map(NodeId{host});
        ASSERT_EQ(story.load(reader), 0U);
        if (host != leaper) readers.push_back(&reader);
      }
      story.wait(2 * Story::lease + leaper * 37ms);
      story.host(NodeId{leaper}).pause();
      story.host(NodeId{leaper}).lose_time(-leap);
      story.host(NodeId{leaper}).resume();
      story.wait(4 * Story::lease);
      ASSERT_TRUE(story.write(NodeId{leaper}, water));
      for (Process* reader : readers) {
        ASSERT_TRUE(reader->alive());
        EXPECT_EQ(story.load(*reader), water);
      }
    }
  }
}

// The longer two hosts have not talked, the more of a leap could be drift, and the rest looks like a short
// standstill.
TEST(StoppedClock, NorThoseOfAHostThatHearsOfTheLeapMuchLater) {
  for (const Duration silence : {10s, 15s, 20s, 30s, 40s}) {
    SCOPED_TRACE(fmt::format("after {} s", silence / 1s));
    Story story{8};
    const std::vector<NodeId> hosts = story.bystanders();
    Process& writer = story.map(hosts[0]);
    ASSERT_TRUE(story.store(writer, ice));
    ASSERT_EQ(story.read(hosts[1]), ice);
    story.wait(silence);
    story.host(hosts[1]).pause();
    story.host(hosts[1]).lose_time(-Story::lease * 2 / 3);
    story.host(hosts[1]).resume();
    story.wait(Story::lease);
    ASSERT_TRUE(story.store(writer, water));
    EXPECT_EQ(story.read(hosts[1]), water);
    EXPECT_TRUE(writer.alive());
  }
}

TEST(StoppedClock, NorDoesItRestartKeepersThatHaveNeverHadALease) {
  Story story{8};
  Machine& leaper = story.host(story.bystanders()[0]);
  ASSERT_TRUE(story.store(story.map(leaper.id()), ice));
  std::vector<Process*> idlers;
  for (const NodeId keeper : story.keepers()) idlers.push_back(&story.attach(keeper));
  story.wait(Story::lease);
  leaper.pause();
  leaper.lose_time(-1h);
  leaper.resume();
  story.wait(4 * Story::lease);
  for (const Process* idler : idlers) EXPECT_TRUE(idler->alive());
}

TEST(StoppedClock, NorDoesOneThatLeapsALittleAgainAndAgain) {
  Story story{8};
  Process& reader = story.map(story.bystanders()[0]);
  ASSERT_EQ(story.load(reader), 0U);
  Machine& leaper = story.host(story.keepers()[1]);
  for (int count = 0; count < 10; ++count) {
    story.wait(Story::lease + count * 37ms);
    leaper.pause();
    leaper.lose_time(-Story::lease * 2 / 5);
    leaper.resume();
  }
  EXPECT_TRUE(reader.alive());
}

bool readers_outlive_two_quick_leaps(std::uint64_t seed) {
  Story story{8, seed};
  std::vector<Process*> readers;
  for (Machine& machine : story.cluster().machines()) {
    machine.may_misjudge_clock = true;
    EXPECT_EQ(story.load(*readers.emplace_back(&story.map(machine.id()))), 0U);
  }
  Machine& leaper = story.host(story.keepers()[1]);
  story.wait(Story::lease);
  for (int count = 0; count < 2; ++count) {
    leaper.pause();
    leaper.lose_time(-Story::lease * 12 / 25);
    leaper.resume();
    story.wait(Story::lease / 4);
  }
  story.wait(Story::lease);
  return std::ranges::all_of(readers, &Process::alive);
}

// If no lease is renewed between the two, they count as two standstills would.
TEST(StoppedClock, NorDoTwoSmallLeapsInQuickSuccession) {
  bool alive = true;
  for (std::uint64_t seed = 1; alive && seed <= 30; ++seed) alive = readers_outlive_two_quick_leaps(seed);
  KNOWN_ISSUE("quick-small-leaps-add-up", alive);
}

TEST(StoppedClock, KeepersThatWerePausedMeanwhileStillShowIt) {
  Story story{8};
  const NodeId host = story.bystanders()[0];
  Process& program = story.map(host);
  ASSERT_TRUE(story.store(program, ice));
  story.wait(Story::lease);
  freeze(story, host, [&] {
    for (const NodeId keeper : story.keepers()) story.pause(keeper);
    story.wait(3 * Story::lease);
    for (const NodeId keeper : story.keepers()) story.host(keeper).resume();
  });
  EXPECT_NE(story.outcome(program.call(call::Sync{}), 2 * Story::lease), Outcome::ok);
  EXPECT_FALSE(program.alive());
}

TEST(StoppedClock, NothingThatItsProgramsHaveComputedSinceIsSavedOrAcknowledged) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& program = story.map(hosts[0]);
  ASSERT_TRUE(story.store(program, ice));
  ASSERT_EQ(story.outcome(program.call(call::Sync{})), Outcome::ok);
  // The keepers cannot reset the shard meanwhile, and so would still take its saves.
  const Time stopped = story.now();
  story.pause(hosts[0]);
  story.lose([=](NodeId from, NodeId, const Batch&) { return from != hosts[0]; });
  story.wait(Story::lease);
  story.host(hosts[0]).lose_time(story.now() - stopped);
  story.host(hosts[0]).resume();

  // Its saves arrive before it has heard from anybody.
  ASSERT_TRUE(story.store(program, slush));
  const Pending<Answer> sync = story.begin(program.call(call::Sync{}));
  story.wait(10ms);
  story.lose_nothing();
  EXPECT_NE(story.outcome(sync), Outcome::ok);
  EXPECT_FALSE(program.alive());
  EXPECT_EQ(story.read(hosts[1], 10s), ice);
}

/// A host loads a value and is frozen. On waking it writes that value through keepers that are strangers to
/// it, while it is cut off from all its recent peers for so long.
void write_through_strangers(Duration cut, std::uint64_t seed) {
  SCOPED_TRACE(seed);
  // Each machine has two nodes.
  std::vector<Host> founders;
  for (std::uint32_t node = 0; node < 48; ++node)
    founders.push_back({.domain = node / 2, .machine = node / 2});
  Story story{founders, seed, 4};
  const std::vector<NodeId> keepers = story.keepers();
  const Layout& layout = story.cluster().layout();
  const auto keeps = [&](NodeId node, PageId page) {
    const Seats seats = story.cluster().witness().view(layout.shard_of(page)).seats;
    return std::ranges::count(seats, node, &Seat::node) != 0;
  };
  PageId far{};
  while (std::ranges::count_if(keepers, [&](NodeId node) { return keeps(node, far); }) > 1) {
    far = PageId{raw(far) + 1};
    ASSERT_TRUE(layout.in_block(far));
  }
  const std::vector<NodeId> hosts = story.bystanders();
  const auto twin_of = [](NodeId node) { return static_cast<NodeId>(raw(node) ^ 1); };
  const auto found =
      std::ranges::find_if(hosts, [&](NodeId node) { return keeps(twin_of(node), Story::word.page); });
  ASSERT_NE(found, hosts.end());
  const NodeId frozen = *found;
  const NodeId twin = twin_of(frozen);
  const NodeId writer = frozen == hosts.back() ? hosts.front() : hosts.back();
  story.wait(200s);
  // With so few shards, the groups of keepers have no dealings but through a host that asks them all.
  for (int round = 0; round < 2; ++round) ASSERT_TRUE(story.survey(writer));

  std::set<NodeId> recent_peers;
  story.lose([&](NodeId from, NodeId to, const Batch&) {
    if (to == frozen) recent_peers.insert(from);
    return false;
  });
  story.wait(2 * Story::lease);
  Process& program = story.map(frozen);
  ASSERT_TRUE(story.write(writer, ice));
  ASSERT_EQ(story.load(program), ice);
  freeze(story, twin, [&] {
    freeze(story, frozen, [&] {
      story.lose([=](NodeId, NodeId to, const Batch&) { return to == frozen || to == twin; });
      ASSERT_TRUE(story.write(writer, water));
    });
  });
  // Those that could tell are slower than the strangers, and than the keeper that was frozen with it.
  story.lose([&](NodeId from, NodeId to, const Batch&) {
    const auto parts = [&](NodeId one, NodeId other) {
      return (one == frozen && other != twin && recent_peers.contains(other)) ||
             (one == twin && other != frozen);
    };
    return parts(from, to) || parts(to, from);
  });
  const Pending<Answer> write = story.begin(program.write({far, 0}, ice));
  story.wait(cut);
  story.lose_nothing();
  EXPECT_NE(story.outcome(write), Outcome::ok);
  EXPECT_FALSE(program.alive());
  EXPECT_EQ(story.cluster().witness().disks_with({far, 0}, [](std::uint64_t word) { return word == ice; }),
            0U);
}

TEST(StoppedClock, NorIsAWriteThroughKeepersThatItHasNotHeardLately) {
  write_through_strangers(Story::lease / 3, 1);
}

TEST(StoppedClock, NotEvenIfItIsCutOffFromAllItsRecentPeersUntilItsLeasesHaveRunOut) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) write_through_strangers(6 * Story::lease, seed);
}

TEST(StoppedClock, ALeapOfTheClustersClockEndsNobodyWhoHasAWitness) {
  Story story{8};
  Process& reader = story.map(story.bystanders()[0]);
  ASSERT_EQ(story.load(reader), 0U);
  std::optional<Batch> from_afar;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    if (to == reader.machine().id()) from_afar = batch;
    return false;
  });
  story.wait(Story::lease);
  story.lose_nothing();
  Batch leaping = from_afar.value_or(Batch{});
  leaping.cluster_time.elapsed += 10 * Story::lease;
  reader.machine().input().receive(leaping);
  story.wait(4 * Story::lease);
  EXPECT_TRUE(story.store(reader, ice));
}

TEST(StoppedClock, NewKeepersServeAtOnceAndNotOnlyWithTheNextHeartbeat) {
  Story story{32, 1, 4};
  const NodeId host = story.bystanders()[0];
  Process& program = story.attach(host);
  story.wait(10 * Story::lease);
  for (std::uint64_t page = 0; page < story.cluster().layout().block_pages(); page += 16)
    EXPECT_EQ(story.outcome(program.write({PageId{page}, 0}, ice), Story::lease / 40), Outcome::ok) << page;
}

TEST(StoppedClock, ItsRankPassesNoCheckpoint) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  const std::vector<Process*> ranks = story.start_job({hosts[0], hosts[1]}, true);
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 0U);
  const Pending<Answer> waiting = story.begin(ranks[0]->call(checkpoint(1)));
  freeze(story, hosts[1], [&] { story.wait(2 * Story::lease); });
  const Pending<Answer> late = story.begin(ranks[1]->call(checkpoint(1)));
  EXPECT_NE(story.outcome(waiting, 10s), Outcome::ok);
  EXPECT_NE(story.outcome(late), Outcome::ok);
  EXPECT_FALSE(ranks[1]->alive());
}

TEST(StoppedClock, AShortStopEndsNobodyAndNorDoesALongPauseWithTheClockRunning) {
  Story story{8};
  const NodeId host = story.bystanders()[0];
  Process& reader = story.map(host);
  ASSERT_EQ(story.load(reader), 0U);
  freeze(story, host, [&] { story.wait(Story::lease / 3); });
  story.wait(Story::lease);
  story.pause(host);
  story.wait(20 * Story::lease);
  story.host(host).resume();
  EXPECT_EQ(story.load(reader), 0U);
  EXPECT_TRUE(reader.alive());
}

TEST(StoppedClock, AShortStopDoesEndTheProgramsOfAHostThatWasCutOffMeanwhile) {
  for (const Duration cut : {Story::lease, 5 * Story::lease}) {
    Story story{8};
    const NodeId host = story.bystanders()[0];
    Process& reader = story.map(host);
    ASSERT_EQ(story.load(reader), 0U);
    story.wait(Story::lease);
    story.fabric().isolate({host});
    freeze(story, host, [&] { story.wait(Story::lease / 3); });
    story.wait(cut);
    story.fabric().heal();
    EXPECT_TRUE(story.wait_until([&] { return !reader.alive(); }, Story::lease));
  }
}

TEST(StoppedClock, AShortStopThatOutlastsALeaseHasNothingStaleSavedElsewhere) {
  Story story{20, 1, 2};
  const Address copy{PageId{story.cluster().layout().shard_pages()}, 0};
  const NodeId host{19};
  const std::vector<NodeId> keepers = story.keepers();
  Process& program = story.map(host);
  ASSERT_TRUE(story.write(keepers[0], ice));
  ASSERT_EQ(story.load(program), ice);
  ASSERT_EQ(story.outcome(program.write(copy, slush)), Outcome::ok);
  story.wait(Story::lease);
  story.lose([&](NodeId from, NodeId to, const Batch&) {
    return (from == host || to == host) && std::ranges::count(keepers, from == host ? to : from) != 0;
  });
  const Pending<Answer> rewrite = story.begin(story.attach(keepers[0]).write(Story::word, water));
  story.wait(Story::lease * 6 / 10);
  freeze(story, host, [&] { ASSERT_EQ(story.outcome(rewrite, Story::lease / 2), Outcome::ok); });
  ASSERT_EQ(story.load(program), ice);
  EXPECT_NE(story.outcome(program.write(copy, ice)), Outcome::ok);
  EXPECT_FALSE(program.alive());
  const auto stale = [](std::uint64_t word) { return word == ice; };
  KNOWN_ISSUE("clock-stands-still", story.cluster().witness().disks_with(copy, stale) == 0);
}

// They are in the same state either way. Without the standstill the copy is right, and three healthy keepers
// must save it in time.
TEST(StoppedClock, AHostThatIsFrozenAndCutOffWithThreeKeepersIsLikeOneThatIsOnlyCutOff) {
  for (const bool frozen : {false, true}) {
    Story story{20, 1, 2};
    const Seats seats = story.cluster().witness().view(ShardId{1}).seats;
    const std::set island{seats[0].node, seats[1].node, seats[2].node};
    const Address copy{PageId{story.cluster().layout().shard_pages()}, 0};
    Process& program = story.map(seats[0].node);
    ASSERT_TRUE(story.write(story.keepers()[0], ice));
    ASSERT_EQ(story.load(program), ice);
    story.wait(Story::lease);
    story.fabric().isolate(island);
    if (frozen) {
      const Time stopped = story.now();
      for (const NodeId node : island) story.pause(node);
      ASSERT_TRUE(story.write(story.keepers()[0], water));
      for (const NodeId node : island) story.host(node).lose_time(story.now() - stopped);
      for (const NodeId node : island) story.host(node).resume();
    }
    ASSERT_EQ(story.load(program), ice);
    const bool saved = story.outcome(program.write(copy, ice)) == Outcome::ok;
    if (frozen) {
      KNOWN_ISSUE("clock-stands-still", !saved);
    } else {
      EXPECT_TRUE(saved);
    }
    for (const NodeId node : island) story.host(node).crash();
  }
}

TEST(Fencing, EvictedReaderThatIsThenGrantedThePageDoesNotBuildOnItsOldCopy) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& owner = story.map(hosts[0]);
  Process& sleeper = story.map(hosts[1]);
  ASSERT_TRUE(story.store(owner, ice));
  ASSERT_EQ(story.load(sleeper), ice);

  // Its request for the page is delayed until it has been evicted. No reset comes in between.
  std::optional<Batch> request;
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    if (from == hosts[1] && carries<msg::Request>(batch) && !request) request = batch;
    return (from == hosts[1] && request) || carries<msg::Complain>(batch) || carries<msg::Recall>(batch);
  });
  const Address neighbour{Story::word.page, 1};
  story.begin(sleeper.touch(neighbour.page, Access::write));
  ASSERT_TRUE(story.wait_until([&] { return request.has_value(); }, 1s));
  story.host(hosts[1]).pause();
  // A heartbeat is delayed too. After a longer silence, the request would be dropped for its age.
  Batch heartbeat = request.value_or(Batch{});
  heartbeat.numbered.clear();
  heartbeat.casual.clear();
  Machine& receiver = story.host(heartbeat.to.node);
  receiver.later(Story::lease / 2, [&] { receiver.input().receive(heartbeat); });
  ASSERT_TRUE(story.store(owner, water));
  const Pending<Answer> addition = story.begin(story.attach(hosts[1]).fetch_add(neighbour, 1));
  story.host(request->to.node).input().receive(*request);
  story.wait(20ms);
  story.lose_nothing();
  story.host(hosts[1]).resume();
  EXPECT_EQ(story.outcome(addition), Outcome::ok);
  EXPECT_EQ(story.read(hosts[2]), water);
}

// Each seed gives the hosts other drifts, and moves the cut against their timers.
TEST(Fencing, ReaderWithASlowClockStopsBeforeKeepersWithFastOnesEvictIt) {
  for (std::uint64_t seed = 1; seed <= 400; ++seed) {
    Story story{7, seed};
    const std::vector<NodeId> hosts = story.bystanders();
    Process& reader = story.map(hosts[0]);
    Process& writer = story.map(hosts[1]);
    ASSERT_TRUE(story.store(writer, ice));
    ASSERT_EQ(story.load(reader), ice);
    story.wait(seed * 1ms);
    story.fabric().isolate({hosts[0]});
    ASSERT_TRUE(story.store(writer, water));
    ASSERT_EQ(story.load(reader, 1ms), std::nullopt);
  }
}

TEST(Fencing, OwnerWhoseSuccessorSeesItsEndIsNotWaitedFor) {
  constexpr call::Lock lock{{LockSpace::program, 42}};
  for (const bool seen : {true, false}) {
    Story story{7};
    const std::vector<NodeId> hosts = story.bystanders();
    Process& owner = story.map(hosts[0]);
    ASSERT_TRUE(story.store(owner, 1));
    ASSERT_EQ(story.outcome(owner.call(call::Sync{})), Outcome::ok);
    ASSERT_EQ(story.outcome(owner.call(lock)), Outcome::ok);
    story.wait(1s);
    story.host(hosts[0]).refuses_connections = seen;
    story.host(hosts[0]).crash();
    for (const NodeId keeper : story.keepers()) story.fabric().report_loss(keeper, hosts[0]);
    story.host(hosts[0]).start();
    const Pending<Answer> locking = story.begin(story.attach(hosts[1]).call(lock));
    EXPECT_EQ(story.read(hosts[1], 300ms) == 1U, seen);
    EXPECT_EQ(story.outcome(locking, 10ms) == Outcome::holder_died, seen);
  }
}

// They must come before it has hidden the copy by itself, so the cut begins at each part of their period.
TEST(Fencing, HeartbeatsDoNotReviveTheCopyOfAReaderThatWasEvicted) {
  for (Duration phase{}; phase < Story::lease / 5; phase += 10ms) {
    Story story{7};
    const NodeId writer = story.bystanders()[0];
    const NodeId evicted = story.bystanders()[1];
    ASSERT_TRUE(story.write(writer, 1));
    Process& reader = story.map(evicted);
    ASSERT_EQ(story.load(reader), 1U);
    story.wait(phase);
    story.fabric().isolate({evicted});
    ASSERT_TRUE(story.write(writer, 2));
    story.lose([&](NodeId, NodeId to, const Batch& batch) {
      return to == evicted && (carries<msg::Invalidate>(batch) || carries<msg::Registered>(batch) ||
                               carries<msg::Vacate>(batch));
    });
    story.fabric().heal();
    EXPECT_NE(story.load(reader), 1U);
    story.lose_nothing();
    EXPECT_EQ(story.load(reader), 2U);
  }
}

}  // namespace
}  // namespace fdsm::sim
