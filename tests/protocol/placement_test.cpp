// A whole cluster has each shard's keepers as far apart as its machines allow, whatever its history.
#include <random>

#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint64_t shards = 8;

std::vector<Host> machines_of(std::uint32_t machines, std::size_t slots, std::uint32_t machines_a_rack = 1) {
  std::vector<Host> hosts;
  for (std::uint32_t machine = 0; machine < machines; ++machine)
    hosts.insert(hosts.end(), slots, {.domain = machine / machines_a_rack, .machine = machine});
  return hosts;
}

std::vector<NodeId> nodes_on(Story& story, std::uint32_t machine) {
  std::vector<NodeId> nodes;
  for (const Machine& node : story.cluster().machines()) {
    const Host& host = story.cluster().hosts()[raw(node.id())];
    if (host.machine == machine && !host.retired) nodes.push_back(node.id());
  }
  return nodes;
}

/// Over all shards, as the keepers' disks have it.
std::size_t most_together(Story& story, std::uint32_t Host::* place) {
  std::size_t most = 0;
  for (std::uint32_t shard = 0; shard < shards; ++shard) {
    std::map<std::uint32_t, std::size_t> seats;
    for (const Seat& seat : story.cluster().witness().view(ShardId{shard}).seats)
      most = std::max(most, ++seats[story.cluster().hosts()[raw(seat.node)].*place]);
  }
  return most;
}

void write_every_shard(Story& story, NodeId node, std::uint64_t value) {
  for (std::uint64_t shard = 0; shard < shards; ++shard)
    ASSERT_EQ(story.outcome(story.attach(node).write({PageId{16 * shard}, 0}, value), 20s), Outcome::ok);
}

void expect_in_every_shard(Story& story, NodeId node, std::uint64_t value) {
  for (std::uint64_t shard = 0; shard < shards; ++shard) {
    const auto answer = story.finish(story.begin(story.attach(node).read(PageId{16 * shard})), 20s);
    ASSERT_TRUE(answer && answer->outcome == Outcome::ok) << "shard " << shard;
    EXPECT_EQ(word_of(answer.value_or(Answer{}).bytes, 0), value);
  }
}

void lose_machine(Story& story, std::uint32_t machine) {
  for (const NodeId node : nodes_on(story, machine)) {
    story.destroy(node);
    story.cluster().declare_lost(node);
  }
}

void reboot(Story& story, std::uint32_t machine, Duration down) {
  for (const NodeId node : nodes_on(story, machine)) story.host(node).crash();
  story.wait(down);
  for (const NodeId node : nodes_on(story, machine)) story.host(node).start();
}

TEST(Placement, TwoRacksOfMachinesWithSeveralSlotsSurviveAnyTwoMachines) {
  Story story{machines_of(10, 4, 5), 1, shards};
  EXPECT_EQ(most_together(story, &Host::machine), 1U);
  EXPECT_EQ(most_together(story, &Host::domain), 3U);
  write_every_shard(story, NodeId{39}, 7);
  lose_machine(story, 0);
  lose_machine(story, 5);
  expect_in_every_shard(story, NodeId{38}, 7);
}

TEST(Placement, AMachineThatWasReplacedWhileItRebootedGetsItsSeatsBack) {
  Story story{machines_of(5, 2), 1, shards};
  write_every_shard(story, NodeId{4}, 7);
  reboot(story, 4, 20s);
  ASSERT_EQ(most_together(story, &Host::machine), 2U);
  const Health at_once = story.survey(NodeId{4}).value_or(Health{});
  EXPECT_LT(at_once.whole, at_once.shards);
  ASSERT_TRUE(story.becomes_whole(NodeId{4}));
  EXPECT_EQ(most_together(story, &Host::machine), 1U);
  lose_machine(story, 0);
  lose_machine(story, 1);
  expect_in_every_shard(story, NodeId{5}, 7);
}

TEST(Placement, AddedMachinesTakeSeatsFromCrowdedOnes) {
  Story story{machines_of(2, 3), 1, shards};
  write_every_shard(story, NodeId{0}, 7);
  for (std::uint32_t machine = 2; machine < 5; ++machine)
    story.cluster().add_host(Host{.domain = machine, .machine = machine});
  story.wait(Story::lease);
  ASSERT_TRUE(story.becomes_whole(NodeId{0}));
  lose_machine(story, 0);
  lose_machine(story, 1);
  expect_in_every_shard(story, NodeId{6}, 7);
}

TEST(Placement, WhileTheFifthMachineIsDownNothingMovesAndTheSurveySaysWhatIsShared) {
  Story story{machines_of(5, 2), 1, shards};
  for (const NodeId node : nodes_on(story, 4)) story.host(node).crash();
  ASSERT_TRUE(story.becomes_whole(NodeId{0}));
  const std::uint64_t resets = story.cluster().total(&Counters::resets);
  story.wait(30s);
  EXPECT_EQ(story.cluster().total(&Counters::resets), resets);
  EXPECT_EQ(story.survey(NodeId{0}).value_or(Health{}).most_on_one_machine, 2U);
}

/// Draws uneven machines in racks, and what happens to them.
class History {
 public:
  explicit History(std::uint64_t seed) : random_(seed), story_(draw_founders(), seed, shards) {}

  void run() {
    for (std::uint64_t value = 1; value <= 5; ++value) {
      write_every_shard(story_, any_node(), value);
      change();
      story_.wait(Story::lease);  // Until every node has the new host list.
      ASSERT_TRUE(story_.becomes_whole(any_node()));
      ASSERT_EQ(most_together(story_, &Host::machine), fewest_possible());
      expect_in_every_shard(story_, any_node(), value);
    }
    const Health health = story_.survey(any_node()).value_or(Health{});
    ASSERT_EQ(health.most_on_one_machine, fewest_possible());
    write_every_shard(story_, any_node(), 9);
    for (std::size_t left = 2 / health.most_on_one_machine; left > 0; --left)
      lose_machine(story_, take_machine());
    expect_in_every_shard(story_, any_node(), 9);
  }

 private:
  std::uint32_t below(std::size_t count) { return static_cast<std::uint32_t>(random_() % count); }

  std::vector<Host> draw_machine() {
    const auto machine = static_cast<std::uint32_t>(slots_.size());
    working_.push_back(machine);
    slots_.push_back(1 + below(4));
    // Machines in no rack are domains of their own.
    return {slots_.back(), {.domain = racks_ == 0 ? machine : below(racks_), .machine = machine}};
  }

  std::vector<Host> draw_founders() {
    std::vector<Host> hosts;
    for (const std::size_t machines = 2 + below(6);
         working_.size() < machines || hosts.size() < keeper_count;)
      std::ranges::copy(draw_machine(), std::back_inserter(hosts));
    return hosts;
  }

  NodeId any_node() { return nodes_on(story_, working_[below(working_.size())]).front(); }

  std::uint32_t take_machine() {
    std::swap(working_[below(working_.size())], working_.back());
    const std::uint32_t machine = working_.back();
    working_.pop_back();
    return machine;
  }

  [[nodiscard]] std::size_t seats_with_at_most(std::size_t on_one) const {
    std::size_t seats = 0;
    for (const std::uint32_t machine : working_) seats += std::min(slots_[machine], on_one);
    return seats;
  }

  [[nodiscard]] std::size_t fewest_possible() const {
    std::size_t on_one = 1;
    while (seats_with_at_most(on_one) < keeper_count) ++on_one;
    return on_one;
  }

  void change() {
    const bool can_spare_one = fewest_possible() <= 2 && seats_with_at_most(4) >= keeper_count + 4;
    switch (below(can_spare_one ? 5 : 3)) {
      case 0:
        for (const Host& host : draw_machine()) story_.cluster().add_host(host);
        break;
      case 1:
        reboot(story_, working_[below(working_.size())], 1s * below(30));
        break;
      case 2:
        for (const std::uint32_t machine : working_) reboot(story_, machine, {});
        break;
      case 3:
        for (const NodeId node : nodes_on(story_, take_machine())) story_.cluster().retire(node);
        break;
      default:
        lose_machine(story_, take_machine());
    }
  }

  std::mt19937_64 random_;
  std::uint32_t racks_ = below(4);
  std::vector<std::size_t> slots_;
  std::vector<std::uint32_t> working_;
  Story story_;
};

TEST(Placement, AfterAnyHistoryAWholeClusterSurvivesAsManyMachinesAsItsSurveySays) {
  const char* more = std::getenv("FDSM_HISTORIES");
  for (std::uint64_t seed = 1; seed <= (more != nullptr ? std::stoul(more) : 20) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    History{seed}.run();
  }
}

}  // namespace
}  // namespace fdsm::sim
