// Stores, locks and fencing are a process's, whichever of its handles it uses, and its children's too.
#include <link.h>
#include <sys/ptrace.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/user.h>

#include <csignal>
#include <latch>

#include "bare_syscall.h"
#include "program.h"
#include "support/known_issue.h"

namespace fdsm::test {
namespace {

void run_in_child(const std::function<void()>& body) {
  Child child{body};
  const int status = child.wait();
  std::fputs(child.errors().c_str(), stderr);
  if (status != 0) ::_exit(status);
}

/// The process maps the block through node 0, and makes its calls on another handle.
struct Other {
  const char* name;
  int node;
  bool in_child;
};

class OtherHandle : public testing::TestWithParam<Other> {
 protected:
  Child start(const std::function<void(Program& mapping, Program& other)>& body) {
    return Child{[&] {
      Program mapping{cluster, 0};
      std::ignore = mapping.word(0);
      const auto work = [&] {
        Program other{cluster, GetParam().node};
        body(mapping, other);
      };
      GetParam().in_child ? run_in_child(work) : work();
    }};
  }

  void await(const Child& program, int wanted) {
    wait_until([&] { return *stage == wanted || !program.running(); });
    ASSERT_EQ(*stage, wanted) << program.errors();
  }

  LocalCluster cluster{5, "1M", {"--lease", "1s"}};
  Shared<std::atomic<int>> stage;
};

TEST_P(OtherHandle, SavesTheProcesssStores) {
  using Call = void (*)(Program&);
  int round = 0;
  for (const Call call : {+[](Program& other) { Program::check(fdsm_sync(other)); },
                          +[](Program& other) { Program::check(fdsm_unlock(other, 7)); },
                          +[](Program& other) { other.write(100 * page, 1); }}) {
    const std::uint64_t offset = ++round * page;
    Child program = start([&](Program& mapping, Program& other) {
      const int locked = fdsm_lock(other, 7);
      REQUIRE(locked == FDSM_OK || locked == FDSM_HOLDER_DIED);
      mapping.word(offset) = 42;
      call(other);
      for (*stage = round;;) ::pause();
    });
    await(program, round);
    cluster.kill(0);
    program.wait();
    cluster.up();
    ASSERT_EQ(Program(cluster, 2).read(offset), 42) << "in round " << round;
  }
}

/// The process stores 42, and its mapping's detach times out. Another handle then syncs.
struct Aftermath {
  const char* name;
  int node;
  bool attached_before;
  bool node_stalled;  ///< During the detach. Otherwise all other nodes are.
};

class FailedDetach : public testing::TestWithParam<Aftermath> {
 protected:
  /// The code of the sync, with `fault` between the two calls.
  int sync_after(const std::function<void()>& fault) {
    Shared<std::atomic<int>> stage;
    Shared<std::atomic<int>> code;
    const auto reach = [&](int reached) {
      *stage = reached;
      wait_until([&] { return *stage == reached + 1; });
    };
    Program::check(fdsm_checkpoint(Program{cluster, 2}, 1));
    Child program{[&] {
      std::optional<Program> other;
      if (GetParam().attached_before) other.emplace(cluster, syncs_on.value_or(GetParam().node));
      fdsm_t* mapping = nullptr;
      void* base = nullptr;
      Program::check(fdsm_attach(cluster.socket(0).c_str(), &mapping));
      Program::check(fdsm_map(mapping, &base));
      after_map(mapping);
      auto* const word = static_cast<volatile std::uint64_t*>(base);
      *word = GetParam().node_stalled ? 42 : 41;
      reach(1);
      // The first may have been saved already.
      if (!GetParam().node_stalled) *word = 42;
      fdsm_set_timeout(mapping, 20);
      const int detached = fdsm_detach(mapping);
      REQUIRE(detached == FDSM_UNKNOWN || detached == FDSM_UNAVAILABLE);
      reach(3);
      if (!other) other.emplace(cluster, GetParam().node);
      before_sync(*other);
      *code = fdsm_sync(*other);
      other.reset();
      Program::check(fdsm_sync(Program{cluster, 2}));
    }};
    const auto at = [&](int reached, const std::function<void()>& step) {
      wait_until([&] { return *stage == reached || !program.running(); });
      step();
      *stage = reached + 1;
    };
    const std::vector<int> stalled = GetParam().node_stalled ? std::vector{0} : std::vector{1, 2, 3, 4};
    at(1, [&] {
      for (const int node : stalled) cluster.pause(node);
    });
    at(3, [&] {
      for (const int node : stalled) cluster.resume(node);
      fault();
    });
    EXPECT_SUCCEEDS(program);
    return *code;
  }

  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  std::function<void(fdsm_t*)> after_map = [](fdsm_t*) {};
  std::function<void(fdsm_t*)> before_sync = [](fdsm_t*) {};
  std::optional<int> syncs_on;
};

void restore_through(fdsm_t* dsm) { Program::check(fdsm_restore(dsm, nullptr)); }

TEST_P(FailedDetach, IsMadeGoodAfterARestoreOfItsOwn) {
  after_map = restore_through;
  EXPECT_EQ(sync_after([] {}), FDSM_OK);
  EXPECT_EQ(Program(cluster, 2).read(0), 42);
}

TEST_P(FailedDetach, TellsALaterRestoreFromItsOwn) {
  after_map = restore_through;
  EXPECT_EQ(sync_after([&] { restore_through(Program{cluster, 2}); }), FDSM_FENCED);
}

TEST_P(FailedDetach, IsMadeGoodByTheNextSync) {
  EXPECT_EQ(sync_after([] {}), FDSM_OK);
  EXPECT_EQ(Program(cluster, 2).read(0), 42);
}

TEST_P(FailedDetach, LetsNoSyncConfirmAStoreThatARestoreHasUndone) {
  const auto restore = [&] {
    const Program other{cluster, 2};
    std::uint64_t step = 0;
    Program::check(fdsm_restore(other, &step));
    EXPECT_EQ(other.read(0), 0);
  };
  EXPECT_EQ(sync_after(restore), FDSM_FENCED);
}

TEST_P(FailedDetach, IsNotMadeGoodByACallThatFails) {
  before_sync = [&](fdsm_t* dsm) {
    REQUIRE(fdsm_unlock(dsm, 7) == FDSM_INVALID);
    run_in_child([&] { restore_through(Program{cluster, 2}); });
  };
  EXPECT_EQ(sync_after([] {}), FDSM_FENCED);
}

TEST_P(FailedDetach, LetsNoSyncConfirmAStoreWhoseNodeHasDied) {
  const auto restart = [&] {
    cluster.kill(0);
    cluster.up();
  };
  EXPECT_EQ(sync_after(restart), FDSM_FENCED);
}

using FailedDetachWithNoNewLink = FailedDetach;

TEST_P(FailedDetachWithNoNewLink, IsMadeGoodThroughAHandleOnItsNode) {
  const std::string socket = cluster.socket(0);
  after_map = [&](fdsm_t*) { std::filesystem::rename(socket, socket + "-away"); };
  EXPECT_EQ(sync_after([] {}), FDSM_OK);
  std::filesystem::rename(socket + "-away", socket);
  EXPECT_EQ(Program(cluster, 2).read(0), 42);
}

TEST_P(FailedDetachWithNoNewLink, LetsNoHandleOnItsNodeConfirmAnUndoneStore) {
  const std::string socket = cluster.socket(0);
  after_map = [&](fdsm_t*) { std::filesystem::rename(socket, socket + "-away"); };
  EXPECT_EQ(sync_after([&] { restore_through(Program{cluster, 2}); }), FDSM_FENCED);
  std::filesystem::rename(socket + "-away", socket);
}

TEST_P(FailedDetachWithNoNewLink, IsNotFencedByARestoreBeforeItsStores) {
  after_map = [&](fdsm_t*) {
    Child other{[&] { restore_through(Program{cluster, 2}); }};
    wait_until([&] { return !other.running(); });
  };
  EXPECT_EQ(sync_after([] {}), FDSM_OK);
  EXPECT_EQ(Program(cluster, 2).read(0), 42);
}

TEST_P(FailedDetachWithNoNewLink, IsMadeGoodThroughAnotherNodeToo) {
  const std::string socket = cluster.socket(0);
  after_map = [&](fdsm_t*) { std::filesystem::rename(socket, socket + "-away"); };
  syncs_on = 1;
  KNOWN_ISSUE("failed-detach-fences-without-loss", sync_after([] {}) == FDSM_OK);
  std::filesystem::rename(socket + "-away", socket);
}

INSTANTIATE_TEST_SUITE_P(Handles, FailedDetachWithNoNewLink,
                         testing::Values(Aftermath{"SameNodeAndStall", 0, true, true}),
                         [](const auto& test) { return test.param.name; });

INSTANTIATE_TEST_SUITE_P(Handles, FailedDetach,
                         testing::Values(Aftermath{"OtherNode", 1, true, false},
                                         Aftermath{"OtherNodeAndStall", 1, true, true},
                                         Aftermath{"AttachedLater", 0, false, false},
                                         Aftermath{"AttachedLaterAndStall", 0, false, true}),
                         [](const auto& test) { return test.param.name; });

TEST_P(OtherHandle, ThatLosesALockEndsTheProcessBeforeItRunsOn) {
  Child program = start([&](Program& mapping, Program& other) {
    Program::check(fdsm_lock(other, 7));
    std::ignore = mapping.word(0).load();
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    *stage = 3;
  });
  await(program, 1);
  cluster.pause(GetParam().node);
  const Program next{cluster, 2};
  EXPECT_EQ(fdsm_lock(next, 7), FDSM_HOLDER_DIED);
  *stage = 2;
  cluster.resume(GetParam().node);
  EXPECT_EQ(program.wait(), Child::killed);
  EXPECT_EQ(*stage, 2);
}

TEST_P(OtherHandle, ConfirmsNoUndoneStoreByACheckpoint) {
  Child program = start([&](Program& mapping, Program& other) {
    Program::check(fdsm_checkpoint(other, 1));
    mapping.word(0) = 42;
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    if (fdsm_checkpoint(other, 2) == FDSM_OK) *stage = 3;
    ::_exit(0);
  });
  await(program, 1);
  const Program restorer{cluster, 2};
  ASSERT_EQ(fdsm_restore(restorer, nullptr), FDSM_OK);
  *stage = 2;
  program.wait();
  EXPECT_EQ(*stage, 2);
  std::uint64_t step = 0;
  ASSERT_EQ(fdsm_restore(restorer, &step), FDSM_OK);
  EXPECT_EQ(step, 1);
}

TEST_P(OtherHandle, GivesUpTheProcesssStoresByARestore) {
  Child program = start([&](Program& mapping, Program& other) {
    Program::check(fdsm_checkpoint(other, 1));
    mapping.word(0) = 42;
    Program::check(fdsm_restore(other, nullptr));
    mapping.word(0) += 1;
    Program::check(fdsm_sync(other));
  });
  EXPECT_SUCCEEDS(program);
  EXPECT_EQ(Program(cluster, 2).read(0), 1);
}

INSTANTIATE_TEST_SUITE_P(Handles, OtherHandle,
                         testing::Values(Other{"second", 0, false}, Other{"of_a_child", 0, true},
                                         Other{"on_another_node", 1, false}),
                         [](const auto& info) { return info.param.name; });

TEST(Handles, ALockIsHeldByTheProcess) {
  const LocalCluster cluster;
  const Program first{cluster, 0};
  const Program second{cluster, 0};
  ASSERT_EQ(fdsm_lock(first, 7), FDSM_OK);
  EXPECT_EQ(fdsm_checkpoint(second, 1), FDSM_INVALID);
  Child stranger{[&] { REQUIRE(fdsm_unlock(Program{cluster, 0}, 7) == FDSM_INVALID); }};
  EXPECT_SUCCEEDS(stranger);
  EXPECT_EQ(fdsm_unlock(second, 7), FDSM_OK);
  EXPECT_EQ(fdsm_unlock(first, 7), FDSM_INVALID);
}

/// A process with no mapping holds a lock through node 0, and has a handle on node 1 too.
class HandlesOnTwoNodes : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(fdsm_lock(locker, 7), FDSM_OK); }

  /// Another process gets the lock, and writes 2.
  void pass_lock_on(int wanted = FDSM_HOLDER_DIED) {
    Child next{[&] {
      const Program dsm{cluster, 2};
      REQUIRE(fdsm_lock(dsm, 7) == wanted);
      dsm.write(0, 2);
      Program::check(fdsm_unlock(dsm, 7));
    }};
    EXPECT_SUCCEEDS(next);
  }

  LocalCluster cluster{5, "1M", {"--lease", "1s"}};
  const Program locker{cluster, 0};
  const Program other{cluster, 1};
  const std::uint64_t late = 100;
};

TEST_F(HandlesOnTwoNodes, ChangeNothingWhileTheLocksNodeIsPausedAndAreFencedAfterwards) {
  other.write(0, 1);
  cluster.pause(0);
  pass_lock_on();
  fdsm_set_timeout(other, 100);
  EXPECT_NE(fdsm_write(other, 0, &late, sizeof late), FDSM_OK);
  EXPECT_NE(fdsm_fetch_add(other, 0, 1, nullptr), FDSM_OK);
  fdsm_set_timeout(other, 0);
  cluster.resume(0);
  EXPECT_EQ(fdsm_write(other, 0, &late, sizeof late), FDSM_FENCED);
  std::uint64_t value = 0;
  EXPECT_EQ(fdsm_read(other, 0, &value, sizeof value), FDSM_FENCED);
  EXPECT_EQ(Program(cluster, 1).read(0), 2);
}

TEST_F(HandlesOnTwoNodes, AreFencedByTheDeathOfTheLocksNodeButANewHandleIsNot) {
  cluster.kill(0);
  pass_lock_on();
  EXPECT_EQ(fdsm_write(other, 0, &late, sizeof late), FDSM_FENCED);
  EXPECT_EQ(Program(cluster, 1).add(0, 1), 2);
}

TEST_F(HandlesOnTwoNodes, AreFencedWithOneOnAnotherCluster) {
  const LocalCluster second;
  const Program apart{second, 0};
  apart.write(0, 1);
  cluster.kill(0);
  pass_lock_on();
  ASSERT_EQ(fdsm_write(other, 0, &late, sizeof late), FDSM_FENCED);
  KNOWN_ISSUE("lock-guards-another-cluster", fdsm_write(apart, 0, &late, sizeof late) == FDSM_FENCED);
}

TEST_F(HandlesOnTwoNodes, NeedOnlyTheirOwnNodeOnceEitherHasUnlocked) {
  ASSERT_EQ(fdsm_unlock(other, 7), FDSM_OK);
  pass_lock_on(FDSM_OK);
  cluster.kill(0);
  EXPECT_EQ(other.add(0, 1), 2);
}

TEST_F(HandlesOnTwoNodes, PassOnOnlyTheLocksOfOneThatIsDetached) {
  ASSERT_EQ(fdsm_lock(Program(cluster, 1), 8), FDSM_OK);
  EXPECT_EQ(fdsm_lock(other, 8), FDSM_HOLDER_DIED);
  EXPECT_EQ(fdsm_unlock(locker, 7), FDSM_OK);
  EXPECT_EQ(fdsm_unlock(locker, 8), FDSM_OK);
}

TEST_F(HandlesOnTwoNodes, WriteToNoOtherClusterThatHasTakenTheirSocketsPlace) {
  const LocalCluster newcomer;
  std::filesystem::remove(cluster.socket(0));
  std::filesystem::create_hard_link(newcomer.socket(0), cluster.socket(0));
  EXPECT_EQ(fdsm_write(other, 0, &late, sizeof late), FDSM_OK);
  EXPECT_EQ(Program(cluster, 2).read(0), late);
  EXPECT_EQ(fdsm_lock(other, 8), FDSM_UNAVAILABLE);
  EXPECT_EQ(Program(newcomer, 1).read(0), 0);
}

TEST_F(HandlesOnTwoNodes, StillChangeThroughTheLocksNodeWhenItsSocketIsOutOfReach) {
  std::filesystem::rename(cluster.socket(0), cluster.socket(0) + ".hidden");
  fdsm_set_timeout(other, 20000);
  ASSERT_EQ(fdsm_fetch_add(other, 0, 1, nullptr), FDSM_OK);
  EXPECT_EQ(fdsm_lock(other, 8), FDSM_UNAVAILABLE);
  EXPECT_NE(std::string_view{fdsm_last_error()}.find("no fdsm node answers"), std::string_view::npos);
  cluster.pause(0);
  pass_lock_on();
  fdsm_set_timeout(other, 100);
  EXPECT_NE(fdsm_write(other, 0, &late, sizeof late), FDSM_OK);
  fdsm_set_timeout(other, 0);
  cluster.resume(0);
  EXPECT_EQ(fdsm_write(other, 0, &late, sizeof late), FDSM_FENCED);
  EXPECT_EQ(Program(cluster, 1).read(0), 2);
}

TEST_F(HandlesOnTwoNodes, TakeAFurtherLockThenToo) {
  std::filesystem::rename(cluster.socket(0), cluster.socket(0) + ".hidden");
  KNOWN_ISSUE("further-lock-needs-socket", fdsm_lock(other, 8) == FDSM_OK);
}

TEST(Handles, OneThatHasLentItsLinkIsDetachedWhileOthersNeverStopWriting) {
  const LocalCluster cluster;
  Child program{[&] {
    const Program other{cluster, 1};
    fdsm_set_timeout(other, 20000);
    std::atomic<int> begun{0};
    std::array<std::jthread, 8> writers;
    const Program locker{cluster, 0};
    Program::check(fdsm_lock(locker, 7));
    std::filesystem::remove(cluster.socket(0));
    for (std::jthread& writer : writers) {
      writer = std::jthread{[&](const std::stop_token& stop) {
        other.add(page, 1);
        for (++begun; !stop.stop_requested();) other.add(page, 1);
      }};
    }
    wait_until([&] { return begun == std::ssize(writers); });
    ::alarm(60);
  }};
  EXPECT_SUCCEEDS(program);
}

TEST_F(HandlesOnTwoNodes, TakeNoCheckpointInsideTheSection) {
  EXPECT_EQ(fdsm_checkpoint(other, 1), FDSM_INVALID);
  ASSERT_EQ(fdsm_unlock(locker, 7), FDSM_OK);
  EXPECT_EQ(fdsm_checkpoint(other, 1), FDSM_OK);
}

TEST_F(HandlesOnTwoNodes, ReadNothingThatAnotherHasRestoredBeforeTheLocksNodeKnows) {
  cluster.pause(0);
  Child restorer{[&] { ::_exit(fdsm_restore(Program{cluster, 2}, nullptr)); }};
  ASSERT_EQ(restorer.wait(), 0) << restorer.errors();
  std::uint64_t value = 0;
  EXPECT_EQ(fdsm_read(other, 0, &value, sizeof value), FDSM_FENCED);
  cluster.resume(0);
}

TEST_F(HandlesOnTwoNodes, AreNotFencedByARestoreBeforeOrAfterTheSection) {
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(fdsm_unlock(locker, 7), FDSM_OK);
    Child restorer{[&] { ::_exit(fdsm_restore(Program{cluster, 2}, nullptr)); }};
    ASSERT_EQ(restorer.wait(), 0) << restorer.errors();
    ASSERT_EQ(fdsm_lock(locker, 7), FDSM_OK);
    EXPECT_EQ(other.read(0), 0);
  }
}

TEST_F(HandlesOnTwoNodes, AreNotFencedByTheirOwnRestore) {
  ASSERT_EQ(fdsm_unlock(locker, 7), FDSM_OK);
  ASSERT_EQ(fdsm_checkpoint(other, 1), FDSM_OK);
  ASSERT_EQ(fdsm_lock(locker, 7), FDSM_OK);
  ASSERT_EQ(fdsm_restore(other, nullptr), FDSM_OK);
  pass_lock_on(FDSM_OK);
  EXPECT_EQ(locker.add(0, 1), 2);
  EXPECT_EQ(other.add(0, 1), 3);
}

TEST_F(HandlesOnTwoNodes, KeepALockThatWasGrantedBeforeTheirOwnRestoreReturned) {
  static std::atomic<bool> granted;
  granted = false;
  const auto dawdle = [](int) {
    for (int naps = 0; naps < 5000 && !granted; ++naps) ::usleep(1000);
  };
  ASSERT_EQ(fdsm_unlock(locker, 7), FDSM_OK);
  ASSERT_EQ(fdsm_checkpoint(other, 1), FDSM_OK);
  other.write(0, 1);
  const auto usual = std::signal(SIGUSR1, dawdle);
  cluster.pause(4);  // So that the signal comes during the restore.
  std::jthread restorer{[&] { EXPECT_EQ(fdsm_restore(other, nullptr), FDSM_OK); }};
  std::this_thread::sleep_for(std::chrono::milliseconds{200});
  ::pthread_kill(restorer.native_handle(), SIGUSR1);
  cluster.resume(4);
  wait_until([&] { return locker.read(0) == 0; });
  EXPECT_EQ(fdsm_lock(locker, 7), FDSM_OK);
  granted = true;
  restorer.join();
  std::signal(SIGUSR1, usual);
  cluster.kill(0);
  pass_lock_on();
  EXPECT_EQ(fdsm_write(other, 0, &late, sizeof late), FDSM_FENCED);
}

TEST(Handles, OneWhoseNodeHasDiedStillSavesTheStoresWhenItIsDetached) {
  LocalCluster cluster{5, "1M", {"--lease", "1s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program mapping{cluster, 0};
    {
      const Program other{cluster, 1};
      *stage = 1;
      wait_until([&] { return *stage == 2; });
      wait_until([&] { return fdsm_sync(other) != FDSM_OK; });
      mapping.word(0) = 42;
    }
    for (*stage = 3;;) ::pause();
  }};
  wait_until([&] { return *stage == 1 || !program.running(); });
  cluster.kill(1);
  *stage = 2;
  wait_until([&] { return *stage == 3 || !program.running(); });
  ASSERT_EQ(*stage, 3) << program.errors();
  cluster.kill(0);
  EXPECT_EQ(Program(cluster, 2).read(0), 42);
}

TEST(Handles, ADetachWithATimeoutEndsWhileItsNodeIsPaused) {
  LocalCluster cluster{5, "1M", {"--lease", "400ms"}};
  Shared<std::atomic<bool>> returned;
  Child program{[&] {
    fdsm_t* dsm = nullptr;
    void* base = nullptr;
    Program::check(fdsm_attach(cluster.socket(0).c_str(), &dsm));
    Program::check(fdsm_map(dsm, &base));
    *static_cast<volatile std::uint64_t*>(base) = 42;
    fdsm_set_timeout(dsm, 10);
    cluster.pause(0);
    REQUIRE(fdsm_detach(dsm) != FDSM_OK);
    *returned = true;
  }};
  std::this_thread::sleep_for(3s);
  KNOWN_ISSUE("detach-stopped-with-its-node", *returned);
  cluster.resume(0);
}

TEST(Handles, OneOnAnotherClusterAwaitsStoresWhoseDetachHasFailed) {
  const LocalCluster mapped{5, "1M", {"--lease", "10s"}};
  const LocalCluster second;
  Shared<std::atomic<int>> synced;
  Child program{[&] {
    const Program other{second, 0};
    fdsm_t* dsm = nullptr;
    void* base = nullptr;
    Program::check(fdsm_attach(mapped.socket(0).c_str(), &dsm));
    Program::check(fdsm_map(dsm, &base));
    auto* const word = static_cast<volatile std::uint64_t*>(base);
    *word = 41;
    for (const int node : {1, 2, 3, 4}) mapped.pause(node);
    *word = 42;
    fdsm_set_timeout(dsm, 20);
    REQUIRE(fdsm_detach(dsm) != FDSM_OK);
    fdsm_set_timeout(other, 5000);
    *synced = fdsm_sync(other);
  }};
  EXPECT_SUCCEEDS(program);
  for (const int node : {1, 2, 3, 4}) mapped.resume(node);
  KNOWN_ISSUE("failed-detach-then-another-cluster", *synced != FDSM_OK);
}

TEST(Handles, OneOnAnotherClusterSavesTheStoresToo) {
  LocalCluster mapped{5, "1M", {"--lease", "1s"}};
  const LocalCluster second;
  using Call = int (*)(fdsm_t*);
  std::uint64_t offset = 0;
  for (const Call call : {+[](fdsm_t* dsm) { return fdsm_sync(dsm); },
                          +[](fdsm_t* dsm) { return fdsm_fetch_add(dsm, 0, 1, nullptr); },
                          +[](fdsm_t* dsm) { return fdsm_checkpoint(dsm, 1); },
                          +[](fdsm_t* dsm) { return fdsm_lock(dsm, 7) | fdsm_unlock(dsm, 7); }}) {
    offset += 16 * page;
    Shared<std::atomic<bool>> confirmed;
    Child program{[&] {
      Program mapping{mapped, 0};
      const Program other{second, 0};
      mapping.word(offset) = 42;
      Program::check(call(other));
      for (*confirmed = true;;) ::pause();
    }};
    wait_until([&] { return *confirmed || !program.running(); });
    ASSERT_TRUE(*confirmed) << program.errors();
    mapped.kill(0);
    program.wait();
    mapped.up();
    EXPECT_EQ(Program(mapped, 2).read(offset), 42) << "at " << offset;
  }
}

// As in a container that is given one socket of each.
TEST(Handles, OfTwoClustersStayApartAlthoughTheirSocketsLieSideBySide) {
  const LocalCluster first;
  const LocalCluster second;
  const auto attach = [&](const LocalCluster& cluster, int node, const char* place) {
    const std::filesystem::path socket = first.folder() / "mounts" / place / "socket";
    std::filesystem::create_directories(socket.parent_path());
    std::filesystem::create_hard_link(cluster.socket(node), socket);
    fdsm_t* dsm = nullptr;
    Program::check(fdsm_attach(socket.c_str(), &dsm));
    return std::unique_ptr<fdsm_t, decltype(&fdsm_detach)>{dsm, fdsm_detach};
  };
  const auto locker = attach(first, 0, "a");
  const auto writer = attach(second, 1, "b");
  ASSERT_EQ(fdsm_lock(locker.get(), 7), FDSM_OK);
  ASSERT_EQ(fdsm_fetch_add(writer.get(), 0, 42, nullptr), FDSM_OK);
  EXPECT_EQ(Program(first, 2).read(0), 0);
  EXPECT_EQ(Program(second, 2).read(0), 42);
}

TEST(Handles, WriteBesideAMappingWithOneMoreLinkAtMostOrNone) {
  const LocalCluster cluster;
  Child program{[&] {
    const auto files = [] { return std::distance(std::filesystem::directory_iterator{"/proc/self/fd"}, {}); };
    Program mapping{cluster, 0};
    mapping.word(0) = 1;
    const Program first{cluster, 1};
    const Program second{cluster, 1};
    const auto before = files();
    {
      std::latch together{32};
      std::array<std::jthread, 32> writers;
      for (std::jthread& writer : writers)
        writer = std::jthread{[&] { together.arrive_and_wait(), first.add(page, 1); }};
    }
    REQUIRE(files() < before + 10);
    std::filesystem::remove(cluster.socket(0));
    fdsm_set_timeout(second, 20000);
    REQUIRE(second.add(page, 1) == 32);
  }};
  EXPECT_SUCCEEDS(program);
}

TEST(Handles, OneThatMapsIsDetachedWhileOthersNeverStopWriting) {
  const LocalCluster cluster;
  Child program{[&] {
    const Program other{cluster, 1};
    std::atomic<int> begun{0};
    std::array<std::jthread, 32> writers;
    Program mapping{cluster, 0};
    mapping.word(0) = 1;
    for (std::jthread& writer : writers) {
      writer = std::jthread{[&](const std::stop_token& stop) {
        other.add(page, 1);
        for (++begun; !stop.stop_requested();) other.add(page, 1);
      }};
    }
    wait_until([&] { return begun == std::ssize(writers); });
    ::alarm(60);
  }};
  EXPECT_SUCCEEDS(program);
}

/// Detaches a handle of node 0 while a write on one of node 1 waits for a majority.
void detach_beside_a_waiting_write(bool maps, bool loses_socket) {
  LocalCluster cluster{5, "1M", {"--lease", "30s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    const Program other{cluster, 1};
    fdsm_t* first = nullptr;
    void* base = nullptr;
    Program::check(fdsm_attach(cluster.socket(0).c_str(), &first));
    Program::check(maps ? fdsm_map(first, &base) : fdsm_lock(first, 7));
    fdsm_set_timeout(first, 100);
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    const std::jthread writer{[&] {
      *stage = 3;
      const int code = fdsm_fetch_add(other, page, 1, nullptr);
      REQUIRE(code == FDSM_OK || (loses_socket && (code == FDSM_UNKNOWN || code == FDSM_UNAVAILABLE)));
    }};
    wait_until([&] { return *stage == 3; });
    std::this_thread::sleep_for(300ms);
    ::alarm(30);
    std::ignore = fdsm_detach(first);
    ::alarm(0);
    *stage = 4;
  }};
  wait_until([&] { return *stage == 1 || !program.running(); });
  if (loses_socket) std::filesystem::remove(cluster.socket(0));
  for (const int node : {2, 3, 4}) cluster.pause(node);
  *stage = 2;
  wait_until([&] { return *stage == 4 || !program.running(); });
  for (const int node : {2, 3, 4}) cluster.resume(node);
  EXPECT_SUCCEEDS(program);
}

TEST(Handles, OneThatMapsIsDetachedWhileAnothersWriteWaits) { detach_beside_a_waiting_write(true, false); }

TEST(Handles, OneThatHasLentItsLinkIsDetachedWithinItsTimeout) {
  for (const bool maps : {false, true}) detach_beside_a_waiting_write(maps, true);
}

TEST(Handles, OneGetsNoAnswerOfAnothersCheckpointThatTimedOut) {
  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program mapping{cluster, 0};
    std::ignore = mapping.word(0);
    {
      const Program other{cluster, 1};
      Program::check(fdsm_checkpoint(other, 1));
      *stage = 1;
      wait_until([&] { return *stage == 2; });
      fdsm_set_timeout(other, 150);
      std::ignore = fdsm_checkpoint(other, 5);
    }
    *stage = 3;
    wait_until([&] { return *stage == 4; });
    Program::check(fdsm_checkpoint(mapping, 5));
    Program::check(fdsm_restore(mapping, nullptr));
    REQUIRE(mapping.read(page) == 7);
  }};
  wait_until([&] { return *stage == 1 || !program.running(); });
  cluster.pause(4);
  *stage = 2;
  wait_until([&] { return *stage == 3 || !program.running(); });
  cluster.resume(4);
  std::this_thread::sleep_for(1s);
  Program(cluster, 3).write(page, 7);
  *stage = 4;
  EXPECT_SUCCEEDS(program);
}

TEST(Handles, OneGetsNoAnswerOfItsOwnOldRestoreOnceAnothersHasSucceeded) {
  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  const Program first{cluster, 0};
  const Program second{cluster, 0};
  Program::check(fdsm_checkpoint(first, 1));
  Program(cluster, 4).write(2 * page, 1);  // So that a restore waits for that node.
  cluster.pause(4);
  for (const Program* dsm : {&first, &second}) {
    fdsm_set_timeout(*dsm, 300);
    std::ignore = fdsm_restore(*dsm, nullptr);
    fdsm_set_timeout(*dsm, 0);
  }
  {
    const std::jthread later{[&] {
      std::this_thread::sleep_for(200ms);
      cluster.resume(4);
    }};
    ASSERT_EQ(fdsm_restore(first, nullptr), FDSM_OK);
  }
  std::this_thread::sleep_for(1s);
  Child writer{[&] { Program(cluster, 3).write(page, 7); }};
  EXPECT_SUCCEEDS(writer);
  ASSERT_EQ(fdsm_restore(second, nullptr), FDSM_OK);
  EXPECT_EQ(second.read(page), 0);
}

TEST(Handles, TwoTakeCheckpointsAtOnceBesideAMapping) {
  const LocalCluster cluster;
  Child program{[&] {
    Program mapping{cluster, 0};
    std::ignore = mapping.word(0);
    const Program other{cluster, 1};
    const auto work = [](fdsm_t* dsm) {
      for (std::uint64_t step = 1; step <= 20; ++step) Program::check(fdsm_checkpoint(dsm, step));
    };
    const std::jthread second{[&] { work(other); }};
    work(mapping);
  }};
  EXPECT_SUCCEEDS(program);
}

TEST(Handles, ACheckpointOutlastsNoStoreWhenTheMappingsSocketIsOutOfReach) {
  LocalCluster cluster{5, "1M", {"--lease", "1s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program mapping{cluster, 0};
    const Program other{cluster, 1};
    Program::check(fdsm_checkpoint(other, 1));
    mapping.word(0) = 42;
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    if (fdsm_checkpoint(other, 2) == FDSM_OK && mapping.word(0) != 42) *stage = 3;
    ::_exit(0);
  }};
  wait_until([&] { return *stage == 1 || !program.running(); });
  std::filesystem::remove(cluster.socket(0));
  cluster.pause(1);
  *stage = 2;
  std::this_thread::sleep_for(2s);
  EXPECT_EQ(fdsm_restore(Program{cluster, 2}, nullptr), FDSM_OK);
  cluster.resume(1);
  program.wait();
  EXPECT_NE(*stage, 3);
}

TEST(Handles, ARepeatedCheckpointGetsTheAnswerOfTheFirstThenToo) {
  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program mapping{cluster, 0};
    std::ignore = mapping.word(0);
    const Program other{cluster, 1};
    fdsm_set_timeout(other, 1000);
    const auto checkpoint_at = [&](int due) {
      *stage = due - 1;
      wait_until([&] { return *stage == due; });
      int code = FDSM_UNAVAILABLE;
      while (code == FDSM_UNAVAILABLE) code = fdsm_checkpoint(other, 1);
      return code;
    };
    REQUIRE(checkpoint_at(2) == FDSM_UNKNOWN);
    *stage = checkpoint_at(4) == FDSM_OK ? 5 : 6;
    ::_exit(0);
  }};
  // A checkpoint that begins cannot end in time while that node is paused.
  for (const int due : {2, 4}) {
    wait_until([&] { return *stage == due - 1 || !program.running(); });
    std::filesystem::remove(cluster.socket(0));
    cluster.resume(4);
    std::this_thread::sleep_for(1s);
    cluster.pause(4);
    *stage = due;
  }
  EXPECT_SUCCEEDS(program);
  cluster.resume(4);
  KNOWN_ISSUE("repeat-without-mappings-socket", *stage == 5);
}

TEST(Handles, AreNotFencedByTheirOwnRestoreThatTimedOut) {
  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  const Program locker{cluster, 0};
  const Program other{cluster, 1};
  ASSERT_EQ(fdsm_checkpoint(locker, 1), FDSM_OK);
  ASSERT_EQ(fdsm_lock(locker, 7), FDSM_OK);
  cluster.pause(4);
  fdsm_set_timeout(locker, 500);
  std::ignore = fdsm_restore(locker, nullptr);
  fdsm_set_timeout(locker, 0);
  cluster.resume(4);
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(other.read(0), 0);
  EXPECT_NE(fdsm_unlock(locker, 7), FDSM_FENCED);
  EXPECT_EQ(fdsm_restore(locker, nullptr), FDSM_OK);
}

TEST(Handles, ACallThroughTheLocksNodeWaitsOutItsStall) {
  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  static Shared<std::atomic<int>> stage;
  *stage = 0;
  Child program{[&] {
    const Program locker{cluster, 0};
    const Program other{cluster, 1};
    REQUIRE(fdsm_checkpoint(other, 1) == FDSM_OK && fdsm_lock(locker, 7) == FDSM_OK);
    other.write(0, 1);
    // It holds the thread between two requests of the restore, so that the next meets a stall.
    const auto hold = [](int) {
      for (*stage = 3; *stage != 4;) std::this_thread::yield();
    };
    REQUIRE(::signal(SIGALRM, hold) != SIG_ERR);
    *stage = 1;
    wait_until([] { return *stage == 2; });
    ::ualarm(100'000, 0);
    Program::check(fdsm_restore(other, nullptr));
  }};
  wait_until([&] { return *stage == 1 || !program.running(); });
  cluster.pause(0);
  *stage = 2;
  wait_until([&] { return *stage == 3 || !program.running(); });
  cluster.resume(0);
  std::this_thread::sleep_for(200ms);
  cluster.pause(0);
  *stage = 4;
  std::this_thread::sleep_for(700ms);
  cluster.resume(0);
  EXPECT_SUCCEEDS(program);
}

TEST(Handles, ALockThatAnotherHandleReleasedEndsNobody) {
  LocalCluster cluster{5, "1M", {"--lease", "1s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program mapping{cluster, 0};
    const Program taker{cluster, 1};
    mapping.word(0) = 1;
    Program::check(fdsm_lock(taker, 7));
    Program::check(fdsm_unlock(Program{cluster, 1}, 7));
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    mapping.word(0) = 2;
    Program::check(fdsm_sync(mapping));
    ::_exit(0);
  }};
  wait_until([&] { return *stage == 1 || !program.running(); });
  cluster.kill(1);
  cluster.up();
  *stage = 2;
  EXPECT_SUCCEEDS(program);
}

TEST(Handles, AnInterruptEndsASyncThatWaitsForTheMappingsNode) {
  LocalCluster cluster{5, "1M", {"--lease", "30s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program mapping{cluster, 0};
    const Program other{cluster, 1};
    mapping.word(0) = 1;
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    const std::jthread interrupter{[&](const std::stop_token& stop) {
      wait_until([&] { return fdsm_interrupt(other) != FDSM_OK || stop.stop_requested(); });
    }};
    REQUIRE(fdsm_sync(other) == FDSM_UNAVAILABLE);
    *stage = 3;
    ::_exit(0);
  }};
  wait_until([&] { return *stage == 1 || !program.running(); });
  cluster.pause(0);
  *stage = 2;
  const auto limit = std::chrono::steady_clock::now() + 20s;
  wait_until([&] { return !program.running() || std::chrono::steady_clock::now() > limit; });
  EXPECT_EQ(*stage, 3) << program.errors();
  cluster.resume(0);
}

TEST(Handles, AProgramIsNotEndedAfterExecWhileItsOldMemoryLingers) {
  const LocalCluster cluster;
  Child program{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 4;
    Program::check(fdsm_lock(dsm, 7));
    // It keeps the memory and no descriptor, as a reader of /proc does.
    alignas(16) static std::array<char, 1 << 16> stack;
    const auto linger = [](void*) {
      const timespec moment{.tv_nsec = 500'000'000};
      bare_syscall(SYS_close_range, 0, ~0U, 0);
      return static_cast<int>(bare_syscall(SYS_nanosleep, &moment, nullptr));
    };
    REQUIRE(hidden_clone(linger, stack.end(), CLONE_VM, nullptr) > 0);
    ::execlp("sleep", "sleep", "1", nullptr);
  }};
  EXPECT_SUCCEEDS(program);
  const Program next{cluster, 1};
  EXPECT_EQ(fdsm_lock(next, 7), FDSM_HOLDER_DIED);
  EXPECT_EQ(next.read(0), 4);
}

/// Lets a traced node run until it is about to write-protect a page of a program's.
void run_to_protection(pid_t node) {
  constexpr unsigned write_protect = 0xc018aa06;
  constexpr std::size_t offset_of_mode = 16;
  for (;;) {
    int status = 0;
    user_regs_struct registers{};
    ASSERT_EQ(::waitpid(node, &status, __WALL), node);
    ASSERT_EQ(::ptrace(PTRACE_GETREGS, node, nullptr, &registers), 0);
    if (registers.orig_rax == SYS_ioctl && static_cast<unsigned>(registers.rsi) == write_protect &&
        static_cast<long>(registers.rax) == -ENOSYS &&
        ::ptrace(PTRACE_PEEKDATA, node, registers.rdx + offset_of_mode, nullptr) != 0)
      return;
    ASSERT_EQ(::ptrace(PTRACE_SYSCALL, node, nullptr, nullptr), 0);
  }
}

/// The parameter says whether the node then dies.
class HandlesOfANodeStoppedInAChange : public testing::TestWithParam<bool> {};

TEST_P(HandlesOfANodeStoppedInAChange, DetachInTimeAndTheNextMappingWaits) {
  const LocalCluster cluster{5, "1M", {"--lease", "30s"}};
  Shared<std::atomic<int>> stage;
  const auto reach = [&](int reached) {
    *stage = reached;
    wait_until([&] { return *stage == reached + 1; });
  };
  Child program{[&] {
    const Program other{cluster, 1};
    fdsm_t* mapping = nullptr;
    void* base = nullptr;
    Program::check(fdsm_attach(cluster.socket(0).c_str(), &mapping));
    Program::check(fdsm_map(mapping, &base));
    *static_cast<volatile std::uint64_t*>(base) = 42;
    reach(1);
    fdsm_set_timeout(mapping, 50);
    while (*stage != 3) {
      *static_cast<volatile std::uint64_t*>(base) = 42;
      std::ignore = fdsm_sync(mapping);
    }
    REQUIRE(fdsm_detach(mapping) != FDSM_OK);
    fdsm_set_timeout(other, 50);
    REQUIRE(fdsm_map(other, &base) == FDSM_UNAVAILABLE);
    reach(4);
    fdsm_set_timeout(other, 0);
    Program::check(fdsm_map(other, &base));
    REQUIRE(GetParam() || *static_cast<volatile std::uint64_t*>(base) == 42);
    ::_exit(0);
  }};
  const auto await = [&](int due) {
    const auto limit = std::chrono::steady_clock::now() + 20s;
    wait_until(
        [&] { return *stage == due || !program.running() || std::chrono::steady_clock::now() > limit; });
    return *stage == due;
  };
  ASSERT_TRUE(await(1)) << program.errors();
  const pid_t node = std::stoi(read_file(cluster.folder() / "node-0" / "pid").value());
  if (::ptrace(PTRACE_SEIZE, node, nullptr, nullptr) != 0) GTEST_SKIP() << "this user may not trace a node";
  ::ptrace(PTRACE_INTERRUPT, node, nullptr, nullptr);
  *stage = 2;
  run_to_protection(node);
  *stage = 3;
  EXPECT_TRUE(await(4)) << program.errors();
  if (GetParam()) ::kill(node, SIGKILL);
  ::ptrace(PTRACE_DETACH, node, nullptr, nullptr);
  if (GetParam()) ::waitpid(node, nullptr, __WALL);
  ASSERT_EQ(stage->exchange(5), 4);
  EXPECT_SUCCEEDS(program);
}

INSTANTIATE_TEST_SUITE_P(Handles, HandlesOfANodeStoppedInAChange, testing::Bool());

class Children : public testing::Test {
 protected:
  /// In a child whose parent has stored 42.
  void expect_to_work(const std::function<void(Program& parents)>& body) {
    Child parent{[&] {
      Program dsm{cluster, 0};
      dsm.word(0) = 42;
      run_in_child([&] { body(dsm); });
    }};
    EXPECT_SUCCEEDS(parent);
  }

  /// `body` runs in a child that has not used the block, after its parent has died with a store unsaved.
  std::string outlive(const std::function<void()>& fault, const std::function<void(Program&)>& body) {
    Shared<std::atomic<int>> stage;
    // The middle process has no thread of the library, so it lives on, and tells the end of the last.
    Shared<std::atomic<int>> status;
    Child parent{[&] {
      Program dsm{cluster, 0};
      dsm.word(0) = 42;
      if (::fork() == 0) {
        Child worker{[&] {
          *stage = 1;
          wait_until([&] { return *stage == 2; });
          body(dsm);
        }};
        *status = worker.wait() + 1;
        ::_exit(0);
      }
      for (;;) ::pause();
    }};
    wait_until([&] { return *stage == 1; });
    fault();
    EXPECT_EQ(parent.wait(), Child::killed);
    *stage = 2;
    wait_until([&] { return *status != 0; });
    return *status == Child::killed + 1 ? "killed" : "status " + std::to_string(*status - 1);
  }

  void lose_lease() {
    cluster.pause(0);
    EXPECT_EQ(Program(cluster, 1).read(0), 0);
    cluster.resume(0);
  }

  LocalCluster cluster{5, "1M", {"--lease", "1s"}};
};

void block_all_signals() {
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
}

TEST_F(Children, EndIfTheirParentsStoresWereLost) {
  EXPECT_EQ(outlive([&] { lose_lease(); }, [](Program& dsm) { REQUIRE(dsm.word(0) == 42); }), "killed");
}

TEST_F(Children, EndIfTheirNodeHasRestarted) {
  EXPECT_EQ(outlive(
                [&] {
                  cluster.kill(0);
                  cluster.up();
                },
                [](Program& dsm) { REQUIRE(dsm.word(0) == 42); }),
            "killed");
}

TEST_F(Children, ThatMapForThemselvesAfterALossAreToldOnce) {
  const auto map_twice = [&](Program&) {
    Program own{cluster, 0};
    void* base = nullptr;
    REQUIRE(fdsm_map(own, &base) == FDSM_FENCED && own.word(0) == 0);
  };
  EXPECT_EQ(outlive([&] { lose_lease(); }, map_twice), "status 0");
}

TEST_F(Children, ThatMapThroughAnotherNodeAfterALossAreToldOnce) {
  const auto map_twice = [&](Program&) {
    Program own{cluster, 1};
    void* base = nullptr;
    REQUIRE(fdsm_map(own, &base) == FDSM_FENCED && own.word(0) == 0);
  };
  EXPECT_EQ(outlive([&] { lose_lease(); }, map_twice), "status 0");
  EXPECT_EQ(outlive([&] { cluster.kill(0); }, map_twice), "status 0");
}

TEST_F(Children, KeepTheirParentsPointersAfterAHandleOfTheirOwn) {
  expect_to_work([&](Program& parents) {
    for (std::uint64_t value = 42; value < 48; value += 2) {
      REQUIRE(Program{cluster, 0}.word(0)++ == value);
      REQUIRE(parents.word(0)++ == value + 1);
    }
  });
}

TEST_F(Children, CannotMapAnotherClusterOverTheirParentsPointers) {
  const LocalCluster second{5, "1M"};
  expect_to_work([&](Program& parents) {
    const Program own{second, 0};
    for (std::uint64_t value = 42; value < 44; ++value) {
      void* base = nullptr;
      REQUIRE(fdsm_map(own, &base) == FDSM_INVALID);
      REQUIRE(parents.word(0)++ == value && own.read(0) == 0);
    }
    REQUIRE(Program{cluster, 1}.word(0) == 44);
  });
}

TEST_F(Children, MayBlockAllSignalsBeforeOrAfterTheFork) {
  expect_to_work([](Program& parents) {
    block_all_signals();
    std::jthread{[&] { REQUIRE(parents.word(0) == 42); }};
  });
  Child parent{[&] {
    block_all_signals();
    Program dsm{cluster, 0};
    dsm.word(0) = 43;
    run_in_child([&] { REQUIRE(dsm.word(0) == 43); });
  }};
  EXPECT_SUCCEEDS(parent);
}

std::atomic<Program*> toucher{nullptr};

void touch(int /*signal*/) { ++toucher.load()->word(0); }

void handle_with_all_blocked() {
  struct sigaction action{};
  action.sa_handler = touch;
  ::sigfillset(&action.sa_mask);
  REQUIRE(::sigaction(SIGUSR1, &action, nullptr) == 0);
}

void touch_in_thread(Program& parents, const std::function<void(pthread_attr_t&)>& prepare) {
  toucher = &parents;
  pthread_attr_t attributes{};
  ::pthread_attr_init(&attributes);
  prepare(attributes);
  pthread_t thread{};
  REQUIRE(::pthread_create(&thread, &attributes, [](void* same) { return touch(0), same; }, nullptr) == 0);
  ::pthread_join(thread, nullptr);
  REQUIRE(parents.word(0) == 43);
}

TEST_F(Children, MayFirstUseTheBlockInAHandlerThatBlocksAllSignals) {
  for (const bool from_parent : {false, true}) {
    Child parent{[&] {
      Program dsm{cluster, 0};
      dsm.word(0) = 42;
      toucher = &dsm;
      if (from_parent) handle_with_all_blocked();
      run_in_child([&] {
        if (!from_parent) handle_with_all_blocked();
        REQUIRE(::raise(SIGUSR1) == 0 && dsm.word(0) == 43);
      });
    }};
    EXPECT_SUCCEEDS(parent);
  }
}

TEST_F(Children, MayFirstUseTheBlockWhileSuspendedForOneSignal) {
  expect_to_work([](Program& parents) {
    toucher = &parents;
    block_all_signals();
    REQUIRE(::signal(SIGUSR1, touch) != SIG_ERR && ::raise(SIGUSR1) == 0);
    sigset_t others;
    ::sigfillset(&others);
    ::sigdelset(&others, SIGUSR1);
    ::sigsuspend(&others);
    REQUIRE(parents.word(0) == 43);
  });
}

TEST_F(Children, MayFirstUseTheBlockInATimersThread) {
  expect_to_work([](Program& parents) {
    toucher = &parents;
    sigevent event{};
    event.sigev_notify = SIGEV_THREAD;
    event.sigev_notify_function = [](sigval) {
      touch(0);
      toucher = nullptr;
    };
    // A new stack, since AddressSanitizer does not clear an old one for such a thread.
    pthread_attr_t large{};
    REQUIRE(::pthread_attr_init(&large) == 0 && ::pthread_attr_setstacksize(&large, 64 << 20) == 0);
    event.sigev_notify_attributes = &large;
    timer_t timer{};
    const itimerspec soon{.it_value = {.tv_nsec = 1}};
    REQUIRE(::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 &&
            ::timer_settime(timer, 0, &soon, nullptr) == 0);
    wait_until([] { return toucher == nullptr; });
    REQUIRE(parents.word(0) == 43);
  });
}

TEST_F(Children, MayFirstUseTheBlockInAThreadThatStartsWithAllSignalsBlocked) {
  expect_to_work([](Program& parents) {
    touch_in_thread(parents, [](pthread_attr_t& attributes) {
      sigset_t all;
      ::sigfillset(&all);
      REQUIRE(::pthread_attr_setsigmask_np(&attributes, &all) == 0);
    });
  });
}

TEST_F(Children, MayFirstUseTheBlockOnTheSmallestStack) {
  expect_to_work([](Program& parents) {
    touch_in_thread(parents, [](pthread_attr_t& attributes) {
#ifdef __SANITIZE_ADDRESS__
      constexpr int room_for_sanitizer = 64 << 10;
#else
      constexpr int room_for_sanitizer = 0;
#endif
      REQUIRE(::pthread_attr_setstacksize(&attributes, PTHREAD_STACK_MIN + room_for_sanitizer) == 0);
    });
  });
}

TEST_F(Children, NeedNotTheLoaderWhichAnotherThreadOfTheirParentHeld) {
  Child parent{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 42;
    static std::atomic<int> stage{0};
    const std::jthread holder{[] {
      const auto hold = [](dl_phdr_info*, std::size_t, void*) {
        stage = 1;
        wait_until([] { return stage == 2; });
        return 1;
      };
      ::dl_iterate_phdr(hold, nullptr);
    }};
    wait_until([] { return stage == 1; });
    run_in_child([&] {
      ::alarm(30);
      REQUIRE(dsm.word(0)++ == 42);
      REQUIRE(Program{cluster, 0}.word(0) == 43);
    });
    stage = 2;
  }};
  EXPECT_SUCCEEDS(parent);
}

TEST_F(Children, OfCloneWithNothingSharedAreHeirsToo) {
  Child parent{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 42;
    alignas(16) static std::array<char, 1 << 20> stack;
    const auto body = [](void* parents) {
      struct sigaction action{};
      // Mapping would allocate, which such a child of a process with threads may not.
      return static_cast<int>(::sigaction(SIGSEGV, nullptr, &action) != 0 ||
                              (action.sa_flags & SA_SIGINFO) == 0 ||
                              fdsm_sync(*static_cast<Program*>(parents)) != FDSM_INVALID);
    };
    const pid_t child = ::clone(body, stack.end(), SIGCHLD, &dsm);
    int status = -1;
    REQUIRE(::waitpid(child, &status, 0) == child && status == 0);
  }};
  EXPECT_SUCCEEDS(parent);
}

class ChildrenOnAnotherNode : public testing::Test {
 protected:
  using Step = std::function<void(Program&)>;

  /// The code of the parent's `call`, after its child has stored and `meanwhile` has run elsewhere.
  int code_after(const std::function<void()>& meanwhile) {
    Program::check(fdsm_checkpoint(Program{cluster, 2}, 1));
    Shared<std::atomic<int>> stage;
    Shared<std::atomic<int>> code;
    Child parent{[&] {
      Program dsm{cluster, 0};
      run_in_child([&] {
        Program own{cluster, 1};
        own.word(0) = 7;
        child_ends(own);
      });
      REQUIRE(dsm.read(0) == 7);
      *stage = 1;
      wait_until([&] { return *stage == 2; });
      *code = call(dsm);
      Program::check(fdsm_sync(Program{cluster, 0}));
      ::_exit(0);
    }};
    wait_until([&] { return *stage == 1 || !parent.running(); });
    meanwhile();
    *stage = 2;
    EXPECT_SUCCEEDS(parent);
    return *code;
  }
  void restore() const { restore_through(Program{cluster, 2}); }
  void restart_its_node() const {
    cluster.kill(1);
    cluster.up();
  }

  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  Step child_ends = [](Program&) { ::_exit(0); };
  std::function<int(Program&)> call = [](Program& dsm) { return fdsm_sync(dsm); };
};

TEST_F(ChildrenOnAnotherNode, HaveNoUndoneStoreConfirmedByTheirParent) {
  using Call = int (*)(Program&);
  for (const Call confirm : {+[](Program& dsm) { return fdsm_sync(dsm); },
                             +[](Program& dsm) { return fdsm_write(dsm, page, "", 1); },
                             +[](Program& dsm) { return fdsm_checkpoint(dsm, 2); }}) {
    call = confirm;
    const int code = code_after([&] { restore(); });
    EXPECT_TRUE(code == FDSM_OK || code == FDSM_FENCED) << code;
    KNOWN_ISSUE("child-on-another-node", code == FDSM_FENCED);
    EXPECT_EQ(Program(cluster, 2).read(0), 0);
  }
}

TEST_F(ChildrenOnAnotherNode, DoNotTieTheirParentToItWithoutARestore) {
  Program::check(fdsm_checkpoint(Program{cluster, 2}, 1));
  restore();
  EXPECT_EQ(code_after([&] { restart_its_node(); }), FDSM_OK);
}

TEST_F(ChildrenOnAnotherNode, NorOnceTheyHaveDetached) {
  child_ends = [](Program&) {};
  EXPECT_EQ(code_after([&] { restore(), restart_its_node(); }), FDSM_OK);
}

TEST_F(ChildrenOnAnotherNode, DoNotFenceTheirParentForWhatWasSyncedOrKept) {
  const auto keep = [&] { Program::check(fdsm_checkpoint(Program{cluster, 2}, 2)); };
  EXPECT_EQ(code_after([&] { keep(), restore(); }), FDSM_OK);
  Program(cluster, 2).write(0, 0);
  child_ends = [](Program& own) { ::_exit(fdsm_sync(own)); };
  EXPECT_EQ(code_after([&] { restore(); }), FDSM_OK);
}

TEST_F(ChildrenOnAnotherNode, NorForItsOwnRestore) {
  call = [](Program& dsm) { return restore_through(dsm), fdsm_sync(dsm); };
  EXPECT_EQ(code_after([] {}), FDSM_OK);
}

TEST_F(Children, OnAnotherNodeDoNotFenceTheirParentForItsOwnRestore) {
  Program::check(fdsm_checkpoint(Program{cluster, 2}, 1));
  Shared<std::atomic<int>> code;
  Child parent{[&] {
    Program dsm{cluster, 0};
    run_in_child([&] {
      Program own{cluster, 1};
      own.word(0) = 7;
      ::_exit(0);
    });
    REQUIRE(dsm.read(0) == 7);
    restore_through(dsm);
    *code = fdsm_sync(Program{cluster, 1});
    ::_exit(0);
  }};
  EXPECT_SUCCEEDS(parent);
  EXPECT_TRUE(*code == FDSM_OK || *code == FDSM_FENCED) << *code;
  KNOWN_ISSUE("own-restore-fences-on-childs-node", *code == FDSM_OK);
}

TEST_F(Children, MayFirstUseTheBlockInAnySystemCall) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root's userfaultfd is sure to serve the kernel";
  Shared<std::atomic<bool>> worked;
  expect_to_work([&](Program& parents) {
    auto* const base = reinterpret_cast<void*>(0x300000000000);  // NOLINT(performance-no-int-to-ptr)
    *worked = ::getrandom(base, 8, 0) == 8;
    std::ignore = parents.word(page).load();
    REQUIRE(::getrandom(base, 8, 0) == 8);
  });
  KNOWN_ISSUE("child-first-use-in-kernel", *worked);
}

TEST_F(Children, OfAForkWithNoHandlersAreHeirsToo) {
  Child parent{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 42;
    for (const bool by_number : {false, true}) {
      const auto child = by_number ? static_cast<pid_t>(::syscall(SYS_fork)) : ::_Fork();
      struct sigaction action{};
      // Mapping would allocate, which such a child of a process with threads may not.
      if (child == 0)
        ::_exit(::sigaction(SIGSEGV, nullptr, &action) == 0 && (action.sa_flags & SA_SIGINFO) != 0 &&
                        fdsm_sync(dsm) == FDSM_INVALID
                    ? 0
                    : 1);
      int status = -1;
      REQUIRE(::waitpid(child, &status, 0) == child && status == 0);
    }
  }};
  EXPECT_SUCCEEDS(parent);
}

}  // namespace
}  // namespace fdsm::test
