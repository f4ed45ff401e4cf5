// Networks that are broken in part.
#include <random>

#include "../support/known_issue.h"
#include "story.h"

namespace fdsm::sim {
namespace {

void deafen(Story& story, NodeId node) {
  for (const Machine& other : story.cluster().machines()) story.fabric().cut(other.id(), node);
}

TEST(Cuts, OwnerThatIsHeardButCannotHearLosesItsPageWithinTheBound) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
  deafen(story, hosts[0]);
  EXPECT_TRUE(story.write(hosts[1], 2));
}

// TCP stops sending once it misses acknowledgements, so a deaf node never gets to say that it is deaf.
TEST(Cuts, OwnerThatCannotHearAndSoonFallsSilentLosesItsPageWithinTheBound) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Story story{8, seed};
    const std::vector<NodeId> hosts = story.bystanders();
    ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
    story.wait(seed * 23ms);
    deafen(story, hosts[0]);
    story.lose([&](NodeId from, NodeId, const Batch& batch) { return from == hosts[0] && batch.unanswered; });
    EXPECT_TRUE(story.write(hosts[1], 2)) << "seed " << seed;
  }
}

TEST(Cuts, ReaderThatIsHeardButCannotHearIsEvictedWithinTheBound) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& reader = story.map(hosts[0]);
  ASSERT_EQ(story.load(reader), 0U);
  deafen(story, hosts[0]);
  EXPECT_TRUE(story.write(hosts[1], 2));
  EXPECT_EQ(story.load(reader), std::nullopt);
}

// A host that has found the bridge carries its neighbour's batches. If its own then seemed to arrive through
// that neighbour, the two would pass everything back and forth.
TEST(Cuts, TwoHostsDoNotTakeEachOtherForTheWayToAThird) {
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    Story story{Settings{.block_pages = 16, .founders = 5, .direct_peers = 2}};
    story.wait(seed * 23ms);
    std::vector<Process*> writers;
    for (const std::uint16_t node : {0, 1, 0, 4, 0, 3}) writers.push_back(&story.map(NodeId{node}));
    for (const std::uint16_t node : {1, 3, 4}) story.fabric().cut(NodeId{node}, NodeId{0});
    story.fabric().cut(NodeId{0}, NodeId{4});
    story.fabric().cut(NodeId{3}, NodeId{2});
    for (Process* writer : writers) ASSERT_TRUE(story.store(*writer, 1)) << "seed " << seed;
    story.wait(2 * Story::lease);
    for (std::uint64_t turn = 0; turn < 60; ++turn) {
      ASSERT_TRUE(story.store(*writers[turn % writers.size()], turn, Story::lease / 10)) << "seed " << seed;
      story.wait(50ms);
    }
  }
}

// Each reaches one keeper, and the other keepers through that one. Between the two it would take two relays.
TEST(Cuts, OwnerThatKeepsItsLeaseButCannotBeReachedGivesUpItsPage) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  const std::vector<NodeId> hosts = story.bystanders();
  Process& owner = story.map(hosts[0]);
  ASSERT_TRUE(story.store(owner, 1));
  story.fabric().isolate({hosts[0]});
  story.fabric().isolate({hosts[1]});
  story.fabric().heal_within({hosts[0], keepers[3]});
  story.fabric().heal_within({hosts[1], keepers[0], keepers[1], keepers[2]});
  EXPECT_EQ(story.read(hosts[1], 2 * Story::bound), 1U);
  EXPECT_FALSE(owner.fenced());
}

// The first two keepers reach only each other and the third, and the requester only the last two. Either of
// the first two can run a reset, and it would take two relays to ask it for a page.
TEST(Cuts, TwoStewardsThatCannotBeReachedDoNotTakeTurnsForEver) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId requester = story.bystanders()[0];
  story.fabric().isolate({keepers[0], keepers[1]});
  story.fabric().isolate({requester});
  story.fabric().heal_within({keepers[0], keepers[1], keepers[2]});
  story.fabric().heal_within({requester, keepers[3], keepers[4]});
  EXPECT_TRUE(story.write(requester, 1, 3 * Story::bound));
}

// Of the three possible relays, one works towards the owner and the other two work away from it.
TEST(Cuts, RelaysAreFoundThatDifferInEachDirection) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Story story{5, seed};
    const std::vector<NodeId> hosts = story.keepers();
    const NodeId owner = hosts[1];
    ASSERT_TRUE(story.store(story.map(owner), 1));
    story.wait(seed * 23ms);
    for (const std::size_t other : {0, 2, 4}) story.fabric().cut(hosts[other], owner);
    for (const std::size_t other : {3, 4}) story.fabric().cut(owner, hosts[other]);
    EXPECT_EQ(story.read(hosts[4]), 1U) << "seed " << seed;
  }
}

TEST(Cuts, TheOnlyRelayInACrowdIsFoundWithinTheBound) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Story story{60, seed};
    const std::vector<NodeId> hosts = story.bystanders();
    ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
    const std::vector<NodeId> keepers = story.keepers();
    for (const NodeId host : hosts) story.begin(story.attach(host).read(PageId{0}));
    story.wait(100ms);
    std::set<NodeId> side{keepers[0], keepers[1], hosts[0]};
    side.insert(hosts.begin() + 30, hosts.end());
    story.fabric().isolate(side);
    side.insert(keepers[2]);
    story.fabric().heal_within(side);
    for (const NodeId host : hosts) story.begin(story.attach(host).fetch_add({PageId{0}, 0}, 1));
    EXPECT_TRUE(story.write(hosts[1], 2)) << "seed " << seed;
  }
}

/// The reader, perhaps with one keeper and some others, reaches the rest only through a host in no keeper's
/// row or column: the first such, from that bystander on.
Duration read_over_a_distant_bridge(std::ptrdiff_t bystander, bool with_a_keeper, std::ptrdiff_t others = 0) {
  Story story{144};
  const std::vector<NodeId> keepers = story.keepers();
  const std::vector<NodeId> hosts = story.bystanders();
  const auto in_line = [](NodeId one, NodeId other) {
    return raw(one) / 12 == raw(other) / 12 || raw(one) % 12 == raw(other) % 12;
  };
  const NodeId bridge = *std::find_if(hosts.begin() + bystander, hosts.end(), [&](NodeId node) {
    return std::ranges::none_of(keepers, [&](NodeId keeper) { return in_line(node, keeper); });
  });
  const NodeId reader = hosts.back();
  std::set<NodeId> group(hosts.end() - 1 - others, hosts.end());
  if (with_a_keeper) group.insert(keepers[4]);
  EXPECT_TRUE(story.write(keepers[0], 1));
  story.fabric().isolate(group);
  group.insert(bridge);
  story.fabric().heal_within(group);
  const Time began = story.now();
  EXPECT_EQ(story.read(reader, 120s), 1U);
  return story.now() - began;
}

TEST(Cuts, OnlyRelayOutsideThePeersRowAndColumnIsFoundWithinTheBound) {
  EXPECT_LE(read_over_a_distant_bridge(0, false) / 1ms, Story::bound / 1ms);
}

// It depends on when the search comes to that bridge, so several are tried.
TEST(Cuts, SoItIsByHostsThatStillHearEachOther) {
  for (const int bystander : {60, 70, 80, 50, 40, 100, 110, 20, 10})
    EXPECT_LE(read_over_a_distant_bridge(bystander, true) / 1ms, Story::bound / 1ms) << bystander;
  for (const int others : {3, 30, 70})
    EXPECT_LE(read_over_a_distant_bridge(40, true, others) / 1ms, Story::bound / 1ms) << others;
}

// After the reset, nodes that had not missed the dead one must not each find out in turn that it was their
// courier.
TEST(Cuts, DeadWriterThatWasAlsoACourierCostsOneFailure) {
  constexpr NodeId victim{19};
  Duration longest{};
  for (int phase = 0; phase < 12; ++phase) {
    Story story{Settings{.block_pages = 16, .founders = 49, .direct_peers = 2}};
    ASSERT_TRUE(story.store(story.map(victim), 1));
    story.wait(1s + phase * 25ms);
    story.destroy(victim);
    const Time began = story.now();
    std::vector<Pending<Mapped>> stores;
    // Its row and its column take turns.
    for (const std::uint16_t host : {14, 26, 15, 33, 16, 40, 17, 47}) {
      stores.push_back(story.begin(story.map(NodeId{host}).touch(Story::word.page, Access::write)));
      story.wait(1ms);
    }
    for (const Pending<Mapped>& store : stores) ASSERT_TRUE(story.finish(store, 20s));
    longest = std::max(longest, story.now() - began);
  }
  EXPECT_LE(longest / 1ms, Story::bound / 1ms);
}

Task add_now_and_then(Process& process, std::uint64_t shards) {
  Cluster& cluster = process.machine().cluster();
  for (;;) {
    const PageId page{cluster.world().random.below(shards) * cluster.layout().shard_pages()};
    co_await process.fetch_add({page, 0}, 1);
    co_await process.sleep(100ms);
  }
}

// Most hosts have never had a connection to the bridge, and it carries half of all traffic beside its own.
TEST(Cuts, NobodyStarvesInTwoHalvesThatOneHostJoins) {
  constexpr std::uint16_t hosts = 80;
  for (std::uint16_t seed = 1; seed <= 2; ++seed) {
    Story story{hosts, seed, hosts};
    Duration longest{};
    for (Machine& machine : story.cluster().machines()) {
      Process& process = story.attach(machine.id());
      process.on_wait = [&](Duration waited, bool) { longest = std::max(longest, waited); };
      process.start_thread(add_now_and_then(process, hosts));
    }
    story.wait(1s);
    std::set<NodeId> half;
    for (std::uint16_t node = 0; node < hosts / 2; ++node) half.insert(NodeId{node});
    story.fabric().isolate(half);
    const auto bridge = static_cast<NodeId>(seed * 23);
    for (const Machine& other : story.cluster().machines()) story.fabric().heal_within({bridge, other.id()});
    story.wait(2 * Story::bound);
    story.fabric().heal();
    story.wait(Story::bound);
    EXPECT_LE(longest / 1ms, Story::bound / 1ms) << "seed " << seed;
  }
}

/// Every third store is to a page that all the writers share.
Task store_in_every_shard(Process& process, std::uint64_t writer, std::uint64_t shards) {
  const std::uint64_t shard_pages = process.machine().cluster().layout().shard_pages();
  for (std::uint64_t count = 0;; ++count) {
    const PageId page{count % shards * shard_pages + (count % 3 == 0 ? 0 : writer + 1)};
    co_await process.touch(page, Access::write);
    process.store({page, 0}, writer << 32 | (count + 1));
    co_await process.sleep(20ms);
  }
}

struct Crossing {
  Duration longest_queue{};
  std::uint64_t lapses = 0;
  std::ptrdiff_t writers_fenced = 0;
};

// Every host misses many peers at once, and those of the smaller part all answer each other's scouts.
// After half a lease, by when they have found the bridge, all networks become `then_slower`.
Crossing split_with_one_bridge(std::uint32_t packets_a_second, int then_slower = 1) {
  constexpr std::uint64_t seed = 2;
  constexpr std::uint64_t shards = 8;
  Story story{132, seed, shards};
  Uplinks& uplinks = story.fabric().limit({.packets_a_second = packets_a_second});
  std::mt19937 random{seed};
  std::vector<NodeId> hosts;
  for (const Machine& machine : story.cluster().machines()) hosts.push_back(machine.id());
  std::ranges::shuffle(hosts, random);
  std::vector<Process*> writers;
  for (std::uint64_t writer = 0; writer < 24; ++writer) {
    Process& process = *writers.emplace_back(&story.map(hosts[writer]));
    process.start_thread(store_in_every_shard(process, writer, shards));
  }
  story.wait(2500ms);
  std::ranges::shuffle(hosts, random);
  std::set<NodeId> group(hosts.begin(), hosts.begin() + 45);
  story.fabric().isolate(group);
  group.insert(hosts.back());
  story.fabric().heal_within(group);
  story.wait(Story::lease / 2);
  for (const NodeId host : hosts) uplinks.slow_down(host, then_slower);
  story.wait(2 * Story::bound - Story::lease / 2);
  return {uplinks.take_totals().longest_queue, story.cluster().total(&Counters::lapses),
          std::ranges::count_if(writers, &Process::fenced)};
}

TEST(Cuts, SearchesOfALargeSplitDoNotFloodItsOnlyBridge) {
  const Crossing crossing = split_with_one_bridge(30'000);
  EXPECT_LE(crossing.longest_queue / 1ms, Story::lease / 5 / 1ms);
  EXPECT_EQ(crossing.lapses, 0U);
}

TEST(Cuts, ASlowBridgeIsNotFloodedEither) {
  const Crossing crossing = split_with_one_bridge(3'000);
  EXPECT_LE(crossing.longest_queue / 1ms, Story::lease / 2 / 1ms);
  EXPECT_EQ(crossing.writers_fenced, 0);
  KNOWN_ISSUE("slow-bridge-is-flooded", crossing.lapses == 0);
}

TEST(Cuts, OneThatSlowsDownOnceItIsFoundEndsNoWriter) {
  EXPECT_EQ(split_with_one_bridge(30'000, 10).writers_fenced, 0);
}

TEST(Cuts, ALargeSplitEndsNoWriterWhenItsBridgeIsThenStarved) {
  constexpr std::uint64_t hosts = 66;
  Story story{hosts, 1, hosts};
  std::set<NodeId> group;
  for (std::uint64_t node = 0; node < hosts; ++node) {
    if (node % 2 == 0) group.insert(static_cast<NodeId>(node));
    Process& process = story.map(static_cast<NodeId>(node));
    // Three of that shard's keepers are on the other side.
    const Address own{PageId{16 * (node ^ 1) + 1}, 0};
    ASSERT_TRUE(story.finish(story.begin(process.touch(own.page, Access::write))));
    process.store(own, 1);
  }
  story.wait(Story::lease);
  constexpr NodeId bridge{hosts - 1};
  story.fabric().isolate(group);
  group.insert(bridge);
  story.fabric().heal_within(group);
  story.wait(Story::lease);
  story.host(bridge).starve();
  story.wait(3 * Story::lease / 2);
  story.host(bridge).resume();
  story.wait(3 * Story::lease);
  EXPECT_EQ(story.cluster().total(&Counters::fences), 0U);
}

TEST(Cuts, HostsThatHaveLostTheirBridgeCostOneFailure) {
  for (const bool dies : {false, true}) {
    Story story{66};
    const std::vector<NodeId> others = story.bystanders();
    std::set<NodeId> group(others.begin(), others.begin() + 8);
    for (const NodeId node : group) ASSERT_TRUE(story.store(story.map(node), 1 + raw(node)));
    const NodeId bridge = others[40];
    story.fabric().isolate(group);
    for (const NodeId node : group) story.fabric().heal_within({node, bridge});
    story.wait(Story::lease);
    dies ? story.destroy(bridge) : story.fabric().isolate(group);
    EXPECT_TRUE(story.write(others[20], 100)) << dies;
  }
}

TEST(Cuts, ASplitThatHasHealedAddsNothingToTheNextFailure) {
  constexpr std::uint16_t hosts = 66;
  Story story{hosts};
  const std::vector<NodeId> others = story.bystanders();
  const std::set<NodeId> group(others.begin(), others.begin() + 6);
  for (const NodeId node : group) ASSERT_EQ(story.load(story.map(node)), 0U);
  story.fabric().isolate(group);
  story.wait(Story::lease);
  story.fabric().heal();

  const NodeId writer = others[10];
  const NodeId reader = others[11];
  const NodeId relay = others[12];
  ASSERT_EQ(story.read(reader), 0U);  // Or it would have to find the keepers by asking hosts at random.
  story.fabric().isolate({reader});
  story.fabric().heal_within({reader, relay});
  ASSERT_TRUE(story.store(story.map(writer), 1));
  ASSERT_EQ(story.read(reader), 1U);
  ASSERT_TRUE(story.store(story.map(writer), 1));
  story.host(story.keepers()[4]).starve();  // Without an overloaded node, no split earns patience.
  story.destroy(writer);
  EXPECT_TRUE(story.write(reader, 2));
}

TEST(Cuts, OneHostsRelayDoesNotMakeASplitOfMachinesThatDieTogether) {
  Story story{66};
  const std::vector<NodeId> others = story.bystanders();
  const NodeId relayed = others[11];
  ASSERT_EQ(story.load(story.map(relayed)), 0U);
  story.fabric().isolate({relayed});
  story.fabric().heal_within({relayed, others[12]});
  story.wait(2 * Story::lease);
  const auto doomed = std::span{others}.first(6);
  for (const NodeId node : doomed) ASSERT_TRUE(story.store(story.map(node), 1 + raw(node)));
  story.host(story.keepers()[4]).starve();
  for (const NodeId node : doomed) story.destroy(node);
  EXPECT_TRUE(story.write(others[13], 100));
}

// Every host has late peers, and so looks for packet loss.
TEST(Cuts, ASplitCostsEachHostFewDatagrams) {
  static constexpr std::uint64_t hosts = 13;
  static constexpr int leases = 8;
  const auto packets = [](bool blocks_deputies) {
    Story story{hosts, 1, 64};
    std::set<NodeId> group;
    for (std::uint64_t node = 0; node < hosts / 2; ++node) group.insert(static_cast<NodeId>(2 * node));
    story.fabric().isolate(group);
    group.insert(static_cast<NodeId>(hosts - 1));
    story.fabric().heal_within(group);
    story.wait(2 * Story::lease);
    story.fabric().conditions.blocks_deputies = blocks_deputies;
    Uplinks& uplinks = story.fabric().limit({.packets_a_second = 1'000'000});
    story.wait(leases * Story::lease);
    return static_cast<double>(uplinks.take_totals().packets);
  };
  EXPECT_LT((packets(false) - packets(true)) / hosts / leases, 40);
}

// Two keepers have restarted. The first of them is heard by all, but hears only one of the three that count.
TEST(Cuts, StewardThatCannotFinishItsRecallLetsAnotherTakeOver) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  story.lose([&](NodeId from, NodeId to, const Batch&) {
    return to == keepers[0] && (from == keepers[3] || from == keepers[4]);
  });
  for (const NodeId node : {keepers[0], keepers[1]}) {
    story.host(node).crash();
    story.host(node).start();
  }
  EXPECT_TRUE(story.write(story.bystanders()[0], 1, 2 * Story::bound));
}

// One batch finds a way to each keeper. It echoes one from before the cut, which they had not seen it answer.
TEST(Cuts, OwnerThatCannotHearIsNotRenewedForAnOldEchoThatComesByADetour) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Story story{7, seed};
    const std::vector<NodeId> hosts{story.keepers()[1], story.bystanders()[0]};
    ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
    story.wait(seed * 23ms);
    deafen(story, hosts[0]);
    std::set<NodeId> reached;
    story.lose([&](NodeId from, NodeId to, const Batch& batch) {
      return from == hosts[0] && !(batch.unanswered && reached.insert(to).second);
    });
    EXPECT_TRUE(story.write(hosts[1], 2)) << "seed " << seed;
  }
}

TEST(Cuts, HostThatHasFoundSeveralBrokenLinksLosesNoTimeOnTheNext) {
  Story story{9};
  const std::vector<NodeId> keepers = story.keepers();
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
  story.fabric().isolate({hosts[0]});
  story.fabric().heal_within({hosts[0], keepers[0], keepers[1], keepers[2]});
  story.wait(Story::bound);
  for (const NodeId reader : std::span(hosts).subspan(1)) EXPECT_EQ(story.read(reader, 100ms), 1U);
}

TEST(Cuts, BrokenLinkToAQuietPeerIsNoticedWithinAFifthOfALease) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
  story.wait(1s);
  story.fabric().cut(hosts[0], hosts[1]);
  EXPECT_EQ(story.read(hosts[1], 350ms), 1U);
}

// The routes between the two have been put to sleep.
TEST(Cuts, SoIsOneToAPeerThatHasLongBeenIdle) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& owner = story.map(hosts[0]);
  ASSERT_TRUE(story.store(owner, 1));
  ASSERT_EQ(story.read(hosts[1]), 1U);
  ASSERT_TRUE(story.store(owner, 2));
  story.wait(8 * Story::lease);
  story.fabric().cut(hosts[0], hosts[1]);
  story.fabric().cut(hosts[1], hosts[0]);
  EXPECT_EQ(story.read(hosts[1], 350ms), 2U);
}

void expect_first_relay_on_a_third_machine(bool pulse) {
  constexpr std::size_t nodes_a_machine = 10;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story{5 * nodes_a_machine, seed, 50, nodes_a_machine, Settings{}.resident_limit, {.pulse = pulse}};
    ASSERT_TRUE(story.store(story.map(NodeId{11}), 1));
    for (std::uint16_t one = 10; one < 20; ++one) {
      for (std::uint16_t other = 20; other < 30; ++other) story.fabric().cut(NodeId{one}, NodeId{other});
    }
    std::size_t futile = 0;
    story.fabric().tap = [&](NodeId, NodeId, const Batch& batch) {
      const auto at_the_cut = [](NodeId node) { return raw(node) >= 10 && raw(node) < 30; };
      const bool crosses = at_the_cut(batch.from.node) && at_the_cut(batch.to.node) &&
                           raw(batch.from.node) / nodes_a_machine != raw(batch.to.node) / nodes_a_machine;
      // A pulse's parent on another machine may have a relay at the cut, which is then on a third.
      futile += (crosses || !pulse) && batch.way != Way::direct && at_the_cut(batch.via) ? 1 : 0;
      return true;
    };
    EXPECT_EQ(story.read(NodeId{22}), 1U) << "seed " << seed;
    story.wait(1s);
    EXPECT_GT(story.cluster().total(&Counters::batches_relayed), 0U) << "seed " << seed;
    EXPECT_EQ(futile, 0U) << "seed " << seed;
  }
}

TEST(Cuts, FirstRelayBetweenTwoMachinesIsOnAThird) {
  for (const bool pulse : {false, true}) expect_first_relay_on_a_third_machine(pulse);
}

TEST(Cuts, StragglerFromBeforeACutDoesNotPutOffTheReset) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
  story.wait(1s);
  std::map<NodeId, Batch> stragglers;
  bool held = true;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    if (from == hosts[0]) stragglers.try_emplace(to, batch);
    return held && (from == hosts[0] || to == hosts[0]);
  });
  const Pending<Answer> write = story.begin(story.attach(hosts[1]).write(Story::word, 2));
  story.wait(1s);
  held = false;
  for (const auto& [to, batch] : std::map(stragglers)) story.fabric().send(hosts[0], to, batch);
  held = true;
  EXPECT_EQ(story.outcome(write, Story::bound - 1s), Outcome::ok);
}

// Their round trips would pass for those of a full network, in which a silent node is waited for much longer.
TEST(Cuts, BatchesThatWaitedOutACutDoNotPutOffTheNextReset) {
  Story story{7};
  const NodeId victim = story.keepers()[4];
  story.fabric().conditions.cuts_buffer = true;
  for (const NodeId keeper : story.keepers()) {
    if (keeper != victim) story.fabric().cut(victim, keeper);
  }
  for (const NodeId node : story.bystanders()) story.fabric().cut(victim, node);
  story.wait(6s);
  story.fabric().heal();
  ASSERT_TRUE(story.store(story.map(victim), 1));
  story.wait(500ms);
  story.destroy(victim);
  EXPECT_TRUE(story.write(story.bystanders()[0], 2));
}

// It asks again for the copy that it never got, and that request goes round with the page.
TEST(Cuts, DeafReaderThatWasEvictedDoesNotHoldUpALaterOwner) {
  Story story{12};
  const std::vector<NodeId> hosts = story.bystanders();
  const NodeId deaf = hosts[0];
  Process& reader = story.map(deaf);
  ASSERT_TRUE(story.finish(story.begin(reader.touch(PageId{0}, Access::read))));
  for (const NodeId host : std::span{hosts}.subspan(1)) ASSERT_TRUE(story.write(host, 1));
  story.lose([&](NodeId, NodeId to, const Batch&) { return to == deaf; });
  story.begin(reader.touch(Story::word.page, Access::read));
  std::vector<Pending<Mapped>> stores;
  for (const NodeId host : std::span{hosts}.subspan(1, 4)) {
    story.wait(stores.size() == 3 ? 900ms : 10ms);
    stores.push_back(story.begin(story.map(host).touch(Story::word.page, Access::write)));
  }
  ASSERT_TRUE(story.finish(stores.front()));
  EXPECT_TRUE(story.finish(stores.back(), 50ms));
}

}  // namespace
}  // namespace fdsm::sim
