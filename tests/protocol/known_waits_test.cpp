// Waits that could outlast their bound although the page's keepers are healthy.
#include "../support/known_issue.h"
#include "story.h"

namespace fdsm::sim {
namespace {

Task store_often(Process& process, Address word = Story::word) {
  for (std::uint64_t value = 1;; ++value) {
    co_await process.touch(word.page, Access::write);
    process.store(word, value);
    co_await process.sleep(10ms);
  }
}

Task write_often(Process& process, PageId page) {
  for (std::uint64_t value = 1;; ++value) co_await process.write({page, 0}, value);
}

/// One instruction, which faults until it has both pages at once.
Task use_both(Process& process, std::array<PageId, 2> pages, Access access, bool& done) {
  do {
    co_await process.touch(pages[0], access);
    co_await process.touch(pages[1], access, pages[0]);
  } while (process.machine().memory().usable(pages[0], access) == nullptr);
  done = true;
}

/// Two pages are written without a gap. Their saves are slow, and do not end together.
struct WrittenPages {
  /// Each page's writer is on the bystander with that index.
  WrittenPages(std::array<std::size_t, 2> places, bool under_lock, Duration latency) {
    std::vector<Process*> writers;
    for (std::uint32_t index = 0; index < 2; ++index) {
      Process& writer = *writers.emplace_back(&story.attach(hosts[places.at(index)]));
      if (under_lock) {
        EXPECT_EQ(story.outcome(writer.call(call::Lock{{LockSpace::program, index}})), Outcome::ok);
      }
      EXPECT_EQ(story.outcome(writer.write({pages.at(index), 0}, 1)), Outcome::ok);
    }
    for (Machine& machine : story.cluster().machines()) machine.disk().latency = latency;
    for (std::size_t index = 0; index < 2; ++index) {
      writers[index]->start_thread(write_often(*writers[index], pages.at(index)));
      story.wait(latency / 2);
    }
  }

  bool used_within(Access access, Duration limit) {
    done = false;
    Process& user = story.map(hosts[0]);
    user.start_thread(use_both(user, pages, access, done));
    return story.wait_until([&] { return done; }, limit);
  }

  bool done = false;
  Story story{24, 1, 4};
  const std::vector<NodeId> hosts = story.bystanders();
  const std::array<PageId, 2> pages{PageId{0}, PageId{2 * story.cluster().layout().shard_pages()}};
};

Task store_once(Process& process, std::uint64_t& stored) {
  co_await process.touch(Story::word.page, Access::write);
  process.store(Story::word, ++stored);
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

// Operations that wait at the owner share one save, but only those that stand before the store.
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
  EXPECT_NE(word_of(seen.value_or(Mapped{}).bytes, Story::word.word), 3U);
}

void await_request(Story& story, NodeId node) {
  bool asked = false;
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    asked = asked || (from == node && carries<msg::Request>(batch));
    return false;
  });
  EXPECT_TRUE(story.wait_until([&] { return asked; }, Story::bound));
  story.lose_nothing();
}

// A page waits only briefly for a thread, which may have been stopped for good.
TEST(KnownWaits, StoreKeepsItsTurnWhileItsThreadHasNoProcessor) {
  Story story{9};
  const std::vector<NodeId> hosts = story.bystanders();
  for (const NodeId host : hosts) ASSERT_TRUE(story.write(host, 1));
  const Pending<Mapped> store = story.begin(story.map(hosts[0]).touch(Story::word.page, Access::write));
  await_request(story, hosts[0]);
  story.host(hosts[0]).pause_programs();
  story.wait(5ms);
  const Pending<Answer> later = story.begin(story.attach(hosts[1]).write(Story::word, 3));
  story.wait(50ms);
  story.host(hosts[0]).resume();
  const std::optional<Mapped> seen = story.finish(store);
  ASSERT_TRUE(seen);
  ASSERT_EQ(story.outcome(later), Outcome::ok);
  KNOWN_ISSUE("store-served-out-of-turn", word_of(seen.value_or(Mapped{}).bytes, Story::word.word) != 3);
}

void expect_no_starving(Access access, std::array<std::size_t, 2> places) {
  for (const Duration latency : {10ms, 30ms, 50ms, 100ms}) {
    SCOPED_TRACE(fmt::format("writers on {} and {}, {} ms", places[0], places[1], latency / 1ms));
    WrittenPages written{places, true, latency};
    for (int round = 0; round < 10; ++round) {
      ASSERT_TRUE(written.used_within(access, Story::bound));
      written.story.wait(round * 37ms);
    }
  }
}

TEST(KnownWaits, HoldersWritesInARowStarveNoLoadOfTwoPages) {
  EXPECT_TRUE(WrittenPages({0, 0}, false, 50ms).used_within(Access::read, 10s));
  expect_no_starving(Access::read, {0, 0});
  expect_no_starving(Access::read, {0, 1});
  expect_no_starving(Access::read, {1, 0});
}

TEST(KnownWaits, HoldersWritesInARowStarveNoStoreToTwoPages) { expect_no_starving(Access::write, {0, 0}); }

TEST(KnownWaits, WritesOnOtherNodesStarveNoLoadOfTwoPages) {
  expect_no_starving(Access::read, {1, 1});
  expect_no_starving(Access::read, {1, 2});
}

TEST(KnownWaits, WritesOnOtherNodesStarveNoStoreToTwoPages) {
  expect_no_starving(Access::write, {1, 0});
  expect_no_starving(Access::write, {0, 1});
  expect_no_starving(Access::write, {1, 1});
  expect_no_starving(Access::write, {1, 2});
}

TEST(KnownWaits, WritesOnVerySlowDisksStarveNoLoadOfTwoPages) {
  bool loaded = true;
  for (const int percent : {90, 120, 150}) {
    WrittenPages written{{1, 2}, true, Story::lease * percent / 100};
    for (int round = 0; round < 10 && loaded; ++round) {
      loaded = written.used_within(Access::read, 20s);
      written.story.wait(round * 137ms);
    }
  }
  EXPECT_TRUE(loaded);
}

TEST(KnownWaits, QueuesAtBothPagesStarveNoUseOfTwoPages) {
  for (const Access access : {Access::read, Access::write}) {
    for (const auto& [at_lower, latency] : {std::pair{0U, 30ms}, {0U, 150ms}, {7U, 250ms}}) {
      WrittenPages written{{1, 2}, false, latency};
      for (std::size_t index = 0; index < 7 + at_lower; ++index) {
        Process& storer = written.story.map(static_cast<NodeId>((raw(written.hosts[0]) + 1 + index) % 24));
        storer.start_thread(store_often(storer, {written.pages.at(index < 7 ? 1 : 0), 1 + index}));
      }
      written.story.wait(1s);
      for (int round = 0; round < 3; ++round)
        ASSERT_TRUE(written.used_within(access, 100 * latency)) << raw(access) << ", " << latency / 1ms;
    }
  }
}

TEST(KnownWaits, LoadOfTwoPagesKeepsTheLowerOnlyBrieflyIfTheHigherNeverComes) {
  WrittenPages written{{0, 0}, true, 50ms};
  Story& story = written.story;
  ASSERT_TRUE(written.used_within(Access::read, Story::bound));
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    const auto seat = [&](PageId page) {
      const View view = story.cluster().witness().view(story.cluster().layout().shard_of(page));
      return std::ranges::count(view.seats, to, &Seat::node) != 0;
    };
    return from == written.hosts[0] && carries<msg::Save>(batch) && seat(written.pages[1]) &&
           !seat(written.pages[0]);
  });
  story.wait(200ms);
  ASSERT_FALSE(written.used_within(Access::read, 100ms));
  EXPECT_EQ(story.outcome(story.attach(written.hosts[1]).write({written.pages[0], 1}, 1), Story::lease),
            Outcome::ok);
}

// Each store is saved before the next host sees it.
TEST(KnownWaits, SixtyHostsTakeTheirTurnsAtOnePageInAboutASaveEach) {
  Story story{60};
  std::vector<Process*> writers;
  for (std::uint16_t host = 0; host < 60; ++host) {
    writers.push_back(&story.map(NodeId{host}));
    ASSERT_TRUE(story.store(*writers.back(), 0));
  }
  constexpr Duration save = 6ms;
  for (const NodeId keeper : story.keepers()) story.host(keeper).disk().latency = save;
  const Time began = story.now();
  std::uint64_t stored = 0;
  for (Process* writer : writers) writer->start_thread(store_once(*writer, stored));
  ASSERT_TRUE(story.wait_until([&] { return stored == writers.size(); }, Story::bound));
  EXPECT_LT(story.now() - began, 60 * save * 3 / 2);
}

// Each of the holder's stores waits for a turn of all the others.
TEST(KnownWaits, WritersThatTakeNoLockDoNotKeepItsHolder) {
  Story story{48};
  const std::vector<NodeId> hosts = story.bystanders();
  for (const NodeId keeper : story.keepers()) story.host(keeper).disk().latency = 30ms;
  const call::Lock lock{{LockSpace::program, 1}};
  Process& holder = story.map(hosts[0]);
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  for (std::size_t index = 2; index < hosts.size(); ++index) {
    Process& storer = story.map(hosts[index]);
    storer.start_thread(store_often(storer, {Story::word.page, index}));
  }
  const Time began = story.now();
  const Pending<Answer> next = story.begin(story.attach(hosts[1]).call(lock));
  for (std::uint64_t value = 1; value <= 5; ++value) {
    story.wait(50ms);
    ASSERT_TRUE(story.store(holder, value, 10s));
  }
  ASSERT_EQ(story.outcome(holder.call(call::Unlock{lock.name})), Outcome::ok);
  ASSERT_EQ(story.outcome(next), Outcome::ok);
  KNOWN_ISSUE("holder-queues-behind-writers", story.now() - began <= 2 * Story::bound);
}

// The reset needs one of those two, which cannot know by itself that the writer's lease has run out.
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
  EXPECT_LE((story.now() - began) / 1ms, Story::bound / 1ms);
}

/// The steward has the page, and can send to one host and hear another. Then eight others store to it.
Duration stores_past_one_way_cuts(std::uint64_t seed) {
  Story story{64, seed};
  const std::vector<NodeId> hosts = story.bystanders();
  const NodeId steward = story.keepers()[0];
  std::vector<Process*> writers;
  for (const NodeId host : std::span{hosts}.first(8)) {
    writers.push_back(&story.map(host));
    EXPECT_TRUE(story.store(*writers.back(), writers.size() - 1));
  }
  EXPECT_TRUE(story.store(story.map(steward), 1));
  story.wait(seed % 60 * 23ms);
  for (const Machine& other : story.cluster().machines()) {
    if (other.id() == steward) continue;
    if (other.id() != hosts.back()) story.fabric().cut(steward, other.id());
    if (other.id() != hosts[6]) story.fabric().cut(other.id(), steward);
  }
  const Time began = story.now();
  std::vector<Pending<Mapped>> stores;
  stores.reserve(writers.size());
  for (Process* writer : writers)
    stores.push_back(story.begin(writer->touch(Story::word.page, Access::write)));
  for (const Pending<Mapped>& store : stores) EXPECT_TRUE(story.finish(store, 10s));
  return story.now() - began;
}

// It takes bad luck in several searches, so many seeds are tried.
using OneWayCuts = testing::TestWithParam<std::uint64_t>;
INSTANTIATE_TEST_SUITE_P(KnownWaits, OneWayCuts, testing::Range<std::uint64_t>(1, 100, 10));

TEST_P(OneWayCuts, OfOneHostCostOneFailure) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 10; ++seed)
    EXPECT_LE(stores_past_one_way_cuts(seed) / 1ms, Story::bound / 1ms) << "seed " << seed;
}

// No single relay joins the two writers.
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
  EXPECT_EQ(story.cluster().total(&Counters::resets), before);
}

/// The reset that replaces a retired keeper counts only the four that stay and the newcomer. The disks of
/// three of those hang once they get that message.
template <class Kind>
bool serves_through_replacement() {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  EXPECT_TRUE(story.write(keepers[1], 1));
  const std::set hung{keepers[3], keepers[4], story.bystanders()[0]};
  const Duration usual = story.host(keepers[3]).disk().latency;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    if (hung.contains(to) && carries<Kind>(batch)) story.host(to).disk().latency = 60s;
    return false;
  });
  story.cluster().retire(keepers[1]);
  bool served = true;
  for (std::uint64_t value = 2; served && value < 100; ++value) {
    served = story.write(keepers[1], value);
    story.wait(50ms);
  }
  story.lose_nothing();
  for (const NodeId node : hung) story.host(node).disk().latency = usual;
  EXPECT_TRUE(story.wait_until([&] { return story.keepers() != keepers; }, 200s));
  return served;
}

TEST(KnownWaits, ARetiredKeeperServesWithTwoOthersWhileItsReplacementHangs) {
  EXPECT_TRUE(serves_through_replacement<msg::Recall>());
}

TEST(KnownWaits, AlsoIfTheDisksHangOnlyOnceTheyHaveSealed) {
  EXPECT_TRUE(serves_through_replacement<msg::Accept>());
}

// The record chooses a save that only those two have, and makes the others drop the acknowledged one.
TEST(KnownWaits, AWithdrawnRecordLeavesNoPageToTheNewcomer) {
  Story story{7};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId newcomer = story.bystanders()[0];
  const NodeId writing = story.bystanders()[1];
  const std::set holders{keepers[3], keepers[4]};
  Process& writer = story.map(writing);
  ASSERT_TRUE(story.write(writing, 7));
  story.wait(1s);
  bool proposed = false;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    if (holders.contains(to) && carries<msg::Accept>(batch)) {
      story.host(to).disk().latency = 60s;
      proposed = true;
    }
    return !proposed && carries<msg::Save>(batch) && !holders.contains(to);
  });
  ASSERT_TRUE(story.store(writer, 8));
  ASSERT_EQ(story.outcome(writer.call(call::Sync{}), 1s), std::nullopt);
  story.cluster().retire(keepers[0]);
  story.wait(100ms);
  story.destroy(writing);
  ASSERT_TRUE(story.wait_until([&] { return proposed; }, 20s));
  const Generation before = story.view().generation;
  story.wait(Story::lease / 3);
  story.fabric().isolate({newcomer});
  ASSERT_TRUE(story.wait_until([&] { return story.view().generation != before; }, 20s));
  story.lose_nothing();
  ASSERT_EQ(story.keepers(), keepers);
  for (const NodeId node : {keepers[3], keepers[4], newcomer}) story.destroy(node);
  EXPECT_EQ(story.read(keepers[1], 60s), 8U);
}

TEST(KnownWaits, AReaderThatDiedInTheQueueBehindAnotherCostsNoSecondFailure) {
  Story story{9};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& owner = story.map(hosts[0]);
  Process& queued = story.map(hosts[2]);
  ASSERT_TRUE(story.store(owner, 1));
  ASSERT_EQ(story.load(story.map(hosts[1])), 1U);
  story.host(hosts[1]).crash();
  story.begin(owner.touch(Story::word.page, Access::write));
  ASSERT_EQ(story.load(queued, 20ms), std::nullopt);
  story.host(hosts[2]).crash();
  EXPECT_TRUE(story.write(hosts[3], 2));
}

/// An owner is cut off, and the last two batches that it sent to each host arrive 0.9 s later.
bool serves_despite_two_stragglers(bool in_order) {
  Story story{7};
  const std::vector<NodeId> hosts = story.bystanders();
  EXPECT_TRUE(story.store(story.map(hosts[0]), 1));
  story.wait(1s);
  EXPECT_TRUE(story.write(hosts[0], 2));
  std::map<NodeId, std::vector<Batch>> stragglers;
  bool held = true;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    if (from == hosts[0] && batch.way == Way::direct) {
      std::vector<Batch>& late = stragglers[to];
      if (late.empty() || (late.size() == 1 && batch.sent_at > late[0].sent_at)) late.push_back(batch);
    }
    return held && (from == hosts[0] || to == hosts[0]);
  });
  story.begin(story.attach(hosts[0]).write(Story::word, 3));
  const Pending<Answer> write = story.begin(story.attach(hosts[1]).write(Story::word, 4));
  story.wait(900ms);
  held = false;
  for (auto& [to, late] : std::map(stragglers)) {
    if (!in_order) std::ranges::reverse(late);
    for (const Batch& batch : late) story.fabric().send(hosts[0], to, batch);
  }
  held = true;
  const bool served = story.outcome(write, Story::bound - 900ms) == Outcome::ok;
  story.lose_nothing();
  return served;
}

TEST(KnownWaits, AnOvertakenStragglerDoesNotPutOffTheReset) {
  EXPECT_TRUE(serves_despite_two_stragglers(false));
}

TEST(KnownWaits, NorDoTwoStragglersThatKeepTheirOrder) {
  KNOWN_ISSUE("second-straggler-renews-lease", serves_despite_two_stragglers(true));
}

// The hosts stand in one line, with the keepers in its middle.
TEST(KnownWaits, ResetsEndHoweverLongTheWayBetweenTwoWriters) {
  Story story{9};
  const std::vector<NodeId> hosts = story.bystanders();
  const std::vector<NodeId> keepers = story.keepers();
  const std::vector line{hosts[0],   hosts[2],   keepers[0], keepers[1], keepers[2],
                         keepers[3], keepers[4], hosts[3],   hosts[1]};
  for (const NodeId host : line) story.fabric().isolate({host});
  for (std::size_t index = 1; index < line.size(); ++index)
    story.fabric().heal_within({line[index - 1], line[index]});
  for (const NodeId host : std::span{hosts}.first(2)) {
    Process& process = story.map(host);
    process.start_thread(store_often(process));
  }
  story.wait(40s);
  const std::uint64_t resets = story.cluster().total(&Counters::resets);
  const std::uint64_t handoffs = story.cluster().total(&Counters::handoffs);
  story.wait(10s);
  EXPECT_EQ(story.cluster().total(&Counters::resets), resets);
  EXPECT_GT(story.cluster().total(&Counters::handoffs), handoffs + 100);
}

// Two answers are lost, and one of the two keepers that were not asked is gone.
TEST(KnownWaits, ASaveAsksAgainAtOnceIfTheOtherKeepersAreTooFew) {
  Story story{6};
  const std::vector<NodeId> keepers = story.keepers();
  const NodeId writer = story.bystanders()[0];
  story.destroy(keepers[4]);
  ASSERT_TRUE(story.write(writer, 1));
  story.wait(Story::lease);
  int lost = 0;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    return to == writer && carries<msg::Saved>(batch) && lost++ < 2;
  });
  lost = 2;
  for (std::uint64_t value = 2; value < 5; ++value) ASSERT_TRUE(story.write(writer, value));
  lost = 0;
  EXPECT_TRUE(story.write(writer, 5, Story::lease / 3));
  story.lose_nothing();
}

// Its link was slow before it went deaf, so it takes the keepers for slow, and goes on recalling.
TEST(KnownWaits, AStewardThatHearsNothingDoesNotKeepOthersFromTheReset) {
  Story story{7};
  const NodeId steward = story.view().steward.node;
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_TRUE(story.store(story.map(hosts[0]), 1));
  story.wait(1s);
  bool recalls = false;
  Machine& slow = story.host(steward);
  story.fabric().tap = [&](NodeId from, NodeId to, const Batch& batch) {
    recalls = recalls || (from == steward && batch.from.node == steward && carries<msg::Recall>(batch));
    if (to != steward) return true;
    slow.later(200ms, [&slow, &recalls, batch] {
      if (!recalls) slow.input().receive(batch);
    });
    return false;
  };
  story.destroy(hosts[0]);
  ASSERT_TRUE(story.wait_until([&] { return recalls; }, 10s));
  EXPECT_TRUE(story.write(hosts[1], 2, Story::lease * 2 / 3));
  story.lose_nothing();
}

TEST(KnownWaits, RepeatsOfOldAnswersDoNotPutOffALostSave) {
  Story story{6};
  const NodeId writer = story.bystanders()[0];
  ASSERT_TRUE(story.write(writer, 1));
  std::vector<Batch> answers;
  bool losing = false;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    if (to == writer && carries<msg::Saved>(batch)) answers.push_back(batch);
    return losing && carries<msg::Save>(batch);
  });
  ASSERT_TRUE(story.write(writer, 2));
  ASSERT_EQ(answers.size(), quorum);
  losing = true;
  const Pending<Answer> write = story.begin(story.attach(writer).write(Story::word, 3));
  Machine& host = story.host(writer);
  for (Duration delay{}; delay < Story::lease; delay += 10ms) {
    for (const Batch& batch : answers) host.later(delay, [&host, batch] { host.input().receive(batch); });
  }
  story.wait(5ms);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(write, Story::lease), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
