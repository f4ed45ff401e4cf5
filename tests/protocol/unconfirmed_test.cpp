// A store that another process's restore has undone is never confirmed, and no other is refused.
#include "job_story.h"

namespace fdsm::sim {
namespace {

class Unconfirmed : public testing::Test {
 protected:
  void SetUp() override {
    by_another(checkpoint(1));
    storer = &story.map(story.bystanders()[2]);
    family = Kin::alone(storer->id()).family;
    ASSERT_TRUE(story.store(*storer, 7));
  }
  void by_another(const Call& call) {
    ASSERT_EQ(story.outcome(story.attach(story.outside()).call(call), 20s), Outcome::ok);
  }
  bool confirms(const Call& call = call::Sync{}) {
    storer->deserves = [](Fence fence) { return fence == Fence::lock_restored; };
    return story.outcome(storer->call(call), 20s) == Outcome::ok;
  }

  /// A new handle in the family of the first `storer`, with what the family's ledger would say.
  Process& relative(bool has_stored, std::optional<NodeId> node = {}) {
    Process& handle = story.attach(node.value_or(story.bystanders()[2]));
    handle.machine().input().relate(handle.id(), {raw(handle.id()), family, has_stored});
    handle.deserves = [](Fence fence) { return fence == Fence::lock_restored; };
    return handle;
  }
  void end(Process& process) {
    process.kill();
    story.wait(1s);
  }
  bool a_new_handle_confirms(bool has_stored = true) {
    storer = &relative(has_stored);
    const bool confirmed = confirms();
    end(*storer);
    return confirmed;
  }

  /// Of `storer`, which has synced before.
  Process& child_that_has_stored() {
    EXPECT_TRUE(confirms());
    Process& child = story.fork(*storer);
    child.deserves = storer->deserves;
    EXPECT_TRUE(story.store(child, 8));
    return child;
  }

  JobStory story;
  Process* storer = nullptr;
  std::uint64_t family = 0;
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
  Process& handle = relative(true);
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

TEST_F(Unconfirmed, SuchAStoreCountsEvenIfTheCheckpointHeldThatValue) {
  ASSERT_TRUE(confirms());
  ASSERT_TRUE(story.write(story.outside(), 5));
  by_another(checkpoint(2));
  ASSERT_TRUE(story.finish(story.begin(storer->touch(Story::word.page, Access::write))));
  by_another(restore());
  EXPECT_FALSE(confirms());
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

TEST_F(Unconfirmed, NotByAMemberThatHasAttachedLater) {
  storer->deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  Process& first = *std::exchange(storer, &relative(true));
  by_another(restore());
  EXPECT_FALSE(confirms());
  EXPECT_TRUE(first.fenced());
}

TEST_F(Unconfirmed, NorIfTheStoreWasSavedBeforeThat) {
  ASSERT_EQ(story.read(story.outside()), 7U);
  storer->deserves = [](Fence fence) { return fence == Fence::lock_restored; };
  storer = &relative(true);
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, NotByAHandleThatOutlastsTheMapping) {
  end(*std::exchange(storer, &relative(true)));
  by_another(restore());
  EXPECT_FALSE(confirms());
}

/// As between two programs of one process, or after a detach that has failed.
class FamilyWithNoHandle : public Unconfirmed {};

TEST_F(FamilyWithNoHandle, IsFencedOnce) {
  end(*storer);
  by_another(restore());
  EXPECT_FALSE(a_new_handle_confirms());
  EXPECT_TRUE(a_new_handle_confirms(false));
}

TEST_F(FamilyWithNoHandle, GoesOnIfItHadSynced) {
  ASSERT_TRUE(confirms());
  end(*storer);
  by_another(restore());
  EXPECT_TRUE(a_new_handle_confirms(false));
}

TEST_F(FamilyWithNoHandle, GoesOnIfItHadSyncedOnAnEarlierHandle) {
  end(*storer);
  ASSERT_TRUE(a_new_handle_confirms());
  by_another(restore());
  EXPECT_TRUE(a_new_handle_confirms(false));
}

TEST_F(FamilyWithNoHandle, GoesOnIfACheckpointHasKeptTheStore) {
  end(*storer);
  by_another(checkpoint(2));
  for (int times = 0; times < 3; ++times) by_another(restore());
  EXPECT_TRUE(a_new_handle_confirms());
}

TEST_F(FamilyWithNoHandle, IsFencedIfItsNodeHasLostTheStoreMeanwhile) {
  const NodeId node = storer->machine().id();
  story.lose([node](NodeId from, NodeId to, const Batch&) { return from == node || to == node; });
  end(*storer);
  ASSERT_TRUE(story.write(story.outside(), 3, 10s));
  story.lose_nothing();
  story.wait(2s);
  EXPECT_FALSE(a_new_handle_confirms());
  EXPECT_TRUE(a_new_handle_confirms(false));
}

TEST_F(FamilyWithNoHandle, IsFencedByANodeThatHasNoAccountOfItsStores) {
  story.destroy(storer->machine().id());
  storer = &relative(true, story.bystanders()[1]);
  EXPECT_FALSE(confirms());
  storer = &relative(false, story.bystanders()[1]);
  EXPECT_TRUE(confirms());
}

TEST_F(FamilyWithNoHandle, LeavesNoDebtToAStranger) {
  end(*storer);
  storer = &story.attach(story.bystanders()[2]);
  by_another(restore());
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, OnesSyncDoesNotCoverAnothersLaterStore) {
  Process& first = child_that_has_stored();
  Process& second = story.fork(*storer);
  second.deserves = first.deserves;
  const Pending<Answer> sync = story.begin(first.call(call::Sync{}));
  story.wait(10us);
  ASSERT_FALSE(sync->has_value());
  const auto stored = story.begin(second.touch(JobStory::other_word.page, Access::write));
  ASSERT_EQ(story.outcome(sync), Outcome::ok);
  ASSERT_TRUE(story.finish(stored));
  by_another(restore());
  EXPECT_FALSE(confirms());
}

TEST_F(Unconfirmed, AFamilyThatWasFencedGoesOnWithANewHandle) {
  Process& child = child_that_has_stored();
  Process& survivor = relative(true);
  by_another(restore());
  ASSERT_FALSE(confirms());
  EXPECT_TRUE(child.fenced() && survivor.fenced());
  ASSERT_EQ(story.outcome(survivor.call(call::Sync{})), Outcome::fenced);
  Process& old = *std::exchange(storer, &relative(false));
  EXPECT_TRUE(confirms());
  end(old);
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, ButNotIfAllThatWereToldHaveBeenEndedForIt) {
  by_another(restore());
  ASSERT_FALSE(confirms());
  end(*storer);
  EXPECT_FALSE(a_new_handle_confirms(false));
  EXPECT_TRUE(a_new_handle_confirms(false));
}

TEST_F(Unconfirmed, NorIfThoseThatLiveOnHaveMadeNoCallSince) {
  Process& survivor = relative(true);
  by_another(restore());
  ASSERT_FALSE(confirms());
  ASSERT_TRUE(survivor.fenced());
  end(survivor);
  EXPECT_FALSE(a_new_handle_confirms(false));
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
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, AParentGoesOnIfACheckpointHasKeptItsChildsStores) {
  child_that_has_stored().kill();
  story.wait(1s);
  by_another(checkpoint(2));
  by_another(restore());
  EXPECT_TRUE(confirms());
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

TEST_F(Unconfirmed, SoDoesAChildWhoseParentHasRestored) {
  Process& child = child_that_has_stored();
  ASSERT_TRUE(confirms(restore()));
  storer = &child;
  EXPECT_TRUE(confirms());
}

TEST_F(Unconfirmed, SoDoesOneThatHasRestoredByItself) {
  ASSERT_TRUE(confirms(restore()));
  EXPECT_TRUE(confirms());
}

}  // namespace
}  // namespace fdsm::sim
