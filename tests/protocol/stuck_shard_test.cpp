// A shard that cannot save must cost the others nothing.
#include "keeping/directory.h"
#include "story.h"

namespace fdsm::sim {
namespace {

/// The stuck shards have lost three keepers. The sound one has all five.
struct StuckShards {
  static constexpr std::uint32_t shards = 240;

  /// Leaves a save under way for every page of so many shards.
  explicit StuckShards(std::size_t count) {
    const Seats first = seats_of(0);
    std::vector<PageId> pages;
    for (std::uint32_t shard = 0; shard < shards && pages.size() < 16 * count; ++shard) {
      if (!std::ranges::equal(seats_of(shard), first, {}, &Seat::node, &Seat::node)) continue;
      for (std::uint64_t page = 0; page < 16; ++page) pages.push_back(PageId{shard * 16 + page});
    }
    const auto lost = std::span(first).subspan(1, quorum);
    std::uint32_t shard = 0;
    while (std::ranges::any_of(
        lost, [&](const Seat& seat) { return seat_of(seats_of(shard), seat.node).has_value(); }))
      ++shard;
    sound = {PageId{shard * 16}, 0};
    sound_seats = seats_of(shard);
    writer = first[0].node;

    Process& process = story.attach(writer);
    for (const PageId page : pages) EXPECT_EQ(story.outcome(process.write({page, 0}, 1)), Outcome::ok);
    for (const Seat& seat : lost) story.destroy(seat.node);
    for (const PageId page : pages) story.begin(story.attach(writer).write({page, 0}, 2));
    story.wait(3 * Story::lease);
  }
  Seats seats_of(std::uint32_t shard) { return story.cluster().witness().view(ShardId{shard}).seats; }

  Story story{8, 1, shards};
  Address sound;
  Seats sound_seats{};
  NodeId writer{};
};

TEST(StuckShard, KeepersOfOtherShardsStillDropOldVersions) {
  StuckShards stuck{1};
  Story& story = stuck.story;
  Process& process = story.attach(stuck.writer);
  for (std::uint64_t value = 1; value <= 100; ++value)
    ASSERT_EQ(story.outcome(process.write(stuck.sound, value)), Outcome::ok);
  story.wait(Story::lease);
  std::size_t copies = 0;
  for (const Seat& seat : stuck.sound_seats) {
    const std::size_t versions = story.host(seat.node).disk().versions_of(stuck.sound.page);
    EXPECT_LE(versions, 1);
    copies += versions;
  }
  EXPECT_GE(copies, quorum);
}

TEST(StuckShard, ItsSavesDoNotFillTheWindowOfOtherShards) {
  StuckShards stuck{30};
  Story& story = stuck.story;
  Process& process = story.map(stuck.writer);
  ASSERT_TRUE(story.finish(story.begin(process.touch(stuck.sound.page, Access::write))));
  process.store(stuck.sound, 5);
  EXPECT_EQ(story.outcome(process.call(call::Sync{})), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
