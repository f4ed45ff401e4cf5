// Once a survey says that drained hosts are relieved, they can all be destroyed together.
#include <random>

#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint64_t drained_shards = 8;

class DrainStory : public Story {
 public:
  DrainStory(std::size_t hosts, std::uint64_t seed) : Story(hosts, seed, drained_shards) {}

  void drain(const std::vector<NodeId>& nodes, bool drained = true) {
    for (const NodeId node : nodes) host(node).input().set_drained(drained);
  }

  Relief relief(NodeId asking, const std::vector<NodeId>& leaving) {
    const auto answer = finish(begin(attach(asking).call(call::Survey{.leaving = leaving})));
    const Health* health = answer ? std::get_if<Health>(&answer->report) : nullptr;
    return health != nullptr ? health->relief : Relief::under_way;
  }

  /// Each look comes with a write, so that the newest versions must move too.
  Relief last_relief(NodeId asking, const std::vector<NodeId>& leaving) {
    for (const Time due = now() + 120s; now() < due; wait(100ms)) {
      write_everywhere(asking);
      if (const Relief seen = relief(asking, leaving); seen != Relief::under_way) return seen;
    }
    return Relief::under_way;
  }

  void write_everywhere(NodeId node) {
    ++value_;
    for (std::uint64_t shard = 0; shard < drained_shards; ++shard)
      EXPECT_EQ(outcome(attach(node).write({PageId{16 * shard}, 0}, value_), 20s), Outcome::ok);
  }

  void expect_last_writes(NodeId node) {
    for (std::uint64_t shard = 0; shard < drained_shards; ++shard) {
      const auto answer = finish(begin(attach(node).read(PageId{16 * shard})), 20s);
      ASSERT_TRUE(answer && answer->outcome == Outcome::ok) << "shard " << shard;
      EXPECT_EQ(word_of(answer.value_or(Answer{}).bytes, 0), value_);
    }
  }

  [[nodiscard]] std::size_t seats_on(const std::vector<NodeId>& nodes) {
    std::size_t seats = 0;
    for (std::uint32_t shard = 0; shard < drained_shards; ++shard) {
      for (const Seat& seat : cluster().witness().view(ShardId{shard}).seats)
        seats += std::ranges::count(nodes, seat.node);
    }
    return seats;
  }

 private:
  std::uint64_t value_ = 0;
};

TEST(Drain, AllFiveKeepersHandOverAndNoSeatReturnsUntilTheDrainEnds) {
  DrainStory story{12, 1};
  const std::vector<NodeId> leavers = story.keepers();
  NodeId asking{};
  while (std::ranges::count(leavers, asking) != 0) asking = static_cast<NodeId>(raw(asking) + 1);
  EXPECT_EQ(story.relief(asking, leavers), Relief::under_way);
  story.drain(leavers);
  ASSERT_EQ(story.last_relief(asking, leavers), Relief::complete);
  for (int look = 0; look < 30; ++look, story.wait(1s)) ASSERT_EQ(story.seats_on(leavers), 0U);
  EXPECT_TRUE(story.becomes_whole(asking));
  story.drain(leavers, false);
  for (int look = 0; look < 60 && story.seats_on(leavers) == 0; ++look) story.wait(1s);
  EXPECT_NE(story.seats_on(leavers), 0U);
  story.expect_last_writes(asking);
}

TEST(Drain, TwoOfFiveHostsMayGoButNotThree) {
  DrainStory story{5, 1};
  const std::vector<NodeId> all = story.keepers();
  story.drain({all[0], all[1]});
  EXPECT_EQ(story.last_relief(all[4], {all[0], all[1]}), Relief::complete);
  // An earlier drain counts, although the question does not name it.
  EXPECT_EQ(story.last_relief(all[4], {all[2]}), Relief::impossible);
}

TEST(Drain, ItWaitsForAHostThatIsDownAndNeeded) {
  DrainStory story{5, 1};
  const std::vector<NodeId> all = story.keepers();
  story.host(all[2]).crash();
  story.drain({all[0], all[1]});
  story.wait(30s);
  EXPECT_EQ(story.relief(all[4], {all[0], all[1]}), Relief::under_way);
  story.host(all[2]).start();
  EXPECT_EQ(story.last_relief(all[4], {all[0], all[1]}), Relief::complete);
}

void drain_drawn_hosts(std::uint64_t seed) {
  std::mt19937_64 random{seed};
  const std::size_t hosts = 6 + random() % 9;
  DrainStory story{hosts, seed};
  std::vector<NodeId> nodes;
  for (const Machine& machine : story.cluster().machines()) nodes.push_back(machine.id());
  std::ranges::shuffle(nodes, random);
  const std::size_t stayers = 3 + random() % (hosts - 3);
  const std::vector<NodeId> leavers(nodes.begin() + static_cast<std::ptrdiff_t>(stayers), nodes.end());
  story.write_everywhere(nodes[0]);
  story.drain(leavers);

  story.wait(1ms * (random() % 4000));
  const NodeId victim = nodes[1 + random() % (hosts - 1)];
  story.host(victim).crash();
  story.wait(1ms * (random() % 15000));
  story.host(victim).start();
  story.drain(leavers);

  ASSERT_EQ(story.last_relief(nodes[0], leavers), Relief::complete);
  if (stayers >= keeper_count) {
    EXPECT_EQ(story.seats_on(leavers), 0U);
    story.destroy(nodes[0]);
    // One that is still starting counts as failed, if no other could take its seat.
    if (stayers > keeper_count || std::ranges::count(leavers, victim) != 0) story.destroy(nodes[2]);
  }
  for (const NodeId node : leavers) story.destroy(node);
  story.expect_last_writes(nodes[1]);
}

TEST(Drain, ItWaitsForAKeeperThatHasJustReturned) { drain_drawn_hosts(36); }

TEST(Drain, DrawnHostsHandOverThroughACrashAndThenTwoMoreMayFail) {
  const char* more = std::getenv("FDSM_HISTORIES");
  for (std::uint64_t seed = 1; seed <= (more != nullptr ? std::stoul(more) : 12) && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    drain_drawn_hosts(seed);
  }
}

}  // namespace
}  // namespace fdsm::sim
