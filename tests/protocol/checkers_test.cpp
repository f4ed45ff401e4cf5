#include <gtest/gtest.h>

#include "checks/counter_history.h"
#include "checks/register_history.h"
#include "checks/witness.h"
#include "trial.h"

namespace fdsm::sim {
namespace {

constexpr auto none = std::nullopt;

Step step(std::uint64_t start, std::uint64_t finish, std::optional<std::uint64_t> read,
          std::optional<std::uint64_t> wrote, Step::Effect effect = Step::Effect::certain) {
  return {.start = {start}, .finish = {finish}, .read = read, .wrote = wrote, .effect = effect};
}

bool linearizable(std::initializer_list<Step> steps) {
  RegisterHistory history;
  for (const Step& each : steps) history.add(each);
  return !history.contradiction();
}

TEST(RegisterChecker, OverlappingStepsMayTakeEitherOrder) {
  EXPECT_TRUE(linearizable({step(1, 9, none, 1), step(2, 3, 0, none), step(4, 5, 1, none)}));
  EXPECT_TRUE(
      linearizable({step(1, 4, none, 1), step(2, 3, none, 2), step(5, 6, 1, 3), step(7, 8, 3, none)}));
}

TEST(RegisterChecker, FindsStaleFutureAndInventedReads) {
  EXPECT_FALSE(linearizable({step(1, 2, none, 1), step(3, 4, 0, none)}));
  EXPECT_FALSE(linearizable({step(1, 9, none, 1), step(2, 3, 1, none), step(4, 5, 0, none)}));
  EXPECT_FALSE(linearizable({step(1, 2, 1, none), step(3, 4, none, 1)}));
  EXPECT_FALSE(linearizable({step(1, 2, 5, none)}));
}

TEST(RegisterChecker, FindsALostUpdate) {
  EXPECT_FALSE(linearizable({step(1, 4, 0, 1), step(2, 3, 0, 2)}));
  EXPECT_FALSE(linearizable({step(1, 2, none, 1), step(3, 4, none, 2), step(5, 6, 1, 3)}));
}

TEST(RegisterChecker, UnacknowledgedStoreMayBeLostOnlyUntilItIsSeen) {
  const Step store = step(1, 1, none, 1, Step::Effect::possible);
  EXPECT_TRUE(linearizable({store, step(2, 3, 0, none)}));
  EXPECT_FALSE(linearizable({store, step(2, 3, 1, none), step(4, 5, 0, none)}));
  EXPECT_FALSE(linearizable({step(1, 2, none, 1, Step::Effect::refused), step(3, 4, 1, none)}));
}

TEST(CounterChecker, FindsRepeatedLostAndForkedAdditions) {
  for (const std::uint64_t wrong : {0b10, 0b0, 0b100}) {
    World world{1, false};
    CounterHistory counter{world};
    const std::uint64_t first = counter.issue();
    ASSERT_EQ(counter.issue(), 0b100U);
    counter.added(world.moment(), first, 0);
    counter.saw(world.moment(), 0b1);
    EXPECT_FALSE(world.violation());
    counter.saw(world.moment(), wrong);
    EXPECT_TRUE(world.violation()) << wrong;
  }
}

TEST(Witness, DoesNotCountAStewardThatOpenedAShardWhileItsDiskHadFailed) {
  for (const bool keeping : {true, false}) {
    World world{1, false};
    Witness witness{world};
    const Peer steward{NodeId{1}, Incarnation{7}};
    msg::Open open{.shard = ShardId{0}, .view = {.generation = Generation{5}}};
    open.admitted.push_back(steward.incarnation);
    witness.sent({.from = steward, .keeping = keeping, .casual = {open}});
    EXPECT_EQ(witness.caught_up(open.shard, steward), keeping);
  }
}

TEST(Witness, ExpectsCopiesOfAllThatARestoreUnderWayKeeps) {
  World world{1, false};
  Witness witness{world};
  const Layout layout{16, 5};
  const View opened{.generation = Generation{5}};
  const PageVersion before{PageId{1}, {opened.generation, 1, 24}};
  const PageVersion after{PageId{1}, {opened.generation, 2, 25}};
  witness.recorded(NodeId{0}, ShardId{0}, {.view = opened, .versions = {before, after}});
  witness.sent({.casual = {msg::Open{.shard = ShardId{0}, .view = opened}}});
  witness.recorded(NodeId{0}, ShardId{0}, {.view = {.generation = Generation{6}}});
  EXPECT_FALSE(witness.undone_at(NodeId{0}, after, layout));
  witness.recorded(NodeId{0}, ShardId{0},
                   {.view = {.generation = Generation{7}, .rewind = {.number = 1, .checkpoint = 25}}});
  EXPECT_TRUE(witness.undone_at(NodeId{0}, after, layout));
  EXPECT_FALSE(witness.undone_at(NodeId{0}, before, layout));
  EXPECT_FALSE(witness.undone_at(NodeId{1}, after, layout));
}

TEST(Simulator, SeedReplaysExactly) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed)
    EXPECT_EQ(run_trial(seed, {}).tally, run_trial(seed, {}).tally);
  EXPECT_NE(run_trial(1, {}).tally, run_trial(2, {}).tally);
}

}  // namespace
}  // namespace fdsm::sim
