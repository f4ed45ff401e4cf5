// No request waits for ever behind a stream of later ones.
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr LockName sought_lock{LockSpace::program, 42};

Task store_for_ever(Process& process, Address word) {
  for (std::uint64_t value = 1;; ++value) {
    co_await process.touch(word.page, Access::write);
    process.store(word, value);
    co_await process.sleep(5us);
  }
}

TEST(Starvation, UnlockWaitsForEarlierWritesButNotForOtherThreadsLaterOnes) {
  Story story{8};
  const NodeId host = story.bystanders()[0];
  Process& holder = story.attach(host);
  ASSERT_EQ(story.outcome(holder.call(call::Lock{sought_lock})), Outcome::ok);
  ASSERT_EQ(story.outcome(holder.write(Story::word, 1)), Outcome::ok);

  // The later write is to a page whose owner has stopped. The earlier one's save is merely late.
  const Address stuck{PageId{4}, 0};
  const NodeId other = story.bystanders()[1];
  ASSERT_EQ(story.outcome(story.attach(other).write(stuck, 1)), Outcome::ok);
  story.wait(10ms);
  story.pause(other);
  story.lose(
      [&](NodeId from, NodeId, const Batch& batch) { return from == host && carries<msg::Save>(batch); });
  const Pending<Answer> earlier = story.begin(holder.write(Story::word, 2));
  story.wait(1ms);
  const Pending<Answer> unlock = story.begin(holder.call(call::Unlock{sought_lock}));
  ASSERT_EQ(story.outcome(unlock, 10ms), std::nullopt);

  const Pending<Answer> later = story.begin(holder.write(stuck, 3));
  story.wait(1ms);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(unlock, 1s), Outcome::ok);
  EXPECT_EQ(story.outcome(earlier, 0ms), Outcome::ok);
  EXPECT_EQ(story.outcome(later, 0ms), std::nullopt);
}

// A holder's writes cannot be shipped to the owner, so they depend on their node's turn with the page.
TEST(Starvation, HoldersWriteGetsItsTurnAmongItsOwnNodesStores) {
  Story story{8};
  for (const Machine& host : story.cluster().machines()) {
    Process& process = story.map(host.id());
    process.start_thread(store_for_ever(process, {Story::word.page, 1}));
  }
  Process& holder = story.attach(story.bystanders()[0]);
  ASSERT_EQ(story.outcome(holder.call(call::Lock{sought_lock})), Outcome::ok);
  story.wait(100ms);
  for (std::uint64_t value = 1; value <= 10; ++value)
    ASSERT_EQ(story.outcome(holder.write(Story::word, value)), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
