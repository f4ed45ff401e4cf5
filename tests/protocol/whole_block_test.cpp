// A checkpoint or a restore happens to the whole block or not at all, whoever else writes meanwhile.
#include "job_story.h"

namespace fdsm::sim {
namespace {

using job::JobRecord;

std::optional<Outcome> ask(Story& story, NodeId node, const Call& call, Duration limit = 20s) {
  return story.outcome(story.attach(node).call(call), limit);
}

std::optional<Outcome> try_write(Story& story, NodeId node, std::uint64_t value) {
  return story.outcome(story.attach(node).write(Story::word, value), 20s);
}

JobRecord record_of(JobStory& story) {
  JobRecord seen;
  story.change_record([&seen](const JobRecord& record) { seen = record; });
  return seen;
}

/// A process on the `outside` host that has read the job record, and stored the value.
Process& outsider_with_store(JobStory& story, std::uint64_t value) {
  record_of(story);
  Process& outsider = story.map(story.outside());
  EXPECT_TRUE(story.store(outsider, value));
  return outsider;
}

TEST(WholeBlock, ACheckpointHasTheStoresOfANodeThatTakesNoPart) {
  JobStory story;
  outsider_with_store(story, 7);
  const NodeId other = story.bystanders()[0];
  ASSERT_EQ(ask(story, other, checkpoint(1)), Outcome::ok);
  ASSERT_EQ(ask(story, other, restore()), Outcome::ok);
  EXPECT_EQ(story.read(other), 7U);
}

TEST(WholeBlock, AJobsFirstRestoreKeepsThoseStoresAsStepZero) {
  JobStory story;
  outsider_with_store(story, 7);
  ASSERT_EQ(story.resume(), 0U);
  EXPECT_EQ(story.load(*story.ranks[0]), 7U);
}

TEST(WholeBlock, ACheckpointWaitsForAWriterThatItCannotReach) {
  JobStory story;
  const NodeId other = story.bystanders()[0];
  const NodeId writer = story.bystanders()[1];
  ASSERT_EQ(ask(story, other, checkpoint(0)), Outcome::ok);
  ASSERT_TRUE(story.store(story.map(writer), 7));
  story.lose([=](NodeId from, NodeId to, const Batch&) { return from == other && to == writer; });
  const Pending<Answer> taken = story.begin(story.attach(other).call(checkpoint(1)));
  story.wait(4 * Story::lease);
  story.lose_nothing();
  ASSERT_EQ(story.outcome(taken, 20s), Outcome::ok);
  ASSERT_EQ(ask(story, other, restore()), Outcome::ok);
  EXPECT_EQ(story.read(other), 7U);
}

TEST(WholeBlock, ACheckpointHasTheStoresOfAHostThatOnlyTheOthersHaveBeenToldOf) {
  JobStory story{7};
  const NodeId unaware = story.bystanders()[0];
  const std::vector<Host> shorter = story.cluster().hosts();
  const NodeId added = story.cluster().add_host().id();
  story.host(unaware).crash();
  story.host(unaware).hosts_at_start = shorter;
  story.host(unaware).start();
  ASSERT_EQ(ask(story, unaware, checkpoint(0)), Outcome::ok);
  story.wait(Story::lease);
  ASSERT_TRUE(story.store(story.map(added), 7, 10s));
  ASSERT_EQ(ask(story, unaware, checkpoint(1)), Outcome::ok);
  ASSERT_EQ(ask(story, story.keepers()[0], restore()), Outcome::ok);
  EXPECT_EQ(story.read(added), 7U);
}

TEST(WholeBlock, ACheckpointDoesNotWaitForAWriterThatHasDied) {
  JobStory story;
  story.destroy(outsider_with_store(story, 7).machine().id());
  EXPECT_EQ(ask(story, story.bystanders()[0], checkpoint(1)), Outcome::ok);
}

constexpr Address later_word{PageId{12}, 0};

// Each value goes to one page and then to another, and only that one is saved at once, for its reader.
Task count_on_two_pages(Process& writer, Process& reader, const bool& stop) {
  for (std::uint64_t value = 1; !stop; ++value) {
    for (const Address address : {Story::word, later_word}) {
      co_await writer.touch(address.page, Access::write);
      writer.store(address, value);
    }
    co_await reader.read(later_word.page);
  }
  const Call sync = call::Sync{};
  co_await writer.call(sync);
}

void expect_one_moment(bool in_job) {
  JobStory story;
  record_of(story);
  const std::vector<NodeId> nodes = story.bystanders();
  const auto takers = in_job ? story.start_job({nodes[0]}, true) : std::vector{&story.attach(nodes[0])};
  for (std::uint64_t step = 1; step <= (in_job ? 1 : 5); ++step) {
    bool stop = false;
    Process& writer = story.map(nodes[1]);
    writer.start_thread(count_on_two_pages(writer, story.attach(nodes[2]), stop));
    story.wait(50ms + step * 300us);
    ASSERT_TRUE(story.all_call(takers, checkpoint(step), 10s));
    stop = true;
    ASSERT_TRUE(story.wait_until([&writer] { return writer.exited(); }, 10s));
    ASSERT_EQ(story.all_call(takers, restore(), 10s), step);
    const std::uint64_t first = story.read(nodes[2]).value();
    const auto later = story.finish(story.begin(story.attach(nodes[2]).read(later_word.page)));
    EXPECT_GT(first, 0U);
    EXPECT_LE(first - word_of(later.value().bytes, 0), 1U) << "step " << step;
  }
}

TEST(WholeBlock, ALoneCheckpointIsOneMomentOfAnotherNodesStores) { expect_one_moment(false); }
TEST(WholeBlock, SoIsThatOfAJobThatHasNotRestored) { expect_one_moment(true); }

TEST(WholeBlock, AWriteWaitsWithinTheBoundForACheckpointWhoseNodeHasDied) {
  JobStory story;
  record_of(story);
  const NodeId taker = story.bystanders()[0];
  const NodeId writer = story.bystanders()[1];
  ASSERT_EQ(try_write(story, writer, 1), Outcome::ok);
  story.lose([=](NodeId from, NodeId to, const Batch&) { return from == writer && to == taker; });
  story.begin(story.attach(taker).call(checkpoint(1)));
  story.wait(20ms);
  story.destroy(taker);
  ASSERT_EQ(record_of(story).block.now, Block::keeping);
  EXPECT_EQ(story.outcome(story.attach(writer).write(Story::word, 2), Story::bound), Outcome::ok);
}

// The writer's node is slow to say that it has saved, and would call each try off after a lease.
TEST(WholeBlock, ACheckpointThatTakesManyLeasesEndsAlthoughWritesWaitForIt) {
  JobStory story;
  record_of(story);
  const NodeId taker = story.bystanders()[0];
  const NodeId writer = story.bystanders()[1];
  bool stop = false;
  Process& process = story.map(writer);
  process.start_thread(count_on_two_pages(process, story.attach(story.bystanders()[2]), stop));
  std::optional<Time> since;
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    if (from != writer || !carries<msg::Flushed>(batch)) return false;
    since = since.value_or(story.now());
    if (story.now() > *since + 3 * Story::lease) since.reset();
    return since.has_value();
  });
  EXPECT_EQ(ask(story, taker, checkpoint(1), 60s), Outcome::ok);
  stop = true;
  EXPECT_TRUE(story.wait_until([&process] { return process.exited(); }, 10s));
}

TEST(WholeBlock, ACheckpointWhoseCallerHasGoneHoldsUpNobody) {
  JobStory story;
  record_of(story);
  const NodeId taker = story.bystanders()[0];
  const NodeId writer = story.bystanders()[1];
  ASSERT_EQ(try_write(story, writer, 1), Outcome::ok);
  story.lose([=](NodeId from, NodeId, const Batch& batch) {
    return from == writer && carries<msg::Flushed>(batch);
  });
  Process& caller = story.attach(taker);
  ASSERT_EQ(story.outcome(caller.call(checkpoint(1)), 100ms), std::nullopt);
  caller.kill();
  EXPECT_TRUE(story.write(taker, 2));
  story.lose_nothing();
  story.wait(2 * Story::lease);
  EXPECT_FALSE(record_of(story).has_checkpoint);
}

TEST(WholeBlock, NorDoCheckpointsThatWereInEachOthersWay) {
  JobStory story;
  record_of(story);
  const NodeId slow = story.bystanders()[0];
  const NodeId quick = story.bystanders()[1];
  ASSERT_EQ(try_write(story, story.outside(), 1), Outcome::ok);
  const auto withhold = [&] {
    story.lose(
        [=](NodeId, NodeId to, const Batch& batch) { return to == slow && carries<msg::Flushed>(batch); });
  };
  withhold();
  Process& caller = story.attach(slow);
  story.begin(caller.call(checkpoint(1)));
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(
        story.wait_until([&] { return story.host(quick).engine().era().block.now == Block::keeping; }, 10s));
    ASSERT_EQ(ask(story, quick, checkpoint(2)), Outcome::ok);
    story.lose_nothing();
    ASSERT_TRUE(
        story.wait_until([&] { return story.host(slow).engine().era().block.now == Block::settled; }, 10s));
    ASSERT_TRUE(
        story.wait_until([&] { return story.host(slow).engine().era().block.now == Block::keeping; }, 10s));
    withhold();
  }
  story.wait(10ms);
  caller.kill();
  EXPECT_TRUE(story.write(story.outside(), 2));
}

TEST(WholeBlock, AWriteLongAfterACheckpointWasLeftDoesNotWait) {
  JobStory story;
  record_of(story);
  const NodeId taker = story.bystanders()[0];
  ASSERT_EQ(try_write(story, story.outside(), 1), Outcome::ok);
  story.lose(
      [=](NodeId, NodeId to, const Batch& batch) { return to == taker && carries<msg::Flushed>(batch); });
  Process& caller = story.attach(taker);
  ASSERT_EQ(story.outcome(caller.call(checkpoint(1)), 100ms), std::nullopt);
  caller.kill();
  story.wait(2 * Story::lease);
  EXPECT_TRUE(story.write(story.outside(), 2, 100ms));
}

TEST(WholeBlock, AFirstRestoreFreesLocksInAJobThatDoesNotLend) {
  JobStory story;
  record_of(story);
  const Call lock = call::Lock{{LockSpace::program, 7}};
  Process& holder = story.attach(story.outside());
  holder.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  const auto ranks = story.start_job({story.bystanders()[0]}, true);
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 0U);
  EXPECT_EQ(story.outcome(ranks[0]->call(lock), 10s), Outcome::holder_died);
}

TEST(WholeBlock, AWriteOnItsWayAtAFirstRestoreIsInStepZeroIfItIsAcknowledged) {
  JobStory story;
  record_of(story);
  const NodeId owner = story.bystanders()[1];
  const NodeId writer = story.bystanders()[2];
  story.wait(Story::lease);
  ASSERT_TRUE(story.write(writer, 1));
  Process& earlier = story.map(owner);
  ASSERT_TRUE(story.store(earlier, 2));
  ASSERT_EQ(story.outcome(earlier.call(call::Sync{})), Outcome::ok);
  const auto ranks = story.start_job({story.bystanders()[0]}, true);
  story.lose([=](NodeId from, NodeId, const Batch& batch) {
    return from == writer && carries<msg::Request>(batch);
  });
  const Pending<Answer> written = story.begin(story.attach(writer).write(Story::word, 42));
  story.wait(10ms);
  const Pending<Answer> restored = story.begin(ranks[0]->call(restore()));
  story.wait(100ms);
  story.lose_nothing();
  ASSERT_EQ(story.outcome(restored, 20s), Outcome::ok);
  const bool acknowledged = story.outcome(written, 20s) == Outcome::ok;
  const auto at_start = story.load(*ranks[0]);
  ASSERT_EQ(story.all_call(ranks, restore(), 10s), 0U);
  EXPECT_EQ(story.load(*ranks[0]), at_start);
  EXPECT_TRUE(!acknowledged || at_start == 42U);
}

/// Has the node's `sent`th batch, and all that follow, get lost. False if the call is answered first.
bool cut_off_in(Story& story, NodeId node, const Call& call, std::size_t sent) {
  const auto count = std::make_shared<std::size_t>(0);
  story.lose([=](NodeId from, NodeId, const Batch& batch) {
    if (from == node && !(batch.numbered.empty() && batch.casual.empty())) ++*count;
    return from == node && *count >= sent;
  });
  const Pending<Answer> made = story.begin(story.attach(node).call(call));
  story.wait_until([&] { return *count >= sent || made->has_value(); }, 20s);
  story.wait(50ms);
  return *count >= sent;
}

/// Cuts the call off at every one of its batches. Others then write and checkpoint, and its node comes back.
void survive_each_cut(const Call& call, bool node_dies) {
  constexpr std::uint64_t shards = 3;
  const auto place = [](std::uint64_t shard) { return Address{PageId{16 * shard + 3}, 0}; };
  for (std::size_t sent = 1;; ++sent) {
    SCOPED_TRACE(sent);
    JobStory story{9, Settings{}.resident_limit, shards};
    record_of(story);
    const NodeId victim = story.bystanders()[0];
    const NodeId other = story.outside();
    const auto fill = [&](std::uint64_t value) {
      for (std::uint64_t shard = 0; shard < shards; ++shard)
        EXPECT_EQ(story.outcome(story.attach(other).write(place(shard), value), 30s), Outcome::ok);
    };
    const auto contents = [&] {
      std::set<std::uint64_t> values;
      for (std::uint64_t shard = 0; shard < shards; ++shard) {
        const auto answer = story.call_from_outside(call::Read{place(shard).page});
        values.insert(answer ? word_of(answer->bytes, 0) : UINT64_MAX);
      }
      return values;
    };
    fill(1);
    ASSERT_EQ(ask(story, other, checkpoint(1)), Outcome::ok);
    fill(2);
    if (!cut_off_in(story, victim, call, sent)) {
      EXPECT_GT(sent, 10U);
      return;
    }
    if (node_dies) story.host(victim).crash();
    if (!node_dies) story.pause(victim);
    story.lose_nothing();

    ASSERT_EQ(ask(story, other, checkpoint(3), 30s), Outcome::ok);
    const std::set<std::uint64_t> kept = contents();
    EXPECT_TRUE(kept == std::set<std::uint64_t>{1} || kept == std::set<std::uint64_t>{2});
    fill(4);
    ASSERT_EQ(ask(story, other, checkpoint(4), 30s), Outcome::ok);
    node_dies ? story.host(victim).start() : story.host(victim).resume();
    story.wait(5 * Story::lease);
    EXPECT_EQ(contents(), std::set<std::uint64_t>{4});
    ASSERT_EQ(ask(story, other, restore()), Outcome::ok);
    EXPECT_EQ(contents(), std::set<std::uint64_t>{4});
  }
}

TEST(WholeBlock, ARestoreWhoseNodeDiesAtAnyStepIsWholeOrNothing) { survive_each_cut(restore(), true); }
TEST(WholeBlock, ARestoreWhoseNodeIsPausedAtAnyStepUndoesNoLaterCheckpoint) {
  survive_each_cut(restore(), false);
}
TEST(WholeBlock, ARestoreWhoseCallerIsKilledAtAnyMomentIsWholeOrNothing) {
  std::set<std::uint64_t> found;
  for (Duration delay{}; delay < 10ms; delay += 100us) {
    JobStory story;
    record_of(story);
    ASSERT_TRUE(story.write(story.outside(), 1));
    ASSERT_EQ(ask(story, story.outside(), checkpoint(1)), Outcome::ok);
    ASSERT_TRUE(story.write(story.outside(), 2));
    Process& caller = story.attach(story.bystanders()[0]);
    story.begin(caller.call(restore()));
    story.wait(delay);
    caller.kill();
    story.wait(Story::lease);
    found.insert(story.read(story.outside(), 10s).value());
  }
  EXPECT_EQ(found, (std::set<std::uint64_t>{1, 2}));
}
TEST(WholeBlock, ACheckpointWhoseNodeDiesAtAnyStepHarmsNothing) { survive_each_cut(checkpoint(2), true); }

constexpr std::uint64_t three_shards = 3;

Address word_in(std::uint64_t shard) { return {PageId{16 * shard + 3}, 0}; }

void fill(Story& story, NodeId node, std::uint64_t value) {
  for (std::uint64_t shard = 0; shard < three_shards; ++shard)
    EXPECT_EQ(story.outcome(story.attach(node).write(word_in(shard), value), 30s), Outcome::ok);
}

// Only the first shard hears of the restore before its node dies.
void cut_restore_short(JobStory& story) {
  const NodeId victim = story.bystanders()[0];
  record_of(story);
  fill(story, story.outside(), 1);
  ASSERT_EQ(ask(story, story.outside(), checkpoint(1)), Outcome::ok);
  fill(story, story.outside(), 2);
  story.lose([=](NodeId from, NodeId, const Batch& batch) {
    return from == victim && carries<msg::Inquire>(batch);
  });
  story.begin(story.attach(victim).call(restore()));
  story.wait(50ms);
  const JobRecord record = record_of(story);
  ASSERT_TRUE(record.rewinding);
  story.destroy(victim);
  story.lose_nothing();
  ASSERT_EQ(ask(story, story.outside(), call::Restore{record.rewind_due(), 0, three_shards}), Outcome::ok);
}

TEST(WholeBlock, AReadAfterARestoreThatWasCutShortFinishesIt) {
  JobStory story{9, Settings{}.resident_limit, three_shards};
  cut_restore_short(story);
  for (std::uint64_t shard = 0; shard < three_shards; ++shard)
    EXPECT_EQ(word_of(story.call_from_outside(call::Read{word_in(shard).page}).value().bytes, 0), 1U);
}

TEST(WholeBlock, ReadsThatWaitForARestoreWhoseNodeIsGoneCallItOff) {
  JobStory story;
  record_of(story);
  ASSERT_EQ(ask(story, story.outside(), checkpoint(1)), Outcome::ok);
  story.submit(job::CloseBlock{.state = Block::restoring});
  // One reader's node does, and the others find that done.
  const Era era = record_of(story).era();
  std::vector<Pending<Answer>> reads;
  for (const NodeId node : story.bystanders()) story.host(node).input().raise_era(era);
  story.wait(4 * Story::lease);
  for (const NodeId node : story.bystanders())
    reads.push_back(story.begin(story.attach(node).call(call::Read{Story::word.page})));
  for (const Pending<Answer>& read : reads) ASSERT_EQ(story.outcome(read, 20s), Outcome::ok);
  story.wait(Story::lease);
  EXPECT_EQ(record_of(story).block, era.block.followed_by(Block::settled));
  EXPECT_EQ(try_write(story, story.outside(), 5), Outcome::ok);
}

TEST(WholeBlock, NoSectionBeginsOnAHalfRestoredBlock) {
  JobStory story{9, Settings{}.resident_limit, three_shards};
  cut_restore_short(story);
  EXPECT_EQ(ask(story, story.outside(), call::Lock{{LockSpace::program, 7}}), Outcome::ok);
  EXPECT_FALSE(record_of(story).rewinding);
}

TEST(WholeBlock, AHolderThatHasNotHeardOfItsLocksEndWritesNothingToTheRestoredBlock) {
  JobStory story{9, Settings{}.resident_limit, three_shards};
  record_of(story);
  const NodeId restorer = story.bystanders()[0];
  const NodeId node = story.outside();
  ASSERT_EQ(ask(story, restorer, checkpoint(1)), Outcome::ok);
  Process& holder = story.attach(node);
  holder.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  ASSERT_EQ(story.outcome(holder.call(call::Lock{{LockSpace::program, 7}})), Outcome::ok);
  story.lose([=](NodeId from, NodeId, const Batch& batch) {
    return from == node && carries<msg::LockRequest>(batch);
  });
  ASSERT_EQ(ask(story, restorer, restore()), Outcome::ok);
  EXPECT_NE(story.outcome(holder.write(Story::word, 5)), Outcome::ok);
  EXPECT_TRUE(holder.fenced());
}

TEST(WholeBlock, ACheckpointWhoseNodeDiesAtAnyStepTakesInNoLaterWrite) {
  for (std::size_t sent = 1;; ++sent) {
    SCOPED_TRACE(sent);
    JobStory story;
    record_of(story);
    const NodeId victim = story.bystanders()[0];
    const NodeId other = story.bystanders()[1];
    ASSERT_EQ(ask(story, other, checkpoint(1)), Outcome::ok);
    ASSERT_EQ(try_write(story, story.outside(), 1), Outcome::ok);
    if (!cut_off_in(story, victim, checkpoint(2), sent)) {
      EXPECT_GT(sent, 10U);
      return;
    }
    story.destroy(victim);
    story.lose_nothing();
    story.wait(4 * Story::lease);
    ASSERT_EQ(try_write(story, other, 5), Outcome::ok);
    ASSERT_EQ(ask(story, other, restore()), Outcome::ok);
    EXPECT_NE(story.read(other), 5U);
  }
}

TEST(WholeBlock, AWriteAfterARestoreThatWasCutOffAtAnyStepLasts) {
  for (std::size_t sent = 1;; ++sent) {
    SCOPED_TRACE(sent);
    JobStory story;
    record_of(story);
    const NodeId victim = story.bystanders()[0];
    const NodeId other = story.outside();
    ASSERT_EQ(ask(story, other, checkpoint(1)), Outcome::ok);
    if (!cut_off_in(story, victim, restore(), sent)) {
      EXPECT_GT(sent, 10U);
      return;
    }
    story.destroy(victim);
    story.lose_nothing();
    ASSERT_EQ(try_write(story, other, 5), Outcome::ok);
    ASSERT_EQ(ask(story, other, checkpoint(2), 30s), Outcome::ok);
    EXPECT_EQ(story.read(other), 5U);
  }
}

TEST(WholeBlock, NobodyWritesWhatAnUnfinishedJobsRestoreWouldUndo) {
  for (const job::State end : {job::State::failed, job::State::abandoned}) {
    JobStory story;
    const auto ranks = story.start_job({story.bystanders()[0]}, true);
    ASSERT_EQ(story.all_call(ranks, restore(), 10s), 0U);
    ranks[0]->kill();
    story.end_job(end);
    EXPECT_EQ(try_write(story, story.outside(), 5), Outcome::invalid);
    EXPECT_EQ(ask(story, story.outside(), checkpoint(1)), Outcome::invalid);
    story.cut_power();
    record_of(story);
    EXPECT_EQ(try_write(story, story.outside(), 5), Outcome::invalid);

    ASSERT_EQ(ask(story, story.outside(), restore()), Outcome::ok);
    EXPECT_EQ(try_write(story, story.outside(), 5), Outcome::ok);
    EXPECT_EQ(record_of(story).state, job::State::failed) << "a launcher that wakes must not go on";
  }
}

TEST(WholeBlock, OnlyTheHolderOfTheLoadLockChangesABlockThatIsBeingLoaded) {
  JobStory story;
  Process& loader = story.attach(story.outside());
  story.change_record([](JobRecord& record) { record.block = record.block.followed_by(Block::loading); });
  ASSERT_EQ(story.outcome(loader.call(call::Lock{load_lock})), Outcome::ok);
  ASSERT_EQ(story.outcome(loader.call(call::Flush{})), Outcome::ok);
  const NodeId other = story.bystanders()[0];
  EXPECT_EQ(try_write(story, other, 5), Outcome::invalid);
  EXPECT_EQ(ask(story, other, checkpoint(1)), Outcome::invalid);
  EXPECT_EQ(ask(story, other, restore()), Outcome::invalid);
  EXPECT_EQ(story.outcome(loader.write(Story::word, 6)), Outcome::ok);
  ASSERT_EQ(story.outcome(loader.call(checkpoint(2)), 20s), Outcome::ok);
  EXPECT_EQ(try_write(story, other, 7), Outcome::ok);
}

}  // namespace
}  // namespace fdsm::sim
