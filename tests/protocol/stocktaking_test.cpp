// A dump skips the pages that a stocktake leaves out, so it must never leave out one that holds anything.
#include "story.h"

namespace fdsm::sim {
namespace {

using Pages = std::set<std::uint64_t>;
const Pages only_the_word{raw(Story::word.page)};

Pending<Answer> begin_stocktake(Story& story, NodeId node) {
  return story.begin(story.attach(node).call(call::Stocktake{ShardId{0}}));
}

std::optional<Pages> pages_in(const std::optional<Answer>& answer) {
  if (!answer || answer->outcome != Outcome::ok) return std::nullopt;
  Pages pages;
  for (std::uint64_t page = 0; answer->bytes && page < 8 * page_size; ++page) {
    if (std::to_integer<int>((*answer->bytes)[page / 8] >> (page % 8)) % 2 == 1) pages.insert(page);
  }
  return pages;
}

std::optional<Pages> stock(Story& story, NodeId node) {
  return pages_in(story.finish(begin_stocktake(story, node)));
}

TEST(Stocktaking, NamesAPageFromItsFirstUnsavedStore) {
  Story story{7};
  const auto others = story.bystanders();
  EXPECT_EQ(stock(story, others[1]), Pages{});
  ASSERT_TRUE(story.store(story.map(others[0]), 7));
  EXPECT_EQ(stock(story, others[1]), only_the_word);
}

TEST(Stocktaking, NamesASavedPageAfterTheStewardAndTheWriterAreDestroyed) {
  Story story{8};
  const auto others = story.bystanders();
  ASSERT_TRUE(story.write(others[0], 7));
  story.destroy(story.view().steward.node);
  story.destroy(others[0]);
  EXPECT_EQ(pages_in(story.finish(begin_stocktake(story, others[1]), 2 * Story::bound)), only_the_word);
}

TEST(Stocktaking, AStewardThatWasReplacedUnawaresDoesNotAnswer) {
  Story story{7};
  const NodeId steward = story.view().steward.node;
  story.lose([&](NodeId from, NodeId to, const Batch&) { return from == steward || to == steward; });
  ASSERT_TRUE(story.write(story.bystanders()[0], 7, 2 * Story::bound));
  const auto asked = begin_stocktake(story, steward);
  EXPECT_FALSE(story.finish(asked));
  story.lose_nothing();
  EXPECT_EQ(pages_in(story.finish(asked)), only_the_word);
}

}  // namespace
}  // namespace fdsm::sim
