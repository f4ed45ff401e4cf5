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

}  // namespace
}  // namespace fdsm::sim
