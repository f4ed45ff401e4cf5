// A host's own saves do not cost it its lease, however slow its link is.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint64_t pages = 600;

Task store_noise_and_sync(Process& process, std::uint64_t salt, std::optional<Outcome>& outcome) {
  for (std::uint64_t page = 0; page < pages; ++page) {
    co_await process.touch(PageId{page}, Access::write);
    for (std::size_t word = 0; word < page_words; ++word)
      process.store({PageId{page}, word}, scramble((salt * pages + page) * page_words + word + 1));
  }
  outcome = (co_await process.call(call::Sync{})).outcome;
}

TEST(SlowLink, SavesLeaveRoomForHeartbeats) {
  for (const int megabits : {10, 4}) {
    std::optional<Outcome> outcome;
    Story story{6, 1, 64};
    Uplinks& uplinks = story.fabric().limit({.packets_a_second = 3'000'000, .bytes_a_second = 125'000'000});
    // The link is fast at first, and falls back while it is idle.
    for (const int slowness : {1, 1000 / megabits}) {
      story.wait(1s);
      uplinks.slow_down(NodeId{0}, slowness);
      outcome.reset();
      Process& process = story.map(NodeId{0});
      process.start_thread(store_noise_and_sync(process, slowness, outcome));
      story.wait_until([&] { return outcome || process.fenced(); }, 60s);
      EXPECT_EQ(outcome, Outcome::ok) << megabits;
      EXPECT_FALSE(process.fenced()) << megabits;
    }
    EXPECT_EQ(story.host(NodeId{0}).engine().counters().lapses, 0) << megabits;
  }
}

}  // namespace
}  // namespace fdsm::sim
