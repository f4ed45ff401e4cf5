// Whole clusters whose leases are renewed by pulses.
#include "core/timing.h"
#include "keeping/directory.h"
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint64_t shards_read = 24;
constexpr std::uint64_t old_value = 11;
constexpr std::uint64_t new_value = 12;

/// Each host maps pages of many shards, and so holds leases from most others.
class QuietCluster : public Story {
 public:
  explicit QuietCluster(std::size_t hosts, bool pulse = true)
      : Story{Settings{.block_pages = 16 * std::max(hosts, shards_read),
                       .founders = hosts,
                       .grouped = true,
                       .tuning = {.pulse = pulse}}} {
    for (Machine& machine : cluster().machines()) {
      Process& program = *programs.emplace_back(&map(machine.id()));
      begin(program.touch(word.page, Access::read));
      for (std::uint64_t count = 1; count < shards_read; ++count) {
        const std::uint64_t shard = (raw(machine.id()) + count) % cluster().layout().shards();
        begin(program.touch(PageId{16 * shard + 5}, Access::read));
      }
    }
    wait(4 * lease);
  }

  struct Rates {
    double mean = 0;
    double most = 0;
  };
  /// Of the hosts that are up, as they would be in a second at the default lease.
  Rates heartbeats() {
    constexpr int leases = 4;
    const auto count = [&] {
      std::vector<double> counts;
      for (Machine& machine : cluster().machines()) {
        if (!machine.up()) continue;
        const Counters& counters = machine.engine().counters();
        counts.push_back(static_cast<double>(counters.heartbeats_sent + counters.heartbeats_enclosed));
      }
      return counts;
    };
    const std::vector<double> before = count();
    wait(leases * lease);
    const std::vector<double> after = count();
    Rates rates;
    for (std::size_t host = 0; host < after.size(); ++host) {
      const double rate = (after[host] - before[host]) / seconds(leases * Settings{}.lease);
      rates = {rates.mean + rate / static_cast<double>(after.size()), std::max(rates.most, rate)};
    }
    return rates;
  }

  /// A leaf of the tree that keeps nothing of `word`.
  NodeId leaf(std::size_t index = 0) {
    std::vector<NodeId> nodes;
    for (const Machine& machine : cluster().machines()) {
      if (!seat_of(view().seats, machine.id())) nodes.push_back(machine.id());
    }
    return nodes[nodes.size() - 1 - index];
  }

  std::vector<Process*> programs;
};

TEST(Pulse, ANodeSendsAsFewHeartbeatsInAClusterOfAnySize) {
  for (const std::size_t hosts : {10, 40, 160}) {
    SCOPED_TRACE(hosts);
    QuietCluster story{hosts};
    const std::uint64_t roused = story.cluster().total(&Counters::links_roused);
    const auto [mean, most] = story.heartbeats();
    EXPECT_LE(mean, 16);
    EXPECT_LE(most, 32);
    EXPECT_EQ(story.cluster().total(&Counters::links_roused), roused);
    EXPECT_EQ(story.cluster().total(&Counters::lapses), 0U);
  }
  EXPECT_GT(QuietCluster(40, false).heartbeats().mean, 100);
}

TEST(Pulse, ItGoesRoundAnyPartOfTheTreeThatDiesAndNoLeaseLapses) {
  for (const std::vector<std::uint16_t>& dead : {std::vector<std::uint16_t>{0}, {2}, {0, 1, 2, 3}, {1, 5}}) {
    SCOPED_TRACE(fmt::format("{}", fmt::join(dead, " ")));
    QuietCluster story{40};
    for (const std::uint16_t host : dead) story.host(NodeId{host}).crash();
    story.wait(Settings{}.replace_after + 12 * Story::lease);
    EXPECT_LE(story.heartbeats().mean, 24);
    EXPECT_EQ(story.cluster().total(&Counters::evictions), 0U);
    EXPECT_EQ(story.cluster().total(&Counters::lapses), 0U);

    for (const std::uint16_t host : dead) story.host(NodeId{host}).start();
    story.wait(20 * Story::lease);
    EXPECT_LE(story.heartbeats().most, 40);
  }
}

/// The longest and the mean wait of a write for a page that a host had when it fell silent.
std::pair<Duration, Duration> waits_for_a_silent_host(bool pulse, bool owner) {
  constexpr int moments = 12;
  Duration longest{};
  Duration sum{};
  for (int moment = 0; moment < moments; ++moment) {
    QuietCluster story{12, pulse};
    const NodeId silent = story.leaf();
    EXPECT_TRUE(!owner || story.store(*story.programs[raw(silent)], old_value));
    story.wait(2 * Story::lease + moment * Story::lease / 5 / moments);
    story.pause(silent);
    const Time began = story.now();
    EXPECT_TRUE(story.write(story.leaf(1), new_value));
    longest = std::max(longest, story.now() - began);
    sum += story.now() - began;
  }
  return {longest, sum / moments};
}

TEST(Pulse, ASilentHostIsGivenUpAsSoonAsWithHeartbeats) {
  // The verdict falls at the keepers' next tick.
  const Duration tick = Timing{Story::lease}.tick;
  for (const bool owner : {false, true}) {
    SCOPED_TRACE(owner ? "an owner" : "a reader");
    const auto [longest, mean] = waits_for_a_silent_host(true, owner);
    const auto [longest_without, mean_without] = waits_for_a_silent_host(false, owner);
    EXPECT_LE(longest, longest_without + tick);
    EXPECT_LE(mean, mean_without + tick);
  }
}

TEST(Pulse, AReaderThatOnlyPulsesReachHoldsUpNoWrite) {
  QuietCluster story{24};
  const NodeId reader = story.leaf();
  const auto parent = static_cast<NodeId>((raw(reader) - 1) / 4);
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId writer = story.leaf(1);
  ASSERT_TRUE(story.write(writer, old_value));
  ASSERT_EQ(story.load(*story.programs[raw(reader)]), old_value);
  story.wait(2 * Story::lease);
  story.lose([=](NodeId from, NodeId to, const Batch&) {
    return to == reader && from != parent && (from == writer || std::ranges::count(keepers, from) != 0);
  });
  story.wait(Story::lease / 2);
  EXPECT_TRUE(story.write(writer, new_value));
}

// It is back in the pulses, but hears of no eviction. The cut begins at each part of their period.
TEST(Pulse, ItDoesNotReviveTheCopyOfAReaderThatWasEvicted) {
  for (Duration phase{}; phase < Timing{Story::lease}.pulse; phase += 50ms) {
    QuietCluster story{12};
    const NodeId evicted = story.leaf();
    Process& reader = *story.programs[raw(evicted)];
    ASSERT_TRUE(story.write(story.leaf(1), old_value));
    ASSERT_EQ(story.load(reader), old_value);
    story.wait(2 * Story::lease + phase);
    story.fabric().isolate({evicted});
    ASSERT_TRUE(story.write(story.leaf(1), new_value));
    story.lose([&](NodeId, NodeId to, const Batch& batch) {
      return to == evicted && (carries<msg::Invalidate>(batch) || carries<msg::Registered>(batch) ||
                               carries<msg::Vacate>(batch) || carries<msg::Listing>(batch));
    });
    story.fabric().heal();
    EXPECT_NE(story.load(reader, 4 * Story::lease), old_value);
    story.lose_nothing();
    EXPECT_EQ(story.load(reader), new_value);
  }
}

/// It has been quiet for so long that drift could explain the standstill to any of its keepers.
void nothing_is_saved_after_a_standstill(Duration distance_meanwhile) {
  QuietCluster story{24};
  const NodeId host = story.leaf();
  Process& program = *story.programs[raw(host)];
  ASSERT_TRUE(story.store(program, old_value));
  ASSERT_EQ(story.outcome(program.call(call::Sync{})), Outcome::ok);
  story.wait(36 * Story::lease);

  const std::vector<NodeId> keepers = story.keepers();
  const auto keeps = [=](NodeId node) { return std::ranges::count(keepers, node) != 0; };
  const Time stopped = story.now();
  story.pause(host);
  // The keepers cannot reset the shard meanwhile, and so would still take its saves.
  story.lose([=](NodeId from, NodeId to, const Batch&) { return to == host || (keeps(from) && keeps(to)); });
  story.fabric().conditions.distance = distance_meanwhile;
  story.wait(Story::lease);
  story.fabric().conditions.distance = {};
  story.host(host).lose_time(story.now() - stopped);
  story.host(host).resume();

  // It hears its keepers before any witness.
  story.lose([=](NodeId from, NodeId to, const Batch&) { return keeps(from) ? keeps(to) : to == host; });
  ASSERT_TRUE(story.store(program, new_value));
  const Pending<Answer> sync = story.begin(program.call(call::Sync{}));
  story.wait(Story::lease / 2);
  story.lose_nothing();
  EXPECT_NE(story.outcome(sync), Outcome::ok);
  EXPECT_FALSE(program.alive());
  EXPECT_EQ(story.read(story.leaf(1), 10s), old_value);
}

TEST(Pulse, NothingIsSavedThatAQuietHostHasComputedAfterAStandstill) {
  nothing_is_saved_after_a_standstill({});
}

TEST(Pulse, NorIfASlowNetworkHasMadeItsKeepersPatientMeanwhile) {
  nothing_is_saved_after_a_standstill(150ms);
}

TEST(Pulse, AClockThatLeapsEndsNoOtherHostsPrograms) {
  // A machine's nodes are all neighbours in the tree, so some have no witness there.
  std::vector<Host> founders;
  for (std::uint32_t node = 0; node < 40; ++node)
    founders.push_back({.domain = node / 8, .machine = node / 8});
  Story story{founders, 1, 1};
  std::vector<Process*> readers;
  for (Machine& machine : story.cluster().machines())
    ASSERT_EQ(story.load(*readers.emplace_back(&story.map(machine.id()))), 0U);
  story.wait(12 * Story::lease);
  Machine& leaper = story.host(NodeId{39});
  leaper.pause();
  leaper.lose_time(-2 * Story::lease);
  leaper.resume();
  story.wait(4 * Story::lease);
  readers.pop_back();
  EXPECT_TRUE(std::ranges::all_of(readers, &Process::alive));
}

}  // namespace
}  // namespace fdsm::sim
