#include "launch/processes/binding.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

namespace fdsm::launch {
namespace {

constexpr const char* two_sockets = "pack:2 core:4 pu:2";

std::vector<NodeId> on(std::initializer_list<std::uint16_t> nodes) {
  std::vector<NodeId> ids;
  for (const std::uint16_t node : nodes) ids.push_back(NodeId{node});
  return ids;
}

TEST(Binding, ASharedNodeStaysOnItsRanksSocket) {
  const Binding binding = bind_ranks(Topology{~Cores{}, two_sockets}, on({0, 0, 1, 1}), {}, false);
  EXPECT_EQ(binding.ranks, (std::vector<Cores>{0xf, 0xf0, 0xf00, 0xf000}));
  EXPECT_EQ(binding.nodes, (std::map<NodeId, Cores>{{NodeId{0}, 0xff}, {NodeId{1}, 0xff00}}));
}

TEST(Binding, OnlyOnAFullHostANodeTakesTurnsWithItsRank) {
  const Topology topology{0x0f0f, two_sockets};
  EXPECT_EQ(bind_ranks(topology, on({0, 1, 2, 3}), {}, true).nodes.at(NodeId{2}), 0x0300);
  EXPECT_EQ(bind_ranks(topology, on({0, 1, 2, 3}), {}, false).nodes.at(NodeId{2}), 0x0f00);
}

TEST(Binding, SlurmsMasksAreTakenSocketBySocket) {
  const Topology topology{~Cores{}, two_sockets};
  const std::vector<Cores> masks{0x1, 0x100, 0x4, 0x400};
  EXPECT_EQ(bind_ranks(topology, on({0, 0, 1, 1}), masks, false).ranks,
            (std::vector<Cores>{0x1, 0x4, 0x100, 0x400}));
  EXPECT_EQ(bind_ranks(topology, on({0, 1}), masks, false).ranks, (std::vector<Cores>{0xff, 0xff00}));
}

std::vector<Cores> kept(const Topology& topology, const std::vector<std::size_t>& counts) {
  const std::vector nodes(counts.size(), NodeId{0});
  std::vector<Cores> cores;
  for (const RankCores& rank : keep_counts(topology, bind_ranks(topology, nodes, {}, false).ranks, counts))
    cores.push_back(rank.cores);
  return cores;
}

TEST(Binding, RanksThatKeepTheirCountsSpreadOverTheCoresAndStayOnTheirSockets) {
  const Topology topology{0x0303, two_sockets};
  EXPECT_EQ(kept(topology, {1, 1, 1, 1}), (std::vector<Cores>{0x1, 0x2, 0x100, 0x200}));
  EXPECT_EQ(kept(topology, std::vector<std::size_t>(8, 1)),
            (std::vector<Cores>{0x1, 0x2, 0x1, 0x2, 0x100, 0x200, 0x100, 0x200}));
  EXPECT_EQ(kept(topology, {2, 2, 2, 2}), (std::vector<Cores>{0x3, 0x3, 0x300, 0x300}));
  EXPECT_EQ(kept(topology, {9}), std::vector<Cores>{0x303});
}

TEST(Binding, WithoutHwlocNobodyIsNarrowed) {
  const Topology topology{0xf0, "no such machine"};
  EXPECT_EQ(bind_ranks(topology, on({0, 1}), {}, true).ranks, (std::vector<Cores>{0xf0, 0xf0}));
}

TEST(Binding, OnAnyMachineRanksGetAllCoresAndShareNoneWhileThereAreEnough) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random{seed};
    const auto draw = [&](std::size_t most) { return 1 + random() % most; };
    const std::string machine =
        fmt::format("pack:{} l3:{} core:{} pu:{}", draw(4), draw(3), draw(8), draw(2));
    SCOPED_TRACE(fmt::format("seed {}, {}", seed, machine));
    Cores allowed{1};
    for (std::size_t core = 1; core < allowed.size(); ++core) allowed[core] = seed % 2 == 0 || draw(3) != 1;
    const Topology topology{allowed, machine.c_str()};
    ASSERT_EQ(topology.all() & ~allowed, Cores{});
    const std::size_t cores = topology.all().count();
    std::vector<NodeId> nodes(draw(cores + 3));
    for (NodeId& node : nodes) node = static_cast<NodeId>(draw(4));

    const Binding binding = bind_ranks(topology, nodes, {}, draw(2) == 1);
    Cores taken;
    for (std::size_t rank = 0; rank < nodes.size(); ++rank) {
      const Cores& own = binding.ranks.at(rank);
      ASSERT_TRUE(own.any());
      ASSERT_TRUE(nodes.size() > cores || (own & taken).none());
      ASSERT_EQ(own & ~binding.nodes.at(nodes[rank]), Cores{});
      taken |= own;
    }
    ASSERT_EQ(taken, topology.all());
  }
}

}  // namespace
}  // namespace fdsm::launch
