// A job that has restored is one failure domain. Only its ranks' loads see stores that are not saved.
#include "job_story.h"

namespace fdsm::sim {
namespace {

using job::State;

constexpr LockName lock{LockSpace::program, 7};

/// The checkpoint has 1. The first rank's host is lost with 2, which the second rank has seen.
void lose_a_lent_store(JobStory& story) {
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  story.lend(2);
  story.destroy(story.node_of(0));
  story.end_job(State::failed);
}

/// The second rank owns the page and has not changed it. Its version is the first rank's debt.
void hand_on_a_lent_store(JobStory& story) {
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  ASSERT_TRUE(story.finish(story.begin(story.ranks[1]->touch(Story::word.page, Access::write))));
  ASSERT_EQ(story.disks_with(2), 0U);
}

void lose_saves(JobStory& story) {
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Save>(batch); });
}

TEST(Lending, PageOfALostAttemptServesItsLastSavedVersion) {
  JobStory story;
  lose_a_lent_store(story);
  EXPECT_EQ(story.read(story.outside(), 10s), 1U);
  EXPECT_EQ(story.load(story.map(story.node_of(1))), 1U);
  EXPECT_FALSE(story.ranks[1]->alive());
  EXPECT_EQ(story.call_from_outside(restore()).value().value, 1U);
  EXPECT_EQ(story.read(story.outside()), 1U);
}

TEST(Lending, OutsiderThatHasAskedAheadToWriteOutlivesAResetOfThePage) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  story.end_job(State::failed);
  // The write access waits for an old copy to go.
  story.lose([](NodeId, NodeId, const Batch& batch) { return carries<msg::Invalidate>(batch); });
  Process& outsider = story.map(story.outside());
  story.host(story.outside()).input().prefetch(outsider.id(), Story::word.page, 1, Access::write);
  ASSERT_EQ(story.load(outsider, 100ms), 2U);
  story.rejoin_a_keeper();
  story.lose_nothing();
  EXPECT_EQ(story.load(outsider, 10s), 2U);
  EXPECT_TRUE(outsider.alive());
}

TEST(Lending, StoreIsSavedBeforeAnOutsiderOrACallSeesItOnAnyHost) {
  using Look = std::function<std::optional<std::uint64_t>(JobStory&, NodeId)>;
  const Look by_load = [](JobStory& story, NodeId node) { return story.load(story.map(node)); };
  const Look by_call = [](JobStory& story, NodeId node) { return story.read(node); };
  const Look by_wait = [](JobStory& story, NodeId node) {
    return story.all_call({&story.map(node)}, call::Wait{Story::word.page, Story::word.offset(), 2});
  };
  for (const Look& look : {by_load, by_call, by_wait}) {
    for (const bool handed_on : {false, true}) {
      for (const std::size_t place : {0, 1, 2}) {
        JobStory story;
        if (handed_on) hand_on_a_lent_store(story);
        if (!handed_on && story.resume()) story.lend(2);
        EXPECT_EQ(look(story, story.bystanders()[place]), 2U);
        EXPECT_GE(story.disks_with(2), quorum) << handed_on << place;
      }
    }
  }
}

TEST(Lending, RanksReadByCallSavesWhatItHasOnlyLoaded) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  ASSERT_EQ(story.outcome(story.ranks[1]->read(Story::word.page)), Outcome::ok);
  EXPECT_GE(story.disks_with(2), quorum);
}

TEST(Lending, MonitorLosesAPageBeforeItsHostsRankStoresToIt) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  Process& monitor = story.map(story.node_of(0));
  for (std::uint64_t value = 1; value <= 3; ++value) {
    ASSERT_TRUE(story.store(*story.ranks[0], value));
    EXPECT_EQ(story.load(monitor), value);
    EXPECT_GE(story.disks_with(value), quorum);
  }
}

Task exchange_words(Process& rank, std::size_t index, std::uint64_t& rounds) {
  const std::array pages{Story::word.page, JobStory::other_word.page};
  for (;; ++rounds) {
    co_await rank.touch(pages.at(index), Access::write);
    rank.store({pages.at(index), 0}, rounds + 1);
    co_await rank.call(call::Barrier{});
    co_await rank.touch(pages.at(1 - index), Access::read);
    co_await rank.call(call::Barrier{});
  }
}

Task keep_looking(Process& monitor, std::set<std::uint64_t>& seen) {
  for (;;) {
    SharedBytes bytes;
    if (monitor.maps()) bytes = (co_await monitor.touch(Story::word.page, Access::read)).bytes;
    if (!monitor.maps()) bytes = (co_await monitor.read(Story::word.page)).bytes;
    seen.insert(word_of(bytes, Story::word.word));
    co_await monitor.sleep(100us);
  }
}

TEST(Lending, MonitorThatSpinsOnAHaloPageSeesItChangeAndHardlyHoldsTheRanksUp) {
  for (const bool by_load : {false, true}) {
    for (const std::size_t place : {0, 1, 2}) {
      std::array<std::uint64_t, 2> rounds{};
      std::set<std::uint64_t> seen;
      JobStory story;
      ASSERT_EQ(story.resume(), 0U);
      for (const std::size_t rank : {0, 1})
        story.ranks[rank]->start_thread(exchange_words(*story.ranks[rank], rank, rounds.at(rank)));
      story.wait(2s);
      const std::uint64_t alone = rounds[0];
      const NodeId host = story.bystanders()[place];
      Process& monitor = by_load ? story.map(host) : story.attach(host);
      monitor.start_thread(keep_looking(monitor, seen));
      story.wait(2s);
      EXPECT_GT(rounds[0] - alone, alone * 9 / 10) << by_load << place;
      EXPECT_GT(seen.size(), 20U) << by_load << place;
    }
  }
}

Task load_across_both(Process& monitor, std::uint64_t& loads) {
  for (;;) {
    co_await monitor.touch(Story::word.page, Access::read);
    co_await monitor.touch(JobStory::other_word.page, Access::read, Story::word.page);
    const FakeMemory::Page* lower = monitor.machine().memory().usable(Story::word.page, Access::read);
    loads += lower != nullptr && !lower->lent ? 1 : 0;
    co_await monitor.sleep(100us);
  }
}

TEST(Lending, MonitorsLoadAcrossTwoBusyPagesKeepsTheLowerOnlyForTheSaveOfTheHigher) {
  for (const std::size_t place : {0, 1, 2}) {
    std::array<std::uint64_t, 2> rounds{};
    std::uint64_t loads = 0;
    JobStory story;
    for (const NodeId keeper : story.keepers()) story.host(keeper).disk().latency = 3ms;
    ASSERT_EQ(story.resume(), 0U);
    for (const std::size_t rank : {0, 1})
      story.ranks[rank]->start_thread(exchange_words(*story.ranks[rank], rank, rounds.at(rank)));
    story.wait(2s);
    const std::uint64_t alone = rounds[0];
    Process& monitor = story.map(story.bystanders()[place]);
    monitor.start_thread(load_across_both(monitor, loads));
    story.wait(2s);
    EXPECT_GT(rounds[0] - alone, alone * 8 / 10) << place;
    EXPECT_GT(loads, 20U) << place;
  }
}

TEST(Lending, RanksSyncCoversWhatItsProcessThatHasGoneStoredAndLoaded) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  ASSERT_TRUE(story.store_at(*story.ranks[1], JobStory::other_word, 3));
  Process& heir = story.attach(story.node_of(1));
  heir.join({1, 1, {story.node_of(0), story.node_of(1)}});
  story.ranks[1]->kill();
  story.wait(10ms);
  lose_saves(story);
  const Pending<Answer> sync = story.begin(heir.call(call::Sync{}));
  EXPECT_EQ(story.outcome(sync, 100ms), std::nullopt);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(sync), Outcome::ok);
  EXPECT_GE(story.disks_with(2), quorum);
}

TEST(Lending, NextAttemptSavesALeftoverBeforeItUsesItAheadOfItsRestore) {
  for (const Access access : {Access::read, Access::write}) {
    JobStory story;
    hand_on_a_lent_store(story);
    story.change_record([](job::JobRecord& record) { record.state = State::starting; });
    story.ranks = story.start_job({story.node_of(0), story.node_of(1)});
    const auto used = story.finish(story.begin(story.ranks[1]->touch(Story::word.page, access)));
    EXPECT_EQ(word_of(used.value().bytes, Story::word.word), 2U);
    EXPECT_GE(story.disks_with(2), quorum);
  }
}

TEST(Lending, RanksUseAndMoveAPageWhileAReadOfItWaitsForItsSave) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(1);
  lose_saves(story);
  const auto read = story.begin(story.attach(story.outside()).read(Story::word.page));
  story.wait(20ms);
  ASSERT_TRUE(story.store(*story.ranks[0], 2, 20ms));
  ASSERT_EQ(story.load(*story.ranks[1], 20ms), 2U);
  ASSERT_TRUE(story.store(*story.ranks[1], 3, 20ms));
  ASSERT_TRUE(story.store(*story.ranks[0], 4, 20ms));
  ASSERT_EQ(story.load(*story.ranks[1], 20ms), 4U);
  ASSERT_FALSE(read->has_value());
  story.lose_nothing();
  EXPECT_EQ(word_of(story.finish(read).value().bytes, Story::word.word), 1U);
  EXPECT_GE(story.disks_with(1), quorum);
}

TEST(Lending, ReadWhoseSaveNeverEndsGetsTheLastSavedVersion) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  const NodeId owner = story.node_of(0);
  const std::vector<NodeId> keepers = story.keepers();
  story.lose([&](NodeId from, NodeId to, const Batch&) {
    return from == owner && std::ranges::count(keepers, to) != 0;
  });
  const auto read = story.begin(story.attach(owner).read(Story::word.page));
  ASSERT_TRUE(story.wait_until([&] { return story.ranks[1]->fenced(); }, 5 * Story::lease));
  story.lose_nothing();
  EXPECT_EQ(word_of(story.finish(read, 10s).value().bytes, Story::word.word), 0U);
}

TEST(Lending, RepeatedReadsOfAPageAtRestNeedNoMessage) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  for (int reads = 0; reads < 4; ++reads) ASSERT_EQ(story.read(story.outside()), 2U);
  const Counters& counters = story.host(story.outside()).engine().counters();
  const std::uint64_t requests = counters.requests;
  ASSERT_EQ(story.read(story.outside()), 2U);
  EXPECT_EQ(counters.requests, requests);
}

TEST(Lending, EachAcknowledgementSavesWhatItsRankHasOnlyLoaded) {
  const Call write =
      call::Modify{JobStory::other_word.page, {.kind = Operation::Kind::fetch_add, .operand = 1}};
  for (const Call& call : {Call{call::Sync{}}, Call{call::Unlock{lock}}, write}) {
    for (const Access access : {Access::read, Access::write}) {
      JobStory story;
      ASSERT_EQ(story.resume(), 0U);
      Process& borrower = *story.ranks[1];
      ASSERT_EQ(story.outcome(borrower.call(call::Lock{lock})), Outcome::ok);
      ASSERT_TRUE(story.store(*story.ranks[0], 2));
      ASSERT_TRUE(story.finish(story.begin(borrower.touch(Story::word.page, access))));
      ASSERT_EQ(story.disks_with(2), 0U);
      ASSERT_EQ(story.outcome(borrower.call(call)), Outcome::ok);
      EXPECT_GE(story.disks_with(2), quorum) << call.index();
    }
  }
}

TEST(Lending, SyncConfirmsMorePagesThanItAsksForAtOnce) {
  constexpr std::uint64_t pages = 1500;
  JobStory story{9, Settings{}.resident_limit, 128};
  ASSERT_EQ(story.resume({NodeId{0}, NodeId{1}}), 0U);
  for (std::uint64_t page = 0; page < pages; ++page) {
    ASSERT_TRUE(story.store_at(*story.ranks[0], {PageId{page}, 0}, 2));
    ASSERT_TRUE(story.finish(story.begin(story.ranks[1]->touch(PageId{page}, Access::read))));
  }
  ASSERT_EQ(story.outcome(story.ranks[1]->call(call::Sync{})), Outcome::ok);
  for (std::uint64_t page = 0; page < pages; ++page)
    ASSERT_GE(story.cluster().witness().disks_with({PageId{page}, 0},
                                                   [](std::uint64_t found) { return found == 2; }),
              quorum);
}

TEST(Lending, SyncThatWaitsForABorrowedPageOfAShardThatIsGoneEndsItsRank) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Sync{})), Outcome::ok);
  story.destroy(story.node_of(0));
  const std::vector<NodeId> keepers = story.keepers();
  for (const NodeId keeper : std::span{keepers}.first(3)) story.destroy(keeper);
  for (const NodeId keeper : std::span{keepers}.first(3)) story.cluster().declare_lost(keeper);
  story.begin(story.ranks[1]->call(call::Sync{}));
  EXPECT_TRUE(story.wait_until([&] { return story.ranks[1]->fenced(); }, 4 * Story::lease));
}

TEST(Lending, VersionThatIsLoadedDuringOneSyncIsSavedByTheNext) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(1);
  lose_saves(story);
  const auto synced = story.begin(story.ranks[1]->call(call::Sync{}));
  story.wait(20ms);
  story.lend(2);
  story.lose_nothing();
  ASSERT_EQ(story.outcome(synced), Outcome::ok);
  ASSERT_EQ(story.outcome(story.ranks[1]->call(call::Sync{})), Outcome::ok);
  EXPECT_GE(story.disks_with(2), quorum);
}

TEST(Lending, CommitSparesASyncOnlyTheLoadsFromBeforeItsCheckpoint) {
  for (const bool loads_again : {false, true}) {
    JobStory story;
    ASSERT_EQ(story.resume(), 0U);
    story.lend(1);
    lose_saves(story);
    ASSERT_TRUE(story.all_call(story.ranks, start_checkpoint(1)));
    if (loads_again) story.lend(2);
    story.lose_nothing();
    ASSERT_TRUE(story.all_call(story.ranks, call::AwaitCommit{}));
    ASSERT_EQ(story.outcome(story.ranks[1]->call(call::Sync{})), Outcome::ok);
    EXPECT_GE(story.disks_with(loads_again ? 2 : 1), quorum);
    EXPECT_EQ(story.host(story.node_of(0)).engine().counters().firm_reads, loads_again ? 1U : 0U);
  }
}

TEST(Lending, RankStandsStillOnceItsDebtMayBeLostAlthoughThePageHasLeft) {
  JobStory story;
  hand_on_a_lent_store(story);
  Process& debtor = *story.ranks[0];
  const FakeMemory& memory = debtor.machine().memory();
  ASSERT_EQ(memory.usable(Story::word.page, Access::read), nullptr);
  ASSERT_FALSE(memory.stopped(debtor));
  story.fabric().isolate({story.node_of(0)});
  ASSERT_TRUE(story.wait_until([&] { return story.ranks[1]->fenced(); }, 10s));
  EXPECT_TRUE(memory.stopped(debtor));
  story.wait(Story::lease);
  EXPECT_TRUE(memory.stopped(debtor));
}

TEST(Lending, JobThatHasNotRestoredSavesBeforeAnotherNodeSees) {
  JobStory story;
  story.ranks = story.start_job({story.bystanders()[0], story.bystanders()[1]});
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  ASSERT_EQ(story.load(*story.ranks[1]), 2U);
  EXPECT_GE(story.disks_with(2), quorum);
}

TEST(Lending, AcknowledgedStoresAndWritesCanBeReadAfterTheJobHasFailed) {
  for (const bool by_call : {false, true}) {
    JobStory story;
    ASSERT_EQ(story.resume(), 0U);
    story.lend(1);
    Process& writer = *story.ranks[by_call ? 1 : 0];
    ASSERT_TRUE(by_call || story.store(writer, 2));
    ASSERT_EQ(story.outcome(by_call ? writer.write(Story::word, 2) : writer.call(call::Sync{})), Outcome::ok);
    story.destroy(story.node_of(0));
    story.destroy(story.node_of(1));
    story.end_job(State::failed);
    EXPECT_EQ(story.read(story.outside(), 10s), 2U) << by_call;
  }
}

TEST(Lending, OwnerShortOfMemorySavesAPageThatCameUnsaved) {
  JobStory story{9, 6};
  ASSERT_EQ(story.resume(), 0U);
  story.lend(1);
  Process& heir = *story.ranks[1];
  ASSERT_TRUE(story.finish(story.begin(heir.touch(Story::word.page, Access::write))));
  ASSERT_EQ(story.load(*story.ranks[0]), 1U);
  for (std::uint64_t page = 4; page < 16; ++page) {
    ASSERT_TRUE(story.finish(story.begin(heir.touch(PageId{page}, Access::read))));
    story.wait(30ms);
  }
  ASSERT_EQ(heir.machine().memory().usable(Story::word.page, Access::read), nullptr);
  EXPECT_EQ(story.load(heir), 1U);
}

TEST(Lending, ForfeitedDebtKeepsTheJobFromFinishing) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  story.fabric().isolate({story.node_of(0)});
  ASSERT_TRUE(story.wait_until([&] { return story.ranks[1]->fenced(); }, 5 * Story::lease));
  story.wait(Story::lease);  // So the host hears of the attempt's end before it hears of its loss.
  story.fabric().heal();
  const auto synced =
      story.finish(story.begin(story.attach(story.node_of(0)).call(call::Sync{.whole_node = true})), 10s);
  EXPECT_EQ(synced.value().value, 1U);
}

TEST(Lending, KeepersRejoinEndsNoAttemptAndTakesNothingBack) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(2);
  story.rejoin_a_keeper();
  EXPECT_EQ(story.read(story.outside()), 2U);
  EXPECT_TRUE(story.all_call(story.ranks, call::Barrier{}));
}

TEST(Lending, RecallWhileASyncWaitsBehindADeadReaderEndsNoAttempt) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(1);
  const NodeId reader = story.bystanders()[2];
  ASSERT_EQ(story.load(story.map(reader)), 1U);
  story.destroy(reader);
  const auto stored = story.begin(story.ranks[0]->touch(Story::word.page, Access::write));
  story.wait(10ms);
  const auto synced = story.begin(story.ranks[0]->call(call::Sync{}));
  story.rejoin_a_keeper();
  EXPECT_EQ(story.outcome(synced), Outcome::ok);
  EXPECT_TRUE(story.finish(stored));
  EXPECT_TRUE(story.all_call(story.ranks, call::Barrier{}));
}

TEST(Lending, OutsiderKeepsWhatItHasLoadedThroughTheLossOfALaterStore) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(1);
  const NodeId reader = story.bystanders()[2];
  Process& outsider = story.map(reader);
  ASSERT_EQ(story.load(outsider), 1U);
  story.rejoin_a_keeper();
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  ASSERT_EQ(story.load(*story.ranks[1]), 2U);
  story.destroy(story.node_of(0));
  story.end_job(State::failed);
  EXPECT_EQ(story.read(reader, 10s), 1U);
  EXPECT_EQ(story.load(outsider, 10s), 1U);
}

// Only the rank that was cut off knows of the attempt, until the shard serves again.
TEST(Lending, ColdResetByKeepersThatHaveNotHeardOfTheAttemptSinceTheirRestartEndsIt) {
  JobStory story{7};
  story.ranks = story.start_job(story.bystanders());
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.all_call(story.ranks, call::Barrier{}));
  story.fabric().isolate({story.node_of(1)});
  story.destroy(story.node_of(0));
  const std::vector<NodeId> keepers = story.keepers();
  for (const NodeId keeper : keepers) story.host(keeper).crash();
  for (const NodeId keeper : keepers) story.host(keeper).start();
  ASSERT_TRUE(story.becomes_whole(keepers[0]));
  story.fabric().heal();
  EXPECT_EQ(story.load(*story.ranks[1], 10s), std::nullopt);
  EXPECT_TRUE(story.ranks[1]->fenced());
}

TEST(Lending, LockIsStillHeldAfterAKeepersRejoin) {
  JobStory story;
  ASSERT_EQ(story.resume({story.bystanders()[0], story.bystanders()[1], story.view().steward.node}), 0U);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Lock{lock})), Outcome::ok);
  const auto rival = story.begin(story.ranks[1]->call(call::Lock{lock}));
  story.rejoin_a_keeper();
  EXPECT_EQ(story.outcome(rival, 3 * Story::lease), std::nullopt);
  EXPECT_EQ(story.outcome(story.ranks[0]->call(call::Unlock{lock})), Outcome::ok);
  EXPECT_EQ(story.outcome(rival), Outcome::ok);
}

TEST(Lending, NextHolderAfterAnAcceptedLossIsToldOfTheRankThatDiedInside) {
  JobStory story;
  ASSERT_EQ(story.resume({story.bystanders()[0], story.view().steward.node}), 0U);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Lock{lock})), Outcome::ok);
  story.cut_power();
  story.end_job(State::failed);
  story.submit(job::AcceptLoss{});
  EXPECT_EQ(story.call_from_outside(call::Lock{lock}).value().outcome, Outcome::holder_died);
}

TEST(Lending, OutsiderTakesARanksLockAndFindsItsWholeSectionAfterACrash) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Lock{lock})), Outcome::ok);
  story.lend(2);
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Unlock{lock})), Outcome::ok);
  story.destroy(story.node_of(0));
  EXPECT_EQ(story.call_from_outside(call::Lock{lock}).value().outcome, Outcome::ok);
  EXPECT_EQ(story.read(story.outside(), 10s), 2U);
}

TEST(Lending, OutsiderThatWaitsForALockAtTheFirstRestoreIsToldOfItsHolder) {
  JobStory story;
  story.end_job(State::finished);
  Process& holder = story.attach(story.outside());
  holder.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  ASSERT_EQ(story.outcome(holder.call(call::Lock{lock})), Outcome::ok);
  const auto waiting = story.begin(story.attach(story.outside()).call(call::Lock{lock}));
  story.wait(Story::lease);
  ASSERT_EQ(story.resume(), 0U);
  EXPECT_EQ(story.outcome(waiting), Outcome::holder_died);
}

TEST(Lending, SyncedStoreOnAPageThatHasMovedOnOutlastsACrash) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  story.lend(5);
  ASSERT_TRUE(story.store_at(*story.ranks[1], {Story::word.page, 1}, 6));
  ASSERT_EQ(story.outcome(story.ranks[0]->call(call::Sync{})), Outcome::ok);
  story.destroy(story.node_of(1));
  story.end_job(State::failed);
  EXPECT_EQ(story.read(story.outside(), 10s), 5U);
}

TEST(Lending, HoldersWriteSavesTheStoresBesideIt) {
  JobStory story;
  const NodeId host = story.bystanders()[0];
  ASSERT_EQ(story.resume({host, host}), 0U);
  // It does not map the block, so its writes begin with no sync.
  Process& holder = story.attach(host);
  holder.join({1, 1, {host, host}});
  ASSERT_EQ(story.outcome(holder.call(call::Lock{lock})), Outcome::ok);
  ASSERT_TRUE(story.store(*story.ranks[0], 4));
  ASSERT_EQ(story.outcome(holder.write({Story::word.page, 1}, 1)), Outcome::ok);
  story.destroy(host);
  story.end_job(State::failed);
  EXPECT_EQ(story.read(story.outside(), 10s), 4U);
  EXPECT_EQ(word_of(story.call_from_outside(call::Read{Story::word.page}).value().bytes, 1), 1U);
}

}  // namespace
}  // namespace fdsm::sim
