// One reader's learner, with a stand-in for the writers and the executor that counts faults and wasted pages.
#include "exchange/learner.h"

#include <gtest/gtest.h>

#include <random>

namespace fdsm {
namespace {

class Learning : public testing::Test {
 protected:
  struct Costs {
    int misses = 0;  ///< Faults that needed a message.
    int invalidations = 0;
    int fetched = 0;  ///< By plan.
  };

  void barrier(std::uint32_t site) {
    sample();
    carry_out(learner.barrier(++barriers, site));
  }
  void wait(std::uint64_t page, std::uint64_t value, std::uint32_t site) {
    const call::Wait wait{PageId{page}, 0, value, site};
    words[wait.page] = value;
    sample();
    carry_out(learner.round(wait));
    learner.waited(wait, writer);
  }
  void write(std::uint64_t first, std::uint64_t count = 1) {
    for_each({PageId{first}, count}, [&](PageId page) {
      ++versions[page];
      if (copies.erase(page) == 0) return;
      ++costs.invalidations;
      learner.invalidated(page, {writer}, learner.beats().name());
    });
  }
  void read(std::uint64_t first, std::uint64_t count = 1) {
    for_each({PageId{first}, count}, [&](PageId page) {
      const auto [copy, missed] = copies.try_emplace(page, false);
      costs.misses += missed ? 1 : 0;
      if (!std::exchange(copy->second, true)) learner.load(page);
    });
  }
  void restart() {
    learner.rewind();
    barriers = 0;
    copies.clear();
    drops.clear();
    pulls.clear();
  }
  Costs costs_of(int steps, auto step) {
    for (costs = {}; steps > 0; --steps) step();
    return costs;
  }

  static constexpr NodeId writer{7};
  Learner learner;
  std::uint64_t barriers = 0;
  std::minstd_rand random;
  std::map<PageId, bool> copies;  ///< Whether each is mapped.

 private:
  static void for_each(PageRun run, auto visit) {
    for (std::uint64_t page = 0; page < run.count; ++page) visit(PageId{raw(run.first) + page});
  }
  void sample() {
    for (const PageRun run : drops) learner.sample(run.first, versions[run.first]);
  }
  void carry_out(const Plan& next) {
    for (const PageRun run : std::exchange(drops, next.drop))
      for_each(run, [&](PageId page) { copies.erase(page); });
    for (const Plan::Fetch& fetch : next.fetch) {
      for_each(fetch.run, [&](PageId page) { copies.erase(page); });
      pulls.emplace_back(fetch, learner.beats().count());
    }
    std::erase_if(pulls, [&](const auto& pull) {
      const Plan::Fetch& fetch = pull.first;
      if (fetch.when == Gate{} ? pull.second == learner.beats().count()
                               : words[fetch.when.page] < fetch.when.value)
        return false;
      for_each(fetch.run,
               [&](PageId page) { costs.fetched += copies.try_emplace(page, fetch.mapped).second ? 1 : 0; });
      return true;
    });
  }

  Costs costs;
  std::map<PageId, std::uint64_t> versions;
  std::map<PageId, std::uint64_t> words;
  std::vector<PageRun> drops;
  std::vector<std::pair<Plan::Fetch, std::uint64_t>> pulls;
};

TEST_F(Learning, AStripCanStillBeImportedAfterAnEarlyInvalidationAtARestart) {
  const auto step = [&] {
    const std::uint64_t strip = 10 * (barriers % 2);
    write(strip);
    barrier(1);
    read(strip);
  };
  costs_of(3000, step);
  ASSERT_TRUE(learner.lesson(PageId{0}));
  restart();
  step();
  write(0);
  costs_of(20, step);
  EXPECT_TRUE(learner.lesson(PageId{0}));
  EXPECT_EQ(costs_of(20, step).misses, 0);
}

TEST_F(Learning, AStripIsForeseenAcrossALoopOfAnyLength) {
  const auto step = [&] {
    write(0, 10);
    barrier(1);
    read(0, 10);
    barrier(2);
    for (auto turns = barriers < 9 ? 0 : random() % 50; turns > 0; --turns) barrier(2);
    barrier(3);
  };
  costs_of(2, step);
  const Costs steady = costs_of(100, step);
  EXPECT_EQ(steady.misses, 0);
  EXPECT_EQ(steady.invalidations, 0);
  EXPECT_EQ(steady.fetched, 100 * 10);
}

TEST_F(Learning, AMailboxBringsItsTailOnlyWithItsLongMessages) {
  std::uint64_t sent = 0;
  const auto message = [&](std::uint64_t pages, std::uint32_t site) {
    const std::uint64_t strip = ++sent % 2 * 100;
    write(strip, pages);
    wait(strip, sent, site);
    read(strip, pages);
  };
  const auto step = [&] {
    for (int field = 0; field < 2; ++field) message(30, 1);
    for (int turn = 0; turn < 20; ++turn) message(1, 2);
  };
  costs_of(3, step);
  const Costs steady = costs_of(50, step);
  EXPECT_EQ(steady.misses, 0);
  EXPECT_EQ(steady.invalidations, 0);
  EXPECT_EQ(steady.fetched, 50 * (2 * 30 + 20));
}

TEST_F(Learning, PagesThatAreReadAtRandomAreSeldomFetched) {
  const Costs all = costs_of(2000, [&] {
    write(0, 100);
    barrier(1);
    for (int page = 0; page < 10; ++page) read(random() % 100);
    barrier(2);
  });
  EXPECT_LT(all.fetched, all.misses / 20);
}

TEST_F(Learning, AStripThatIsNoLongerRewrittenIsKept) {
  bool rewritten = true;
  const auto step = [&] {
    if (rewritten) write(0, 4);
    barrier(1);
    read(0, 4);
    barrier(2);
  };
  EXPECT_GT(costs_of(10, step).fetched, 0);
  rewritten = false;
  costs_of(100, step);
  const Costs later = costs_of(100, step);
  EXPECT_EQ(later.fetched, 0);
  EXPECT_EQ(later.misses, 0);
}

TEST_F(Learning, AnArrayThatTheReaderWritesTooIsLeftToReplay) {
  const auto step = [&] {
    write(0, 100);
    barrier(1);
    read(0, 100);
    barrier(2);
    for (std::uint64_t page = 0; page < 30; ++page)
      learner.store(PageId{page}, true), copies.erase(PageId{page});
  };
  costs_of(2, step);
  EXPECT_EQ(costs_of(10, step).fetched, 0);
}

TEST_F(Learning, AfterARestartEachPageFaultsOnce) {
  const auto step = [&] {
    write(0, 4);
    barrier(1);
    read(0, 4);
    barrier(2);
    barrier(3);
  };
  costs_of(5, step);
  for (const bool strip_is_asked_for : {false, true}) {
    if (!strip_is_asked_for) barrier(1);
    restart();
    const Costs again = costs_of(20, step);
    EXPECT_EQ(again.misses, 4);
    EXPECT_EQ(again.invalidations, 0);
  }
}

TEST_F(Learning, DeclaredMailboxesNeedNoLearning) {
  for (const std::uint64_t first : {0, 100}) learner.declare({{{{PageId{first}, 3}, 0}}});
  std::uint64_t sent = 0;
  const Costs all = costs_of(20, [&] {
    const std::uint64_t strip = ++sent % 2 * 100;
    write(strip, 3);
    wait(strip + 2, sent << 16, 1);
    read(strip, 3);
  });
  EXPECT_EQ(all.misses, 0);
  EXPECT_EQ(all.invalidations, 0);
}

/// A page that is used at each of so many beats. The forecast comes first, as it does at a barrier.
void use_at_each_beat(Timetable& timetable, PageId page, int beats) {
  std::vector<Timetable::Forecast> forecasts;
  for (int beat = 0; beat < beats; ++beat) {
    timetable.beat(1);
    timetable.forecast(forecasts);
    timetable.use(page, true);
  }
}

TEST(Timetables, KeepNoListForAVisitThatIsOver) {
  Timetable timetable;
  use_at_each_beat(timetable, PageId{7}, 1000);
  EXPECT_LE(timetable.lists(), 2U);
}

TEST(Timetables, ForgetARetirementThatNeverEndedOnceTheRunRetiresAgain) {
  Timetable timetable;
  const PageRun run{PageId{7}};
  timetable.beat(1);
  timetable.retire(run);
  timetable.forget(run.first);
  use_at_each_beat(timetable, run.first, 10);
  timetable.retire(run);
  EXPECT_EQ(timetable.resume(run, false), 0U);
}

}  // namespace
}  // namespace fdsm
