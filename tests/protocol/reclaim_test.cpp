// Bytes that a node has already are not sent to it again, and are used only if they are still the page's.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr Address other_page{PageId{5}, 0};

void reset_by_death_of(Story& story, NodeId writer) {
  const Generation before = story.view().generation;
  story.destroy(writer);
  ASSERT_TRUE(story.wait_until([&] { return story.view().generation > before && story.view().opened; }, 3s));
  story.wait(100ms);
}

TEST(Reclaim, ReaderKeepsItsCopyThroughAResetAndLosesItToTheNextWrite) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_TRUE(story.write(hosts[0], 7));
  Process& reader = story.map(hosts[1]);
  ASSERT_EQ(story.load(reader), 7U);
  reset_by_death_of(story, hosts[0]);

  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Copy>(batch); });
  EXPECT_EQ(story.load(reader), 7U);
  story.lose_nothing();
  ASSERT_TRUE(story.write(hosts[2], 8));
  EXPECT_EQ(story.load(reader), 8U);
}

TEST(Reclaim, CopyOfAPageThatHasChangedMeanwhileIsNotUsed) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_TRUE(story.write(hosts[0], 7));
  Process& reader = story.map(hosts[1]);
  ASSERT_EQ(story.load(reader), 7U);
  reset_by_death_of(story, hosts[0]);
  ASSERT_TRUE(story.write(story.view().steward.node, 8));
  EXPECT_EQ(story.load(reader), 8U);
}

TEST(Reclaim, ReaderThatIsInTheCopySetTwiceAnswersForItsLaterCopy) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_TRUE(story.write(story.view().steward.node, 7));
  Process& reader = story.map(hosts[0]);
  ASSERT_EQ(story.load(reader), 7U);
  // It is evicted over another page, so its entry for this one stays behind.
  ASSERT_TRUE(story.finish(story.begin(reader.touch(other_page.page, Access::read))));
  story.fabric().isolate({hosts[0]});
  ASSERT_EQ(story.outcome(story.attach(hosts[1]).write(other_page, 1)), Outcome::ok);
  story.fabric().heal();
  story.wait(2s);
  ASSERT_EQ(story.load(reader), 7U);
  ASSERT_EQ(story.host(hosts[0]).engine().counters().copies_reclaimed, 1U);

  std::vector<std::uint64_t> serials;
  story.lose([&](NodeId, NodeId, const Batch& batch) {
    for (const Message& message : batch.numbered) {
      if (const auto* invalidate = std::get_if<msg::Invalidate>(&message))
        serials.push_back(invalidate->serial);
    }
    return false;
  });
  ASSERT_TRUE(story.write(hosts[1], 8));
  EXPECT_EQ(serials.size(), 1U);
  EXPECT_EQ(story.load(reader), 8U);
}

TEST(Reclaim, ReaderThatGoesOnToWriteIsGrantedThePageWithoutItsBytes) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  constexpr Address beside{Story::word.page, 1};
  ASSERT_EQ(story.outcome(story.attach(hosts[0]).write(beside, 7)), Outcome::ok);
  Process& process = story.map(hosts[1]);
  ASSERT_EQ(story.load(process), 0U);
  ASSERT_TRUE(story.store(process, 8));
  EXPECT_EQ(story.host(hosts[0]).engine().counters().grants_without_bytes, 1U);

  const auto answer = story.finish(story.begin(story.attach(hosts[0]).read(beside.page)));
  ASSERT_TRUE(answer);
  EXPECT_EQ(word_of(answer->bytes, Story::word.word), 8U);
  EXPECT_EQ(word_of(answer->bytes, beside.word), 7U);
}

}  // namespace
}  // namespace fdsm::sim
