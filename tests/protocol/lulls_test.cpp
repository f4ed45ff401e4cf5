// Background saves wait for a lull only while nothing else waits for them.
#include "job_story.h"

namespace fdsm::sim {
namespace {

/// Part of an extent has left when the ranks begin to pass a page of other keepers to and fro.
class Lulls : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(story.resume({NodeId{6}, NodeId{7}}), 0U);
    for (std::uint64_t page = raw(first); page < raw(first) + extent; ++page) {
      ASSERT_TRUE(story.store_at(*story.ranks[0], {PageId{page}, 0}, 1));
      for (std::uint16_t word = 1; word < page_words; ++word)
        story.ranks[0]->store({PageId{page}, word}, scramble(page * page_words + word));
    }
    story.wait(3 * Story::lease);  // A checkpoint within two leases of the last waits for no lull.
    const std::uint64_t saves = counters().saves;
    bool sent = false;
    story.lose([&](NodeId, NodeId, const Batch& batch) {
      for (const Message& message : batch.casual) {
        if (const auto* save = std::get_if<msg::Save>(&message)) sent = sent || save->background;
      }
      return false;
    });
    ASSERT_TRUE(story.all_call(story.ranks, start_checkpoint(1)));
    ASSERT_TRUE(story.wait_until([&] { return sent; }, 1s));
    story.lose_nothing();
    ASSERT_FALSE(exchange_until([&] { return counters().saves >= saves + extent; }, 50ms));
  }

  bool exchange_until(const std::function<bool()>& done, Duration limit) {
    for (const Time end = story.now() + limit; story.now() < end && !done(); story.wait(1ms)) {
      ++turn;
      if (!story.store_at(*story.ranks[turn % 2], {PageId{6 * extent}, 0}, turn)) return false;
    }
    return done();
  }
  const Counters& counters() { return story.host(story.node_of(0)).engine().counters(); }

  static constexpr std::uint64_t extent = 64;
  static constexpr PageId first{extent};
  std::uint64_t turn = 0;
  JobStory story{Settings{.block_pages = 256 * extent, .founders = 9}};
};

TEST_F(Lulls, SyncDoesNotWaitForOne) {
  const auto synced = story.begin(story.ranks[0]->call(call::Sync{}));
  EXPECT_TRUE(exchange_until([&] { return synced->has_value(); }, Story::lease / 4));
}

TEST_F(Lulls, ResetDoesNotWaitForOneAndEndsNoAttempt) {
  const auto view = [&] { return story.cluster().witness().view(story.cluster().layout().shard_of(first)); };
  const View before = view();
  Machine& keeper = story.host(before.seats.back().node);  // It keeps nothing else that the ranks use.
  keeper.crash();
  keeper.start();
  EXPECT_TRUE(exchange_until([&] { return view().generation > before.generation; }, 5 * Story::lease));
  EXPECT_EQ(story.cluster().total(&Counters::lapses), 0U);
  EXPECT_EQ(story.cluster().total(&Counters::fences), 0U);
}

}  // namespace
}  // namespace fdsm::sim
