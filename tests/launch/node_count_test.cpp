#include "cluster/node_count.h"

#include <gtest/gtest.h>

namespace fdsm::launch {
namespace {

Result<std::vector<HostConfig>> nodes_of(const std::string& text, const NodeNeeds& needs) {
  return nodes_for(thinned(hosts_for_ranks(text, "hosts", needs).value(), needs), needs.suffix, 7400);
}

TEST(NodeCount, HostsWithNoCountGetANodeForEachRank) {
  EXPECT_EQ(nodes_of("n[1-10]", {.ranks = 315})->size(), 320U);
  EXPECT_EQ(nodes_of("n[1-10]", {.ranks = 9})->size(), 10U);
  EXPECT_EQ(nodes_of("n[1-3]", {.ranks = 5})->size(), 5U);
}

TEST(NodeCount, CountsThatAreGivenStand) {
  EXPECT_EQ(nodes_of("n[1-10] slots=1", {.ranks = 320})->size(), 10U);
  EXPECT_EQ(nodes_of("n[1-10]", {.slots = 1, .ranks = 320})->size(), 10U);
  EXPECT_EQ(nodes_of("n[1-400]", {.slots = 4, .ranks = 320})->size(), 1600U);
  EXPECT_FALSE(nodes_of("n[1-400]", {.slots = 21}));
}

TEST(NodeCount, ManyCoresShareAThousandNodes) {
  EXPECT_EQ(nodes_of("n[1-400]", {.ranks = 12'800})->size(), 800U);
  EXPECT_EQ(nodes_of("n[1-400]:128", {.ranks = 51'200})->size(), 800U);
  EXPECT_EQ(nodes_of("n[1-2000]:8", {.ranks = 16'000})->size(), 2000U);
  EXPECT_EQ(thinned({{"a", 3000}, {"b", 1000}}, {}), (HostList{{"a", 750}, {"b", 250}}));
}

TEST(NodeCount, AClusterKeepsTheNodesThatItWasMadeWith) {
  for (const auto& [text, slots] : {std::pair{"n[1-10]", 1U}, {"n[1-10]", 4U}, {"n[1-100]:32", 32U}}) {
    const auto made = nodes_of(text, {.slots = slots, .suffix = "-ib"}).value();
    EXPECT_EQ(nodes_of(text, {.ranks = 3200, .suffix = "-ib", .existing = made}).value(), made);
  }
  const auto made = nodes_of("n[1-10]", {.ranks = 40}).value();
  EXPECT_EQ(nodes_of("n[3-11]", {.ranks = 40, .existing = made})->size(), 36U);
}

}  // namespace
}  // namespace fdsm::launch
