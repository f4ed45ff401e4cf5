#include "launch/reports/stragglers.h"

#include <gtest/gtest.h>

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;
using enum Straggler::Kind;

/// Four hosts with a rank each, of which rank 2 is the odd one.
class Straggling : public testing::Test {
 protected:
  struct Percent {
    int runs, starves, waits;
  };

  /// The gravest finding in so many surveys.
  std::optional<Straggler::Kind> watch(int surveys, Percent odd, Percent others) {
    std::optional<Straggler::Kind> gravest;
    for (int survey = 0; survey < surveys; ++survey) {
      for (std::uint32_t number = 0; RankProgress & rank : ranks) {
        rank.node = static_cast<NodeId>(rank.rank = number++);
        const Percent percent = rank.rank == 2 ? odd : others;
        ++rank.step;
        rank.in_all.total += 2s;
        rank.in_all.processor += percent.runs * 20ms;
        rank.in_all.starved += percent.starves * 20ms;
        rank.in_all.stalled.at(raw(Stall::other_ranks)) += percent.waits * 20ms;
      }
      const auto found = stragglers.judge(ranks);
      if (!found) continue;
      EXPECT_EQ(found->rank.rank, 2U);
      gravest = std::max(gravest.value_or(uneven), found->kind);
    }
    return gravest;
  }

  std::vector<RankProgress> ranks{4};
  Stragglers stragglers{{0, 1, 2, 3}};
};

TEST_F(Straggling, AHostWithATenthOfItsProcessorIsNamedAndThenWorthAMove) {
  EXPECT_EQ(watch(4, {10, 90, 0}, {10, 0, 90}), starved);
  EXPECT_EQ(watch(3, {10, 90, 0}, {10, 0, 90}), long_starved);
}

TEST_F(Straggling, ARankWithMoreWorkIsOnlyNamed) { EXPECT_EQ(watch(40, {100, 0, 0}, {10, 0, 90}), uneven); }

TEST_F(Straggling, SoItIsWhereAllHostsAreBusy) { EXPECT_EQ(watch(40, {30, 70, 0}, {3, 7, 90}), uneven); }

TEST_F(Straggling, EqualRanksOnBusyHostsAreLeftAlone) { EXPECT_FALSE(watch(40, {20, 70, 10}, {20, 50, 30})); }

TEST_F(Straggling, SoIsASlowHostThatNobodyWaitsFor) { EXPECT_FALSE(watch(40, {10, 60, 30}, {100, 0, 0})); }

TEST_F(Straggling, OnePauseOfAnyLengthIsNotWorthAMove) {
  for (int length = 1; length < 20; ++length) {
    EXPECT_NE(watch(20, {90, 0, 10}, {90, 0, 10}), long_starved);
    EXPECT_NE(watch(length, {0, 100, 0}, {0, 0, 100}), long_starved);
  }
}

TEST_F(Straggling, NorIsItWhereAllHostsAreBusy) {
  for (int length = 1; length < 20; ++length) {
    EXPECT_NE(watch(20, {15, 30, 55}, {15, 30, 55}), long_starved);
    EXPECT_NE(watch(length, {0, 100, 0}, {0, 0, 100}), long_starved);
  }
}

}  // namespace
}  // namespace fdsm::launch
