// Resets on nodes that are short of processor time, and after a disk has failed under a node that lives.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr call::Lock take_lock{{LockSpace::program, 42}};

enum class Busy : std::uint8_t { holder, steward, other_keepers };

class BusyAfterAReset : public testing::TestWithParam<Busy> {};

TEST_P(BusyAfterAReset, LiveHolderKeepsItsLock) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& holder = story.attach(hosts[0]);
  ASSERT_EQ(story.outcome(holder.call(take_lock)), Outcome::ok);
  const Pending<Answer> waiting = story.begin(story.attach(hosts[1]).call(take_lock));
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
  EXPECT_EQ(story.outcome(holder.call(call::Unlock{take_lock.name}), 10s), Outcome::ok);
  EXPECT_EQ(story.outcome(waiting), Outcome::ok);
}

INSTANTIATE_TEST_SUITE_P(Locks, BusyAfterAReset,
                         testing::Values(Busy::holder, Busy::steward, Busy::other_keepers));

// A reset's work grows with its shard's pages, and a node does all that is due in one turn.
TEST(Resets, KeeperThatReturnsHasOnlyAFewFullShardsResetAtOnce) {
  constexpr std::uint64_t pages = 1600;
  for (const bool blank : {false, true}) {
    Story story{Settings{.block_pages = pages, .founders = 5, .versions_in_resets = 32}};
    Process& process = story.attach(NodeId{0});
    for (std::uint64_t page = 0; page < pages; ++page)
      ASSERT_EQ(story.outcome(process.write({PageId{page}, 0}, 1)), Outcome::ok);
    Machine& returning = story.host(NodeId{4});
    returning.crash();
    if (blank) returning.disk().wipe();
    story.wait(4s);

    std::map<std::pair<NodeId, Time>, std::set<ShardId>> sealed_in_a_turn;
    std::size_t most = 0;
    story.lose([&](NodeId from, NodeId, const Batch& batch) {
      for (const Message& message : batch.casual) {
        if (const auto* seal = std::get_if<msg::Seal>(&message)) {
          std::set<ShardId>& shards = sealed_in_a_turn[{from, batch.sent_at}];
          shards.insert(seal->shard);
          most = std::max(most, shards.size());
        }
      }
      return false;
    });
    returning.start();
    EXPECT_TRUE(story.becomes_whole(NodeId{0}));
    story.lose_nothing();
    EXPECT_GE(most, 1);
    EXPECT_LE(most, 8);  // Two, and any that had waited for over a lease. Each node stewards twenty.
  }
}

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
