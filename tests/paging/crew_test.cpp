#include "paging/crew.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>
#include <random>

#include "system/mercy.h"

namespace fdsm {
namespace {

TEST(Crew, DoesEachTaskOnceAndGivesNoTwoTheSameThreadAtOnce) {
  Crew crew;
  std::mt19937_64 random{1};
  for (int round = 0; round < 2000; ++round) {
    const std::size_t threads = 1 + random() % 6;
    std::vector<int> done(random() % 20);
    std::vector<std::atomic<bool>> busy(threads);
    crew.share_out(done.size(), threads, [&](std::size_t task, std::size_t thread) {
      ASSERT_FALSE(busy.at(thread).exchange(true));
      ++done[task];
      if (task % 7 == 0) std::this_thread::yield();
      busy[thread] = false;
    });
    ASSERT_EQ(std::ranges::count(done, 1), std::ssize(done));
  }
}

TEST(Crew, CallerIsAtTheMercyOfTheProgramThatHoldsAHelperUp) {
  constexpr int statm = 99;
  Crew crew;
  std::atomic<int>& callers = AtProgramsMercy::of_this_thread();
  std::latch both{2};
  crew.share_out(2, 2, [&](std::size_t /*task*/, std::size_t thread) {
    both.arrive_and_wait();
    if (thread == 0) return;
    const AtProgramsMercy waiting{statm};
    while (callers != statm) std::this_thread::yield();
  });
  EXPECT_EQ(callers, AtProgramsMercy::nobody);
}

}  // namespace
}  // namespace fdsm
