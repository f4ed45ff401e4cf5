// What happens on a node between its ranks' call for a checkpoint and the moment that the block is kept.
#include "../support/known_issue.h"
#include "job_story.h"

namespace fdsm::sim {
namespace {

class Gathering : public testing::Test {
 protected:
  void start(const std::vector<std::size_t>& places) {
    std::vector<NodeId> nodes;
    nodes.reserve(places.size());
    for (const std::size_t place : places) nodes.push_back(story.bystanders()[place]);
    ranks = story.start_job(nodes, true);
    ASSERT_EQ(story.all_call(ranks, restore(), 10s), 0U);
  }
  /// Another process of that rank.
  Process& worker_of(std::uint32_t rank) {
    std::vector<NodeId> nodes;
    nodes.reserve(ranks.size());
    for (Process* each : ranks) nodes.push_back(each->machine().id());
    Process& worker = story.map(nodes[rank]);
    worker.join({story.host(nodes[rank]).engine().era().ended + 1, rank, nodes});
    return worker;
  }
  /// Rank 0 times out in a checkpoint and stores. Gives the word that a restore then brings back.
  std::optional<std::uint64_t> kept_after_a_timeout() {
    EXPECT_TRUE(story.store(*ranks[0], 1));
    EXPECT_EQ(story.outcome(ranks[0]->call(checkpoint(1), 10ms)), Outcome::unknown);
    story.store_at(*ranks[0], Story::word, 2);
    EXPECT_EQ(story.outcome(ranks[1]->call(checkpoint(1))), Outcome::ok);
    EXPECT_EQ(story.outcome(ranks[0]->call(checkpoint(1))), Outcome::ok);
    story.wait(100ms);
    EXPECT_EQ(story.all_call(ranks, restore(), 10s), 1U);
    return story.load(*ranks[1]);
  }
  /// All ranks restore, and the record says so. No shard hears of it while messages are lost.
  void begin_a_restore_that_stands_still() {
    story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Inquire>(batch); });
    for (Process* rank : ranks) story.begin(rank->call(restore()));
    story.wait(Story::lease);
    story.change_record([](const job::JobRecord& record) { EXPECT_TRUE(record.rewinding); });
  }

  JobStory story;
  std::vector<Process*> ranks;
};

TEST_F(Gathering, AnotherThreadCanStoreUntilTheLastRankHasCome) {
  start({0, 1});
  const auto first = story.begin(ranks[0]->call(checkpoint(1)));
  story.wait(100ms);
  ASSERT_TRUE(story.store(*ranks[0], 5));
  ASSERT_EQ(story.outcome(ranks[1]->call(checkpoint(1))), Outcome::ok);
  ASSERT_EQ(story.outcome(first), Outcome::ok);
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 1U);
  EXPECT_EQ(story.load(*ranks[1]), 5U);
}

TEST_F(Gathering, ARankThatIsKilledThereLeavesItsNodeOpenToWrites) {
  ranks = story.start_job({story.bystanders()[0], story.bystanders()[1]});
  const NodeId node = ranks[0]->machine().id();
  story.begin(ranks[0]->call(checkpoint(1)));
  story.wait(100ms);
  for (Process* rank : ranks) rank->kill();
  EXPECT_TRUE(story.write(node, 5));
}

TEST_F(Gathering, ACheckpointWaitsForASectionThatAWorkerHasBegunMeanwhile) {
  constexpr LockName lock{LockSpace::program, 7};
  start({0, 0});
  Process& worker = worker_of(0);
  const auto first = story.begin(ranks[0]->call(checkpoint(1)));
  story.wait(100ms);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{lock})), Outcome::ok);
  ASSERT_TRUE(story.store(worker, 1));
  const auto second = story.begin(ranks[1]->call(checkpoint(1)));
  story.wait(100ms);
  ASSERT_TRUE(story.store(worker, 2));
  ASSERT_EQ(story.outcome(worker.call(call::Unlock{lock})), Outcome::ok);
  ASSERT_EQ(story.outcome(first), Outcome::ok);
  ASSERT_EQ(story.outcome(second), Outcome::ok);
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 1U);
  EXPECT_EQ(story.load(*ranks[1]), 2U);
}

TEST_F(Gathering, AndForOneThatBeginsAfterItsNodeHasGoneToTheFirstMeeting) {
  start({0, 1});
  Process& worker = worker_of(0);
  const LockName name{LockSpace::program, 1};
  const auto early = story.begin(ranks[0]->call(checkpoint(1)));
  story.wait(10ms);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{name})), Outcome::ok);
  ASSERT_TRUE(story.store(worker, 1));
  story.begin(ranks[1]->call(checkpoint(1)));
  story.wait(200ms);
  ASSERT_TRUE(story.store(worker, 2));
  ASSERT_EQ(story.outcome(worker.call(call::Unlock{name})), Outcome::ok);
  ASSERT_EQ(story.outcome(early), Outcome::ok);
  story.wait(10ms);
  EXPECT_EQ(story.all_call(ranks, restore(), 10s), 1U);
  EXPECT_EQ(story.load(*ranks[1]), 2U);
}

TEST_F(Gathering, ASectionThatACheckpointWaitsForGetsASecondLock) {
  constexpr LockName outer{LockSpace::program, 1};
  constexpr LockName inner{LockSpace::program, 2};
  start({0, 1});
  Process& worker = worker_of(0);
  const auto first = story.begin(ranks[0]->call(checkpoint(1)));
  story.wait(100ms);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{outer})), Outcome::ok);
  const auto second = story.begin(ranks[1]->call(checkpoint(1)));
  story.wait(100ms);
  // Its node has stopped all stores, so it could not finish a section.
  const auto other = story.begin(worker_of(1).call(call::Lock{inner}));
  story.wait(100ms);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{inner})), Outcome::ok);
  for (const LockName lock : {inner, outer})
    ASSERT_EQ(story.outcome(worker.call(call::Unlock{lock})), Outcome::ok);
  for (const auto& call : {first, second, other}) EXPECT_EQ(story.outcome(call), Outcome::ok);
}

TEST_F(Gathering, ACheckpointOutsideAJobThatIsRepeatedAfterShortTimeoutsEndsWhileANodeIsDown) {
  story.host(story.bystanders()[1]).crash();
  story.wait(4s);
  Process& process = story.attach(story.bystanders()[0]);
  int calls = 1;
  while (calls < 100 && story.outcome(process.call(checkpoint(1), 100ms)) != Outcome::ok) ++calls;
  EXPECT_LT(calls, 100);
}

TEST_F(Gathering, AFirstRestoreThatKeepsADeadHoldersSectionKeepsTheNewsOfItsDeath) {
  const Call lock = call::Lock{{LockSpace::program, 7}};
  Process& holder = story.attach(story.outside());
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  holder.kill();
  story.wait(Story::lease);
  start({0});
  for (int restores = 0; restores < 2; ++restores) {
    EXPECT_EQ(story.outcome(ranks[0]->call(lock), 10s), Outcome::holder_died);
    ASSERT_EQ(story.all_call(ranks, restore(), 10s), 0U);
  }
}

TEST_F(Gathering, ARestoreReportsTheSectionsThatItsCheckpointCutAndNoOthers) {
  const auto name = [](std::uint32_t id) { return LockName{LockSpace::program, id}; };
  Process& worker = story.attach(story.bystanders()[0]);
  Process& other = story.attach(story.outside());
  const auto done = [&](Process& process, const Call& call) {
    return story.outcome(process.call(call), 10s) == Outcome::ok;
  };
  ASSERT_TRUE(done(worker, call::Lock{name(1)}) && done(worker, call::Unlock{name(1)}));
  ASSERT_TRUE(done(worker, call::Lock{name(2)}) && done(other, checkpoint(1)));
  ASSERT_TRUE(done(worker, call::Unlock{name(2)}) && done(worker, call::Lock{name(3)}));
  worker.kill();
  story.rejoin_a_keeper();
  ASSERT_TRUE(done(other, restore()));
  EXPECT_TRUE(done(other, call::Lock{name(1)}) && done(other, call::Lock{name(3)}));
  EXPECT_EQ(story.outcome(other.call(call::Lock{name(2)})), Outcome::holder_died);
  story.rejoin_a_keeper();
  for (const std::uint32_t id : {1, 2, 3}) ASSERT_TRUE(done(other, call::Unlock{name(id)}));
  ASSERT_TRUE(done(other, checkpoint(2)) && done(other, restore()));
  EXPECT_TRUE(done(other, call::Lock{name(2)}));
}

TEST_F(Gathering, ARestoreReportsACutSectionThatBeganWhileAJobHadTheBlock) {
  const Call lock = call::Lock{{LockSpace::program, 7}};
  start({0});
  Process& holder = story.attach(story.outside());
  holder.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  ranks[0]->kill();
  story.end_job(job::State::finished);
  for (const Call& call : {checkpoint(1), restore()})
    ASSERT_EQ(story.call_from_outside(call).value().outcome, Outcome::ok);
  EXPECT_EQ(story.call_from_outside(lock).value().outcome, Outcome::holder_died);
}

TEST_F(Gathering, SoItDoesThatOfARankWhoseNodeDiedIfTheBlockWasKept) {
  const Call lock = call::Lock{{LockSpace::program, 7}};
  start({0});
  ASSERT_EQ(story.outcome(ranks[0]->call(lock)), Outcome::ok);
  ranks[0]->machine().crash();
  story.wait(3 * Story::lease);
  story.end_job(job::State::failed);
  story.submit(job::AcceptLoss{});
  for (const Call& call : {checkpoint(1), restore()})
    ASSERT_EQ(story.call_from_outside(call).value().outcome, Outcome::ok);
  EXPECT_EQ(story.call_from_outside(lock).value().outcome, Outcome::holder_died);
}

TEST_F(Gathering, SoItDoesIfThatJobLent) {
  const Call lock = call::Lock{{LockSpace::program, 7}};
  ASSERT_EQ(story.resume({story.bystanders()[0]}), 0U);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(lock)), Outcome::ok);
  story.ranks[0]->machine().crash();
  story.wait(3 * Story::lease);
  story.end_job(job::State::failed);
  story.submit(job::AcceptLoss{});
  for (const Call& call : {checkpoint(1), restore()})
    ASSERT_EQ(story.call_from_outside(call).value().outcome, Outcome::ok);
  const Outcome outcome = story.call_from_outside(lock).value().outcome;
  EXPECT_EQ(outcome, Outcome::holder_died);
}

TEST_F(Gathering, ALockThatAJobsRestoreHasFreedReportsNoDeathAfterTheJob) {
  constexpr LockName lock{LockSpace::program, 7};
  start({0});
  Process& reader = story.attach(story.outside());
  ASSERT_EQ(story.outcome(reader.call(call::Lock{lock})), Outcome::ok);
  ASSERT_EQ(story.all_call(ranks, checkpoint(1), 10s), 0U);
  story.wait(Story::lease);
  ASSERT_EQ(story.outcome(reader.call(call::Unlock{lock})), Outcome::ok);
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 1U);
  story.wait(100ms);
  ranks[0]->kill();
  story.end_job(job::State::finished);
  story.wait(Story::lease);
  EXPECT_EQ(story.call_from_outside(call::Lock{lock}).value().outcome, Outcome::ok);
}

TEST_F(Gathering, NorOneThatARestoreAfterTheJobHasFreed) {
  constexpr LockName lock{LockSpace::program, 7};
  start({0});
  Process& reader = story.attach(story.outside());
  ASSERT_EQ(story.outcome(reader.call(call::Lock{lock})), Outcome::ok);
  ASSERT_EQ(story.all_call(ranks, checkpoint(1), 10s), 0U);
  story.wait(Story::lease);
  ASSERT_EQ(story.outcome(reader.call(call::Unlock{lock})), Outcome::ok);
  ranks[0]->kill();
  story.end_job(job::State::finished);
  ASSERT_EQ(story.call_from_outside(restore()).value().outcome, Outcome::ok);
  const Outcome outcome = story.call_from_outside(call::Lock{lock}).value().outcome;
  EXPECT_EQ(outcome, Outcome::ok);
}

/// A lock was held at the only checkpoint of a job that has ended since.
class HeldAtAJobsCheckpoint : public Gathering {
 protected:
  static constexpr LockName lock{LockSpace::program, 7};

  void SetUp() override {
    start({0});
    Process& reader = story.attach(story.outside());
    ASSERT_EQ(story.outcome(reader.call(call::Lock{lock})), Outcome::ok);
    ASSERT_EQ(story.all_call(ranks, checkpoint(1), 10s), 0U);
    story.wait(Story::lease);
    ASSERT_EQ(story.outcome(reader.call(call::Unlock{lock})), Outcome::ok);
    ranks[0]->kill();
    story.end_job(job::State::finished);
  }
  Outcome outcome_of(const Call& call) { return story.call_from_outside(call).value().outcome; }
};

TEST_F(HeldAtAJobsCheckpoint, NoDeathIsReportedAfterHundredsOfRestores) {
  for (int count = 0; count < 150; ++count) ASSERT_EQ(outcome_of(restore()), Outcome::ok);
  EXPECT_EQ(outcome_of(call::Lock{lock}), Outcome::ok);
}

TEST_F(HeldAtAJobsCheckpoint, NorIfACheckpointComesBeforeItsTableIsLoaded) {
  const PageId table = story.cluster().layout().lock_page(lock);
  for (const NodeId keeper : story.keepers()) story.host(keeper).disk().rot(table);
  ASSERT_EQ(outcome_of(restore()), Outcome::ok);
  ASSERT_EQ(outcome_of(checkpoint(2)), Outcome::ok);
  story.wait(100ms);
  for (const NodeId keeper : story.keepers()) story.host(keeper).disk().heal();
  EXPECT_EQ(story.outcome(story.attach(story.outside()).call(call::Lock{lock}), 20s), Outcome::ok);
}

TEST_F(HeldAtAJobsCheckpoint, NorIfThatOneIsRestoredToo) {
  for (const Call& call : {restore(), checkpoint(2), restore()}) ASSERT_EQ(outcome_of(call), Outcome::ok);
  EXPECT_EQ(outcome_of(call::Lock{lock}), Outcome::ok);
}

TEST_F(HeldAtAJobsCheckpoint, ButIfALaterHolderIsCutByTheSecondCheckpoint) {
  ASSERT_EQ(outcome_of(restore()), Outcome::ok);
  ASSERT_EQ(story.outcome(story.attach(story.outside()).call(call::Lock{lock})), Outcome::ok);
  for (const Call& call : {checkpoint(2), restore()}) ASSERT_EQ(outcome_of(call), Outcome::ok);
  EXPECT_EQ(outcome_of(call::Lock{lock}), Outcome::holder_died);
}

TEST_F(HeldAtAJobsCheckpoint, ATableThatWasUnreadableThroughTwoRestoresIsInDoubtAndReportsOneDeath) {
  const PageId table = story.cluster().layout().lock_page(lock);
  for (const NodeId keeper : story.keepers()) story.host(keeper).disk().rot(table);
  for (const Call& call : {restore(), checkpoint(2), restore()}) ASSERT_EQ(outcome_of(call), Outcome::ok);
  for (const NodeId keeper : story.keepers()) story.host(keeper).disk().heal();
  Process& next = story.attach(story.outside());
  EXPECT_EQ(story.outcome(next.call(call::Lock{lock}), 20s), Outcome::holder_died);
  ASSERT_EQ(story.outcome(next.call(call::Unlock{lock})), Outcome::ok);
  EXPECT_EQ(story.outcome(next.call(call::Lock{lock})), Outcome::ok);
}

TEST_F(Gathering, ADeathThatOverflowedItsTableOutlastsRestoresUntilItIsRepaired) {
  constexpr LockName lock{LockSpace::program, 7};
  Process& process = story.attach(story.outside());
  const auto outcome_of = [&](const Call& call) { return story.outcome(process.call(call), 20s); };
  const auto go_back = [&](std::uint64_t step) {
    return outcome_of(checkpoint(step)) == Outcome::ok && outcome_of(restore()) == Outcome::ok;
  };
  for (const Call& call : {Call{call::Lock{lock}}, Call{call::Unlock{lock}}})
    ASSERT_EQ(outcome_of(call), Outcome::ok);
  story.wait(100ms);
  // As 0.2.0 noted it, in the page's last 16 bytes.
  auto table = std::make_shared<PageBytes>();
  (*table)[page_size - 16] = std::byte{1 << lock.id};
  const auto note_death = [&](auto& entry) {
    if constexpr (requires { entry.body; }) {
      if (entry.page == story.cluster().layout().lock_page(lock)) entry.body = {table};
    }
  };
  for (const NodeId keeper : story.keepers()) {
    auto log = story.host(keeper).disk().back_up();
    for (auto& entry : log.entries) std::visit(note_death, entry);
    story.host(keeper).disk().put_back(std::move(log));
  }
  ASSERT_TRUE(go_back(2) && go_back(3));
  EXPECT_EQ(outcome_of(call::Lock{lock}), Outcome::holder_died);
  ASSERT_EQ(outcome_of(call::Unlock{lock}), Outcome::ok);
  ASSERT_TRUE(go_back(4));
  EXPECT_EQ(outcome_of(call::Lock{lock}), Outcome::ok);
}

TEST_F(Gathering, ButOneThatOutlastedItsJobAndIsFreedByTheNextJobsRestore) {
  const Call lock = call::Lock{{LockSpace::program, 7}};
  start({0});
  Process& holder = story.attach(story.outside());
  holder.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  ranks[0]->kill();
  story.end_job(job::State::finished);
  ASSERT_EQ(story.outcome(holder.write(Story::word, 1)), Outcome::ok);
  ASSERT_EQ(story.call_from_outside(checkpoint(0)).value().outcome, Outcome::ok);
  start({0});
  EXPECT_EQ(story.outcome(ranks[0]->call(lock), 10s), Outcome::holder_died);
}

TEST_F(Gathering, AFirstRestoreReportsNoDeathForItsCallersOwnLock) {
  const Call lock = call::Lock{{LockSpace::program, 7}};
  for (const bool in_job : {false, true}) {
    JobStory fresh;
    Process& caller = in_job ? *fresh.start_job({fresh.outside()}, true)[0] : fresh.attach(fresh.outside());
    for (const Call& call : {lock, restore(), lock})
      EXPECT_EQ(fresh.outcome(caller.call(call), 10s), Outcome::ok);
  }
}

TEST_F(Gathering, ALockWaitsFromItsProcesssCallForACheckpointToItsEnd) {
  constexpr LockName lock{LockSpace::program, 7};
  start({0, 0, 1});
  std::vector calls{story.begin(ranks[0]->call(checkpoint(1)))};
  story.wait(100ms);
  const auto locked = story.begin(ranks[0]->call(call::Lock{lock}));
  for (const std::size_t rank : {1, 2}) {
    // It is in the way of no rank that has yet to come.
    ASSERT_EQ(story.outcome(ranks[rank]->call(call::Lock{lock})), Outcome::ok);
    ASSERT_EQ(story.outcome(ranks[rank]->call(call::Unlock{lock})), Outcome::ok);
    ASSERT_FALSE(story.outcome(locked, 10s));
    calls.push_back(story.begin(ranks[rank]->call(checkpoint(1))));
  }
  for (const auto& call : calls) EXPECT_EQ(story.outcome(call), Outcome::ok);
  EXPECT_EQ(story.outcome(locked), Outcome::ok);
}

TEST_F(Gathering, SoDoesOneThatWasInLineBeforeTheCall) {
  constexpr LockName lock{LockSpace::program, 7};
  start({0, 1});
  ASSERT_EQ(story.outcome(ranks[1]->call(call::Lock{lock})), Outcome::ok);
  const auto locked = story.begin(ranks[0]->call(call::Lock{lock}));
  story.wait(100ms);
  story.begin(ranks[0]->call(checkpoint(1)));
  for (const Call& call : std::vector<Call>{call::Unlock{lock}, call::Lock{lock}, call::Unlock{lock}})
    ASSERT_EQ(story.outcome(ranks[1]->call(call)), Outcome::ok);
  ASSERT_FALSE(story.outcome(locked));
  EXPECT_EQ(story.outcome(ranks[1]->call(checkpoint(1))), Outcome::ok);
  EXPECT_EQ(story.outcome(locked), Outcome::ok);
}

TEST_F(Gathering, AndOneOutsideAJob) {
  Process& process = story.attach(story.outside());
  const Call lock = call::Lock{{LockSpace::program, 7}};
  // The lock's shard is open, and so the lock would come before the job record has been read.
  ASSERT_EQ(story.outcome(process.call(lock)), Outcome::ok);
  ASSERT_EQ(story.outcome(process.call(call::Unlock{{LockSpace::program, 7}})), Outcome::ok);
  ASSERT_EQ(story.call_from_outside(checkpoint(0)).value().outcome, Outcome::ok);
  const auto taken = story.begin(process.call(checkpoint(1)));
  const std::uint32_t before = process.machine().engine().era().checkpoint;
  ASSERT_EQ(story.outcome(process.call(lock)), Outcome::ok);
  EXPECT_GT(process.machine().engine().era().checkpoint, before);
  EXPECT_EQ(story.outcome(taken), Outcome::ok);
}

TEST_F(Gathering, ARestoreWaitsForTheSectionOfARanksWorker) {
  constexpr LockName lock{LockSpace::program, 7};
  start({0, 1});
  Process& worker = worker_of(0);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{lock})), Outcome::ok);
  const auto second = story.begin(ranks[1]->call(restore()));
  ASSERT_EQ(story.outcome(ranks[0]->call(restore(), 3s), 10s), Outcome::unknown);
  ASSERT_FALSE(second->has_value());
  ASSERT_EQ(story.outcome(worker.write(Story::word, 1)), Outcome::ok);
  ASSERT_EQ(story.outcome(worker.call(call::Unlock{lock})), Outcome::ok);
  ASSERT_EQ(story.outcome(second, 10s), Outcome::ok);
  EXPECT_EQ(story.outcome(ranks[1]->call(call::Lock{lock})), Outcome::ok);
  EXPECT_EQ(story.load(*ranks[1]), 0U);
}

TEST_F(Gathering, ASectionThatACheckpointWaitsForMayWaitForOneThatHasYetToBegin) {
  constexpr LockName early{LockSpace::program, 1};
  constexpr LockName late{LockSpace::program, 2};
  start({0, 0, 1});
  const std::array workers{&worker_of(0), &worker_of(1), &worker_of(2)};
  for (const std::size_t helper : {0, 1, 2}) {
    std::vector calls{story.begin(ranks[0]->call(checkpoint(helper)))};
    story.wait(100ms);
    ASSERT_EQ(story.outcome(workers[0]->call(call::Lock{early, 1})), Outcome::ok);
    for (const std::size_t rank : {1, 2}) calls.push_back(story.begin(ranks[rank]->call(checkpoint(helper))));
    story.wait(100ms);
    ASSERT_EQ(story.outcome(workers.at(helper)->call(call::Lock{late, 2}), 10s), Outcome::ok);
    ASSERT_TRUE(story.store(*workers.at(helper), helper + 1));
    ASSERT_EQ(story.outcome(workers.at(helper)->call(call::Unlock{late})), Outcome::ok);
    ASSERT_EQ(story.outcome(workers[0]->call(call::Unlock{early})), Outcome::ok);
    for (const auto& call : calls) ASSERT_EQ(story.outcome(call, 10s), Outcome::ok);
  }
}

TEST_F(Gathering, AWorkersSectionGoesOnStoringAfterItsRanksTimeout) {
  constexpr LockName lock{LockSpace::program, 7};
  start({0, 1});
  Process& worker = worker_of(0);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{lock})), Outcome::ok);
  ASSERT_EQ(story.outcome(ranks[0]->call(checkpoint(1), 100ms)), Outcome::unknown);
  ASSERT_TRUE(story.store(worker, 1));
  const auto second = story.begin(ranks[1]->call(checkpoint(1)));
  story.wait(100ms);
  ASSERT_TRUE(story.store(worker, 2));
  EXPECT_FALSE(story.store(*ranks[0], 3));
  ASSERT_EQ(story.outcome(worker.call(call::Unlock{lock})), Outcome::ok);
  EXPECT_EQ(story.outcome(second, 10s), Outcome::ok);
  EXPECT_EQ(story.outcome(ranks[0]->call(checkpoint(1))), Outcome::ok);
}

TEST_F(Gathering, AfterATimeoutBothALockAndAStoreWaitAndTheCallCanBeRepeated) {
  start({0, 1});
  const auto first = story.begin(ranks[0]->call(checkpoint(1), 100ms));
  story.wait(10ms);
  const auto locked = story.begin(ranks[0]->call(call::Lock{{LockSpace::program, 7}}));
  ASSERT_EQ(story.outcome(first), Outcome::unknown);
  EXPECT_FALSE(story.store(*ranks[0], 1));
  EXPECT_FALSE(locked->has_value());
  ASSERT_EQ(story.outcome(ranks[1]->call(checkpoint(1))), Outcome::ok);
  ASSERT_EQ(story.outcome(locked), Outcome::ok);
  EXPECT_EQ(story.outcome(ranks[0]->call(checkpoint(1))), Outcome::ok);
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 1U);
  EXPECT_EQ(story.load(*ranks[1]), 0U);
}

TEST_F(Gathering, ASectionOfTheCallersOwnProcessIsLetInWhileAnotherRankStaysAway) {
  constexpr LockName name{LockSpace::program, 7};
  start({0, 1});
  const auto first = story.begin(ranks[0]->call(checkpoint(1)));
  story.wait(10ms);
  ASSERT_EQ(story.outcome(ranks[0]->call(call::Lock{name}), 25 * Story::lease), Outcome::ok);
  ASSERT_TRUE(story.store(*ranks[0], 1));
  story.begin(ranks[1]->call(checkpoint(1)));
  story.wait(200ms);
  ASSERT_TRUE(story.store(*ranks[0], 2));
  ASSERT_EQ(story.outcome(ranks[0]->call(call::Unlock{name})), Outcome::ok);
  ASSERT_EQ(story.outcome(first), Outcome::ok);
  ASSERT_EQ(first->value_or(Answer{}).value, call::Checkpoint::prepare_again);
  story.wait(10ms);
  ASSERT_EQ(story.all_call(ranks, checkpoint(1), 10s), 0U);
  EXPECT_EQ(story.all_call(ranks, restore(), 10s), 1U);
  EXPECT_EQ(story.load(*ranks[1]), 2U);
}

TEST_F(Gathering, ItIsAlsoIfTheCallTimesOutAndIsRepeated) {
  start({0, 1});
  auto call = story.begin(ranks[0]->call(checkpoint(1), 3 * Story::lease));
  story.wait(10ms);
  const auto lock = story.begin(ranks[0]->call(call::Lock{{LockSpace::program, 7}}));
  for (int repeat = 0; repeat < 10; ++repeat) {
    ASSERT_EQ(story.outcome(call, 4 * Story::lease), Outcome::unknown);
    call = story.begin(ranks[0]->call(checkpoint(1), 3 * Story::lease));
  }
  EXPECT_TRUE(lock->has_value());
}

TEST_F(Gathering, ItIsNotIfTheProcessHasRunFunctionsForTheCall) {
  start({0, 1});
  story.begin(ranks[0]->call(call::Checkpoint{.purpose = {.kind = Purpose::Kind::checkpoint, .argument = 1},
                                              .has_functions = true}));
  story.wait(10ms);
  const auto lock = story.begin(ranks[0]->call(call::Lock{{LockSpace::program, 7}}));
  story.wait(30 * Story::lease);
  KNOWN_ISSUE("helper-awaits-checkpoint", lock->has_value());
  EXPECT_EQ(story.outcome(ranks[1]->call(checkpoint(1))), Outcome::ok);
  EXPECT_EQ(story.outcome(lock), Outcome::ok);
}

// The worker's request leaves only once the copies are taken, and its steward is slow to put it off.
TEST_F(Gathering, ALateRequestForALockHasTheCopiesTakenAgainAndThenChecked) {
  const Call copied = call::Checkpoint{.purpose = {.kind = Purpose::Kind::checkpoint, .argument = 1},
                                       .copies = call::Checkpoint::Copies::sound};
  start({0, 1});
  Process& worker = worker_of(1);
  const NodeId host = worker.machine().id();
  story.lose(
      [=](NodeId, NodeId to, const Batch& batch) { return to == host && carries<msg::Registered>(batch); });
  story.begin(worker.call(call::Lock{{LockSpace::program, 7}}));
  story.wait(10ms);
  ASSERT_EQ(story.all_call(ranks, copied), call::Checkpoint::take_copies);
  const Time until = story.now() + Story::lease * 4 / 5;
  story.lose([=, this](NodeId, NodeId, const Batch& batch) {
    return story.now() < until && carries<msg::LockReply>(batch);
  });
  story.wait(Story::lease / 5);
  const auto first = story.begin(ranks[0]->call(copied));
  const auto second = story.begin(ranks[1]->call(copied));
  story.wait(Story::lease);
  story.begin(worker.call(call::Unlock{{LockSpace::program, 7}}));
  for (const auto& call : {first, second})
    ASSERT_EQ(story.finish(call, 10s).value_or(Answer{}).value, call::Checkpoint::prepare_again);
  ASSERT_EQ(story.all_call(ranks, copied, 10s), call::Checkpoint::check_copies);
  EXPECT_EQ(story.all_call(ranks, copied, 10s), 0U);
}

TEST_F(Gathering, NoSectionBeginsAfterARestoreUntilAllHaveTheirPrivateStateBack) {
  start({0, 1});
  const Call restores = call::Checkpoint{.purpose = {.kind = Purpose::Kind::restore},
                                         .copies = call::Checkpoint::Copies::sound};
  ASSERT_TRUE(story.all_call(ranks, restores, 10s).has_value());
  const auto lock = story.begin(worker_of(0).call(call::Lock{{LockSpace::program, 7}}));
  story.wait(3 * Story::lease);
  EXPECT_FALSE(lock->has_value());
  ASSERT_TRUE(
      story.all_call(ranks, call::Barrier{{.kind = Purpose::Kind::restore, .part = 1}}, 10s).has_value());
  EXPECT_EQ(story.outcome(lock), Outcome::ok);
}

TEST_F(Gathering, ASectionThatWorksIsWaitedForAndOneThatSleepsRefusesTheCall) {
  start({0, 1});
  Process& worker = worker_of(0);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{{LockSpace::program, 7}})), Outcome::ok);
  const auto first = story.begin(ranks[0]->call(checkpoint(1)));
  const auto second = story.begin(ranks[1]->call(checkpoint(1)));
  story.begin(worker.call(call::Wait{.value = UINT64_MAX}));
  story.wait(20 * Story::lease);
  ASSERT_FALSE(first->has_value());
  story.begin(worker.call(call::Wait{.value = UINT64_MAX, .by_holder = true}));
  EXPECT_EQ(story.outcome(first, 60 * Story::lease), Outcome::invalid);
  EXPECT_EQ(story.outcome(second), Outcome::invalid);
  story.begin(ranks[0]->call(restore()));
  EXPECT_EQ(story.outcome(ranks[1]->call(restore()), 60 * Story::lease), Outcome::invalid);
}

TEST(LateRank, HoldsNoOutsiderUpWhileItsCopiesAreChecked) {
  const Call copied = call::Checkpoint{.purpose = {.kind = Purpose::Kind::checkpoint, .argument = 1},
                                       .copies = call::Checkpoint::Copies::sound};
  for (const bool restores : {false, true}) {
    JobStory story;
    const auto ranks = story.start_job({story.bystanders()[0], story.bystanders()[1]}, restores);
    ASSERT_TRUE(!restores || story.all_call(ranks, restore(), 10s) == 0U);
    ASSERT_TRUE(story.store(*ranks[0], 5));
    ASSERT_EQ(story.all_call(ranks, copied, 10s), call::Checkpoint::take_copies);
    ASSERT_EQ(story.all_call(ranks, copied, 10s), call::Checkpoint::check_copies);
    Process& outsider = story.attach(ranks[0]->machine().id());
    const Call use = restores ? Call{call::Lock{{LockSpace::program, 7}}}
                              : call::Modify{PageId{9}, {.kind = Operation::Kind::fetch_add, .operand = 1}};
    EXPECT_EQ(story.outcome(outsider.call(use), Story::bound), Outcome::ok) << restores;
    ASSERT_EQ(story.all_call(ranks, copied, 10s), call::Checkpoint::check_copies);
    ASSERT_EQ(story.all_call(ranks, copied, 10s), 0U);
    EXPECT_EQ(story.all_call(ranks, restore(), 10s), 1U);
    EXPECT_EQ(story.load(*ranks[1]), 5U);
  }
}

TEST_F(Gathering, AMendingAfterAnOverlappedCheckpointsStartIsNotInItsLockTable) {
  constexpr LockName name{LockSpace::program, 7};
  Process& dying = story.attach(story.bystanders()[0]);
  ASSERT_EQ(story.outcome(dying.call(call::Lock{name})), Outcome::ok);
  dying.kill();
  ASSERT_EQ(story.resume(), 0U);
  ranks = story.ranks;
  ASSERT_TRUE(story.store(*ranks[1], 1));
  const NodeId slow = ranks[1]->machine().id();
  story.lose(
      [slow](NodeId from, NodeId, const Batch& batch) { return from == slow && carries<msg::Save>(batch); });
  ASSERT_TRUE(story.all_call(ranks, start_checkpoint(1), 10s).has_value());
  ASSERT_EQ(story.outcome(ranks[0]->call(call::Lock{name})), Outcome::holder_died);
  ASSERT_EQ(story.outcome(ranks[0]->call(call::Unlock{name})), Outcome::ok);
  story.lose_nothing();
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 1U);
  EXPECT_EQ(story.outcome(ranks[0]->call(call::Lock{name})), Outcome::holder_died);
}

TEST_F(Gathering, ACheckpointOutsideAJobDelaysItsNodesWritesByOneFailureOnlyOnce) {
  for (Duration phase{}; phase < Story::lease / 5; phase += 30ms) {
    JobStory small{5, Settings{}.resident_limit, 16};
    ASSERT_TRUE(small.write(NodeId{4}, 1));
    ASSERT_EQ(small.outcome(small.attach(NodeId{1}).call(checkpoint(1)), 10s), Outcome::ok);
    small.wait(phase);
    small.pause(NodeId{4});
    const auto taken = small.begin(small.attach(NodeId{1}).call(checkpoint(2)));
    small.wait(10ms);
    EXPECT_TRUE(small.write(NodeId{1}, 3, Story::bound)) << phase.count();
    EXPECT_EQ(small.outcome(taken, 10s), Outcome::ok);
  }
}

TEST_F(Gathering, NoSectionBeginsWhileACheckpointWaitsForOthersToEnd) {
  constexpr LockName early{LockSpace::program, 1};
  start({0, 0});
  Process& worker = worker_of(0);
  const auto first = story.begin(ranks[0]->call(checkpoint(1)));
  story.wait(100ms);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{early})), Outcome::ok);
  const auto second = story.begin(ranks[1]->call(checkpoint(1)));
  story.wait(100ms);
  const auto late = story.begin(worker_of(1).call(call::Lock{{LockSpace::program, 2}}));
  story.wait(100ms);
  ASSERT_EQ(story.outcome(worker.call(call::Unlock{early})), Outcome::ok);
  for (const auto& call : {first, second, late}) EXPECT_EQ(story.outcome(call), Outcome::ok);
}

TEST_F(Gathering, NorOneOfAnotherThreadOfTheHolder) {
  const auto name = [](std::uint32_t id) { return LockName{LockSpace::program, id}; };
  start({0, 0});
  Process& worker = worker_of(0);
  const auto first = story.begin(ranks[0]->call(checkpoint(1)));
  story.wait(100ms);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{name(0)})), Outcome::ok);
  story.begin(ranks[1]->call(checkpoint(1)));
  for (std::uint32_t id = 1; id < 100 && !first->has_value(); ++id) {
    story.begin(worker.call(call::Lock{name(id), id}));
    story.wait(100ms);
    ASSERT_EQ(story.outcome(worker.call(call::Unlock{name(id - 1)})), Outcome::ok);
    story.wait(100ms);
  }
  EXPECT_TRUE(first->has_value());
}

Task work_in_sections(Process& rank, std::uint32_t id, Duration length) {
  const Call lock = call::Lock{{LockSpace::program, id}, 1};
  const Call unlock = call::Unlock{{LockSpace::program, id}};
  for (;;) {
    co_await rank.call(lock);
    co_await rank.sleep(length);
    co_await rank.call(unlock);
  }
}

TEST_F(Gathering, TheLongSectionsOfItsRanksOtherThreadsDoNotDelayACheckpoint) {
  constexpr Duration section = 3 * Story::lease;
  start({0, 1, 2});
  for (const std::uint32_t rank : {0U, 1U}) {
    story.begin(ranks[rank]->call(checkpoint(1)));
    story.wait(100ms);
    ranks[rank]->start_thread(work_in_sections(*ranks[rank], rank, section));
    story.wait(section / 3);
  }
  const Time began = story.now();
  ASSERT_EQ(story.outcome(ranks[2]->call(checkpoint(1)), 20 * section), Outcome::ok);
  EXPECT_LT(story.now(), began + Story::lease / 2);
}

TEST_F(Gathering, ThoseOfItsRanksOtherProcessesDelayItByOneSection) {
  constexpr Duration section = 3 * Story::lease;
  start({0, 1, 2});
  for (const std::uint32_t rank : {0U, 1U, 2U}) {
    Process& worker = worker_of(rank);
    worker.start_thread(work_in_sections(worker, rank, section));
    story.wait(section / 3);
  }
  const Time began = story.now();
  ASSERT_TRUE(story.all_call(ranks, checkpoint(1), 20 * section).has_value());
  KNOWN_ISSUE("long-sections-delay-checkpoint", story.now() < began + section + Story::lease);
}

TEST_F(Gathering, AnOutsiderCanEndASectionThatARankOfAnotherNodeWaitsFor) {
  constexpr LockName outer{LockSpace::program, 1};
  constexpr LockName inner{LockSpace::program, 2};
  ranks = story.start_job({story.bystanders()[0], story.bystanders()[1]}, true);
  Process& worker = worker_of(1);
  Process& outsider = story.attach(ranks[0]->machine().id());
  ASSERT_EQ(story.outcome(outsider.call(call::Lock{inner})), Outcome::ok);
  const auto first = story.begin(ranks[1]->call(checkpoint(1)));
  story.wait(100ms);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{outer})), Outcome::ok);
  const auto nested = story.begin(worker.call(call::Lock{inner}));
  const auto second = story.begin(ranks[0]->call(checkpoint(1)));
  story.wait(100ms);
  ASSERT_EQ(story.outcome(outsider.write(Story::word, 1)), Outcome::ok);
  ASSERT_EQ(story.outcome(outsider.call(call::Unlock{inner})), Outcome::ok);
  ASSERT_EQ(story.outcome(nested), Outcome::ok);
  for (const LockName lock : {inner, outer})
    ASSERT_EQ(story.outcome(worker.call(call::Unlock{lock})), Outcome::ok);
  for (const auto& call : {first, second}) EXPECT_EQ(story.outcome(call, 10s), Outcome::ok);
}

TEST_F(Gathering, AnOutsidersSectionGetsANestedLockOnAnotherHandle) {
  start({0, 1});
  Process& outer = story.attach(story.outside());
  Process& inner = story.attach(story.outside());
  for (const Process* handle : {&outer, &inner}) outer.machine().input().relate(handle->id(), {1, 1});
  ASSERT_EQ(story.outcome(outer.call(call::Lock{{LockSpace::program, 1}})), Outcome::ok);
  begin_a_restore_that_stands_still();
  EXPECT_EQ(story.outcome(inner.call(call::Lock{{LockSpace::program, 2}})), Outcome::ok);
}

TEST_F(Gathering, NoOutsidersSectionBeginsDuringAJobsRestore) {
  start({0, 1});
  begin_a_restore_that_stands_still();
  Process& monitor = story.attach(story.outside());
  const auto locked = story.begin(monitor.call(call::Lock{{LockSpace::program, 7}}));
  ASSERT_FALSE(story.outcome(locked, 100ms));
  story.lose_nothing();
  EXPECT_EQ(story.outcome(locked), Outcome::ok);
}

TEST_F(Gathering, AnOutsidersLockFinishesTheRestoreOfAJobThatHasFailedInIt) {
  start({0, 1});
  begin_a_restore_that_stands_still();
  story.end_job(job::State::failed);
  story.wait(Story::lease);
  story.lose_nothing();
  EXPECT_EQ(story.call_from_outside(call::Lock{{LockSpace::program, 7}}).value().outcome, Outcome::ok);
  story.change_record([](const job::JobRecord& record) { EXPECT_FALSE(record.rewinding); });
}

TEST_F(Gathering, SoItDoesIfNobodyIsLeftToSayThatTheJobHasEnded) {
  start({0, 1});
  ASSERT_EQ(story.outcome(ranks[0]->write(Story::word, 1)), Outcome::ok);
  begin_a_restore_that_stands_still();
  for (Process* rank : ranks) rank->machine().crash();
  story.lose_nothing();
  EXPECT_EQ(story.outcome(story.attach(story.outside()).call(call::Lock{{LockSpace::program, 7}}), 10s),
            Outcome::ok);
  EXPECT_EQ(story.read(story.outside()), 0U);
}

TEST_F(Gathering, AnOutsiderThatHasNotHeardOfItsLocksEndReadsNothingThatAJobHasRestored) {
  start({0});
  const NodeId node = story.outside();
  Process& monitor = story.attach(node);
  monitor.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  ASSERT_EQ(story.outcome(monitor.call(call::Lock{{LockSpace::program, 7}})), Outcome::ok);
  story.lose([=](NodeId from, NodeId, const Batch& batch) {
    return from == node && carries<msg::LockRequest>(batch);
  });
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 0U);
  story.begin(monitor.call(call::Read{Story::word.page}));
  story.wait(100ms);
  EXPECT_TRUE(monitor.fenced());
}

TEST_F(Gathering, ALockThatACheckpointHasPutOffKeepsItsPlace) {
  constexpr LockName lock{LockSpace::program, 7};
  constexpr LockName other{LockSpace::program, 8};
  start({0, 1});
  Process& worker = worker_of(0);
  const auto first = story.begin(ranks[0]->call(checkpoint(1)));
  story.wait(100ms);
  ASSERT_EQ(story.outcome(worker.call(call::Lock{other})), Outcome::ok);
  story.begin(ranks[1]->call(checkpoint(1)));
  story.wait(100ms);
  const auto early = story.begin(ranks[1]->call(call::Lock{lock}));
  story.wait(100ms);
  Process& holder = story.attach(story.outside());
  ASSERT_EQ(story.outcome(holder.call(call::Lock{lock})), Outcome::ok);
  story.begin(story.attach(story.outside()).call(call::Lock{lock}));
  story.wait(100ms);
  ASSERT_EQ(story.outcome(worker.call(call::Unlock{other})), Outcome::ok);
  ASSERT_EQ(story.outcome(first), Outcome::ok);
  story.wait(100ms);
  ASSERT_EQ(story.outcome(holder.call(call::Unlock{lock})), Outcome::ok);
  EXPECT_EQ(story.outcome(early), Outcome::ok);
}

TEST_F(Gathering, SoItDoesIfTheLockIsFreeWhenALaterWaitersNodeGoesOnFirst) {
  constexpr LockName lock{LockSpace::program, 7};
  start({0, 1, 2});
  Process& worker = worker_of(0);
  for (const std::size_t first : {0, 1, 2}) {
    Process& holder = story.attach(story.outside());
    ASSERT_EQ(story.outcome(holder.call(call::Lock{lock})), Outcome::ok);
    std::vector<Pending<Answer>> waits;
    for (std::size_t index = 0; index < ranks.size(); ++index) {
      waits.push_back(story.begin(ranks[(first + index) % ranks.size()]->call(call::Lock{lock})));
      story.wait(10ms);
    }
    // It keeps the checkpoint waiting while the lock becomes free.
    constexpr LockName other{LockSpace::program, 8};
    std::vector calls{story.begin(ranks[0]->call(checkpoint(first)))};
    ASSERT_EQ(story.outcome(worker.call(call::Lock{other, 1})), Outcome::ok);
    for (const std::size_t rank : {1, 2}) calls.push_back(story.begin(ranks[rank]->call(checkpoint(first))));
    story.wait(100ms);
    ASSERT_EQ(story.outcome(holder.call(call::Unlock{lock})), Outcome::ok);
    ASSERT_EQ(story.outcome(worker.call(call::Unlock{other})), Outcome::ok);
    for (const auto& call : calls) ASSERT_EQ(story.outcome(call), Outcome::ok);
    for (std::size_t index = 0; index < ranks.size(); ++index) {
      ASSERT_EQ(story.outcome(waits[index]), Outcome::ok) << first;
      ASSERT_EQ(story.outcome(ranks[(first + index) % ranks.size()]->call(call::Unlock{lock})), Outcome::ok);
    }
  }
}

TEST_F(Gathering, AWriteGetsItsTurnAmongOverlappingCheckpointsOfItsNode) {
  const NodeId node = story.outside();
  ASSERT_EQ(story.call_from_outside(checkpoint(0)).value().outcome, Outcome::ok);
  const std::array takers{&story.attach(node), &story.attach(node), &story.attach(node)};
  std::array<Pending<Answer>, takers.size()> calls;
  Pending<Answer> written;
  const auto ended = [](const Pending<Answer>& call) { return !call || call->has_value(); };
  for (std::uint64_t step = 1; step < 200; ++step) {
    ASSERT_TRUE(story.wait_until([&] { return std::ranges::any_of(calls, ended); }, 10s));
    const auto idle = static_cast<std::size_t>(std::ranges::find_if(calls, ended) - calls.begin());
    calls.at(idle) = story.begin(takers.at(idle)->call(checkpoint(step)));
    if (step == 10) written = story.begin(story.attach(node).write(Story::word, 1));
  }
  EXPECT_TRUE(written->has_value());
}

// A process is killed at each moment of a checkpoint of step 4. What its node has sent for it arrives while
// the next process there takes one of step 5.
TEST(CompetingCheckpoints, OneThatHasReturnedIsNotReplacedByADeadCallers) {
  bool was_taken = false;
  for (Duration life{}; !was_taken; life += 50us) {
    JobStory story;
    const NodeId first = story.bystanders()[0];
    ASSERT_EQ(story.call_from_outside(checkpoint(0)).value().outcome, Outcome::ok);
    ASSERT_TRUE(story.write(story.outside(), 1));
    Process& doomed = story.attach(first);
    was_taken = story.finish(story.begin(doomed.call(checkpoint(4))), life).has_value();
    story.lose([=](NodeId from, NodeId, const Batch&) { return from == first; });
    story.wait(1ms);
    doomed.kill();
    const Pending<Answer> taken = story.begin(story.attach(first).call(checkpoint(5)));
    story.wait(50ms);
    story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Flushed>(batch); });
    story.wait(300ms);
    story.lose_nothing();
    ASSERT_EQ(story.outcome(taken), Outcome::ok) << life.count();
    story.wait(100ms);
    ASSERT_EQ(story.call_from_outside(restore()).value().value, 5U) << life.count();
  }
}

// Each flush of the slow node's is held up for just long enough that a later checkpoint can overtake it.
TEST(CompetingCheckpoints, LetTheSlowerNodeWrite) {
  JobStory story;
  const NodeId slow = story.bystanders()[0];
  const NodeId quick = story.bystanders()[1];
  ASSERT_EQ(story.call_from_outside(checkpoint(0)).value().outcome, Outcome::ok);
  ASSERT_TRUE(story.write(story.outside(), 1));
  Process& rival = story.attach(quick);
  const Pending<Answer> taken = story.begin(story.attach(slow).call(checkpoint(1)));
  const auto await = [&](Block state) {
    return story.wait_until(
        [&] { return taken->has_value() || story.host(slow).engine().era().block.now == state; }, 10s);
  };
  ASSERT_TRUE(await(Block::keeping));
  const Pending<Answer> written = story.begin(story.attach(slow).write(Story::word, 2));
  for (const Time end = story.now() + Story::bound; story.now() < end && !taken->has_value();) {
    story.lose(
        [=](NodeId, NodeId to, const Batch& batch) { return to == slow && carries<msg::Flushed>(batch); });
    std::ignore = story.outcome(rival.call(checkpoint(2)), 100ms);
    story.lose_nothing();
    ASSERT_TRUE(await(Block::settled));
    ASSERT_TRUE(await(Block::keeping));
  }
  if (taken->has_value()) story.finish(written, 100ms);
  EXPECT_TRUE(written->has_value());
  EXPECT_EQ(story.outcome(taken), Outcome::ok);
  EXPECT_EQ(story.outcome(written), Outcome::ok);
}

TEST_F(Gathering, SoDoesAStoreToAPageThatIsElsewhere) {
  const NodeId node = story.outside();
  ASSERT_TRUE(story.write(story.bystanders()[0], 1));
  const std::array takers{&story.attach(node), &story.attach(node), &story.attach(node)};
  std::array<Pending<Answer>, takers.size()> calls;
  Pending<Mapped> opened;
  const auto ended = [](const Pending<Answer>& call) { return !call || call->has_value(); };
  for (std::uint64_t step = 1; step < 30; ++step) {
    ASSERT_TRUE(story.wait_until([&] { return std::ranges::any_of(calls, ended); }, 10s));
    const auto idle = static_cast<std::size_t>(std::ranges::find_if(calls, ended) - calls.begin());
    calls.at(idle) = story.begin(takers.at(idle)->call(checkpoint(step)));
    if (step == 10) opened = story.begin(story.map(node).touch(Story::word.page, Access::write));
  }
  EXPECT_TRUE(opened->has_value());
}

TEST_F(Gathering, AStoreAfterATimeoutWaitsForTheCheckpoint) {
  start({0, 1});
  EXPECT_EQ(kept_after_a_timeout(), 1U);
}

TEST_F(Gathering, SoItDoesWhileAnotherRankOfTheNodeHasYetToCome) {
  start({0, 0});
  EXPECT_EQ(kept_after_a_timeout(), 1U);
}

TEST_F(Gathering, SoDoesAWriteWhileTheOtherRankGoesOnStoring) {
  start({0, 0});
  ASSERT_EQ(story.outcome(ranks[0]->call(checkpoint(1), 10ms)), Outcome::unknown);
  const auto written = story.begin(ranks[0]->write(Story::word, 2));
  story.wait(100ms);
  ASSERT_TRUE(story.store_at(*ranks[1], JobStory::other_word, 5));
  ASSERT_EQ(story.outcome(ranks[1]->call(checkpoint(1))), Outcome::ok);
  ASSERT_EQ(story.outcome(written), Outcome::ok);
  ASSERT_EQ(story.outcome(ranks[0]->call(checkpoint(1))), Outcome::ok);
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 1U);
  EXPECT_EQ(story.load(*ranks[1]), 0U);
}

TEST_F(Gathering, AStoreAfterATimeoutIsNotUndoneByTheRestore) {
  start({0, 1});
  ASSERT_EQ(story.outcome(ranks[0]->call(restore(), 10ms)), Outcome::unknown);
  story.store_at(*ranks[0], Story::word, 2);
  ASSERT_EQ(story.outcome(ranks[1]->call(restore()), 10s), Outcome::ok);
  ASSERT_EQ(story.outcome(ranks[0]->call(restore())), Outcome::ok);
  story.wait(100ms);
  EXPECT_EQ(story.load(*ranks[1]), 2U);
}

}  // namespace
}  // namespace fdsm::sim
