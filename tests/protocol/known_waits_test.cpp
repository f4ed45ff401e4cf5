// Waits that outlast their bound although the page's keepers are healthy.
#include "../support/known_issue.h"
#include "story.h"

namespace fdsm::sim {
namespace {

Task store_often(Process& process) {
  for (std::uint64_t value = 1;; ++value) {
    co_await process.touch(Story::word.page, Access::write);
    process.store(Story::word, value);
    co_await process.sleep(10ms);
  }
}

// The lease is waited out first, and then each step of the reset waits for a processor.
TEST(KnownWaits, FailureAmongBusyHostsCostsNoMoreThanAmongIdleOnes) {
  Duration longest{};
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story{7, seed};
    const std::vector<NodeId> hosts = story.bystanders();
    ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
    story.cluster().turn_delay = 350ms;
    story.wait(1s + seed * 23ms);
    story.destroy(hosts[0]);
    const Time began = story.now();
    ASSERT_TRUE(story.write(hosts[1], 2, 20s));
    longest = std::max(longest, story.now() - began);
  }
  KNOWN_ISSUE("busy-hosts-recover-late", longest <= Story::bound);
}

// All operations that wait at the owner share one save, wherever they stand in its queue.
TEST(KnownWaits, StoreIsServedBeforeALaterWrite) {
  Story story{9};
  const std::vector<NodeId> hosts = story.bystanders();
  for (const NodeId host : hosts) ASSERT_TRUE(story.write(host, 1));
  for (const NodeId keeper : story.keepers()) story.host(keeper).disk().latency = 50ms;
  for (const NodeId host : std::span{hosts}.first(2)) {
    story.begin(story.attach(host).write(Story::word, 2));
    story.wait(3ms);
  }
  const Pending<Mapped> store = story.begin(story.map(hosts[2]).touch(Story::word.page, Access::write));
  story.wait(3ms);
  const Pending<Answer> later = story.begin(story.attach(hosts[3]).write(Story::word, 3));
  const std::optional<Mapped> seen = story.finish(store);
  ASSERT_TRUE(seen);
  ASSERT_EQ(story.outcome(later), Outcome::ok);
  KNOWN_ISSUE("store-served-out-of-turn", word_of(seen.value_or(Mapped{}).bytes, Story::word.word) != 3);
}

// The reset needs one of those two, which waits a lease for the writer's saves and then lets its lease run
// out.
TEST(KnownWaits, WriterThatReachesTwoOfFourKeepersCostsOneFailure) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  const std::vector<NodeId> keepers = story.keepers();
  story.destroy(keepers[4]);
  story.wait(3s);
  ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
  story.lose([&](NodeId from, NodeId to, const Batch&) {
    const NodeId other = from == hosts[0] ? to : from;
    return (from == hosts[0] || to == hosts[0]) && other != keepers[0] && other != keepers[1];
  });
  const Time began = story.now();
  ASSERT_TRUE(story.write(hosts[1], 2, 4 * Story::lease));
  KNOWN_ISSUE("writer-with-two-keepers-holds-reset", story.now() - began <= Story::bound);
}

// No single relay joins the two writers, so the page can pass between them only by a reset.
TEST(KnownWaits, ResetsEndAlthoughManyLinksStayCut) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  const std::vector<NodeId> keepers = story.keepers();
  story.fabric().isolate({keepers[0], keepers[1]});
  for (const NodeId host : std::span{hosts}.first(2)) story.fabric().isolate({host});
  story.fabric().heal_within({keepers[0], keepers[1], keepers[2]});
  story.fabric().heal_within({hosts[0], keepers[3], keepers[4]});
  story.fabric().heal_within({hosts[1], keepers[0], keepers[1]});
  for (const NodeId host : std::span{hosts}.first(2)) {
    Process& process = story.map(host);
    process.start_thread(store_often(process));
  }
  story.wait(10s);
  const std::uint64_t before = story.cluster().total(&Counters::resets);
  for (std::uint64_t value = 0; value < 20; ++value) {
    ASSERT_TRUE(story.write(hosts[2], value, 2 * Story::bound));
    story.wait(300ms);
  }
  KNOWN_ISSUE("resets-follow-each-other", story.cluster().total(&Counters::resets) == before);
}

}  // namespace
}  // namespace fdsm::sim
