// Crowds on one page or one lock.
#include <random>

#include "story.h"

namespace fdsm::sim {
namespace {

constexpr std::size_t crowd = 48;
constexpr LockName lock{LockSpace::program, 42};

/// Adds one to the word each time that the page comes, and notes its turn.
Task take_turns(Process& process, std::vector<NodeId>& turns) {
  for (std::uint64_t left = ~std::uint64_t{0};;) {
    const Mapped page = co_await process.touch(Story::word.page, Access::write);
    if (const std::uint64_t found = word_of(page.bytes, Story::word.word); found != left) {
      process.store(Story::word, left = found + 1);
      turns.push_back(process.machine().id());
    }
    co_await process.sleep(5us);
  }
}

class Crowd : public testing::Test {
 protected:
  Crowd() {
    for (const NodeId node : story.bystanders()) {
      Process& process = story.map(node);
      process.start_thread(take_turns(process, turns));
    }
    EXPECT_TRUE(story.wait_until([this] { return turns.size() > 3 * crowd; }, 1s));
  }

  /// The writers of that many more turns.
  std::set<NodeId> next_turns(std::size_t count) {
    turns.clear();
    EXPECT_TRUE(story.wait_until([&] { return turns.size() >= count; }, Story::bound));
    return {turns.begin(), turns.end()};
  }

  std::vector<NodeId> turns;
  Story story{crowd + keeper_count};
};

TEST_F(Crowd, WritersGoRoundInTurnAndTheirRequestsDoNotChaseThePage) {
  const auto sum = [this](std::uint64_t Counters::* counter) {
    std::uint64_t total = 0;
    for (const Machine& machine : story.cluster().machines()) total += machine.engine().counters().*counter;
    return total;
  };
  const std::uint64_t hops = sum(&Counters::hops);
  for (int round = 0; round < 5; ++round) EXPECT_EQ(next_turns(crowd).size(), crowd);
  EXPECT_LE(sum(&Counters::hops) - hops, 5 * crowd);
}

TEST_F(Crowd, GrantsCarryOnlyTheFrontOfTheLine) {
  std::size_t longest_queue = 0;
  std::set<std::pair<NodeId, NodeId>> askings;
  story.lose([&](NodeId /*from*/, NodeId /*to*/, const Batch& batch) {
    for (const Message& message : batch.numbered) {
      if (const auto* grant = std::get_if<msg::Grant>(&message))
        longest_queue = std::max(longest_queue, grant->queue.size());
      if (std::holds_alternative<msg::Request>(message)) askings.emplace(batch.from.node, batch.to.node);
    }
    return false;
  });
  EXPECT_EQ(next_turns(5 * crowd).size(), crowd);
  EXPECT_LE(longest_queue, Settings{}.line_lead);
  EXPECT_EQ(askings.size(), crowd) << "each writer should wait at the same node in every round";
}

TEST_F(Crowd, AWriterThatFollowsAPlanKeepsItsTurnAmongThoseThatDoNot) {
  const NodeId planner = turns.back();
  story.lose([&](NodeId from, NodeId /*to*/, const Batch& batch) {
    // NOLINTNEXTLINE(*-const-cast): as if its script had the page.
    for (Message& message : const_cast<Batch&>(batch).numbered) {
      if (auto* request = std::get_if<msg::Request>(&message); request != nullptr && from == planner) {
        request->urge = {.guess = true, .awaited = true, .precedence = 1};
        request->in_line = false;
      }
    }
    return false;
  });
  for (int round = 0; round < 5; ++round) EXPECT_EQ(next_turns(crowd).size(), crowd);
}

TEST_F(Crowd, APageWaitsForItsWokenThreadHoweverFarThatIsFromRunning) {
  EXPECT_EQ(next_turns(crowd).size(), crowd);
  for (const char* thread : {"a running thread", "an imminent thread", "a thread without a processor"}) {
    EXPECT_TRUE(story.cluster().world().tally().contains(std::string("holds for ") + thread)) << thread;
  }
}

TEST_F(Crowd, NobodyIsForgottenWhenTheLastInTheQueueDies) {
  story.host(turns[turns.size() - 2]).crash();
  next_turns(3 * crowd);
  EXPECT_EQ(next_turns(crowd - 1).size(), crowd - 1);
}

/// Now and then it stays away for about as long as a round takes.
Task store_fitfully(Process& process, std::uint64_t& finished) {
  std::mt19937 random{raw(process.machine().id())};
  for (std::uint64_t left = 20 + random() % 40; left > 0; --left) {
    co_await process.touch(Story::word.page, Access::write);
    process.store(Story::word, random());
    co_await process.sleep(1us * (random() % 3 == 0 ? random() % 30'000 : 300));
  }
  ++finished;
}

TEST(FitfulCrowd, NobodyIsStrandedBehindAWriterThatIsLateOrHasLeft) {
  constexpr std::size_t writers = 16;
  std::uint64_t finished = 0;
  Story story{writers + keeper_count};
  for (const NodeId node : story.bystanders()) {
    Process& process = story.map(node);
    process.start_thread(store_fitfully(process, finished));
  }
  EXPECT_TRUE(story.wait_until([&] { return finished == writers; }, Story::bound)) << finished;
}

struct Waits {
  std::vector<NodeId> turns;
  /// The most turns that one other writer had during one store.
  std::ptrdiff_t most_passes = 0;
};

/// Every so many stores, it ships an addition first. It then knows a later owner, and asks that one for the
/// page.
Task store_and_count(Process& process, std::uint64_t add_every, Waits& waits) {
  for (std::uint64_t stores = 1;; ++stores) {
    if (stores % add_every == 0) co_await process.fetch_add({Story::word.page, 1}, 1);
    const std::size_t before = waits.turns.size();
    co_await process.touch(Story::word.page, Access::write);
    process.store(Story::word, waits.turns.size() + 1);
    const auto meanwhile = std::span(waits.turns).subspan(before);
    for (const NodeId other : meanwhile)
      waits.most_passes = std::max(waits.most_passes, std::ranges::count(meanwhile, other));
    waits.turns.push_back(process.machine().id());
    co_await process.sleep(3ms);
  }
}

TEST(MixedCrowd, NobodyHasTwoTurnsWhileAStoreWaits) {
  Waits waits;
  Story story{crowd + keeper_count};
  for (const NodeId node : story.bystanders()) {
    Process& process = story.map(node);
    process.start_thread(store_and_count(process, 1 + raw(node) % 4, waits));
  }
  EXPECT_TRUE(story.wait_until([&] { return waits.turns.size() > 3 * crowd; }, Story::bound));
  waits.most_passes = 0;
  EXPECT_TRUE(story.wait_until([&] { return waits.turns.size() > 30 * crowd; }, Story::bound));
  EXPECT_EQ(waits.most_passes, 1);
}

// The sections below find the page in place, so long as saving the lock takes longer than a handoff.
class LockedPages : public testing::Test {
 protected:
  LockedPages() {
    for (Machine& machine : story.cluster().machines()) machine.disk().latency = 2ms;
    for (const NodeId node : story.bystanders()) holders.push_back(&story.map(node));
  }

  /// The next holder's section. Returns how many pages its node asked for ahead of use.
  std::uint64_t section(PageId page) {
    Process& holder = *holders[sections++ % holders.size()];
    const Counters& counters = holder.machine().engine().counters();
    const std::uint64_t before = counters.prefetches;
    EXPECT_EQ(story.outcome(holder.call(call::Lock{lock})), Outcome::ok);
    const std::uint64_t ahead = counters.prefetches - before;
    faults -= counters.demand_faults;
    holder.touch(page, Access::write).then([&](const Mapped&) { holder.store({page, 0}, sections); });
    story.wait(20ms);
    faults += counters.demand_faults;
    EXPECT_EQ(story.outcome(holder.call(call::Unlock{lock})), Outcome::ok);
    return ahead;
  }

  Story story{8};
  std::vector<Process*> holders;
  std::uint64_t sections = 0;
  std::uint64_t faults = 0;
};

TEST_F(LockedPages, ComeToTheNextHolderWithTheLock) {
  for (int turn = 0; turn < 3; ++turn) section(Story::word.page);
  faults = 0;
  for (int turn = 0; turn < 6; ++turn) EXPECT_EQ(section(Story::word.page), 1U);
  EXPECT_EQ(faults, 0U);
  EXPECT_EQ(story.read(story.keepers()[0]), sections);
}

TEST_F(LockedPages, StayWhereTheyAreIfEachSectionWritesOthers) {
  for (const std::uint64_t page : {1, 9}) section(PageId{page});
  for (const std::uint64_t page : {4, 14, 6, 11}) EXPECT_EQ(section(PageId{page}), 0U);
}

struct Queue {
  Duration section{};
  std::uint64_t sections = 0;
  std::uint64_t early_hints = 0;
};

Task lock_and_store_twice(Process& process, Queue& queue) {
  for (;;) {
    co_await process.call(call::Lock{lock});
    for (std::uint64_t half = 1; half <= 2; ++half) {
      co_await process.touch(Story::word.page, Access::write);
      process.store(Story::word, 2 * queue.sections + half);
      co_await process.sleep(queue.section / 2);
    }
    ++queue.sections;
    co_await process.call(call::Unlock{lock});
  }
}

class ContendedLock : public testing::Test {
 protected:
  ContendedLock() {
    for (Machine& machine : story.cluster().machines()) machine.disk().latency = 20us;
    story.lose([this](NodeId /*from*/, NodeId /*to*/, const Batch& batch) {
      queue.early_hints += std::ranges::count_if(batch.numbered, [](const Message& message) {
        return std::holds_alternative<msg::Upcoming>(message) && std::get<msg::Upcoming>(message).early;
      });
      return false;
    });
    for (const NodeId node : story.bystanders()) {
      Process& process = story.map(node);
      process.start_thread(lock_and_store_twice(process, queue));
    }
  }

  /// How often the page moves in forty sections of that length, once they have settled.
  std::uint64_t handoffs_with(Duration section) {
    const auto handoffs_after = [this](std::uint64_t sections) {
      queue.sections = queue.early_hints = 0;
      EXPECT_TRUE(story.wait_until([&] { return queue.sections == sections; }, Story::bound));
      std::uint64_t total = 0;
      for (const Machine& machine : story.cluster().machines()) total += machine.engine().counters().handoffs;
      return total;
    };
    queue.section = section;
    const std::uint64_t before = handoffs_after(20);
    return handoffs_after(40) - before;
  }

  Queue queue;
  Story story{6 + keeper_count};
};

TEST_F(ContendedLock, TheNextHolderQueuesForThePageWithoutTakingItFromTheSection) {
  story.steady();  // A page that outruns the word of the lock goes back and forth.
  EXPECT_EQ(handoffs_with(400us), 40U);
  EXPECT_EQ(queue.early_hints, 40U);
}

TEST_F(ContendedLock, NobodyAsksEarlyOnceSectionsGrowLong) {
  handoffs_with(400us);
  EXPECT_EQ(handoffs_with(20ms), 40U);
  EXPECT_EQ(queue.early_hints, 0U);
}

}  // namespace
}  // namespace fdsm::sim
