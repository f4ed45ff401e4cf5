// A store that another process's restore has undone is never confirmed, and no other is refused.
#include "../support/known_issue.h"
#include "job_story.h"

namespace fdsm::sim {
namespace {

class Unconfirmed : public testing::Test {
 protected:
  void SetUp() override {
    by_another(checkpoint(1));
    storer = &story.map(story.bystanders()[2]);
    ASSERT_TRUE(story.store(*storer, 7));
  }
  void by_another(const Call& call) {
    ASSERT_EQ(story.outcome(story.attach(story.outside()).call(call), 20s), Outcome::ok);
  }
  bool confirms(const Call& call = call::Sync{}) {
    storer->deserves = [](Fence fence) { return fence == Fence::lock_restored; };
    return story.outcome(storer->call(call), 20s) == Outcome::ok;
  }

  /// On the node of `storer`. Handles of one name are of one process.
  Process& handle_named(std::uint64_t name) {
    Process& handle = story.attach(storer->machine().id());
    handle.machine().input().relate(handle.id(), name, {});
    return handle;
  }

  /// Of `storer`, which has synced before.
  Process& child_that_has_stored() {
    EXPECT_TRUE(confirms());
    Process& child = story.fork(*storer);
    EXPECT_TRUE(story.store(child, 8));
    return child;
  }

  JobStory story;
  Process* storer = nullptr;
};

TEST_F(Unconfirmed, NotByASync) {
  by_another(restore());
  EXPECT_FALSE(confirms());
  EXPECT_TRUE(storer->fenced());
}

TEST_F(Unconfirmed, NotByAWrite) {
  by_another(restore());
  EXPECT_FALSE(confirms(call::Modify{JobStory::other_word.page, {Operation::Kind::fetch_add, 0, 1}}));
}

TEST_F(Unconfirmed, NotByItsCheckpoint) {
  by_another(restore());
  EXPECT_FALSE(confirms(checkpoint(2)));
}

TEST(UnconfirmedInARace, ACheckpointIsNotCommittedWithoutItsCallersStores) {
  for (Duration delay{}; delay < 4ms; delay += 50us) {
    JobStory story;
    Process& restorer = story.attach(story.outside());
    ASSERT_EQ(story.outcome(restorer.call(checkpoint(1)), 20s), Outcome::ok);
    Process& storer = story.map(story.bystanders()[2]);
    storer.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
    ASSERT_TRUE(story.store(storer, 7));
    const Pending<Answer> restored = story.begin(restorer.call(restore()));
    story.wait(delay);
    const Pending<Answer> kept = story.begin(storer.call(checkpoint(2)));
    ASSERT_EQ(story.outcome(restored, 20s), Outcome::ok);
    // A caller that is fenced leaves the block open.
    story.wait(100ms);
    ASSERT_EQ(story.outcome(restorer.write(JobStory::other_word, 1), 500ms), Outcome::ok) << delay.count();
    ASSERT_TRUE(story.wait_until([&] { return kept->has_value() || storer.fenced(); }, 20s));
    const std::optional<Answer> last = story.finish(story.begin(restorer.call(restore())), 20s);
    ASSERT_TRUE(last);
    ASSERT_EQ(story.read(story.outside(), 20s), last->value == 2 ? 7U : 0U) << delay.count();
  }
}

TEST(UnconfirmedInARace, AProcessIsNotFencedForAWriteBesideItsOwnRestore) {
  for (Duration delay{}; delay < 4ms; delay += 50us) {
    JobStory story;
    Process& storer = story.map(story.outside());
    ASSERT_EQ(story.outcome(storer.call(checkpoint(1)), 20s), Outcome::ok);
    ASSERT_TRUE(story.store(storer, 7));
    const Pending<Answer> restored = story.begin(storer.call(restore()));
    story.wait(delay);
    ASSERT_EQ(story.outcome(storer.write(JobStory::other_word, 1), 20s), Outcome::ok) << delay.count();
    ASSERT_EQ(story.outcome(restored, 20s), Outcome::ok);
  }
}

TEST(UnconfirmedInARace, NorIfThatRestoreHasTimedOut) {
  for (Duration timeout = 50us; timeout < 4ms; timeout += 50us) {
    JobStory story;
    Process& storer = story.map(story.outside());
    ASSERT_EQ(story.outcome(storer.call(checkpoint(1)), 20s), Outcome::ok);
    ASSERT_TRUE(story.store(storer, 7));
    story.outcome(storer.call(restore(), timeout));
    const Pending<Answer> written = story.begin(storer.write(JobStory::other_word, 1));
    story.wait(1s);
    ASSERT_EQ(story.outcome(storer.call(restore()), 20s), Outcome::ok) << timeout.count();
    ASSERT_EQ(story.outcome(written, 20s), Outcome::ok);
  }
}

TEST_F(Unconfirmed, NotIfItStoredWhatTheWordHeldAlready) {
  ASSERT_TRUE(confirms());
  ASSERT_TRUE(story.write(story.outside(), 5));
  ASSERT_TRUE(story.finish(story.begin(storer->touch(Story::word.page, Access::write))));
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NorIfItsNodeHasGivenThatPageUpUnchanged) {
  ASSERT_TRUE(confirms());
  ASSERT_TRUE(story.write(story.outside(), 5));
  ASSERT_TRUE(story.finish(story.begin(storer->touch(Story::word.page, Access::write))));
  storer->deserves = [](Fence) { return true; };
  story.pause(storer->machine().id());
  ASSERT_EQ(story.read(story.outside(), 20s), 5U);
  storer->machine().resume();
  story.wait(2s);
  ASSERT_FALSE(storer->fenced());
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NorBecauseTheCallFindsAPageUnchanged) {
  ASSERT_EQ(story.read(story.outside()), 7U);
  ASSERT_TRUE(story.finish(story.begin(storer->touch(Story::word.page, Access::write))));
  const NodeId node = storer->machine().id();
  Process& handle = story.attach(node);
  for (const Process* one : {storer, &handle}) story.host(node).input().relate(one->id(), 1, {});
  handle.deserves = storer->deserves = [](Fence) { return true; };
  story.lose([node](NodeId from, NodeId to, const Batch&) { return from == node || to == node; });
  story.pause(node);
  by_another(restore());
  story.host(node).resume();
  const Pending<Answer> sync = story.begin(handle.call(call::Sync{}));
  story.wait(100ms);
  story.lose_nothing();
  EXPECT_NE(story.outcome(sync, 20s), Outcome::ok);
}

TEST_F(Unconfirmed, ButItGoesOnIfTheCheckpointHeldThatToo) {
  ASSERT_TRUE(confirms());
  ASSERT_TRUE(story.write(story.outside(), 5));
  by_another(checkpoint(2));
  ASSERT_TRUE(story.finish(story.begin(storer->touch(Story::word.page, Access::write))));
  by_another(restore());
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, NotAfterLaterStoresAndCheckpoints) {
  by_another(restore());
  ASSERT_TRUE(story.store(*storer, 8, 10s));
  by_another(checkpoint(2));
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NotIfAnothersWriteToThePageHasSavedIt) {
  by_another(call::Modify{Story::word.page, {Operation::Kind::fetch_add, 64, 1}});
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NotAfterAJobsRestore) {
  ASSERT_EQ(story.resume(), 1U);
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NotByANodeThatHasNotHeardOfTheRestore) {
  ASSERT_EQ(story.read(story.outside()), 7U);
  const NodeId node = storer->machine().id();
  story.lose([node](NodeId from, NodeId to, const Batch&) { return from == node || to == node; });
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, AnAtomicThatWasSeenBeforeTheRestoreIsNotAppliedAgain) {
  const NodeId node = story.bystanders()[1];
  ASSERT_TRUE(story.write(node, 10));
  Process& adder = story.attach(node);
  adder.checks_refusals = true;
  const Pending<Answer> add =
      story.begin(adder.call(call::Modify{Story::word.page, {Operation::Kind::fetch_add, 0, 1}}));
  story.lose([node](NodeId, NodeId to, const Batch&) { return to == node; });
  story.wait(100ms);
  story.pause(node);
  story.lose_nothing();
  ASSERT_EQ(story.read(story.outside(), 10s), 11U);
  by_another(restore());
  story.host(node).resume();
  EXPECT_EQ(story.outcome(add, 10s), Outcome::unknown);
  EXPECT_FALSE(adder.fenced());
  EXPECT_EQ(story.read(story.outside(), 10s), 0U);
}

TEST_F(Unconfirmed, NotByTheParentOfTheProcessThatStored) {
  child_that_has_stored();
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NotByTheParentOfOneThatHasGone) {
  child_that_has_stored().kill();
  story.wait(1s);
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NotByAParentThatHasAttachedLater) {
  Forebears forebears;
  forebears.add(1);
  storer->machine().input().relate(storer->id(), 2, forebears);
  storer = &handle_named(1);
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NorIfTheStoreWasSavedBeforeThat) {
  Forebears forebears;
  forebears.add(1);
  storer->machine().input().relate(storer->id(), 2, forebears);
  ASSERT_EQ(story.read(story.outside()), 7U);
  storer = &handle_named(1);
  by_another(restore());
  EXPECT_FALSE(confirms());
}

class LateParent : public Unconfirmed {
 protected:
  void SetUp() override {
    Unconfirmed::SetUp();
    Forebears forebears;
    forebears.add(1);
    node = storer->machine().id();
    storer->machine().input().relate(storer->id(), 2, forebears);
  }
  bool a_new_handle_confirms() {
    storer = &story.attach(node);
    storer->machine().input().relate(storer->id(), 1, {});
    const bool confirmed = confirms();
    end_storer();
    return confirmed;
  }
  void end_storer() {
    storer->kill();
    story.wait(1s);
  }

  NodeId node{};
};

TEST_F(LateParent, IsFencedOnceIfItsChildHadEnded) {
  end_storer();
  by_another(restore());
  EXPECT_FALSE(a_new_handle_confirms());
  EXPECT_TRUE(a_new_handle_confirms());
}

TEST_F(LateParent, GoesOnIfItsChildHadSynced) {
  ASSERT_TRUE(confirms());
  end_storer();
  by_another(restore());
  EXPECT_TRUE(a_new_handle_confirms());
}

TEST_F(LateParent, GoesOnIfItHadSyncedOnAnEarlierHandle) {
  end_storer();
  ASSERT_TRUE(a_new_handle_confirms());
  by_another(restore());
  EXPECT_TRUE(a_new_handle_confirms());
}

TEST_F(LateParent, GoesOnIfACheckpointHasKeptTheStore) {
  end_storer();
  by_another(checkpoint(2));
  for (int times = 0; times < 3; ++times) by_another(restore());
  EXPECT_TRUE(a_new_handle_confirms());
}

/// Process 1 has forked 2 and 3, and 2 has forked 4, which has stored.
class Grandparent : public Unconfirmed {
 protected:
  void SetUp() override {
    Unconfirmed::SetUp();
    node = storer->machine().id();
    worker = storer;
    relate(*worker, 4, {1, 2});
  }
  static void relate(Process& handle, std::uint64_t name, std::initializer_list<std::uint64_t> names) {
    Forebears forebears;
    for (const std::uint64_t forebear : names) forebears.add(forebear);
    handle.machine().input().relate(handle.id(), name, forebears);
  }
  bool confirms_as(std::uint64_t name, std::initializer_list<std::uint64_t> forebears = {}) {
    storer = &story.attach(node);
    relate(*storer, name, forebears);
    const bool confirmed = confirms();
    end(*storer);
    return confirmed;
  }
  void end(Process& process) {
    process.kill();
    story.wait(1s);
  }

  NodeId node{};
  Process* worker = nullptr;
};

TEST_F(Grandparent, GoesOnIfTheParentHasSynced) {
  end(*worker);
  ASSERT_TRUE(confirms_as(2, {1}));
  by_another(restore());
  EXPECT_TRUE(confirms_as(1));
}

TEST_F(Grandparent, AlsoWhileTheWorkerLives) {
  ASSERT_TRUE(confirms_as(2, {1}));
  by_another(restore());
  EXPECT_TRUE(confirms_as(1));
}

TEST_F(Grandparent, IsFencedForWhatTheParentsSyncDidNotCover) {
  end(*worker);
  Process& uncle = story.attach(node);
  relate(uncle, 3, {1});
  uncle.map();
  ASSERT_TRUE(story.store(uncle, 8));
  end(uncle);
  ASSERT_TRUE(confirms_as(2, {1}));
  by_another(restore());
  EXPECT_FALSE(confirms_as(1));
}

TEST_F(Grandparent, IsFencedIfTheParentHasSyncedOnlyAfterItsOwnFence) {
  end(*worker);
  by_another(restore());
  ASSERT_FALSE(confirms_as(2, {1}));
  ASSERT_TRUE(confirms_as(2, {1}));
  EXPECT_FALSE(confirms_as(1));
}

TEST_F(Unconfirmed, AParentsNewHandleIsNotFencedForWhatItHasSynced) {
  child_that_has_stored();
  ASSERT_TRUE(confirms());
  by_another(restore());
  storer = &handle_named(raw(storer->id()));
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, AProcessThatWasFencedGoesOnWithANewHandle) {
  Process& old = handle_named(1);
  ASSERT_TRUE(confirms());
  Forebears forebears;
  forebears.add(1);
  Process& child = story.attach(old.machine().id());
  old.machine().input().relate(child.id(), 2, forebears);
  child.map();
  ASSERT_TRUE(story.store(child, 8));
  by_another(restore());
  old.deserves = [](Fence) { return true; };
  EXPECT_EQ(story.outcome(old.call(call::Sync{}), 20s), Outcome::fenced);
  storer = &handle_named(1);
  EXPECT_TRUE(confirms());
  old.kill();
  story.wait(1s);
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, NotByAHandleThatOutlastsTheMappings) {
  Process& handle = story.attach(storer->machine().id());
  for (const Process* one : {storer, &handle}) handle.machine().input().relate(one->id(), 1, {});
  std::exchange(storer, &handle)->kill();
  story.wait(1s);
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NotAfterAnExec) {
  constexpr int pid = 77;
  Machine& machine = storer->machine();
  machine.input().relate(storer->id(), 1, {}, pid);
  storer->kill();
  story.wait(1s);
  storer = &story.attach(machine.id());
  machine.input().relate(storer->id(), 2, {}, pid);
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NorThroughAnotherNodeOfItsMachine) {
  constexpr int pid = 77;
  storer->machine().input().relate(storer->id(), 1, {}, pid);
  storer->kill();
  story.wait(1s);
  storer = &story.attach(story.bystanders()[1]);
  storer->machine().input().relate(storer->id(), 2, {}, pid);
  by_another(restore());
  KNOWN_ISSUE("exec-then-another-node", !confirms());
}

TEST_F(Unconfirmed, AStrangerThatGetsThePidGoesOn) {
  constexpr int pid = 77;
  Machine& machine = storer->machine();
  machine.input().relate(storer->id(), 1, {}, pid);
  storer->kill();
  machine.input().forget_pid(pid, true);
  storer = &story.attach(machine.id());
  machine.input().relate(storer->id(), 2, {}, pid);
  by_another(restore());
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, AParentGoesOnIfItsChildHadSynced) {
  ASSERT_EQ(story.outcome(child_that_has_stored().call(call::Sync{})), Outcome::ok);
  by_another(restore());
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, AParentGoesOnIfItHadSyncedForItsChild) {
  child_that_has_stored();
  ASSERT_TRUE(confirms());
  ASSERT_TRUE(story.store(story.map(storer->machine().id()), 9));
  by_another(restore());
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, AChildGoesOnIfItsParentHadSyncedForIt) {
  Process& child = child_that_has_stored();
  ASSERT_TRUE(confirms());
  by_another(restore());
  ASSERT_TRUE(confirms());
  storer = &child;
  const bool confirmed = confirms();
  EXPECT_NE(confirmed, child.fenced());
  KNOWN_ISSUE("fenced-for-what-parent-synced", confirmed);
}

TEST_F(Unconfirmed, AParentGoesOnIfACheckpointHasKeptItsChildsStores) {
  child_that_has_stored().kill();
  story.wait(1s);
  by_another(checkpoint(2));
  by_another(restore());
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, AProcessThatHasLostNothingIsNotFencedForANeighboursStore) {
  Process& neighbour = story.map(storer->machine().id());
  by_another(checkpoint(2));
  ASSERT_TRUE(story.finish(story.begin(storer->touch(Story::word.page, Access::write))));
  ASSERT_TRUE(story.store_at(neighbour, JobStory::other_word, 9));
  ASSERT_TRUE(story.finish(story.begin(storer->touch(JobStory::other_word.page, Access::read))));
  by_another(restore());
  KNOWN_ISSUE("fenced-for-neighbours-store", confirms());
}

TEST_F(Unconfirmed, OneThatACheckpointHasKeptIs) {
  by_another(checkpoint(2));
  for (int times = 0; times < 3; ++times) by_another(restore());
  EXPECT_TRUE(confirms());
  EXPECT_EQ(story.read(story.outside()), 7U);
}

TEST_F(Unconfirmed, AProcessThatHadSyncedGoesOn) {
  ASSERT_TRUE(confirms());
  Process& neighbour = story.map(storer->machine().id());
  ASSERT_TRUE(story.store(neighbour, 8));
  by_another(restore());
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, SoDoesOneThatHasOnlyLoadedSinceACheckpoint) {
  Process& neighbour = story.map(storer->machine().id());
  story.wait(100ms);
  ASSERT_TRUE(story.store(*storer, 8));
  by_another(checkpoint(2));
  ASSERT_TRUE(story.store_at(neighbour, JobStory::other_word, 9));
  ASSERT_TRUE(story.finish(story.begin(storer->touch(JobStory::other_word.page, Access::read))));
  by_another(restore());
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, SoDoesOneThatHasRestoredByItself) {
  ASSERT_TRUE(confirms(restore()));
  EXPECT_TRUE(confirms());
}

}  // namespace
}  // namespace fdsm::sim
