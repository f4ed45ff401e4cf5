// What a node concludes about its own delays, and about packets that vanish.
#include <gtest/gtest.h>

#include "node/strain.h"
#include "transport/packet_limit.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;
using Step = net::PacketLimit::Step;

// So long that no real delay of the test's own thread comes near it.
constexpr Duration lease = 100h;

class Strains : public testing::Test {
 protected:
  void SetUp() override {
    if (::access("/proc/thread-self/schedstat", R_OK) != 0) GTEST_SKIP() << "the kernel keeps no such count";
    ::usleep(1000);  // The count is made up when the thread leaves its processor.
  }
  Duration stand_still(Duration time) { return strain_.note(now_ += time, time); }

 private:
  Strain strain_{lease};
  Time now_ = 1s;
};

TEST_F(Strains, BeingFrozenIsNoLoadHoweverOftenItHappens) {
  for (int time = 0; time < 3; ++time) EXPECT_LT(stand_still(3 * lease), lease / 100);
}

TEST_F(Strains, ShortBlocksCountOnceTheyRepeat) {
  EXPECT_LT(stand_still(lease / 2), lease / 100);
  EXPECT_GT(stand_still(lease / 2), lease / 3);
}

/// Answers rounds of questions, of those sizes only, until it asks for no more.
Step answer(net::PacketLimit& limit, std::initializer_list<std::size_t> sizes) {
  Step step = Step::ask;
  while (step == Step::ask) {
    for (const std::size_t size : sizes) step = limit.take_answer(size, 1s, lease);
  }
  return step;
}

TEST(PacketLimits, StuckStreamGetsTheLargestSizeThatPassesUntilAllDo) {
  net::PacketLimit limit;
  EXPECT_FALSE(limit.review(1s, false, lease));
  ASSERT_TRUE(limit.review(1s, true, lease));
  EXPECT_EQ(answer(limit, {1200, 500}), Step::impose);
  EXPECT_EQ(limit.bytes(), 1200);
  ASSERT_TRUE(limit.review(2 * lease, false, lease));
  EXPECT_EQ(limit.take_answer(8948, 2 * lease, lease), Step::lift);
  EXPECT_EQ(limit.bytes(), 0);
}

TEST(PacketLimits, GuessLastsUntilALargePacketIsAnsweredOrItsTimeIsUp) {
  for (const bool answered : {true, false}) {
    net::PacketLimit limit;
    ASSERT_TRUE(limit.review(lease, true, lease));
    EXPECT_FALSE(limit.in_doubt());
    ASSERT_TRUE(limit.review(2 * lease, true, lease));
    ASSERT_TRUE(limit.in_doubt());
    limit.guess(2 * lease, lease);
    ASSERT_TRUE(limit.review(2 * lease, false, lease));
    EXPECT_EQ(limit.bytes(), 500);
    if (answered) {
      EXPECT_EQ(limit.take_answer(8948, 2 * lease, lease), Step::none);
    }
    std::ignore = limit.review((answered ? 3 : 30) * lease, false, lease);
    EXPECT_EQ(limit.bytes(), 0);
  }
}

TEST(PacketLimits, CutCostsTwoRoundsALeaseAndTheSecondBringsADial) {
  net::PacketLimit limit;
  std::vector<bool> doubts;
  for (Time now = lease; now < 2 * lease; now += lease / 20) {
    if (limit.review(now, true, lease)) doubts.push_back(limit.in_doubt());
  }
  EXPECT_EQ(doubts, (std::vector{false, true}));
}

TEST(PacketLimits, AQueueThatDelaysSmallPacketsTooGetsOneQuestionALeaseAndNoDial) {
  net::PacketLimit limit;
  EXPECT_FALSE(limit.review(lease, true, lease, [] { return false; }));
  ASSERT_TRUE(limit.review(lease, true, lease));
  limit.take_late_answer(lease, lease);
  EXPECT_FALSE(limit.review(lease * 3 / 2, true, lease));
  EXPECT_TRUE(limit.review(2 * lease, true, lease));
  EXPECT_FALSE(limit.in_doubt());
}

TEST(PacketLimits, FullQueueThatLetsOneLargePacketThroughIsNoWrongMtu) {
  net::PacketLimit limit;
  ASSERT_TRUE(limit.review(1s, true, lease));
  EXPECT_EQ(limit.take_answer(500, 1s, lease), Step::ask);
  EXPECT_EQ(answer(limit, {8948, 500}), Step::none);
  EXPECT_EQ(answer(limit, {500}), Step::none);
  EXPECT_EQ(limit.bytes(), 0);
}

}  // namespace
}  // namespace fdsm
