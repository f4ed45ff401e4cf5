// A restore goes on from the newest memory checkpoint that is whole, and from no other.
#include "in_memory/depot.h"
#include "job_story.h"
#include "programs/job_record.h"

namespace fdsm::sim {
namespace {

Call memory_step(std::uint64_t step, bool at_rest = true) {
  return call::Checkpoint{.purpose = {.kind = Purpose::Kind::checkpoint_start, .argument = step},
                          .occasion = call::Checkpoint::Occasion::step,
                          .may_be_in_memory = true,
                          .at_rest = at_rest};
}

/// Each of two ranks stores the step to a page of its own.
class MemoryStory : public JobStory {
 public:
  explicit MemoryStory(std::uint64_t resident_limit = Settings{}.resident_limit)
      : JobStory(9, resident_limit) {
    memory_policy = MemoryPolicy::every_step;
    EXPECT_EQ(resume(), 0U);
  }

  explicit MemoryStory(const Settings& settings) : JobStory(settings) {
    memory_policy = MemoryPolicy::every_step;
    EXPECT_EQ(resume({NodeId{0}, NodeId{1}}), 0U);
  }

  void advance(std::uint64_t step) {
    ASSERT_TRUE(store_at(*ranks[0], word, step));
    ASSERT_TRUE(store_at(*ranks[1], other_word, step));
  }
  void take_step(std::uint64_t step, Duration rest = 100ms) {
    advance(step);
    ASSERT_TRUE(all_call(ranks, memory_step(step), 10s));
    wait(rest);
  }
  /// The next attempt's step, which both pages must have.
  std::optional<std::uint64_t> restart(std::vector<NodeId> nodes = {}) {
    for (Process* rank : ranks) rank->kill();
    const auto step = resume(std::move(nodes));
    if (!step) return step;
    EXPECT_EQ(words(), std::pair(*step, *step));
    return step;
  }
  std::pair<std::uint64_t, std::uint64_t> words() {
    const auto at = [&](Address address) {
      return word_of(finish(begin(ranks[0]->touch(address.page, Access::read))).value().bytes, address.word);
    };
    return {at(word), at(other_word)};
  }
  Counters counters() { return host(node_of(0)).engine().counters(); }
  std::uint64_t taken() { return counters().memory_checkpoints; }
  /// The holders of the first rank's portion of the next step.
  std::vector<NodeId> holders_at(std::uint64_t step) {
    std::set<NodeId> holders;
    lose([&](NodeId from, NodeId to, const Batch& batch) {
      if (from == node_of(0) && carries<msg::Deposit>(batch)) holders.insert(to);
      return false;
    });
    take_step(step);
    lose_nothing();
    return {holders.begin(), holders.end()};
  }
  /// One that has no rank.
  NodeId spare_holder_at(std::uint64_t step) {
    const std::vector<NodeId> holders = holders_at(step);
    return holders.at(holders.at(0) == node_of(1) ? 1 : 0);
  }
  /// Gives the first rank's portion so many pieces more.
  void widen(std::uint64_t pieces) {
    for (std::uint64_t page = 0; page < pieces; ++page)
      ASSERT_TRUE(store_at(*ranks[0], {PageId{16 + page}, 0}, 1));
  }
  job::JobRecord record() {
    job::JobRecord seen;
    change_record([&](const job::JobRecord& now) { seen = now; });
    return seen;
  }
};

TEST(MemoryCheckpoints, ARestartGoesOnFromTheLastThoughNoDiskHasIt) {
  MemoryStory story;
  for (const std::uint64_t step : {71, 72, 73}) story.take_step(step);
  story.advance(74);
  EXPECT_EQ(story.disks_with(73), 0U);
  EXPECT_EQ(story.restart(), 73U);
  EXPECT_EQ(story.restart({story.bystanders()[2], story.bystanders()[2]}), 73U);
}

/// The second rank waits in step 2 while its lease lapses. Its node is back for the meetings before it has
/// saved the page that the lapse has hidden.
void lapse_at_the_meeting(MemoryStory& story) {
  story.take_step(1);
  story.advance(2);
  const NodeId absent = story.node_of(1);
  const auto waiting = story.begin(story.ranks[1]->call(memory_step(2)));
  story.wait(10ms);
  story.fabric().isolate({absent});
  ASSERT_TRUE(story.wait_until([&] { return story.host(absent).engine().counters().lapses > 0; }, 2s));
  story.lose([absent](NodeId from, NodeId, const Batch& batch) {
    return from == absent && carries<msg::Save>(batch);
  });
  story.fabric().heal();
  story.begin(story.ranks[0]->call(memory_step(2)));
  story.wait(Story::lease);
  story.lose_nothing();
  ASSERT_EQ(story.outcome(waiting, 10s), Outcome::ok);
  story.wait(1s);
}

TEST(MemoryCheckpoints, OneHasThePagesThatALapsedLeaseHasHidden) {
  MemoryStory story;
  lapse_at_the_meeting(story);
  EXPECT_EQ(story.taken(), 2U);
  EXPECT_EQ(story.restart(), 2U);
}

// It must pass with the planted bug `stranded-page-unlisted` too.
TEST(MemoryCheckpoints, AListingThatMissesAPageNeverTearsAStep) {
  MemoryStory story;
  lapse_at_the_meeting(story);
  EXPECT_EQ(story.restart(), 2U);
}

/// Both words are 1 in the synced checkpoint and `value` in memory, when the second rank moves.
void move_with_overlay(MemoryStory& story, std::uint64_t value) {
  story.advance(1);
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  story.advance(value);
  ASSERT_TRUE(story.all_call(story.ranks, memory_step(2), 10s));
  story.wait(100ms);
  story.host(story.node_of(1)).crash();
  story.ranks[0]->kill();
  ASSERT_EQ(story.resume({story.node_of(0), story.outside()}), 2U);
}

TEST(MemoryCheckpoints, AMovedRanksPagesAreGrantedWithoutTheirOldBytes) {
  MemoryStory story;
  move_with_overlay(story, 2);
  const Counters moved = story.host(story.node_of(1)).engine().counters();
  EXPECT_EQ(moved.pages_adopted, 1U);
  EXPECT_EQ(moved.pages_loaded, 0U);
  EXPECT_EQ(story.words(), std::pair(2UL, 2UL));
}

TEST(MemoryCheckpoints, ZerosThatWereStoredOverUnseenBytesAreSaved) {
  MemoryStory story;
  move_with_overlay(story, 0);
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(3)));
  for (Process* rank : story.ranks) rank->kill();
  ASSERT_EQ(story.resume({story.bystanders()[2], story.bystanders()[2]}), 3U);
  EXPECT_EQ(story.words(), std::pair(0UL, 0UL));
}

TEST(MemoryCheckpoints, WhatWasStoredOverUnseenBytesNeverPassesForThem) {
  MemoryStory story;
  move_with_overlay(story, 2);
  story.change_record([](job::JobRecord& record) { record.memory = {}; });
  for (Process* rank : story.ranks) rank->kill();
  ASSERT_EQ(story.resume({story.node_of(0), story.node_of(1)}), 1U);
  story.finish(story.begin(story.ranks[1]->touch(JobStory::other_word.page, Access::write)));
  EXPECT_EQ(story.words(), std::pair(1UL, 1UL));
}

TEST(MemoryCheckpoints, AnyTwoHostsMayBeLost) {
  for (std::uint16_t first = 0; first < 9; ++first) {
    for (std::uint16_t second = 0; second < first; ++second) {
      MemoryStory story;
      story.take_step(1);
      story.take_step(2);
      std::vector<NodeId> left;
      for (std::uint16_t node = 0; node < 9; ++node)
        node == first || node == second ? story.host(NodeId{node}).crash() : left.push_back(NodeId{node});
      story.wait(5s);
      EXPECT_EQ(story.restart({left[0], left[1]}), 2U) << "without " << first << " and " << second;
    }
  }
}

TEST(MemoryCheckpoints, TheHoldersAreOnTwoOtherMachines) {
  std::vector<Host> hosts;
  for (const std::uint32_t machine : {0, 1, 2, 1, 3, 4, 1, 5, 6}) hosts.push_back({machine, machine});
  Story story{hosts, 1, 1};
  story.memory_policy = MemoryPolicy::every_step;
  const std::vector<Process*> ranks = story.start_job({NodeId{0}});
  ASSERT_TRUE(story.all_call(ranks, restore(), 10s));
  std::set<std::uint32_t> machines;
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    if (carries<msg::Deposit>(batch)) machines.insert(hosts[raw(to)].machine);
    return false;
  });
  ASSERT_TRUE(story.all_call(ranks, memory_step(1)));
  story.wait(100ms);
  EXPECT_EQ(machines.size(), 2U);
}

Settings with_a_piece_a_page() {
  Settings settings;
  settings.founders = 9;
  settings.block_pages = 64;
  settings.parcel_bytes = 1;
  return settings;
}

/// The first rank's node hears of only ten pieces a second from each holder that is `slow`.
void throttle(MemoryStory& story, const std::function<bool(NodeId)>& slow) {
  story.lose(
      [&story, slow, next = std::map<NodeId, Time>{}](NodeId from, NodeId, const Batch& batch) mutable {
        std::erase_if(const_cast<Batch&>(batch).casual, [&](const Message& message) {  // NOLINT(*-const-cast)
          const auto* answer = std::get_if<msg::Deposited>(&message);
          if (answer == nullptr || answer->piece.rank != 0 || !slow(from)) return false;
          if (story.now() < next[from]) return true;
          next[from] = story.now() + 100ms;
          return false;
        });
        return false;
      });
}

TEST(MemoryCheckpoints, HoldersAreSoughtUntilTwoHaveAnswered) {
  MemoryStory story;
  std::vector<NodeId> asked;
  std::set<NodeId> holders;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    if (from != story.node_of(0) || !carries<msg::Deposit>(batch)) return false;
    if (std::ranges::count(asked, to) == 0) asked.push_back(to);
    if (std::ranges::find(asked, to) < asked.begin() + std::min<std::ptrdiff_t>(4, std::ssize(asked)))
      return true;
    holders.insert(to);
    return false;
  });
  story.take_step(1, 5s);
  EXPECT_EQ(holders.size(), 2U);
}

TEST(MemoryCheckpoints, OneWithASingleHolderIsFollowedByASyncedOne) {
  MemoryStory story;
  const NodeId only = story.spare_holder_at(1);
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    return from == story.node_of(0) && to != only && carries<msg::Deposit>(batch);
  });
  story.take_step(2, 8s);
  story.take_step(3, 1s);
  EXPECT_EQ(story.counters().memory_refusals, 1U);
  EXPECT_GE(story.disks_with(3), quorum);
}

TEST(MemoryCheckpoints, AHolderThatRestartsHalfWayGetsEveryPieceAgain) {
  MemoryStory story{with_a_piece_a_page()};
  const NodeId holder = story.spare_holder_at(1);
  story.widen(40);
  bool has_restarted = false;
  std::set<std::uint32_t> arrived;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    // The other holder is no quicker.
    for (const Message& message : batch.casual) {
      const auto* deposit = std::get_if<msg::Deposit>(&message);
      if (deposit == nullptr || from != story.node_of(0)) continue;
      if (!has_restarted && deposit->index >= 20) return true;
      if (has_restarted && to == holder) arrived.insert(deposit->index);
    }
    return false;
  });
  story.take_step(2, 20ms);
  story.host(holder).crash();
  story.host(holder).start();
  has_restarted = true;
  story.wait(2s);
  EXPECT_EQ(arrived.size(), 41U);
}

TEST(MemoryCheckpoints, OneThatAHolderHasDroppedIsFollowedByASyncedOne) {
  Settings settings = with_a_piece_a_page();
  settings.resident_limit = 16;
  MemoryStory story{settings};
  Process& reader = story.map(story.spare_holder_at(1));
  for (std::uint64_t page = 32; page < 64; ++page)
    ASSERT_TRUE(story.finish(story.begin(reader.touch(PageId{page}, Access::read))));
  story.wait(1s);
  story.take_step(2, 1s);
  EXPECT_EQ(story.counters().memory_refusals, 1U);
  EXPECT_GE(story.disks_with(2), quorum);
}

TEST(MemoryCheckpoints, ASlowHolderIsReplaced) {
  MemoryStory story{with_a_piece_a_page()};
  const NodeId slow = story.spare_holder_at(1);
  story.widen(40);
  throttle(story, [slow](NodeId node) { return node == slow; });
  for (std::uint64_t step = 2; step <= 9; ++step) story.take_step(step);
  EXPECT_EQ(story.taken(), 9U);
}

TEST(MemoryCheckpoints, TheRanksGoOnWhileEveryHolderIsSlow) {
  MemoryStory story{with_a_piece_a_page()};
  story.widen(40);
  throttle(story, [](NodeId) { return true; });
  const Time began = story.now();
  for (std::uint64_t step = 1; step <= 9; ++step) story.take_step(step, 1ms);
  EXPECT_LT(story.now() - began, 2 * Story::lease);
  EXPECT_EQ(story.counters().memory_skips, 8U);
  EXPECT_EQ(story.restart({NodeId{0}, NodeId{1}}), 1U);
}

/// The count of restarts without progress, after an attempt that has gone on from step 1 in memory.
std::uint32_t stalls_after(const std::function<void(MemoryStory&)>& work) {
  MemoryStory story;
  story.take_step(1);
  EXPECT_EQ(story.restart(), 1U);
  story.change_record([](job::JobRecord& record) { record.stalls = 3; });
  work(story);
  story.wait(1s);
  return story.record().stalls;
}

TEST(MemoryCheckpoints, OnlyANewStepOrNewBytesAreProgress) {
  const auto again = [](MemoryStory& story) {
    ASSERT_TRUE(story.all_call(story.ranks, memory_step(1)));
    story.wait(100ms);
  };
  EXPECT_EQ(stalls_after([&](MemoryStory& story) { again(story), again(story); }), 3U);
  EXPECT_EQ(stalls_after([&](MemoryStory& story) { again(story), story.take_step(2); }), 0U);
  EXPECT_EQ(stalls_after([&](MemoryStory& story) { again(story), story.advance(7), again(story); }), 0U);
}

TEST(MemoryCheckpoints, OneThatIsHalfSentLeavesTheOneBefore) {
  MemoryStory story;
  story.take_step(1);
  const NodeId lost = story.node_of(0);
  story.lose([lost](NodeId from, NodeId, const Batch& batch) {
    return from == lost && carries<msg::Deposit>(batch);
  });
  story.take_step(2, 10ms);
  story.advance(3);
  for (Process* rank : story.ranks) story.begin(rank->call(memory_step(3)));
  story.wait(100ms);
  story.host(lost).crash();
  story.wait(3s);
  EXPECT_EQ(story.restart({story.bystanders()[1], story.bystanders()[2]}), 1U);
}

TEST(MemoryCheckpoints, SoDoesOneWhoseHoldersFailWhileItIsFetched) {
  MemoryStory story;
  story.take_step(1);
  story.take_step(2);
  story.host(story.node_of(0)).crash();
  story.wait(3s);
  story.lose([](NodeId, NodeId, const Batch& batch) {
    return std::ranges::any_of(batch.casual, [](const Message& message) {
      const auto* piece = std::get_if<msg::Withdrawn>(&message);
      return piece != nullptr && piece->piece.checkpoint.serial == 2 && piece->piece.rank == 0;
    });
  });
  for (const NodeId node : story.bystanders()) {
    if (!story.host(node).up()) story.host(node).start();
  }
  EXPECT_EQ(story.restart(), 1U);
}

TEST(MemoryCheckpoints, OneThatARestoreHasPassedOverIsNeverUsed) {
  MemoryStory story;
  story.take_step(1);
  const NodeId absent = story.node_of(1);
  story.lose([absent](NodeId from, NodeId, const Batch& batch) {
    return from == absent && (carries<msg::Deposit>(batch) || carries<msg::Holding>(batch));
  });
  story.take_step(2, 10ms);
  EXPECT_EQ(story.restart(), 1U);
  story.lose_nothing();
  EXPECT_EQ(story.restart(), 1U);
}

TEST(MemoryCheckpoints, NorIsOneOfAnEarlierRun) {
  MemoryStory story;
  story.take_step(1);
  story.change_record([](JobRecord& record) {
    const auto apply = [&](const job::Event& event) { record = job::apply(record, event).value(); };
    apply(job::EndRun{record.run, 1});
    apply(job::BeginRun{.last_run = record.run});
    apply(job_start(record, /*same_job=*/true));
    EXPECT_FALSE(record.memory.allows({record.restore - 1, 1}));
  });
  EXPECT_EQ(story.restart(), 0U);
}

TEST(MemoryCheckpoints, NorOneFromBeforeASyncedCheckpoint) {
  MemoryStory story;
  story.take_step(1);
  story.advance(2);
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(2)));
  EXPECT_EQ(story.restart(), 2U);
}

TEST(MemoryCheckpoints, AProgramThatGoesBackGetsTheSyncedOneAndGivesTheOthersUp) {
  MemoryStory story;
  story.advance(1);
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  story.take_step(2);
  EXPECT_EQ(story.all_call(story.ranks, restore(), 10s), 1U);
  EXPECT_EQ(story.restart(), 1U);
}

TEST(MemoryCheckpoints, ASecondRestoreGivesWhatTheFirstHas) {
  MemoryStory story;
  story.take_step(1);
  EXPECT_EQ(story.restart(), 1U);
  EXPECT_EQ(story.all_call(story.ranks, restore(), 10s), 1U);
  EXPECT_EQ(story.words(), (std::pair<std::uint64_t, std::uint64_t>{1, 1}));
}

TEST(MemoryCheckpoints, APowerCutGoesBackToTheSyncedOne) {
  MemoryStory story;
  story.advance(1);
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  story.take_step(2);
  story.cut_power();
  EXPECT_EQ(story.restart(), 1U);
}

TEST(MemoryCheckpoints, AWriteOfAnotherThreadOutlastsTheRestoreThatItHasWaitedFor) {
  MemoryStory story;
  story.take_step(1);
  for (Process* rank : story.ranks) rank->kill();
  story.ranks = story.start_job({story.bystanders()[2], story.bystanders()[3]});
  Pending<Answer> written;
  int claims = 0;
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    if (!written && carries<msg::Census>(batch))
      written = story.begin(story.ranks[1]->write(Story::word, 99));
    // A write that did not wait would then come first.
    return from == story.node_of(0) && carries<msg::Adopt>(batch) && ++claims <= 2;
  });
  ASSERT_EQ(story.all_call(story.ranks, restore(), 10s), 1U);
  EXPECT_FALSE(written->has_value());
  EXPECT_EQ(story.outcome(written), Outcome::ok);
  EXPECT_EQ(story.words().first, 99U);
}

/// A further process of the first rank.
Process& start_worker(MemoryStory& story) {
  Process& worker = story.attach(story.node_of(0));
  worker.join({.attempt = story.ranks[0]->attempt_and_rank.first});
  story.wait(1ms);
  worker.map();
  return worker;
}

/// The first node closes its pages, and then waits for the second until lose_nothing().
void stall_a_step(MemoryStory& story) {
  story.lose([slow = story.node_of(1), meetings = 0](NodeId from, NodeId, const Batch& batch) mutable {
    return from == slow && carries<msg::Arrive>(batch) && ++meetings > 1;
  });
  for (Process* rank : story.ranks) story.begin(rank->call(memory_step(1)));
  story.wait(20ms);
}

void expect_no_store(MemoryStory& story, Process& worker) {
  EXPECT_FALSE(story.store(worker, 2, 50ms));
  story.lose_nothing();
  story.wait(2s);
  EXPECT_EQ(story.taken(), 1U);
  worker.kill();
  EXPECT_EQ(story.restart(), 1U);
}

TEST(MemoryCheckpoints, AProcessThatJoinsDuringOneCannotStore) {
  MemoryStory story;
  story.advance(1);
  stall_a_step(story);
  expect_no_store(story, start_worker(story));
}

TEST(MemoryCheckpoints, NorCanOneThatHasStoredBefore) {
  MemoryStory story;
  Process& worker = start_worker(story);
  story.advance(1);
  ASSERT_TRUE(story.store(worker, 1));
  stall_a_step(story);
  expect_no_store(story, worker);
}

TEST(MemoryCheckpoints, ASectionThatWasLeftHalfDoneCallsForASyncedOne) {
  MemoryStory story;
  const LockName name{LockSpace::program, 3};
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Lock{name})), Outcome::ok);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Unlock{.name = name, .broken = true})), Outcome::ok);
  story.take_step(1, 1s);
  EXPECT_EQ(story.taken(), 0U);
  story.take_step(2);
  EXPECT_EQ(story.taken(), 1U);
}

/// The worker has the lock. The ranks come to that step between its two stores.
void step_amid_a_section(MemoryStory& story, Process& worker, LockName name, std::uint64_t step) {
  ASSERT_TRUE(story.store_at(worker, Story::word, step));
  const auto first = story.begin(story.ranks[0]->call(memory_step(step)));
  const auto second = story.begin(story.ranks[1]->call(memory_step(step)));
  EXPECT_FALSE(story.outcome(first, 200ms));
  ASSERT_TRUE(story.store_at(worker, JobStory::other_word, step));
  ASSERT_EQ(story.outcome(worker.call(call::Unlock{name})), Outcome::ok);
  ASSERT_EQ(story.outcome(first, 10s), Outcome::ok);
  ASSERT_EQ(story.outcome(second, 10s), Outcome::ok);
  story.wait(1s);
  EXPECT_EQ(story.taken(), 0U);
  worker.kill();
  EXPECT_EQ(story.restart(), step);
}

TEST(MemoryCheckpoints, NoneCutsASectionThatIsUnderWay) {
  MemoryStory story;
  const LockName name{LockSpace::program, 3};
  Process& worker = start_worker(story);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{name})), Outcome::ok);
  step_amid_a_section(story, worker, name, 1);
}

// Had it got the lock at once, the synced checkpoint would pass for the one that the lock calls for.
TEST(MemoryCheckpoints, NoneCutsASectionThatWasAskedForDuringASyncedOne) {
  MemoryStory story;
  const LockName name{LockSpace::program, 3};
  Process& worker = start_worker(story);
  story.advance(1);
  story.lose([](NodeId, NodeId, const Batch& batch) {
    return std::ranges::any_of(batch.casual, [](const Message& message) {
      const auto* save = std::get_if<msg::Save>(&message);
      return save != nullptr &&
             std::ranges::count(save->extent.pages, Story::word.page, &ExtentPage::page) != 0;
    });
  });
  const auto first = story.begin(story.ranks[0]->call(checkpoint(1)));
  const auto second = story.begin(story.ranks[1]->call(checkpoint(1)));
  story.wait(100ms);
  const auto lock = story.begin(worker.call(call::Lock{name}));
  EXPECT_FALSE(story.outcome(lock, 100ms));
  story.lose_nothing();
  for (const auto& call : {first, second, lock}) ASSERT_EQ(story.outcome(call, 10s), Outcome::ok);
  step_amid_a_section(story, worker, name, 2);
}

/// The first rank sets both words under the lock. The second then takes one of the pages, so that each has
/// half of the section in its portion. They fail, and the next attempt's second node gets none of its pages.
void stall_the_overlay_of_a_section(MemoryStory& story, LockName name) {
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Lock{name})), Outcome::ok);
  ASSERT_TRUE(story.store_at(*story.ranks[0], Story::word, 1));
  ASSERT_TRUE(story.store_at(*story.ranks[0], JobStory::other_word, 1));
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Unlock{name})), Outcome::ok);
  ASSERT_TRUE(story.store_at(*story.ranks[1], {JobStory::other_word.page, 1}, 7));
  ASSERT_TRUE(story.all_call(story.ranks, memory_step(1), 10s));
  story.wait(1s);
  for (Process* rank : story.ranks) rank->kill();
  story.ranks = story.start_job({story.node_of(0), story.bystanders()[2]});
  story.lose([slow = story.node_of(1)](NodeId from, NodeId, const Batch& batch) {
    return from == slow && carries<msg::Adopt>(batch);
  });
  for (Process* rank : story.ranks) story.begin(rank->call(restore()));
  story.wait(300ms);
}

void expect_a_whole_section(MemoryStory& story, LockName name) {
  Process& outsider = story.attach(story.outside());
  ASSERT_EQ(story.outcome(outsider.call(call::Lock{name}), 10s), Outcome::ok);
  for (const Address address : {Story::word, JobStory::other_word}) {
    const auto read = story.finish(story.begin(outsider.read(address.page)), 10s);
    EXPECT_EQ(word_of(read.value().bytes, address.word), 1U) << "page " << raw(address.page);
  }
}

TEST(MemoryCheckpoints, AnOutsiderThatLocksDuringARestoreSeesNoHalfSection) {
  MemoryStory story;
  const LockName name{LockSpace::program, 3};
  stall_the_overlay_of_a_section(story, name);
  expect_a_whole_section(story, name);
}

TEST(MemoryCheckpoints, AnOutsiderSeesNoneAfterThatAttemptIsLostEither) {
  MemoryStory story;
  const LockName name{LockSpace::program, 3};
  stall_the_overlay_of_a_section(story, name);
  EXPECT_EQ(story.read(story.outside()), 1U);
  story.host(story.node_of(1)).crash();
  story.wait(5s);
  expect_a_whole_section(story, name);
}

TEST(MemoryCheckpoints, AMonitorsLockCallsForNoSyncedOne) {
  MemoryStory story;
  const LockName name{LockSpace::program, 3};
  Process& monitor = story.attach(story.node_of(0));
  ASSERT_EQ(story.outcome(monitor.call(call::Lock{name})), Outcome::ok);
  story.take_step(1);
  EXPECT_EQ(story.taken(), 1U);
}

TEST(MemoryCheckpoints, WithNoRoomTheJobTakesSyncedOnes) {
  MemoryStory story{4};
  for (std::uint64_t page = 10; page < 14; ++page)
    ASSERT_TRUE(story.store_at(*story.ranks[0], {PageId{page}, 0}, 1));
  story.take_step(1, 1s);
  EXPECT_EQ(story.taken(), 0U);
  EXPECT_GE(story.disks_with(1), quorum);
}

TEST(MemoryCheckpoints, SyncedOnesKeepToMaxLostHoweverOftenTheJobFails) {
  MemoryStory story;
  story.max_lost = 20s;
  std::uint64_t step = story.restart().value();
  for (int attempt = 0; attempt < 8; ++attempt) {
    for (int second = 0; second < 4; ++second) story.take_step(++step, 1s);
    step = story.restart().value();
  }
  EXPECT_EQ(step, 32U);
  story.cut_power();
  EXPECT_GE(story.restart().value(), 32U - 10);
}

TEST(MemoryCheckpoints, ASilentHostIsGivenUpAsSoonAsLittleWorkIsAtStake) {
  MemoryStory story;
  for (std::uint64_t step = 1; step <= 14; ++step) story.take_step(step, 1s);
  story.pause(story.node_of(1));
  const auto stored = story.begin(story.ranks[0]->touch(JobStory::other_word.page, Access::read));
  EXPECT_TRUE(story.wait_until([&] { return !story.ranks[0]->alive(); }, 6 * Story::lease));
}

TEST(MemoryCheckpoints, ADamagedPieceIsNoticed) {
  const std::array bytes{std::byte{1}, std::byte{2}};
  const Piece piece =
      Piece::of({.pages = {{.page = PageId{7}, .size = 2}}, .bytes = SharedSpan::copy_of(bytes)});
  EXPECT_TRUE(piece.sound());
  Piece moved = piece;
  moved.extent.pages[0].page = PageId{8};
  EXPECT_FALSE(moved.sound());
  Piece changed = piece;
  changed.extent.bytes = SharedSpan::copy_of(std::array{std::byte{1}, std::byte{3}});
  EXPECT_FALSE(changed.sound());
}

}  // namespace
}  // namespace fdsm::sim
