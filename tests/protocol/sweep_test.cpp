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

}  // namespace
}  // namespace fdsm::sim
