#include <algorithm>

#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::uint64_t saved = 0x1ce;
constexpr std::uint64_t unsaved = 0x5105;
constexpr std::uint64_t later = 0xf10e;

struct Mishap {
  bool to_the_giver;
  bool crash;
};

// A dirty page goes from one node to another, and one of them fails just before the handoff's `step`-th
// batch. Returns false if the handoff has fewer batches.
bool interrupt_handoff(Mishap mishap, int step) {
  SCOPED_TRACE(fmt::format("at batch {}", step));
  Story story{8};
  const std::vector<NodeId> nodes = story.bystanders();
  const NodeId victim = nodes[mishap.to_the_giver ? 0 : 1];
  const NodeId survivor = nodes[mishap.to_the_giver ? 1 : 0];
  Process& giver = story.map(nodes[0]);
  EXPECT_TRUE(story.store(giver, saved));
  EXPECT_EQ(story.outcome(giver.call(call::Sync{})), Outcome::ok);
  EXPECT_TRUE(story.store(giver, unsaved));

  int batches = 0;
  story.fabric().tap = [&](NodeId from, NodeId, const Batch& batch) {
    if ((batch.numbered.empty() && batch.casual.empty()) || batches++ != step) return true;
    mishap.crash ? story.host(victim).crash() : story.fabric().isolate({victim});
    return from != victim;
  };
  const Pending<Mapped> taken = story.begin(story.map(nodes[1]).touch(Story::word.page, Access::write));
  story.wait(50ms);
  story.lose_nothing();
  if (batches <= step) return false;

  const std::uint64_t found = story.read(nodes[2]).value_or(0);
  // Only the giver's own failure can cost it a store, and then only one that nobody else has seen.
  const bool seen = *taken && word_of((*taken)->bytes, Story::word.word) == unsaved;
  EXPECT_TRUE(found == unsaved || (found == saved && mishap.to_the_giver && !seen)) << found;
  EXPECT_TRUE(story.write(survivor, later));

  story.fabric().heal();
  story.host(victim).start();
  EXPECT_TRUE(story.becomes_whole(survivor));
  EXPECT_EQ(story.read(victim), later);
  const std::optional<NodeId> owner = story.owner_according_to(survivor);
  EXPECT_TRUE(owner);
  for (const Machine& machine : story.cluster().machines())
    EXPECT_EQ(story.owner_according_to(machine.id()), owner);
  return true;
}

void interrupt_every_step(Mishap mishap) {
  int steps = 0;
  while (interrupt_handoff(mishap, steps)) ++steps;
  EXPECT_GE(steps, 8) << "a request, three saves, their answers and a grant";
}

TEST(Handoff, OwnerKilledAtEachStepLeavesOneOwnerAndEverySavedWrite) { interrupt_every_step({true, true}); }
TEST(Handoff, OwnerCutOffAtEachStepLeavesOneOwnerAndEverySavedWrite) { interrupt_every_step({true, false}); }
TEST(Handoff, SuccessorKilledAtEachStepLeavesOneOwnerAndEveryStore) { interrupt_every_step({false, true}); }
TEST(Handoff, SuccessorCutOffAtEachStepLeavesOneOwnerAndEveryStore) { interrupt_every_step({false, false}); }

TEST(Handoff, NewOwnerDoesNotWaitForAReaderThatTheOldOneHasEvicted) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  const PageId other{raw(Story::word.page) + 2};
  Process& owner = story.map(hosts[0]);
  Process& reader = story.attach(hosts[1]);
  for (const PageId page : {Story::word.page, other}) {
    ASSERT_TRUE(story.finish(story.begin(owner.touch(page, Access::write))));
    ASSERT_EQ(story.outcome(reader.read(page)), Outcome::ok);
  }
  story.destroy(hosts[1]);
  ASSERT_TRUE(story.store(owner, 1));
  ASSERT_EQ(story.host(hosts[0]).engine().counters().evictions, 1);

  ASSERT_TRUE(story.finish(story.begin(story.map(hosts[2]).touch(other, Access::write))));
  EXPECT_EQ(story.host(hosts[2]).engine().counters().evictions, 0);
}

}  // namespace
}  // namespace fdsm::sim
