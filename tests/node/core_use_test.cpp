#include "system/core_use.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace fdsm {
namespace {

using namespace std::chrono_literals;

/// Of `runnable` threads on a machine whose cores have been idle for so many tenths of the time. We have the
/// first four.
double own_part(double runnable, const std::vector<int>& idle) {
  constexpr Cores own{0xf};
  CoreUse use{own};
  for (const int looks : {0, 1}) {
    CoreUse::Idleness idleness;
    idleness.add("cpu  9 9 9 9 9 0 0 0 0 0", own);
    for (std::size_t core = 0; core < idle.size(); ++core)
      idleness.add(fmt::format("cpu{} 5 6 7 {} 8 0 0 0 0 0", core, 1000 + looks * idle[core]), own);
    use.note(idleness, 1h + looks * 100ms);
  }
  return use.own_part(runnable, 1h + 100ms);
}

TEST(CoreUse, AnotherJobsLoadDoesNotCountWhileOurCoresAreIdle) {
  EXPECT_EQ(own_part(70, {0, 10, 10, 10, 0, 0, 0, 0}), 2);
}

TEST(CoreUse, OnFullCoresAllThreadsCountThatNoOtherCoreRuns) {
  EXPECT_EQ(own_part(8, {0, 0, 0, 0, 0, 0, 0, 0}), 4);
  EXPECT_EQ(own_part(8, {0, 0, 0, 0, 10, 10, 10, 10}), 8);
}

TEST(CoreUse, WithTheWholeMachineTheKernelsCountStands) { EXPECT_EQ(own_part(3, {10, 10, 10, 10}), 3); }

}  // namespace
}  // namespace fdsm
