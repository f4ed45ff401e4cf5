// Load alone fences nobody, and bulk work gets out of the checkpoint's way.
#include "../support/known_issue.h"
#include "core/timing.h"
#include "story.h"

namespace fdsm::sim {
namespace {

/// A node whose deputy has never been heard.
NodeId behind_firewall(Story& story) {
  const NodeId node = story.bystanders()[0];
  story.fabric().conditions.blocks_deputies = true;
  story.host(node).crash();
  story.host(node).start();
  EXPECT_TRUE(story.becomes_whole(node));
  return node;
}

/// Whether a process with an unsaved store outlives a stall of its node for three leases, where a firewall
/// keeps deputies from being asked.
bool survives_stall(Duration strain) {
  Story story{7};
  const NodeId node = behind_firewall(story);
  Process& process = story.map(node);
  story.host(node).input().set_strain(strain);
  EXPECT_TRUE(story.store(process, 7));
  story.wait(1s);
  story.host(node).pause();
  story.wait(3 * story.cluster().settings().lease);
  story.host(node).resume();
  const std::optional<std::uint64_t> found = story.read(story.bystanders()[1]);
  story.wait(1s);
  EXPECT_EQ(found, process.fenced() ? 0 : 7);
  return !process.fenced();
}

TEST(Overload, BlockedDeputiesAreCounted) {
  Story story{7};
  const Machine& keeper = story.host(story.keepers()[0]);
  ASSERT_TRUE(story.write(story.bystanders()[0], 1));
  story.wait(2s);
  EXPECT_EQ(keeper.engine().counters().deputies_unheard, 0);
  ASSERT_TRUE(story.write(behind_firewall(story), 2));
  story.wait(2s);
  EXPECT_EQ(keeper.engine().counters().deputies_unheard, 1);
}

// Each rank has only a parcel or two on its way to any one keeper, and together they could bury it.
TEST(Overload, CheckpointOfScatteredPagesSparesASlowKeeper) {
  constexpr std::size_t hosts = 32;
  constexpr std::uint64_t run = 16;
  constexpr std::uint64_t runs_a_rank = 48;
  Story story{hosts, 1, hosts * runs_a_rank + 16};
  std::vector<NodeId> nodes;
  for (std::size_t node = 1; node < hosts; ++node) nodes.push_back(static_cast<NodeId>(node));
  const std::vector<Process*> ranks = story.start_job(nodes);
  ASSERT_TRUE(story.all_call(ranks, restore(), 10s));
  std::uint64_t untouched = ranks.size() * runs_a_rank * run;
  for (std::uint64_t page = 0; page < untouched; ++page) {
    Process* rank = ranks[page / run % ranks.size()];
    rank->touch(PageId{page}, Access::write).then([&untouched, rank, page](const Mapped&) {
      for (std::uint16_t word = 0; word < 64; ++word)
        rank->store({PageId{page}, word}, scramble(page * 64 + word + 1));
      --untouched;
    });
  }
  ASSERT_TRUE(story.wait_until([&] { return untouched == 0; }, 10s));
  Uplinks& uplinks = story.fabric().limit({.packets_a_second = 300'000, .bytes_a_second = 8'000'000});
  uplinks.slow_down(NodeId{0}, 6);
  story.wait(2s);
  std::ignore = uplinks.take_totals();

  EXPECT_TRUE(story.all_call(ranks, checkpoint(1), 10s));
  EXPECT_LT(uplinks.take_totals().longest_queue, Story::lease / 4);
}

TEST(Overload, NodeThatHasBeenCrawlingIsWaitedFor) { EXPECT_TRUE(survives_stall(600ms)); }

TEST(Overload, OrdinaryDelaysEarnNoPatience) { EXPECT_FALSE(survives_stall(80ms)); }

TEST(Overload, CrawlingNodeThatDiesIsStillGivenUp) {
  Story story{7};
  const NodeId node = behind_firewall(story);
  story.host(node).input().set_strain(1h);
  ASSERT_TRUE(story.write(node, 7));
  ASSERT_TRUE(story.store(story.map(node), 7));
  story.destroy(node);
  EXPECT_EQ(story.read(story.bystanders()[1], 10 * story.cluster().settings().lease), 7);
}

TEST(Overload, NodeThatIsStarvedWithNoWarningIsWaitedFor) {
  Story story{7};
  const NodeId node = story.bystanders()[0];
  Process& process = story.map(node);
  ASSERT_TRUE(story.store(process, 7));
  story.host(node).starve();
  const auto reading = story.begin(story.attach(story.bystanders()[1]).read(Story::word.page));
  story.wait(5 * story.cluster().settings().lease);
  story.host(node).resume();
  EXPECT_EQ(story.outcome(reading), Outcome::ok);
  EXPECT_EQ(story.read(story.bystanders()[1]), 7);
  EXPECT_FALSE(process.fenced());
}

TEST(Overload, NodeThatAProgramHoldsUpForLongKeepsItsStores) {
  for (const int leases : {12, 100}) {
    Story story{7};
    const NodeId node = story.bystanders()[0];
    Process& process = story.map(node);
    ASSERT_TRUE(story.store(process, 7));
    story.host(node).hold_up();
    const auto reading = story.begin(story.attach(story.bystanders()[1]).read(Story::word.page));
    story.wait(leases * story.cluster().settings().lease);
    story.host(node).resume();
    EXPECT_EQ(story.outcome(reading), Outcome::ok);
    EXPECT_EQ(story.read(story.bystanders()[1]), 7);
    story.wait(2s);
    EXPECT_FALSE(process.fenced());

    story.destroy(node);
    EXPECT_TRUE(story.write(story.bystanders()[1], 8));
  }
}

TEST(Overload, NodeThatAProgramHoldsUpDelaysOthersWithinABound) {
  Story story{7};
  const NodeId node = story.bystanders()[0];
  ASSERT_TRUE(story.store(story.map(node), 7));
  story.host(node).hold_up();
  const auto reading = story.begin(story.attach(story.bystanders()[1]).read(Story::word.page));
  KNOWN_ISSUE("populating-holds-others", story.outcome(reading, 60s).has_value());
  story.host(node).resume();
  EXPECT_EQ(story.outcome(reading), Outcome::ok);
}

TEST(Overload, NodeThatWasHeldUpForLongIsGivenUpOnceItDiesOrItsProgramHangs) {
  for (const bool dies : {false, true}) {
    Story story{7};
    const NodeId node = story.bystanders()[0];
    const Duration lease = story.cluster().settings().lease;
    ASSERT_TRUE(story.write(node, 7));
    ASSERT_TRUE(story.store(story.map(node), 7));
    story.host(node).hold_up();
    story.wait(50 * lease);
    dies ? story.destroy(node) : story.host(node).starve();
    EXPECT_EQ(story.read(story.bystanders()[1], dies ? 2s : 10 * lease), 7);
  }
}

TEST(Overload, NodeThatStaysStarvedIsGivenUpInTheEnd) {
  Story story{7};
  const NodeId node = story.bystanders()[0];
  ASSERT_TRUE(story.write(node, 7));
  ASSERT_TRUE(story.store(story.map(node), 7));
  story.host(node).starve();
  EXPECT_EQ(story.read(story.bystanders()[1], 10 * story.cluster().settings().lease), 7);
}

TEST(Overload, DeadNodeGetsNoPatienceHoweverOverloadedItWas) {
  for (const Duration starved_for : {0ms, 700ms, 1000ms, 4000ms}) {
    Story story{7};
    const NodeId node = story.bystanders()[0];
    for (Machine& machine : story.cluster().machines()) machine.input().set_strain(1h);
    ASSERT_TRUE(story.write(node, 7));
    ASSERT_TRUE(story.store(story.map(node), 7));
    story.wait(1s);
    story.host(node).starve();
    story.wait(starved_for);
    story.destroy(node);
    EXPECT_EQ(story.read(story.bystanders()[1]), 7) << starved_for.count();
  }
}

TEST(Overload, NetworkThatFillsUpGetsNoMoreTrafficAndFencesNobody) {
  Story story{16};
  Process& process = story.map(story.bystanders()[0]);
  ASSERT_TRUE(story.store(process, 7));
  const Generation generation = story.view().generation;
  Duration queue = 50ms;
  std::size_t batches = 0;
  story.fabric().tap = [&](NodeId /*from*/, NodeId to, const Batch& batch) {
    ++batches;
    Machine& receiver = story.host(to);
    receiver.later(queue, [&receiver, batch] { receiver.input().receive(batch); });
    return false;
  };
  story.wait(3s);
  const std::size_t when_calm = batches;
  for (; queue < 1500ms; queue = queue * 5 / 4) story.wait(1s);
  batches = 0;
  story.wait(3s);
  EXPECT_LT(batches, when_calm * 3 / 2);
  story.lose_nothing();
  story.wait(15s);
  EXPECT_EQ(story.view().generation, generation);
  EXPECT_EQ(story.read(story.bystanders()[1]), 7);
  EXPECT_FALSE(process.fenced());
}

// Nothing is lost, but the deputy's answers stand in the same queue as the heartbeats and the searches.
TEST(Overload, HostThatHasTimeForOnlySixtyPacketsASecondIsWaitedFor) {
  Story story{7};
  const NodeId node = story.bystanders()[0];
  Uplinks& uplinks = story.fabric().limit({.packets_a_second = 30'000});
  Process& process = story.map(node);
  ASSERT_TRUE(story.store(process, 7));
  story.wait(1s);  // Its connections are made meanwhile.
  uplinks.slow_down(node, 500);
  story.wait(20s);
  EXPECT_FALSE(process.fenced());
}

/// In 20 s, to a reader whose machine has suddenly become so many times slower.
std::uint64_t packets_offered(int slowness, std::uint64_t seed) {
  Story story{7, seed};
  const NodeId node = story.bystanders()[0];
  EXPECT_EQ(story.load(story.map(node)), 0U);
  Uplinks& uplinks = story.fabric().limit({.packets_a_second = 30'000});
  story.wait(1s);
  uplinks.slow_down(node, slowness);
  const std::uint64_t before = uplinks.offered_to(node);
  story.wait(20s);
  return uplinks.offered_to(node) - before;
}

std::uint64_t packets_offered(int slowness) {
  constexpr std::uint64_t seeds = 8;
  std::uint64_t sum = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) sum += packets_offered(slowness, seed);
  return sum / seeds;
}

TEST(Overload, TheLaterAHostIsTheFewerPacketsItIsOffered) {
  // Each keeper's heartbeats, and TCP's acknowledgements of the host's, if the two are out of step.
  constexpr std::uint64_t when_prompt = 2 * keeper_count * (20s / Timing{Story::lease}.heartbeat);
  EXPECT_LE(packets_offered(1), when_prompt);
  for (const int slowness : {500, 1000, 2000}) {
    const std::uint64_t when_late = packets_offered(slowness);
    EXPECT_LT(when_late, when_prompt) << slowness;
    EXPECT_LT(packets_offered(8 * slowness), when_late) << slowness;
  }
}

TEST(Overload, ALateHostIsOfferedFewerPacketsThanAPromptOneInEachRun) {
  bool fewer = true;
  for (std::uint64_t seed = 1; fewer && seed <= 200; ++seed)
    fewer = packets_offered(1000, seed) < packets_offered(1, seed);
  KNOWN_ISSUE("late-host-offered-more", fewer);
}

void expect_few_packets_among_all_nodes(bool pulse) {
  constexpr std::uint64_t hosts = 100;
  constexpr std::uint64_t rounds = 20;
  Story story{hosts, 1, hosts, 1, Settings{}.resident_limit, {.pulse = pulse}};
  const Layout& layout = story.cluster().layout();
  for (Machine& machine : story.cluster().machines()) {
    Process& process = story.attach(machine.id());
    for (std::uint64_t shard = 0; shard < hosts; shard += 3)
      story.begin(process.read(PageId{shard * layout.shard_pages()}));
  }
  const auto total = [&](std::uint64_t Counters::* counter) {
    std::uint64_t sum = 0;
    for (const Machine& machine : story.cluster().machines())
      sum += machine.up() ? machine.engine().counters().*counter : 0;
    return sum;
  };
  story.wait(3s);
  const std::uint64_t before = total(&Counters::batches_sent);
  story.wait(rounds * story.cluster().settings().lease / 5);
  EXPECT_LT(total(&Counters::batches_sent) - before, hosts * rounds * 25);
  EXPECT_TRUE(pulse || total(&Counters::heartbeats_enclosed) > hosts * rounds * 50);

  // It carried the heartbeats of its row to its column.
  story.destroy(NodeId{55});
  story.wait(5s);
  EXPECT_EQ(total(&Counters::lapses), 0);
}

TEST(Rounds, HeartbeatsOfEveryNodeToEveryOtherShareFewPackets) { expect_few_packets_among_all_nodes(false); }

TEST(Rounds, PulsesTakeNoMorePackets) { expect_few_packets_among_all_nodes(true); }

Task meet_often(Process& process, std::uint64_t& barriers) {
  for (;; ++barriers) co_await process.call(call::Barrier{});
}

TEST(Rounds, RanksInStepUseNoCouriersThoughRoundTripsAreLong) {
  constexpr std::uint64_t hosts = 100;
  Story story{hosts};
  // Neither in a row nor in a column.
  const std::vector nodes{NodeId{11}, NodeId{77}};
  std::array<std::uint64_t, 2> barriers{};
  story.fabric().tap = [&](NodeId /*from*/, NodeId to, const Batch& batch) {
    Machine& receiver = story.host(to);
    receiver.later(30ms, [&receiver, batch] { receiver.input().receive(batch); });
    return false;
  };
  for (std::uint32_t rank = 0; rank < nodes.size(); ++rank) {
    Process& process = story.map(nodes[rank]);
    process.join({1, rank, nodes});
    process.start_thread(meet_often(process, barriers[rank]));
  }
  story.wait(3s);
  const Counters& counters = story.host(nodes[1]).engine().counters();
  const std::uint64_t enclosed = counters.messages_enclosed;
  const std::uint64_t passed = barriers[1];
  story.wait(3s);
  EXPECT_EQ(counters.messages_enclosed, enclosed);
  EXPECT_GT(barriers[1] - passed, 45);
}

TEST(Overload, OpeningAHugeBlockTakesNoMoreMessagesAShardThanASmallOne) {
  const auto messages_a_shard = [](std::uint64_t shards) {
    Story story{keeper_count, 1, shards * Layout::most_shard_pages / 16};
    std::uint64_t messages = 0;
    for (const Machine& machine : story.cluster().machines())
      messages += machine.engine().counters().messages_sent;
    return messages / story.cluster().layout().shards();
  };
  EXPECT_LE(messages_a_shard(16384), messages_a_shard(1024) * 5 / 4);
}

// Its programs' calls wait until then.
TEST(Overload, NodeThatWasStarvedAndCutOffSoonLearnsThatItHasLostItsLock) {
  for (int variant = 0; variant < 10; ++variant) {
    SCOPED_TRACE(variant);
    Story story{7};
    const std::vector<NodeId> hosts = story.bystanders();
    const call::Lock lock{{LockSpace::program, 1}};
    Process& holder = story.attach(hosts[0]);
    ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
    story.host(hosts[0]).starve();
    story.fabric().isolate({hosts[0]});
    ASSERT_EQ(story.outcome(story.attach(hosts[1]).call(lock), 2 * Story::bound), Outcome::holder_died);
    story.wait(variant * 1s);
    story.host(hosts[0]).resume();
    story.host(hosts[0]).input().set_strain(Story::lease);
    story.wait(200ms);
    story.fabric().heal();
    EXPECT_TRUE(story.wait_until([&] { return holder.fenced(); }, Story::bound));
  }
}

// Its deputy's answers stand in the same queue, and may come too late. Seeds are tried until they do.
TEST(Overload, HostWhoseNetworkBecomesSlowAllAtOnceIsWaitedFor) {
  bool waited_for = true;
  for (std::uint64_t seed = 1; waited_for && seed <= 1000; ++seed) {
    Story story{7, seed};
    const NodeId node = story.bystanders()[0];
    Process& process = story.map(node);
    ASSERT_TRUE(story.store(process, 7));
    story.wait(1s);
    story.fabric().limit({.packets_a_second = 30'000}).slow_down(node, 500);
    story.wait(5s);
    waited_for = !process.fenced();
  }
  KNOWN_ISSUE("sudden-slowness-fences", waited_for);
}

}  // namespace
}  // namespace fdsm::sim
