#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>

#include "launch/reports/hot_pages.h"
#include "programs/timesheet.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

constexpr int unseen = 0;  // A process whose processor time cannot be read.

Duration stalled(const Profile& profile, Stall stall) { return profile.stalled.at(raw(stall)); }

TEST(Timesheet, RanksOfOneNodeAddUpAndARanksSecondProcessAddsNothing) {
  Timesheet sheet;
  for (const std::uint32_t rank : {0U, 1U, 1U}) sheet.join(rank, unseen, 1s);
  sheet.charge(0, {Stall::other_ranks, true, 2s}, 4s);
  sheet.charge_fault(1, PageId{7}, Access::write, 3s, 4s);
  sheet.leave(1, unseen, 4s);
  sheet.charge(1, {Stall::checkpoint, true, 4s}, 7s);
  sheet.leave(0, unseen, 9s);
  const Profile profile = sheet.read(11s);
  EXPECT_EQ(profile.total, 18s);
  EXPECT_EQ(stalled(profile, Stall::other_ranks), 2s);
  EXPECT_EQ(stalled(profile, Stall::fault), 1s);
  EXPECT_EQ(stalled(profile, Stall::checkpoint), 3s);
  sheet.clear(11s);
  EXPECT_EQ(sheet.read(12s).total, 1s);
}

TEST(Timesheet, ThreadsThatWaitTogetherCountOnce) {
  Timesheet sheet;
  sheet.join(0, unseen, 1s);
  for (int thread = 0; thread < 8; ++thread) sheet.charge_fault(0, PageId{}, Access::read, 1s, 1050ms);
  sheet.charge(0, {Stall::other_ranks, true, 1050ms}, 1060ms);
  sheet.charge(0, {Stall::other_ranks, true, 1050ms}, 1070ms);
  const Profile profile = sheet.read(2s);
  EXPECT_EQ(stalled(profile, Stall::fault), 50ms);
  EXPECT_EQ(stalled(profile, Stall::other_ranks), 20ms);
}

TEST(Timesheet, AThreadsFaultIsAShareOfWhatAllThreadsDid) {
  Timesheet sheet;
  const std::clock_t start = std::clock();
  sheet.join(0, ::getpid(), 1s);
  // As if three more threads had worked throughout the fault.
  while (std::clock() - start < CLOCKS_PER_SEC * 3 / 10) {
  }
  sheet.charge_fault(0, PageId{}, Access::read, 1s, 1100ms);
  EXPECT_NEAR(stalled(sheet.read(1100ms), Stall::fault) / 100.0ms, 0.25, 0.05);
}

TEST(Timesheet, FewSamplesKeepEachPagesShareOfAMillionFaults) {
  Timesheet sheet;
  Time now = 1s;
  sheet.join(0, unseen, now);
  for (std::uint64_t i = 1; i <= 1'000'000; ++i) {
    const bool hot = i % 10 == 0;
    const Time since = std::exchange(now, now + (hot ? 450us : 50us) + Duration{i * i % 997});
    sheet.charge_fault(0, PageId{hot ? 0 : i}, Access::write, since, now);
  }
  const Profile profile = sheet.read(now);
  EXPECT_LE(profile.samples.size(), 1024U);
  double share = 0;
  for (const FaultSample& sample : profile.samples)
    share += sample.page == PageId{} ? sample.weight / 1.0s / (profile.total / 1.0s) : 0;
  EXPECT_NEAR(share, 0.5, 0.06);
}

std::string advice_for(const std::vector<FaultSample>& samples) {
  std::vector<arrays::Array> known;
  for (const char* name : {"sst", "ice", "ice#tiles0"}) {
    const std::uint64_t offset = known.empty() ? 0 : arrays::end_of(known.back());
    known.push_back(*arrays::specify(name, FDSM_FLOAT64, std::array<std::uint64_t, 2>{10, 100}));
    known.back().offset = offset;
  }
  return launch::advise_on_pages(samples, known);
}

TEST(HotPages, TheAdviceFitsHowThePageIsShared) {
  const auto expect = [](std::uint64_t page, Access second, std::initializer_list<std::string_view> phrases) {
    const std::string advice =
        advice_for({{PageId{page}, 2, Access::write, 1s}, {PageId{page}, 5, second, 1s}});
    for (const std::string_view phrase : phrases) EXPECT_NE(advice.find(phrase), std::string::npos) << advice;
  };
  expect(1, Access::write, {"100% of", "sst[5, 12] to [9, 99]", "ranks 2, 5", "whole pages"});
  expect(0, Access::read, {"sst[0, 0] to [5, 11]", "fdsm_prefetch"});
  expect(4, Access::read, {"array 'ice';", "a tile of ice", "halos"});
  expect(9, Access::write, {"has named", "offset 36864"});
  const std::string apart =
      advice_for({{PageId{0}, 2, Access::write, 1s}, {PageId{1}, 5, Access::write, 1s}});
  EXPECT_NE(apart.find("array 'sst', where no page stands out"), std::string::npos) << apart;
}

}  // namespace
}  // namespace fdsm
