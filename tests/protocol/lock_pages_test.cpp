// Locks share 4,096 pages, each with room for 170 entries.
#include "story.h"

namespace fdsm::sim {
namespace {

std::vector<LockName> locks_of_one_page(const Layout& layout, std::size_t count) {
  std::vector<LockName> names;
  for (std::uint32_t id = 0; names.size() < count; ++id) {
    if (layout.lock_page({LockSpace::program, id}) == layout.lock_page({}))
      names.push_back({LockSpace::program, id});
  }
  return names;
}

TEST(LockPages, AnyNumberOfLocksCanBeHeldAtOnceAndOutlastTheirSteward) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  const std::vector<LockName> names = locks_of_one_page(story.cluster().layout(), 200);
  Process& holder = story.attach(hosts[0]);
  for (const LockName name : names)
    ASSERT_EQ(story.outcome(holder.call(call::Lock{name})), Outcome::ok) << name.id;

  story.destroy(story.view().steward.node);
  const Pending<Answer> waiting = story.begin(story.attach(hosts[1]).call(call::Lock{names.back()}));
  EXPECT_EQ(story.outcome(waiting, 10s), std::nullopt);
  for (const LockName name : names)
    ASSERT_EQ(story.outcome(holder.call(call::Unlock{name})), Outcome::ok) << name.id;
  EXPECT_EQ(story.outcome(waiting), Outcome::ok);
}

TEST(LockPages, OnlyLocksWhoseHoldersDiedSaySoHoweverManyDid) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  const std::vector<LockName> names = locks_of_one_page(story.cluster().layout(), 400);
  for (const LockName name : std::span(names).first(300)) {
    Process& holder = story.attach(hosts[0]);
    ASSERT_EQ(story.outcome(holder.call(call::Lock{name})), Outcome::ok) << name.id;
    holder.kill();
  }
  story.wait(100ms);
  story.destroy(story.view().steward.node);
  Process& heir = story.attach(hosts[1]);
  for (std::size_t index = names.size(); index-- > 0;) {
    ASSERT_EQ(story.outcome(heir.call(call::Lock{names[index]}), 2 * Story::bound),
              index < 300 ? Outcome::holder_died : Outcome::ok);
    ASSERT_EQ(story.outcome(heir.call(call::Unlock{names[index]})), Outcome::ok);
  }
}

}  // namespace
}  // namespace fdsm::sim
