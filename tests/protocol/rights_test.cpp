// The states of a page's rights, apart from any cluster.
#include "coherence/rights.h"

#include <gtest/gtest.h>

namespace fdsm {
namespace {

Rights writable_page(bool lending) {
  Rights page;
  page.become_owner();
  page.note_stashed();
  page.note_dirty(7);
  page.note_opened(false, lending);
  return page;
}

TEST(Rights, LentStoresStayLentUntilTheirVersionIsSaved) {
  Rights page = writable_page(true);
  page.note_protected();
  page.note_stashed();
  page.note_hidden();
  page.note_stranded(true);
  EXPECT_TRUE(page.lent());
  page.note_stranded(false);
  page.note_opened(false, false);
  EXPECT_TRUE(page.lent());
  EXPECT_EQ(page.dirty_place(), 7U);

  page.note_protected();
  page.note_debt();
  page.note_clean();
  EXPECT_TRUE(page.lent() && !page.saved());
  page.note_saved();
  EXPECT_TRUE(!page.lent() && page.saved());
}

TEST(Rights, AFormerOwnerIsStillOneAfterItsCopyHasGone) {
  Rights page;
  page.become_owner();
  page.note_debt();
  page.become_former_owner();
  EXPECT_TRUE(page.saved());
  page.become_reader(true);
  EXPECT_EQ(page.role(), Role::reader);
  EXPECT_TRUE(page.lent());
  page.stop_reading();
  EXPECT_EQ(page.role(), Role::none);
  EXPECT_TRUE(page.was_owner() && page.saved());
}

TEST(RightsDeathTest, NothingThatWouldLoseAStoreCanHappenToAWritablePage) {
  Rights page = writable_page(false);
  EXPECT_DEATH(page.note_stashed(), "stores could reach it");
  EXPECT_DEATH(page.note_hidden(), "could store to it");
  EXPECT_DEATH(page.note_unloaded(), "programs had it");
  EXPECT_DEATH(page.note_clean(), "counted as clean");
  EXPECT_DEATH(page.become_former_owner(), "something kept");
  EXPECT_DEATH(page.check(true), "was shared");
}

TEST(RightsDeathTest, ACopyCannotBeWrittenNorShownWithoutItsBytes) {
  Rights page;
  page.become_reader(false);
  EXPECT_DEATH(page.note_shown(), "without its bytes");
  page.note_stashed();
  EXPECT_DEATH(page.note_dirty(1), "away from its owner");
  EXPECT_DEATH(page.note_opened(false, false), "became writable");
}

}  // namespace
}  // namespace fdsm
