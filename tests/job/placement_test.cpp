#include "record/placement.h"

#include <gtest/gtest.h>

#include <map>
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

}  // namespace
}  // namespace fdsm::job
