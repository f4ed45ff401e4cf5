// Keepers form fixed groups, and come back to them after whatever has moved a seat.
#include "keeping/groups.h"

#include <random>

#include "keeping/crowding.h"
#include "story.h"

namespace fdsm::sim {
namespace {

using Five = std::set<NodeId>;

Five five_of(const Seats& seats) {
  Five five;
  for (const Seat& seat : seats) five.insert(seat.node);
  return five;
}

std::vector<Host> plain_hosts(std::uint32_t count) {
  std::vector<Host> hosts(count);
  for (std::uint32_t node = 0; node < count; ++node) hosts[node] = {node, node};
  return hosts;
}

TEST(Groups, NoRowOfNeighboursUpToTwiceTheGroupsHasThreeOfAShardsKeepers) {
  for (const std::uint32_t count : {10, 14, 25, 33, 400}) {
    const Groups groups{plain_hosts(count), true};
    std::set<Five> fives;
    for (std::uint32_t shard = 0; shard < count; ++shard)
      fives.insert(five_of(groups.first_seats(ShardId{shard})));
    for (const Five& five : fives) {
      const std::vector<NodeId> row{five.begin(), five.end()};
      for (std::size_t first = 0; first < quorum; ++first)
        EXPECT_GE(raw(row[first + 2]) - raw(row[first]), count / 5 * 2) << count;
    }
    EXPECT_TRUE(count % 5 != 0 || fives.size() == count / 5) << count;
  }
}

TEST(Groups, UnevenDomainsAreKeptAsFarApartAsOnOneRingAndNothingHasToMove) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random{seed};
    std::vector<Host> hosts = plain_hosts(5 + random() % 60);
    const std::uint64_t domains = 1 + random() % 12;
    for (Host& host : hosts) host.domain = random() % (1 + random() % domains);
    const Groups groups{hosts, true};
    for (std::uint32_t shard = 0; shard < hosts.size(); ++shard) {
      const Five five = five_of(groups.first_seats(ShardId{shard}));
      std::vector<Host> keepers;
      for (const NodeId node : five) keepers.push_back(hosts[raw(node)]);
      ASSERT_EQ(keepers.size(), keeper_count);
      ASSERT_EQ(crowding(keepers), least_crowding(hosts)) << seed;
      const std::vector<NodeId> home = groups.home(ShardId{shard}, no_writer, hosts);
      ASSERT_EQ(Five(home.begin(), home.end()), five) << seed;
    }
  }
}

TEST(Groups, AddedHostsKeepAsMuchAsFounders) {
  const std::vector<Host> hosts = plain_hosts(60);
  const Groups groups{std::span{hosts}.first(50), true};
  std::vector<int> seats(hosts.size());
  for (std::uint32_t shard = 0; shard < 1200; ++shard) {
    for (const NodeId node : groups.home(ShardId{shard}, no_writer, hosts)) ++seats[raw(node)];
  }
  for (const int kept : seats) EXPECT_NEAR(kept, 100, 15);
}

/// Three groups.
struct Grouped : Story {
  static constexpr std::uint32_t shards = 15;
  static constexpr Address in(std::uint64_t shard) { return {PageId{16 * shard}, 0}; }

  Grouped()
      : Story(Settings{
            .block_pages = 16UL * shards, .founders = 15, .grouped = true, .least_seated_shard = 0}) {}

  Five five(std::uint32_t shard) { return five_of(cluster().witness().view(ShardId{shard}).seats); }
  std::vector<Five> fives() {
    std::vector<Five> all(shards);
    for (std::uint32_t shard = 0; shard < shards; ++shard) all[shard] = five(shard);
    return all;
  }
  std::ptrdiff_t kept_by(NodeId node) {
    return std::ranges::count_if(fives(), [&](const Five& five) { return five.contains(node); });
  }
  Process& start_rank(NodeId node) {
    Process& rank = *start_job({node})[0];
    EXPECT_TRUE(all_call({&rank}, restore(), 10s));
    return rank;
  }
  void put(Process& rank, std::uint32_t shard, std::uint64_t value) {
    ASSERT_TRUE(finish(begin(rank.touch(in(shard).page, Access::write))));
    rank.store(in(shard), value);
    ASSERT_EQ(outcome(rank.call(call::Sync{})), Outcome::ok);
  }
  std::uint64_t get(NodeId node, std::uint32_t shard) {
    return word_of(finish(begin(attach(node).read(in(shard).page)), 10s).value_or(Answer{}).bytes, 0);
  }
  void stay_away(NodeId node) {
    host(node).crash();
    ASSERT_TRUE(wait_until([&] { return kept_by(node) == 0; }, 15s));
    wait(1s);
    host(node).start();
  }
};

TEST(Homing, ARollingRebootLeavesEveryShardWhereItWas) {
  Grouped story;
  for (std::uint32_t shard = 0; shard < Grouped::shards; ++shard)
    ASSERT_EQ(story.outcome(story.attach(NodeId{14}).write(Grouped::in(shard), 7)), Outcome::ok);
  const std::vector<Five> founded = story.fives();
  for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{3}}) story.stay_away(node);
  story.wait(10s);
  EXPECT_EQ(story.fives(), founded);
  for (const NodeId node : {NodeId{6}, NodeId{7}, NodeId{8}, NodeId{9}, NodeId{10}, NodeId{11}})
    story.destroy(node);
  for (std::uint32_t shard = 0; shard < Grouped::shards; ++shard) EXPECT_EQ(story.get(NodeId{2}, shard), 7U);
}

TEST(Homing, AHostThatKeepsFailingWaitsLongerEachTime) {
  Grouped story;
  for (const Duration probation : {5s, 10s, 20s}) {
    story.stay_away(NodeId{4});
    story.wait(probation - 1s);
    EXPECT_EQ(story.kept_by(NodeId{4}), 0);
    story.wait(6s);
    EXPECT_EQ(story.kept_by(NodeId{4}), 5);
  }
}

TEST(Homing, AnEmptyShardFollowsItsWriterToThatOnesGroupAndStaysThere) {
  Grouped story;
  const NodeId writer{3};
  const Five group = story.five(0);
  ASSERT_TRUE(group.contains(writer));
  story.put(story.start_rank(writer), 1, 7);
  EXPECT_EQ(story.five(1), group);
  EXPECT_EQ(story.cluster().total(&Counters::pages_mended), 0U);

  for (Machine& machine : story.cluster().machines()) machine.crash();
  for (Machine& machine : story.cluster().machines()) machine.start();
  EXPECT_EQ(story.get(NodeId{2}, 1), 7U);
  ASSERT_TRUE(story.becomes_whole(NodeId{2}));
  story.stay_away(writer);
  story.wait(10s);
  EXPECT_EQ(story.five(1), group);
}

TEST(Homing, AddedHostsGetTheirShareAndTheJobKeepsItsAttemptAndItsSeat) {
  Grouped story;
  const NodeId writer{3};
  Process& rank = story.start_rank(writer);
  story.put(rank, 1, 7);
  const std::uint64_t before = story.cluster().total(&Counters::keepers_homed);
  for (int added = 0; added < 9; ++added) story.cluster().add_host();
  for (std::uint64_t step = 1; step <= 150; ++step) {
    story.put(rank, 1, step);
    story.wait(100ms);
  }
  EXPECT_FALSE(rank.fenced());
  EXPECT_TRUE(story.five(1).contains(writer));
  std::ptrdiff_t taken = 0;
  for (std::uint16_t node = 15; node < 24; ++node) taken += story.kept_by(NodeId{node});
  EXPECT_NEAR(taken, 75 * 9 / 24.0, 7);
  EXPECT_EQ(story.cluster().total(&Counters::keepers_homed) - before, taken);
}

/// Hosts without domains, some of which are gone.
struct Row : Story {
  explicit Row(std::uint32_t hosts)
      : Story(Settings{.block_pages = 16UL * hosts, .founders = hosts, .grouped = true}), shards(hosts) {
    for (std::uint32_t node = 0; node < hosts; ++node) working.insert(static_cast<NodeId>(node));
    for (std::uint32_t shard = 0; shard < shards; ++shard)
      EXPECT_EQ(outcome(attach(NodeId{0}).write(Grouped::in(shard), 7)), Outcome::ok);
  }

  /// The first host and the length of the shortest stretch of the list that has three keepers of a shard.
  std::pair<std::size_t, std::size_t> fatal_stretch() {
    std::pair<std::size_t, std::size_t> shortest{0, cluster().hosts().size()};
    for (std::uint32_t shard = 0; shard < shards; ++shard) {
      const Five five = five_of(cluster().witness().view(ShardId{shard}).seats);
      const std::vector<NodeId> row{five.begin(), five.end()};
      for (std::size_t first = 0; first < quorum; ++first) {
        const std::size_t length = raw(row[first + 2]) - raw(row[first]) + 1U;
        if (length < shortest.second) shortest = {raw(row[first]), length};
      }
    }
    return shortest;
  }
  void lose_stretch(std::size_t first, std::size_t length) {
    for (std::size_t node = first; node < first + length; ++node) {
      if (working.erase(static_cast<NodeId>(node)) != 0) destroy(static_cast<NodeId>(node));
    }
  }
  void expect_every_page() {
    for (std::uint32_t shard = 0; shard < shards; ++shard) {
      const auto answer = finish(begin(attach(*working.begin()).read(Grouped::in(shard).page)), 10s);
      ASSERT_EQ(word_of(answer.value_or(Answer{}).bytes, 0), 7U) << "shard " << shard;
    }
  }

  std::uint32_t shards;
  std::set<NodeId> working;
};

TEST(Stretches, EightNeighboursOfTwentyMayFailAfterOneHostWasReplaced) {
  Row story{20};
  story.lose_stretch(17, 1);
  ASSERT_TRUE(story.becomes_whole(NodeId{0}));
  story.lose_stretch(5, 8);
  story.expect_every_page();
}

TEST(Stretches, KeepersOfALongStretchAreReplacedWithoutCallingItsHostsInTurn) {
  Row story{60};
  story.lose_stretch(18, 24);
  story.wait(Settings{}.replace_after + 3 * Story::lease);
  const auto gone = [&](const Seat& seat) { return !story.working.contains(seat.node); };
  // Each had two there.
  for (std::uint32_t shard = 0; shard < story.shards; ++shard)
    ASSERT_LE(std::ranges::count_if(story.cluster().witness().view(ShardId{shard}).seats, gone), 1) << shard;
}

TEST(Stretches, AShardThatCouldNotFollowItsWriterAllTheWayIsSpreadAgain) {
  Grouped story;
  for (const NodeId node : {NodeId{9}, NodeId{12}}) story.destroy(node);
  ASSERT_TRUE(story.becomes_whole(NodeId{0}));
  story.put(story.start_rank(NodeId{3}), 1, 7);
  ASSERT_TRUE(story.becomes_whole(NodeId{0}));
  const Five five = story.five(1);
  const std::vector<NodeId> row{five.begin(), five.end()};
  for (std::size_t first = 0; first < quorum; ++first) EXPECT_GE(raw(row[first + 2]) - raw(row[first]), 6);
}

void run_history(std::uint64_t seed) {
  std::mt19937_64 random{seed};
  const auto founders = static_cast<std::uint32_t>(10 + random() % 21);
  Row story{founders};
  std::vector<NodeId> away;
  const auto any = [&] {
    return *std::next(story.working.begin(), static_cast<int>(random() % story.working.size()));
  };
  const auto promised = [&] { return std::min<std::size_t>(founders, story.working.size()) / 5 * 2; };
  for (int step = 0; step < 6; ++step) {
    const std::uint64_t kind = story.working.size() < 8 ? 0 : random() % 6;
    const NodeId node = any();
    if (kind == 0) {
      story.cluster().add_host();
      story.working.insert(static_cast<NodeId>(story.cluster().hosts().size() - 1));
    } else if (kind == 1) {
      for (const NodeId back : std::exchange(away, {})) story.host(*story.working.insert(back).first).start();
    } else if (kind == 2) {
      story.lose_stretch(raw(node), 1 + random() % promised());
    } else {
      story.working.erase(node);
      if (kind == 3) story.cluster().retire(node);
      if (kind != 3) story.host(away.emplace_back(node)).crash();
    }
    story.wait(Story::lease);
    ASSERT_TRUE(story.becomes_whole(any())) << "step " << step;
    ASSERT_GT(story.fatal_stretch().second, promised()) << "step " << step;
    // Nor does any move bring them closer meanwhile.
    for (std::uint64_t looks = random() % 200; looks > 0; --looks) {
      story.wait(50ms);
      ASSERT_GT(story.fatal_stretch().second, promised()) << "after step " << step;
    }
  }
  story.lose_stretch(story.fatal_stretch().first, promised());
  story.expect_every_page();
}

TEST(Stretches, AfterAnyHistoryTwoFifthsOfTheHostsThatWorkMayFailInARow) {
  const char* more = std::getenv("FDSM_HISTORIES");
  for (std::uint64_t seed = 1; seed <= (more != nullptr ? std::stoul(more) : 8) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_history(seed);
  }
}

}  // namespace
}  // namespace fdsm::sim
