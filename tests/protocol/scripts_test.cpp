// When a place in a program gives up its replays, and for how long.
#include "prefetch/scripts.h"

#include <gtest/gtest.h>

namespace fdsm {
namespace {

class HarmfulScripts : public testing::Test {
 protected:
  HarmfulScripts() {
    for (const std::uint32_t site : {here, elsewhere}) stretch(site);
  }

  /// The process needs the same pages as ever. True if they were replayed, with that much harm.
  bool stretch(std::uint32_t site, std::size_t wasted = 0, std::size_t missed = 0) {
    scripts.begin(site);
    for (std::uint64_t i = 0; i < pages; ++i) {
      const PageId page{site * pages + i};
      if (!scripts.position(page, Access::write)) scripts.recognise(page, Access::write);
      if (const auto position = scripts.position(page, Access::write)) {
        scripts.lines()[*position].now.used = scripts.lines()[*position].now.fetched = true;
      } else {
        scripts.add(page, Access::write, 0);
      }
    }
    const bool replayed = !scripts.lines().empty();
    if (replayed) scripts.waste(wasted);
    for (std::size_t i = 0; replayed && i < missed; ++i) scripts.miss();
    scripts.end();
    return replayed;
  }

  /// How many stretches pass before the next replay, which does harm.
  int rest() {
    int stretches = 0;
    while (stretches < 10'000 && !stretch(here, 2 * pages, pages / 4)) ++stretches;
    return stretches;
  }

  static constexpr std::uint64_t pages = 200;
  static constexpr std::uint32_t here = 1;
  static constexpr std::uint32_t elsewhere = 2;
  Scripts scripts{1000};
};

TEST_F(HarmfulScripts, RestForLongerEachTimeAndLeaveOtherPlacesAlone) {
  EXPECT_EQ(rest(), 0);
  EXPECT_TRUE(stretch(elsewhere));
  const int first = rest();
  EXPECT_GT(first, 0);
  const int second = rest();
  EXPECT_GT(second, first);
  EXPECT_LT(second, 10'000);
}

TEST_F(HarmfulScripts, OneThatKeepsOthersWaitingForLongIsStoppedInMidStretch) {
  for (int good = 0; good < 10; ++good) EXPECT_TRUE(stretch(here));
  scripts.begin(here);
  scripts.delay(pages);
  EXPECT_FALSE(scripts.ruinous());
  scripts.delay(4 * pages);
  ASSERT_TRUE(scripts.ruinous());
  scripts.abandon();
  EXPECT_TRUE(scripts.lines().empty());
  EXPECT_FALSE(scripts.recognise(PageId{here * pages}, Access::write));
  scripts.end();
  EXPECT_GT(rest(), 0);
}

TEST_F(HarmfulScripts, WasteAloneOrMissesAloneAreNoHarm) {
  EXPECT_TRUE(stretch(here, 4 * pages, 0));
  EXPECT_TRUE(stretch(here, 0, pages / 4));
  EXPECT_TRUE(stretch(here));
}

}  // namespace
}  // namespace fdsm
