// Readers that go by the keepers' lists, and let idle leases run out.
#include "story.h"

namespace fdsm::sim {
namespace {

class Lists : public testing::Test {
 protected:
  static constexpr std::uint64_t shards = 64;

  explicit Lists(std::size_t direct_peers = 64, bool pulse = true)
      : story{Settings{.block_pages = 16 * shards,
                       .founders = 12,
                       .direct_peers = direct_peers,
                       .registered_reads = 0,
                       .tuning = {.pulse = pulse}}} {}

  void SetUp() override {
    ASSERT_TRUE(story.write(writer, 1));
    ASSERT_EQ(story.load(program), 1U);
  }

  void load_from_every_shard() {
    for (std::uint64_t shard = 0; shard < shards; ++shard)
      ASSERT_TRUE(story.finish(story.begin(program.touch(PageId{16 * shard + 1}, Access::read))));
  }
  const Counters& counters() { return story.host(reader).engine().counters(); }
  void come_to_rest() {
    ASSERT_TRUE(story.wait_until([&] { return counters().rests > 0; }, 17 * Story::lease));
    story.wait(4 * Story::lease);
  }
  std::size_t peers_of_the_idle_reader() {
    load_from_every_shard();
    story.wait(24 * Story::lease);
    std::set<NodeId> peers;
    story.lose([&](NodeId from, NodeId to, const Batch&) {
      if (from == reader) peers.insert(to);
      return false;
    });
    story.wait(4 * Story::lease);
    story.lose_nothing();
    return peers.size();
  }
  /// Another host writes, after the reset that this calls for.
  bool replace_the_writer() {
    story.host(writer).crash();
    return story.write(hosts[2], 2, 4 * Story::lease);
  }

  Story story;
  /// None keeps the word's shard.
  const std::vector<NodeId> hosts{NodeId{5}, NodeId{6}, NodeId{7}, NodeId{8}, NodeId{9}};
  const NodeId reader = hosts[3];
  const NodeId writer = hosts[1];
  Process& program = story.map(reader);
};

TEST_F(Lists, AReaderOfAllShardsAsksEachKeeperAboutOnce) {
  std::size_t questions = 0;
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    if (from == reader) questions += carries<msg::Subscribe>(batch) || carries<msg::Register>(batch) ? 1 : 0;
    return false;
  });
  load_from_every_shard();
  story.lose_nothing();
  // A shard whose steward it has yet to hear from is asked about at all five.
  EXPECT_LT(questions, keeper_count * story.cluster().size());
  story.wait(Story::lease / 10);
  EXPECT_EQ(counters().tenancies, shards);
}

TEST_F(Lists, AResetWaitsOutTheLeaseOfAReaderThatGetsNoList) {
  story.lose(
      [&](NodeId, NodeId to, const Batch& batch) { return to == reader && carries<msg::Listing>(batch); });
  ASSERT_TRUE(replace_the_writer());
  EXPECT_NE(story.load(program, 1ms), 1U);
  story.lose_nothing();
  EXPECT_EQ(story.load(program), 2U);
}

TEST_F(Lists, AnEvictedReaderDoesNotGetItsCopiesBackWithTheList) {
  story.fabric().isolate({reader});
  ASSERT_TRUE(story.write(writer, 2));
  story.lose([&](NodeId from, NodeId to, const Batch&) { return from == writer && to == reader; });
  story.fabric().heal();
  EXPECT_NE(story.load(program, Story::lease), 1U);
  story.lose_nothing();
  EXPECT_EQ(story.load(program), 2U);
}

/// One keeper evicts a reader that has put off an invalidation, and its next list ends that reader's tenancy.
TEST(PutOffInvalidations, AreAnsweredWhenTheirTenancyEndsWithoutAReset) {
  Story story{Settings{
      .block_pages = 16, .founders = 9, .registered_reads = 0, .tuning = {.hold = 20 * Story::lease}}};
  const NodeId reader = story.bystanders()[0], writer = story.bystanders()[1];
  const NodeId keeper = story.keepers()[story.keepers()[0] == story.view().steward.node ? 1 : 0];
  ASSERT_TRUE(story.write(writer, 1));
  Process& program = story.map(reader);
  ASSERT_EQ(story.load(program), 1U);
  story.lose([&](NodeId from, NodeId to, const Batch&) { return from == reader && to == keeper; });
  const auto write = story.begin(story.attach(writer).write(Story::word, 2));
  ASSERT_EQ(story.outcome(write, Story::lease * 5 / 2), std::nullopt);

  bool floor_raised = false;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    for (const Message& message : batch.casual) {
      const auto* listing = std::get_if<msg::Listing>(&message);
      if (to == reader && listing != nullptr && listing->floor > 0) floor_raised = true;
    }
    return false;
  });
  ASSERT_TRUE(story.wait_until([&] { return floor_raised; }, 2 * Story::lease));
  EXPECT_EQ(story.outcome(write, 20ms), Outcome::ok);
  story.lose_nothing();
  EXPECT_EQ(story.load(program), 2U);
}

TEST(PutOffInvalidations, AnOwnerAsksAgainIfALiveReaderGivesNoAnswer) {
  Story story{9};
  const NodeId reader = story.bystanders()[0], writer = story.bystanders()[1];
  Process& program = story.map(reader);
  ASSERT_EQ(story.load(program), 0U);
  // The channel loses nothing, so the first answer is replaced by a message that means nothing.
  bool swallowed = false;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    if (from != reader || !carries<msg::Invalidated>(batch) || std::exchange(swallowed, true)) return false;
    Batch without = batch;
    std::ranges::fill(without.numbered, msg::Next{});
    story.host(to).input().receive(without);
    return true;
  });
  EXPECT_TRUE(story.write(writer, 2));
  story.lose_nothing();
  EXPECT_TRUE(swallowed);
  EXPECT_EQ(story.load(program), 2U);
}

TEST_F(Lists, AListEndsWithItsKeeper) {
  story.lose(
      [&](NodeId, NodeId to, const Batch& batch) { return to == reader && carries<msg::Listing>(batch); });
  for (const NodeId keeper : story.keepers()) {
    story.host(keeper).crash();
    story.host(keeper).start();
  }
  ASSERT_TRUE(story.write(hosts[2], 2, 4 * Story::lease));
  EXPECT_NE(story.load(program, 1ms), 1U);
  story.lose_nothing();
  EXPECT_EQ(story.load(program), 2U);
}

TEST_F(Lists, AnOldListDoesNotBringBackAShardThatHasLeftIt) {
  const NodeId late = hosts[4];
  std::vector<Batch> lists;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    if (to == late && carries<msg::Listing>(batch)) lists.push_back(batch);
    return false;
  });
  ASSERT_EQ(story.read(late), 1U);
  story.wait(10ms);
  story.lose_nothing();
  ASSERT_TRUE(replace_the_writer());
  // They come with fresh stamps, as messages do that are sent again by another way.
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    for (Batch& list : lists) {
      if (to != late || list.from.node != from || list.casual.empty()) continue;
      Batch again = batch;
      again.casual = std::exchange(list.casual, {});
      story.host(late).input().receive(again);
    }
    return false;
  });
  story.wait(Story::lease / 3);
  story.lose_nothing();
  EXPECT_EQ(story.read(late), 2U);
}

TEST_F(Lists, AResetClearsAwayAReadersPastStarts) {
  const Generation before = story.view().generation;
  for (int start = 0; start < 50; ++start) {
    story.host(reader).crash();
    story.host(reader).start();
    ASSERT_EQ(story.read(reader), 1U);
    if (start == 20) {
      story.wait(3 * Story::lease);
      ASSERT_EQ(story.view().generation, before);
    }
  }
  EXPECT_TRUE(story.wait_until([&] { return story.view().generation > before; }, 6 * Story::lease));
}

class Rests : public Lists {
 protected:
  Rests() : Lists{11} {}
};

class RestsWithoutPulses : public Lists {
 protected:
  RestsWithoutPulses() : Lists{11, false} {}
};

TEST_F(RestsWithoutPulses, AnIdleReaderTalksOnlyToItsFellowKeepers) {
  EXPECT_EQ(peers_of_the_idle_reader(), 2 * (keeper_count - 1));
}

TEST_F(Rests, WithPulsesItTalksToNoMoreHostsThanThat) {
  EXPECT_LE(peers_of_the_idle_reader(), 2 * (keeper_count - 1));
}

TEST_F(Rests, ItKeepsItsCopiesAndWaitsTwiceAsLongTheNextTime) {
  come_to_rest();
  const Counters before = counters();
  EXPECT_EQ(story.load(program, Story::lease / 40), 1U);
  EXPECT_EQ(counters().pages_fetched, before.pages_fetched);
  story.wait(30 * Story::lease);
  EXPECT_EQ(counters().rests, before.rests);
}

TEST_F(Rests, ItHoldsUpNoWriteAndSeesItAfterwards) {
  come_to_rest();
  ASSERT_TRUE(story.write(writer, 2, Story::lease / 10));
  EXPECT_EQ(story.load(program), 2U);
}

TEST_F(Rests, NorDoesItMissAResetOrItsEviction) {
  come_to_rest();
  ASSERT_TRUE(replace_the_writer());
  EXPECT_EQ(story.load(program), 2U);
  story.wait(40 * Story::lease);
  story.fabric().isolate({reader});
  ASSERT_TRUE(story.write(hosts[2], 3));
  story.fabric().heal();
  EXPECT_EQ(story.load(program), 3U);
}

TEST_F(Rests, AThreadThatWaitsForAWordKeepsItsShardAwake) {
  const Pending<Answer> wait = story.begin(program.call(call::Wait{Story::word.page, 0, 2}));
  story.wait(24 * Story::lease);
  ASSERT_TRUE(replace_the_writer());
  EXPECT_EQ(story.outcome(wait), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
