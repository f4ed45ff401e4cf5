// Each save goes to three of the five keepers, and not always the same three.
#include "story.h"

namespace fdsm::sim {
namespace {

TEST(OldCopies, KeepersThatASaveWentPastDropWhatItReplaces) {
  Story story{6};
  const NodeId writer = story.bystanders()[0];
  const auto copies = [&](NodeId keeper) { return story.host(keeper).disk().versions_of(Story::word.page); };
  ASSERT_TRUE(story.write(writer, 1));
  std::vector<NodeId> first = story.keepers();
  std::erase_if(first, [&](NodeId node) { return copies(node) == 0 || node == story.view().steward.node; });
  ASSERT_EQ(first.size(), 2);

  const Generation generation = story.view().generation;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    return std::ranges::count(first, to) != 0 && carries<msg::Save>(batch);
  });
  ASSERT_TRUE(story.write(writer, 2));
  story.wait(2s);
  story.lose_nothing();
  ASSERT_EQ(story.view().generation, generation);
  for (const NodeId keeper : story.keepers())
    EXPECT_EQ(copies(keeper), std::ranges::count(first, keeper) == 0 ? 1 : 0);

  // Those two still know of the last version, so they and any third keeper find it.
  std::vector<NodeId> holders = story.keepers();
  std::erase_if(holders, [&](NodeId node) { return copies(node) == 0; });
  for (const NodeId node : {writer, holders[0], holders[1]}) story.destroy(node);
  EXPECT_EQ(story.read(first[0], 2 * Story::bound), 2U);
}

}  // namespace
}  // namespace fdsm::sim
