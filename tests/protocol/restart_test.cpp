// After a reset, and above all a restore, a node gets back the pages whose bytes it still has.
#include <random>

#include "job_story.h"

namespace fdsm::sim {
namespace {

constexpr Address other_word = JobStory::other_word;

Counters counters_of(Story& story, NodeId node) { return story.host(node).engine().counters(); }

std::optional<std::uint64_t> load_at(Story& story, Process& process, Address address) {
  const std::optional<Mapped> mapped = story.finish(story.begin(process.touch(address.page, Access::read)));
  return mapped ? std::optional{word_of(mapped->bytes, address.word)} : std::nullopt;
}

std::size_t disks_with(Story& story, Address address, std::uint64_t value) {
  return story.cluster().witness().disks_with(address,
                                              [value](std::uint64_t found) { return found == value; });
}

/// As a launcher does that has lost a rank.
void end_attempt(JobStory& story) {
  story.change_record([](job::JobRecord& record) { record.state = job::State::starting; });
  story.wait(1s);
  ASSERT_FALSE(story.ranks[0]->alive());
}

/// The second rank's host is lost, and that rank moves.
std::optional<std::uint64_t> restart_after_a_loss(JobStory& story) {
  const NodeId survivor = story.node_of(0);
  story.destroy(story.node_of(1));
  return story.resume({survivor, story.outside()});
}

/// Outside any job, a node writes the page twice, so that it would rather own it than have a copy.
Process& writer_of(JobStory& story, std::uint64_t value) {
  const NodeId owner = story.bystanders()[0];
  story.host(owner).input().raise_era(job::JobRecord{}.era());
  Process& process = story.map(owner);
  for (const std::uint64_t stored : {value - 1, value}) {
    EXPECT_TRUE(story.store(process, stored));
    EXPECT_EQ(story.load(story.map(story.bystanders()[1])), stored);
  }
  return process;
}

TEST(Restart, SurvivorGoesBackToTheCheckpointAndFetchesNothing) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  const NodeId survivor = story.node_of(0);
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.store_at(*story.ranks[0], other_word, 2));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  ASSERT_TRUE(story.store(*story.ranks[0], 3));
  ASSERT_EQ(story.load(*story.ranks[1]), 3U);
  ASSERT_EQ(restart_after_a_loss(story), 1U);

  const Counters before = counters_of(story, survivor);
  EXPECT_EQ(story.load(*story.ranks[0]), 1U);
  EXPECT_EQ(load_at(story, *story.ranks[0], other_word), 2U);
  ASSERT_TRUE(story.store(*story.ranks[0], 4));
  ASSERT_TRUE(story.store_at(*story.ranks[0], other_word, 5));
  EXPECT_EQ(counters_of(story, survivor).pages_fetched, before.pages_fetched);
  EXPECT_EQ(counters_of(story, survivor).pages_loaded, before.pages_loaded);
  EXPECT_EQ(story.load(*story.ranks[1]), 4U);
  EXPECT_EQ(load_at(story, *story.ranks[1], other_word), 5U);
}

TEST(Restart, PageThatIsOpenedLongAfterTheCheckpointIsRestoredWithoutALoad) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  for (int barrier = 0; barrier < 250; ++barrier) ASSERT_TRUE(story.all_call(story.ranks, call::Barrier{}));
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  ASSERT_EQ(restart_after_a_loss(story), 1U);
  EXPECT_EQ(story.load(*story.ranks[0]), 1U);
  EXPECT_EQ(counters_of(story, story.node_of(0)).pages_regained, 1U);
}

TEST(Restart, SurvivorThatHasOnlyReadTheJobRecordStillOwnsItsPagesBesideIt) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[1], 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  ASSERT_TRUE(story.store(*story.ranks[1], 2));
  ASSERT_EQ(story.resume(), 1U);
  EXPECT_EQ(story.load(*story.ranks[1]), 1U);
  EXPECT_EQ(counters_of(story, story.node_of(1)).pages_regained, 1U);
}

TEST(Restart, BytesOfAnEarlierCheckpointDoNotPassForTheLast) {
  // Reading the job record would settle what the node has kept of the first shard.
  constexpr Address far{PageId{20}, 0};
  // A node that has the last bytes may ask first, and the page is then refused for being taken.
  for (const bool last_bytes_survive : {true, false}) {
    JobStory story{14, Settings{}.resident_limit, 2};
    ASSERT_EQ(story.resume(), 0U);
    const std::vector<NodeId> hosts = story.bystanders();
    ASSERT_TRUE(story.store_at(*story.ranks[0], far, 1));
    ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
    ASSERT_EQ(story.resume({hosts[1], hosts[2]}), 1U);
    ASSERT_TRUE(story.store_at(*story.ranks[0], far, 2));
    ASSERT_TRUE(story.all_call(story.ranks, checkpoint(2)));
    if (!last_bytes_survive) {
      story.host(hosts[1]).crash();
      story.host(hosts[1]).start();
    }
    ASSERT_EQ(story.resume({hosts[0], hosts[2]}), 2U);
    EXPECT_EQ(load_at(story, *story.ranks[0], far), 2U);
  }
}

TEST(Restart, CheckpointThatWasOnlyStartedDoesNotPassForTheLast) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  const std::vector<NodeId> hosts{story.node_of(0), story.node_of(1)};
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  ASSERT_TRUE(story.store_at(*story.ranks[1], other_word, 2));
  story.lose(
      [&](NodeId from, NodeId, const Batch& batch) { return from == hosts[1] && carries<msg::Save>(batch); });
  ASSERT_TRUE(story.all_call(story.ranks, start_checkpoint(2)));
  ASSERT_TRUE(story.store(*story.ranks[0], 3));
  story.host(hosts[1]).crash();
  story.lose_nothing();
  story.host(hosts[1]).start();
  ASSERT_EQ(story.resume(hosts), 1U);
  EXPECT_EQ(story.load(*story.ranks[0]), 1U);
  EXPECT_EQ(counters_of(story, hosts[0]).pages_regained, 1U);
}

TEST(Restart, SnapshotsLastUntilTheNextCheckpointAndStayWithinTheMemoryLimit) {
  constexpr std::uint64_t limit = 12;
  JobStory story{9, limit};
  ASSERT_EQ(story.resume(), 0U);
  const NodeId node = story.node_of(0);
  const auto within_limit = [&] {
    const Counters now = counters_of(story, node);
    return now.snapshots == 0 || now.snapshots + now.resident_pages <= limit;
  };
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  EXPECT_EQ(counters_of(story, node).snapshots, 1U);
  // Any other pages would pack so well that all their snapshots fit.
  std::mt19937_64 noise{1};
  for (std::uint64_t page = 0; page < 10; ++page) {
    for (std::size_t word = 0; word < page_words; ++word)
      ASSERT_TRUE(story.store_at(*story.ranks[0], {PageId{page}, word}, noise()));
  }
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  EXPECT_TRUE(within_limit());
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(2)));
  EXPECT_EQ(counters_of(story, node).snapshots, 0U);
  for (std::uint64_t page = 0; page < 10; ++page) {
    ASSERT_TRUE(story.store_at(*story.ranks[0], {PageId{page}, 0}, 2));
    EXPECT_TRUE(within_limit());
  }
}

TEST(Restart, StoresOfTheEndedAttemptAreNeitherSavedNorSeen) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store_at(*story.ranks[0], other_word, 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  story.lend(2);
  ASSERT_TRUE(story.store_at(*story.ranks[0], other_word, 2));
  ASSERT_EQ(story.resume(), 1U);
  EXPECT_EQ(story.load(*story.ranks[0]), 0U);
  EXPECT_EQ(load_at(story, *story.ranks[0], other_word), 1U);
  for (const Address address : {Story::word, other_word}) EXPECT_EQ(disks_with(story, address, 2), 0U);
}

TEST(Restart, StoresOfTheEndedAttemptAreSavedByAResetThatDoesNotRestore) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  end_attempt(story);
  story.rejoin_a_keeper();
  EXPECT_EQ(story.read(story.outside()), 2U);
}

/// The second rank has stored 1, 2 and so on in a run of pages, and is then lost with its host.
void lose_a_run(JobStory& story, std::uint64_t pages) {
  ASSERT_EQ(story.resume(), 0U);
  for (std::uint64_t page = 0; page < pages; ++page)
    ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{page}, 0}, page + 1));
  ASSERT_TRUE(story.store_at(*story.ranks[0], {PageId{pages}, 0}, 50));
  ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{pages + 1}, 0}, 60));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  ASSERT_EQ(restart_after_a_loss(story), 1U);
  story.wait(100ms);
}

TEST(Restart, MovedRankGetsItsRunAtItsFirstStoreUpToASurvivorsPage) {
  constexpr std::uint64_t pages = 4;
  JobStory story;
  lose_a_run(story, pages);
  ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{0}, 0}, 9));
  story.wait(100ms);
  const Counters before = counters_of(story, story.node_of(1));
  EXPECT_LE(before.pages_adopted, pages);
  for (std::uint64_t page = 1; page < pages; ++page)
    EXPECT_EQ(load_at(story, *story.ranks[1], {PageId{page}, 0}), page + 1);
  const Counters after = counters_of(story, story.node_of(1));
  EXPECT_EQ(after.demand_faults + after.local_faults, before.demand_faults + before.local_faults);

  ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{3}, 0}, 40));
  EXPECT_EQ(load_at(story, *story.ranks[0], {PageId{3}, 0}), 40U);
}

/// The page holds what lose_a_run() has stored, and is there without a fault.
void expect_at_hand(JobStory& story, std::uint64_t page) {
  story.wait(100ms);
  const Counters before = counters_of(story, story.node_of(1));
  EXPECT_EQ(load_at(story, *story.ranks[1], {PageId{page}, 0}), page + 1);
  const Counters after = counters_of(story, story.node_of(1));
  EXPECT_EQ(after.demand_faults + after.local_faults, before.demand_faults + before.local_faults);
}

TEST(Restart, MovedRankGetsTheRunBeforeItsFirstStore) {
  JobStory story;
  lose_a_run(story, 4);
  ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{3}, 0}, 9));
  expect_at_hand(story, 0);
}

TEST(Restart, ReloadedPagesAreOpenForStoresWhichTheNextCheckpointKeeps) {
  JobStory story;
  lose_a_run(story, 4);
  ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{0}, 0}, 9));
  story.wait(100ms);
  const Counters before = counters_of(story, story.node_of(1));
  ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{3}, 0}, 40));
  const Counters after = counters_of(story, story.node_of(1));
  EXPECT_EQ(after.demand_faults + after.local_faults, before.demand_faults + before.local_faults);
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(2)));
  ASSERT_EQ(story.resume({story.node_of(0), story.node_of(1)}), 2U);
  EXPECT_EQ(load_at(story, *story.ranks[0], {PageId{2}, 0}), 3U);
  EXPECT_EQ(load_at(story, *story.ranks[0], {PageId{3}, 0}), 40U);
}

TEST(Restart, MovedRankGetsItsPagesAfterAFewLoads) {
  JobStory story;
  lose_a_run(story, 5);
  for (const std::uint64_t page : {1, 0, 2})
    ASSERT_EQ(load_at(story, *story.ranks[1], {PageId{page}, 0}), page + 1);
  expect_at_hand(story, 4);
}

TEST(Restart, RankThatJoinsASurvivorGetsItsPagesAfterAFewLoads) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  for (std::uint64_t page = 0; page < 5; ++page)
    ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{page}, 0}, page + 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  story.destroy(story.node_of(1));
  ASSERT_EQ(story.resume({story.node_of(0), story.node_of(0)}), 1U);
  for (const std::uint64_t page : {1, 0, 2})
    ASSERT_EQ(load_at(story, *story.ranks[1], {PageId{page}, 0}), page + 1);
  expect_at_hand(story, 4);
}

TEST(Restart, ReloadGoesOnAfterAResetThatInterruptsIt) {
  JobStory story;
  lose_a_run(story, 5);
  const NodeId steward = story.view().steward.node;
  story.lose(
      [&](NodeId, NodeId to, const Batch& batch) { return to == steward && carries<msg::Adopt>(batch); });
  story.begin(story.ranks[1]->touch(PageId{0}, Access::write));
  story.wait(20ms);
  ASSERT_EQ(counters_of(story, story.node_of(1)).pages_adopted, 0U);
  story.destroy(steward);
  story.wait(5s);
  expect_at_hand(story, 4);
}

TEST(Restart, RestoreAlsoReplacesAKeeperThatIsGone) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  story.destroy(story.keepers().back());
  story.wait(2s);
  end_attempt(story);
  ASSERT_EQ(story.resume({story.node_of(0), story.node_of(1)}), 1U);
  ASSERT_TRUE(story.store(*story.ranks[0], 3));
  story.wait(20s);
  EXPECT_EQ(story.disks_with(3), 0U) << "a later reset has recalled the page";
  EXPECT_GE(story.disks_with(1), quorum);
}

TEST(Restart, MovedRankAdoptsNoPageOfWhichACopyWasReclaimed) {
  constexpr Address shared{PageId{2}, 0};
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  for (std::uint64_t page = 0; page < 3; ++page)
    ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{page}, 0}, 1));
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  ASSERT_TRUE(story.all_call(story.ranks, checkpoint(1)));
  ASSERT_EQ(load_at(story, *story.ranks[0], shared), 1U);
  ASSERT_EQ(restart_after_a_loss(story), 1U);
  ASSERT_EQ(story.load(*story.ranks[0]), 1U);
  story.wait(100ms);
  ASSERT_GE(counters_of(story, story.node_of(0)).copies_reclaimed, 1U);
  ASSERT_TRUE(story.store_at(*story.ranks[1], {PageId{0}, 0}, 2));
  story.wait(100ms);
  ASSERT_TRUE(story.store_at(*story.ranks[1], shared, 2));
  EXPECT_EQ(load_at(story, *story.ranks[0], shared), 2U);
}

TEST(Restart, ResetForALostWriterWritesOffTheEndedAttemptsStoresAndSaysSo) {
  JobStory story;
  story.steady();  // A keeper that recalls before it has given the writer up has the survivor save.
  ASSERT_EQ(story.resume(), 0U);
  const NodeId survivor = story.node_of(0), lost = story.node_of(1);
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  ASSERT_TRUE(story.store_at(*story.ranks[1], other_word, 2));
  end_attempt(story);
  story.destroy(lost);
  story.wait(5s);
  EXPECT_EQ(disks_with(story, Story::word, 2), 0U);
  const auto lost_through =
      story.finish(story.begin(story.map(survivor).call(call::Sync{.whole_node = true})));
  ASSERT_TRUE(lost_through);
  EXPECT_NE(lost_through->value, 0U);
}

TEST(Restart, StoresOfTheEndedAttemptAreSavedWhenTheJobFailsOrNothingFollows) {
  for (const bool fails : {true, false}) {
    JobStory story;
    ASSERT_EQ(story.resume(), 0U);
    ASSERT_TRUE(story.store(*story.ranks[0], 2));
    end_attempt(story);
    ASSERT_EQ(disks_with(story, Story::word, 2), 0U);
    if (fails) story.end_job(job::State::failed);
    story.wait(fails ? 1s : 60s);
    EXPECT_GE(disks_with(story, Story::word, 2), quorum);
  }
}

TEST(Restart, StoresOfARankThatExitsAreSavedUnlessARestoreFollowsSoon) {
  for (const bool restarts : {true, false}) {
    JobStory story;
    ASSERT_EQ(story.resume(), 0U);
    ASSERT_TRUE(story.store(*story.ranks[0], 2));
    story.ranks[0]->kill();
    story.wait(1s);
    if (restarts) {
      ASSERT_EQ(story.resume(), 0U);
    }
    story.wait(10s);
    EXPECT_EQ(disks_with(story, Story::word, 2) > 0, !restarts);
  }
}

TEST(Restart, StoreOfTheNextAttemptBeforeItsRestoreIsNotWrittenOff) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  story.ranks = story.start_job({story.node_of(0), story.node_of(1)});
  story.wait(10ms);
  ASSERT_TRUE(story.store(*story.ranks[0], 3));
  ASSERT_EQ(story.all_call(story.ranks, restore()), 0U);
  EXPECT_EQ(counters_of(story, story.node_of(0)).versions_written_off, 0U);
  EXPECT_EQ(story.load(*story.ranks[0]), 0U);
}

TEST(Restart, RankKeepsItsPagesThroughAResetThatEndsNothing) {
  JobStory story;
  ASSERT_EQ(story.resume(), 0U);
  ASSERT_TRUE(story.store(*story.ranks[0], 1));
  const Counters before = counters_of(story, story.node_of(0));
  story.rejoin_a_keeper();
  EXPECT_EQ(story.load(*story.ranks[0]), 1U);
  ASSERT_TRUE(story.store(*story.ranks[0], 2));
  EXPECT_EQ(counters_of(story, story.node_of(0)).pages_fetched, before.pages_fetched);
  EXPECT_EQ(story.load(*story.ranks[1]), 2U);
}

TEST(Restart, ReaderThatComesBackFirstLosesItsCopyToTheOwnersNextStore) {
  JobStory story;
  Process& writer = writer_of(story, 7);
  story.rejoin_a_keeper();
  Process& reader = story.map(story.bystanders()[1]);
  ASSERT_EQ(story.load(reader), 7U);
  ASSERT_EQ(counters_of(story, reader.machine().id()).copies_reclaimed, 1U);
  ASSERT_TRUE(story.store(writer, 8));
  EXPECT_EQ(story.load(reader), 8U);
}

TEST(Restart, OwnerThatComesBackToReadAndDiesTakesNoPageWithIt) {
  JobStory story;
  const NodeId owner = writer_of(story, 7).machine().id();
  story.rejoin_a_keeper();
  ASSERT_EQ(story.read(owner), 7U);
  story.destroy(owner);
  EXPECT_EQ(story.read(story.outside(), 10s), 7U);
}

}  // namespace
}  // namespace fdsm::sim
