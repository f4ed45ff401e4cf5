#include "record/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>
#include <set>

namespace fdsm::job {
namespace {

std::vector<int> placed(std::uint32_t ranks, std::uint32_t homes, const std::vector<int>& usable) {
  NodeSet set;
  for (const int node : usable) set.set(node);
  std::vector<int> nodes;
  for (const NodeId node : place_ranks({.ranks = ranks, .homes = homes}, set)) nodes.push_back(raw(node));
  return nodes;
}

TEST(Placement, EachRankHasItsOwnNodeWhenThereAreEnough) {
  EXPECT_EQ(placed(3, 5, {0, 1, 2, 3, 4}), (std::vector{0, 1, 2}));
}

TEST(Placement, NeighboursShareANodeWhenThereAreTooFew) {
  EXPECT_EQ(placed(10, 5, {0, 1, 2, 3, 4}), (std::vector{0, 0, 1, 1, 2, 2, 3, 3, 4, 4}));
}

TEST(Placement, ALostRankGoesToASpareAndNoOtherMoves) {
  EXPECT_EQ(placed(4, 6, {0, 2, 3, 4, 5}), (std::vector{0, 4, 2, 3}));
}

TEST(Placement, WithoutSparesLostRanksAreSpreadOverSurvivors) {
  EXPECT_EQ(placed(5, 5, {1, 3, 4}), (std::vector{1, 1, 3, 3, 4}));
}

/// The machines that have more ranks than nodes, and by how many.
std::map<std::size_t, int> extra_ranks(const std::vector<std::size_t>& slots,
                                       const std::set<std::size_t>& lost, std::uint32_t spare_nodes = 0) {
  std::vector<std::size_t> machine_of;
  std::map<std::size_t, int> extra;
  NodeSet usable;
  for (std::size_t machine = 0; machine < slots.size(); ++machine) {
    extra[machine] = -static_cast<int>(slots[machine]);
    for (std::size_t slot = 0; slot < slots[machine]; ++slot) {
      usable[machine_of.size()] = !lost.contains(machine);
      machine_of.push_back(machine);
    }
  }
  const auto nodes = static_cast<std::uint32_t>(machine_of.size());
  const JobRecord record{.ranks = nodes - spare_nodes, .homes = nodes, .host_runs = host_runs_of(slots)};
  for (const NodeId node : place_ranks(record, usable)) {
    EXPECT_TRUE(usable[raw(node)]);
    ++extra[machine_of.at(raw(node))];
  }
  std::erase_if(extra, [](const auto& entry) { return entry.second <= 0; });
  return extra;
}

TEST(Placement, ALostHostsRanksGoToItsNeighboursOneEach) {
  const std::vector<std::size_t> slots(100, 4);
  EXPECT_EQ(extra_ranks(slots, {50}), (std::map<std::size_t, int>{{48, 1}, {49, 1}, {51, 1}, {52, 1}}));
  EXPECT_TRUE(extra_ranks(slots, {50}, 4).empty()) << "a spare host takes them all";
}

TEST(Placement, NoMachineTakesASecondExtraRankWhileAnotherHasNone) {
  std::vector<std::size_t> uneven(100, 4);
  std::fill_n(uneven.begin() + 30, 20, 2);
  for (const auto& slots : {std::vector<std::size_t>(100, 4), uneven}) {
    std::set<std::size_t> lost;
    for (std::size_t loss = 0; loss < 20; ++loss) {
      lost.insert(loss * loss % 97);
      for (const auto& [machine, extra] : extra_ranks(slots, lost)) EXPECT_EQ(extra, 1) << machine;
    }
  }
}

TEST(Placement, ANodeAddedDuringTheRunIsASpare) {
  EXPECT_EQ(placed(5, 5, {0, 1, 2, 3, 4, 7}), (std::vector{0, 1, 2, 3, 4}));
  EXPECT_EQ(placed(5, 5, {0, 1, 3, 4, 7}), (std::vector{0, 1, 7, 3, 4}));
}

TEST(Placement, TheLargestJobFits) {
  EXPECT_EQ(crowding(place_ranks({.ranks = most_ranks, .homes = most_nodes}, ~NodeSet{})), 8U);
  EXPECT_TRUE(place_ranks({.ranks = 3, .homes = 5}, {}).empty());
}

std::vector<int> shared(const std::vector<std::size_t>& slots, std::uint32_t ranks, std::uint16_t sockets,
                        const NodeSet& lost = {}) {
  const auto homes = static_cast<std::uint32_t>(std::reduce(slots.begin(), slots.end()));
  const JobRecord record{
      .ranks = ranks, .homes = homes, .host_runs = host_runs_of(slots), .sockets = sockets};
  std::vector<int> nodes;
  for (const NodeId node : place_ranks(record, ~(~NodeSet{} << homes) & ~lost)) nodes.push_back(raw(node));
  return nodes;
}

TEST(SharedPlacement, AHostsRanksShareANodeForEachSocket) {
  EXPECT_EQ(shared({5}, 3, 1), (std::vector{0, 0, 0}));
  EXPECT_EQ(shared({4, 4, 4}, 7, 2), (std::vector{0, 0, 1, 1, 4, 4, 5}));
}

TEST(SharedPlacement, ALostNodesRanksStayTogetherOnTheirHost) {
  EXPECT_EQ(shared({4, 4, 4}, 8, 2, 0b1), (std::vector{2, 2, 1, 1, 4, 4, 5, 5}));
  EXPECT_EQ(shared({4, 4, 4}, 8, 2, 0b1101), (std::vector{1, 1, 1, 1, 4, 4, 5, 5}));
}

TEST(SharedPlacement, ALostHostsRanksGoToASpareOrElseToANeighbour) {
  EXPECT_EQ(shared({2, 2, 2, 2}, 6, 1, 0b1100), (std::vector{0, 0, 6, 6, 4, 4}));
  EXPECT_EQ(shared({2, 2, 2, 2}, 8, 1, 0b11000000), (std::vector{0, 0, 2, 2, 4, 4, 4, 4}));
}

TEST(SharedPlacement, AnyLossKeepsTeamsWholeAndMovesNoOtherRank) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random{seed};
    const auto draw = [&](std::size_t most) { return 1 + random() % most; };
    std::vector<std::size_t> slots(draw(12));
    std::vector<std::size_t> machine_of;
    NodeSet lost;
    for (std::size_t machine = 0; machine < slots.size(); ++machine) {
      slots[machine] = draw(6);
      const bool whole = draw(4) == 1;
      for (std::size_t slot = 0; slot < slots[machine]; ++slot) {
        lost[machine_of.size()] = whole || draw(4) == 1;
        machine_of.push_back(machine);
      }
    }
    lost.reset(random() % machine_of.size());
    const auto ranks = static_cast<std::uint32_t>(draw(3 * machine_of.size()));
    const auto sockets = static_cast<std::uint16_t>(draw(3));
    const auto machine = [&](int node) { return machine_of.at(static_cast<std::size_t>(node)); };
    const auto is_lost = [&](int node) { return lost.test(static_cast<std::size_t>(node)); };
    std::set<std::size_t> alive;
    for (std::size_t node = 0; node < machine_of.size(); ++node) {
      if (!lost[node]) alive.insert(machine_of[node]);
    }

    const std::vector<int> separate = shared(slots, ranks, 0);
    const std::vector<int> homes = shared(slots, ranks, sockets);
    const std::vector<int> now = shared(slots, ranks, sockets, lost);
    std::map<int, int> went;
    std::map<std::size_t, std::set<int>> in_use;
    for (std::size_t rank = 0; rank < ranks; ++rank) {
      ASSERT_EQ(machine(homes[rank]), machine(separate[rank])) << "slots no longer say where ranks run";
      ASSERT_FALSE(is_lost(now[rank]));
      ASSERT_TRUE(is_lost(homes[rank]) || now[rank] == homes[rank]);
      ASSERT_EQ(alive.contains(machine(homes[rank])), machine(now[rank]) == machine(homes[rank]));
      ASSERT_EQ(went.try_emplace(homes[rank], now[rank]).first->second, now[rank]) << "a team was split";
      in_use[machine(now[rank])].insert(now[rank]);
      ASSERT_LE(in_use[machine(now[rank])].size(), sockets);
    }
  }
}

}  // namespace
}  // namespace fdsm::job
