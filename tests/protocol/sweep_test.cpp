// A checkpoint takes a rank's own pages in runs, and leaves them writable.
#include "job_story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint64_t pages = 16;

void fill(JobStory& story, std::uint64_t value) {
  for (std::uint64_t page = 0; page < pages; ++page)
    ASSERT_TRUE(story.store_at(*story.ranks[0], {PageId{page}, 0}, value + page));
  story.wait(50ms);  // No page is held for its thread any more.
}

TEST(Sweep, PagesAreSavedInParcelsAndWrittenAgainWithoutFaultsAndComeBackAfterAPowerCut) {
  for (const bool overlap : {false, true}) {
    SCOPED_TRACE(overlap);
    JobStory story;
    ASSERT_EQ(story.resume(), 0U);
    const Counters& counters = story.host(story.node_of(0)).engine().counters();
    std::size_t fullest = 0;
    story.lose([&](NodeId, NodeId, const Batch& batch) {
      for (const Message& message : batch.casual) {
        if (const auto* save = std::get_if<msg::Save>(&message))
          fullest = std::max(fullest, save->extent.pages.size());
      }
      return false;
    });
    for (std::uint64_t step = 1; step <= 4; ++step) {
      const std::uint64_t faults = counters.local_faults + counters.demand_faults;
      fill(story, 100 * step);
      EXPECT_EQ(counters.local_faults + counters.demand_faults == faults, step > 2) << step;
      ASSERT_TRUE(story.all_call(story.ranks, overlap ? start_checkpoint(step) : checkpoint(step)));
    }
    EXPECT_EQ(fullest, pages);
    fill(story, 500);
    story.lose_nothing();
    story.cut_power();
    ASSERT_EQ(story.resume(), 4U);
    for (std::uint64_t page = 0; page < pages; ++page)
      EXPECT_EQ(word_of(story.call_from_outside(call::Read{PageId{page}}).value().bytes, 0), 400 + page);
  }
}

TEST(Sweep, PageWithAReceiptIsSavedWithIt) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_EQ(story.outcome(story.ranks[1]->fetch_add({PageId{3}, 1}, 1)), Outcome::ok);
  fill(story, 100);
  std::set<PageId> with_receipts;
  story.lose([&](NodeId, NodeId, const Batch& batch) {
    for (const Message& message : batch.casual) {
      const auto* save = std::get_if<msg::Save>(&message);
      if (save == nullptr) continue;
      for (const ExtentReceipts& listed : save->extent.receipts)
        with_receipts.insert(save->extent.pages[listed.index].page);
    }
    return false;
  });
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  EXPECT_TRUE(with_receipts.contains(PageId{3}));
}

TEST(Sweep, CheckpointWaitsForEveryParcelOfAnExtent) {
  JobStory story{Settings{.block_pages = pages, .founders = 9, .parcel_bytes = 1}};
  ASSERT_EQ(story.resume(), 0U);
  fill(story, 100);
  // All parcels share their batches, so the others arrive as copies.
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    Batch rest = batch;
    const auto lost = std::erase_if(rest.casual, [](const Message& message) {
      const auto* save = std::get_if<msg::Save>(&message);
      return save != nullptr && save->extent.pages[0].page == PageId{7};
    });
    if (lost != 0) story.host(to).input().receive(std::move(rest));
    return lost != 0;
  });
  const auto first = story.begin(story.ranks[0]->call(checkpoint(1)));
  story.begin(story.ranks[1]->call(checkpoint(1)));
  EXPECT_EQ(story.outcome(first, 100ms), std::nullopt);
  EXPECT_GE(story.host(story.node_of(0)).engine().counters().saves, pages - 1);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(first), Outcome::ok);
}

/// Leaves `word` in the middle of an extent that no keeper has.
void owe_an_extent(JobStory& story) {
  ASSERT_EQ(story.resume(), 0U);
  fill(story, 100);
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Save>(batch); });
  ASSERT_TRUE(story.all_call(story.ranks, start_checkpoint(1)));
  ASSERT_EQ(story.host(story.node_of(0)).engine().counters().pages_in_extents, pages);
  ASSERT_EQ(story.disks_with(103), 0U);
}

void expect_to_wait_for_the_save(JobStory& story, Eventual<Answer> call) {
  const auto pending = story.begin(std::move(call));
  EXPECT_EQ(story.outcome(pending, 100ms), std::nullopt);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(pending), Outcome::ok);
  EXPECT_GE(story.disks_with(103), quorum);
}

TEST(Sweep, ReadByCallOfAPageOfAnExtentWaitsUntilItIsSaved) {
  for (const std::size_t reader : {0, 1, 2}) {
    SCOPED_TRACE(reader);
    JobStory story;
    ASSERT_NO_FATAL_FAILURE(owe_an_extent(story));
    Process& process = reader < 2 ? *story.ranks[reader] : story.attach(story.outside());
    expect_to_wait_for_the_save(story, process.read(Story::word.page));
  }
}

TEST(Sweep, SyncWaitsForAPageOfAnExtentWhereverItHasGone) {
  for (const std::size_t rank : {0, 1}) {
    for (const bool handed_off : {false, true}) {
      SCOPED_TRACE(testing::Message() << rank << ' ' << handed_off);
      JobStory story;
      ASSERT_NO_FATAL_FAILURE(owe_an_extent(story));
      ASSERT_TRUE(handed_off ? story.store(*story.ranks[1], 103) : story.load(*story.ranks[1]) == 103U);
      expect_to_wait_for_the_save(story, story.ranks[rank]->call(call::Sync{}));
    }
  }
}

TEST(Sweep, ExtentsOfTheLastCheckpointSpareARestoreItsLoads) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  const Counters& counters = story.host(story.node_of(0)).engine().counters();
  fill(story, 100);
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  EXPECT_EQ(counters.pages_in_extents, pages);
  fill(story, 200);
  EXPECT_EQ(counters.snapshots, 1U);
  ASSERT_EQ(story.resume(), 1U);
  for (std::uint64_t page = 0; page < pages; ++page)
    EXPECT_EQ(word_of(story.call_from_outside(call::Read{PageId{page}}).value().bytes, 0), 100 + page);
  EXPECT_EQ(counters.pages_regained, pages);
}

}  // namespace
}  // namespace fdsm::sim
