// A peer that answers nothing is reminded less and less often, and the job goes on as soon as it is back.
#include "job_story.h"

namespace fdsm::sim {
namespace {

/// The first rank's host has an unsaved store. It is then cut off, and its job waits for it.
class Reminding : public testing::Test {
 protected:
  static constexpr Duration lease = Story::lease;

  void SetUp() override {
    ASSERT_EQ(story.resume(), 0U);
    story.lend(7);
  }
  /// How often the keenest node sends the host one, in the two leases after its first.
  template <class Kind>
  std::size_t most_offered() {
    std::map<NodeId, std::set<Time>> offered;
    const NodeId away = story.node_of(0);
    const Time from_then = story.now() + lease;
    story.lose([&](NodeId from, NodeId to, const Batch& batch) {
      if (to == away && story.now() >= from_then && carries<Kind>(batch)) offered[from].insert(story.now());
      return from != to && (from == away || to == away);
    });
    story.wait(3 * lease);
    story.lose_nothing();
    std::size_t most = 0;
    for (const auto& [from, times] : offered) most = std::max(most, times.size());
    EXPECT_GT(most, 0U);
    return most;
  }

  JobStory story;
};

TEST_F(Reminding, ABarrierBacksOffFromASilentNode) {
  const auto waiting = story.begin(story.ranks[1]->call(call::Barrier{}));
  EXPECT_LE(most_offered<msg::Arrive>(), 4U);
  EXPECT_EQ(story.outcome(story.ranks[0]->call(call::Barrier{})), Outcome::ok);
  EXPECT_EQ(story.outcome(waiting), Outcome::ok);
}

TEST_F(Reminding, ARecallBacksOffFromASilentTenant) {
  Machine& keeper = story.host(story.keepers()[story.keepers()[0] == story.view().steward.node ? 1 : 0]);
  keeper.crash();
  keeper.start();
  story.wait(lease * 3 / 4);
  EXPECT_LE(most_offered<msg::Vacate>(), 4U);
  EXPECT_TRUE(story.all_call(story.ranks, checkpoint(1), 4 * lease));
}

}  // namespace
}  // namespace fdsm::sim
