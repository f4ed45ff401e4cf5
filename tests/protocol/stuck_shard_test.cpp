// A shard that cannot save must cost the others nothing.
#include "keeping/directory.h"
#include "story.h"

namespace fdsm::sim {
namespace {

Address word_kept_by_none_of(Story& story, std::span<const NodeId> nodes) {
  Address word = Story::word;
  const Layout& layout = story.cluster().layout();
  for (std::uint32_t shard = 0; layout.in_block(PageId{shard * layout.shard_pages()}); ++shard) {
    const Seats seats = story.cluster().witness().view(ShardId{shard}).seats;
    if (std::ranges::none_of(nodes, [&](NodeId keeper) { return seat_of(seats, keeper).has_value(); }))
      word = {PageId{shard * layout.shard_pages()}, 0};
  }
  return word;
}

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

TEST(StuckShard, HoldsUpNoCallForAStoreThatItHasSaved) {
  for (const bool writes : {false, true}) {
    Story story{12, 1, 12};
    const std::vector<NodeId> keepers = story.keepers();
    const auto paused = std::span{keepers}.first(quorum);
    Process& writer = story.map(keepers.back());
    ASSERT_TRUE(story.store(writer, 1));
    ASSERT_EQ(story.read(keepers[quorum]), 1U);
    const Address sound = word_kept_by_none_of(story, paused);
    for (const NodeId keeper : paused) story.pause(keeper);
    story.wait(4s);
    EXPECT_EQ(story.outcome(writes ? writer.write(sound, 7) : writer.call(call::Sync{})), Outcome::ok);
  }
}

/// One process has stored to `Story::word`, another has loaded that, and a third uses a sound shard. Then
/// three keepers stop.
struct StrandedStore {
  StrandedStore() {
    for (Process* process : {&writer, &witness, &stranger}) EXPECT_TRUE(reaches_sound_page(*process));
    EXPECT_TRUE(story.store(writer, 1));
    EXPECT_EQ(story.load(witness), 1U);
    for (const NodeId keeper : paused) story.pause(keeper);
    story.wait(2s);
  }
  bool reaches_sound_page(Process& process, Access access = Access::read) {
    return story.finish(story.begin(process.touch(sound.page, access))).has_value();
  }
  void resume_keepers() {
    for (const NodeId keeper : paused) story.host(keeper).resume();
  }

  Story story{12, 1, 12};
  const std::vector<NodeId> keepers = story.keepers();
  const std::span<const NodeId> paused = std::span{keepers}.first(quorum);
  const NodeId node = keepers.back();
  const Address sound = word_kept_by_none_of(story, paused);
  Process& writer = story.map(node);
  Process& witness = story.map(node);
  Process& stranger = story.map(node);
};

TEST(StrandedStore, OtherProcessesOfItsNodeLoadAndStore) {
  StrandedStore stranded;
  Story& story = stranded.story;
  for (Process* process : {&stranded.stranger, &story.map(stranded.node)}) {
    ASSERT_TRUE(stranded.reaches_sound_page(*process));
    ASSERT_TRUE(stranded.reaches_sound_page(*process, Access::write));
    process->store(stranded.sound, raw(process->id()));
  }
  EXPECT_EQ(story.load(stranded.stranger), std::nullopt);
}

TEST(StrandedStore, TheySyncAndWriteToo) {
  StrandedStore stranded;
  Story& story = stranded.story;
  for (Process* process : {&stranded.stranger, &story.map(stranded.node)}) {
    EXPECT_EQ(story.outcome(process->call(call::Sync{})), Outcome::ok);
    EXPECT_EQ(story.outcome(process->write(stranded.sound, 7)), Outcome::ok);
  }
}

TEST(StrandedStore, NoSyncOfItsFamilyPassesOverItWhenThoseThatMadeOrSawItHaveGone) {
  StrandedStore stranded;
  Story& story = stranded.story;
  stranded.writer.kill();
  stranded.witness.kill();
  story.wait(100ms);
  Process& parent = story.attach(stranded.node);
  parent.machine().input().relate(parent.id(), {1, Kin::alone(stranded.writer.id()).family, true});
  const Pending<Answer> sync = story.begin(parent.call(call::Sync{}));
  EXPECT_EQ(story.outcome(sync), std::nullopt);
  stranded.resume_keepers();
  EXPECT_EQ(story.outcome(sync), Outcome::ok);
  EXPECT_EQ(story.read(stranded.keepers[3]), 1U);
}

TEST(StrandedStore, ThoseThatMadeOrSawItStandStillUntilItIsSaved) {
  StrandedStore stranded;
  Story& story = stranded.story;
  std::vector<Pending<Answer>> syncs;
  for (Process* process : {&stranded.writer, &stranded.witness}) {
    syncs.push_back(story.begin(process->call(call::Sync{})));
    EXPECT_FALSE(stranded.reaches_sound_page(*process));
    EXPECT_EQ(story.outcome(syncs.back()), std::nullopt);
  }
  EXPECT_EQ(story.outcome(story.attach(stranded.node).call(call::Sync{.whole_node = true})), std::nullopt);
  stranded.resume_keepers();
  for (const Pending<Answer>& sync : syncs) EXPECT_EQ(story.outcome(sync), Outcome::ok);
  EXPECT_EQ(story.load(stranded.writer), 1U);
  EXPECT_EQ(story.read(stranded.keepers[3]), 1U);
}

TEST(StrandedStore, NoReadSeesItBeforeItIsSaved) {
  StrandedStore stranded;
  Story& story = stranded.story;
  story.lose([](NodeId, NodeId, const Batch& batch) {
    return carries<msg::Saved>(batch) || carries<msg::Recall>(batch);
  });
  story.begin(stranded.stranger.touch(Story::word.page, Access::read));
  stranded.resume_keepers();
  story.wait(500ms);
  EXPECT_EQ(story.read(stranded.node, 100ms), std::nullopt);
}

}  // namespace
}  // namespace fdsm::sim
