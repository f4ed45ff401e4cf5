// Resets on nodes that are short of processor time, and after a disk has failed under a node that lives.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr call::Lock lock{{LockSpace::program, 42}};

enum class Busy : std::uint8_t { holder, steward, other_keepers };

class BusyAfterAReset : public testing::TestWithParam<Busy> {};

TEST_P(BusyAfterAReset, LiveHolderKeepsItsLock) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& holder = story.attach(hosts[0]);
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  const Pending<Answer> waiting = story.begin(story.attach(hosts[1]).call(lock));
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    return from == hosts[0] && carries<msg::LockRequest>(batch);
  });
  const Generation before = story.view().generation;
  story.host(story.keepers()[4]).crash();
  story.host(story.keepers()[4]).start();
  ASSERT_TRUE(story.wait_until([&] { return story.view().generation > before && story.view().opened; }, 5s));
  story.wait(100ms);

  const NodeId steward = story.view().steward.node;
  std::vector<NodeId> busy{GetParam() == Busy::holder ? hosts[0] : steward};
  if (GetParam() == Busy::other_keepers) {
    busy = story.keepers();
    std::erase(busy, steward);
  }
  for (const NodeId node : busy) story.host(node).starve();
  story.wait(2 * Story::lease);
  for (const NodeId node : busy) {
    story.host(node).resume();
    story.host(node).input().set_strain(2 * Story::lease);
  }
  story.wait(100ms);
  story.lose_nothing();
  story.wait(Story::lease);
  for (const NodeId node : busy) story.host(node).input().set_strain({});

  EXPECT_FALSE(waiting->has_value());
  EXPECT_EQ(story.outcome(holder.call(call::Unlock{lock.name}), 10s), Outcome::ok);
  EXPECT_EQ(story.outcome(waiting), Outcome::ok);
}

INSTANTIATE_TEST_SUITE_P(Locks, BusyAfterAReset,
                         testing::Values(Busy::holder, Busy::steward, Busy::other_keepers));

TEST(Keepers, CopiesAreMadeAgainOnTheOtherFourWhenTheStewardsDiskFails) {
  Story story{5};
  const NodeId steward = story.view().steward.node;
  std::vector<NodeId> others = story.keepers();
  std::erase(others, steward);
  ASSERT_TRUE(story.write(others[0], 7));
  story.host(steward).disk().fail();
  story.host(steward).input().disk_failed();

  const auto copies_made = [&] {
    return std::ranges::any_of(
        others, [&](NodeId node) { return story.host(node).engine().counters().pages_mended > 0; });
  };
  EXPECT_TRUE(story.wait_until(copies_made, 20s));
  story.wait(5s);
  const Generation settled = story.view().generation;
  story.wait(30s);
  EXPECT_EQ(story.view().generation, settled);
  EXPECT_EQ(story.read(others[1]), 7U);
}

}  // namespace
}  // namespace fdsm::sim
