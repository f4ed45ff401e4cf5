// Stores, locks and fencing are a process's, whichever of its handles it uses.
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>

#include <csignal>

#include "bare_syscall.h"
#include "program.h"

namespace fdsm::test {
namespace {

/// The process maps the block through node 0, and makes its calls on another handle.
struct Other {
  const char* name;
  bool in_child;
};

class OtherHandle : public testing::TestWithParam<Other> {
 protected:
  Child start(const std::function<void(Program& mapping, Program& other)>& body) {
    return Child{[&] {
      Program mapping{cluster, 0};
      std::ignore = mapping.word(0);
      const auto work = [&] {
        Program other{cluster, 0};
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
      if (GetParam().attached_before) other.emplace(cluster, 0);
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
      before_attach();
      if (!other) other.emplace(cluster, syncs_on);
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
  Stranger restorer{[&] { Program::check(fdsm_restore(Program{cluster, 2}, nullptr)); }};
  std::function<void(fdsm_t*)> after_map = [](fdsm_t*) {};
  std::function<void(fdsm_t*)> before_sync = [](fdsm_t*) {};
  std::function<void()> before_attach = [] {};
  int syncs_on = 0;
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
    restorer.run();
  };
  EXPECT_EQ(sync_after([] {}), FDSM_FENCED);
}

using FailedDetachOfTheLastHandle = FailedDetach;

TEST_P(FailedDetachOfTheLastHandle, LetsNoSyncConfirmAStoreWhoseNodeHasRestarted) {
  const auto restart = [&] {
    cluster.kill(0);
    cluster.up();
  };
  EXPECT_EQ(sync_after(restart), FDSM_FENCED);
}

TEST_P(FailedDetachOfTheLastHandle, NorASyncOnAnotherNodeIfItHasDied) {
  syncs_on = 1;
  EXPECT_EQ(sync_after([&] { cluster.kill(0); }), FDSM_FENCED);
}

TEST_P(FailedDetachOfTheLastHandle, KeepsTheProcessFromOtherNodesAndClusters) {
  const LocalCluster second;
  const std::string socket = cluster.socket(0);
  before_attach = [&] {
    REQUIRE(is_refused(cluster, 1) && is_refused(second, 0));
    std::filesystem::rename(socket, socket + "-away");
    REQUIRE(is_refused(cluster, 1));
    std::filesystem::rename(socket + "-away", socket);
  };
  EXPECT_EQ(sync_after([] {}), FDSM_OK);
  EXPECT_EQ(Program(cluster, 2).read(0), 42);
}

INSTANTIATE_TEST_SUITE_P(Handles, FailedDetachOfTheLastHandle,
                         testing::Values(Aftermath{"OthersStalled", false, false},
                                         Aftermath{"Stall", false, true}),
                         [](const auto& test) { return test.param.name; });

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
  after_map = [&](fdsm_t*) { restorer.run(); };
  EXPECT_EQ(sync_after([] {}), FDSM_OK);
  EXPECT_EQ(Program(cluster, 2).read(0), 42);
}

INSTANTIATE_TEST_SUITE_P(Handles, FailedDetachWithNoNewLink,
                         testing::Values(Aftermath{"SameNodeAndStall", true, true}),
                         [](const auto& test) { return test.param.name; });

INSTANTIATE_TEST_SUITE_P(Handles, FailedDetach,
                         testing::Values(Aftermath{"AttachedBefore", true, false},
                                         Aftermath{"AttachedBeforeAndStall", true, true},
                                         Aftermath{"AttachedLater", false, false},
                                         Aftermath{"AttachedLaterAndStall", false, true}),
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
  cluster.pause(0);
  const Program next{cluster, 2};
  EXPECT_EQ(fdsm_lock(next, 7), FDSM_HOLDER_DIED);
  *stage = 2;
  cluster.resume(0);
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
                         testing::Values(Other{"second", false}, Other{"of_a_child", true}),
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

TEST(Handles, ThatNeitherMapNorLockMayBeAnywhere) {
  const LocalCluster cluster;
  const LocalCluster second;
  const Program first{cluster, 0};
  const Program other{cluster, 1};
  const Program apart{second, 0};
  first.write(0, 1);
  apart.write(0, 5);
  EXPECT_EQ(other.add(0, 1), 1);
  EXPECT_EQ(first.read(0), 2);
  EXPECT_EQ(apart.read(0), 5);
}

/// The parameter maps or locks.
class HandlesThatTie : public testing::TestWithParam<int (*)(fdsm_t*)> {
 protected:
  const LocalCluster cluster;
  const LocalCluster second;
};

TEST_P(HandlesThatTie, KeepOthersFromOtherNodesUntilTheyAreDetached) {
  Child program{[&] {
    {
      const Program first{cluster, 0};
      Program::check(GetParam()(first));
      REQUIRE(is_refused(cluster, 1) && is_refused(second, 0));
      run_in_child([&] { REQUIRE(is_refused(cluster, 1) && Program(cluster, 0).read(0) == 0); });
    }
    REQUIRE(!is_refused(cluster, 1) && !is_refused(second, 0));
  }};
  EXPECT_SUCCEEDS(program);
}

TEST_P(HandlesThatTie, AreRefusedBesideOneOnAnotherNode) {
  Child program{[&] {
    const Program first{cluster, 0};
    for (const auto& [where, node] : {std::pair{&cluster, 1}, std::pair{&second, 0}}) {
      const Program other{*where, node};
      REQUIRE(GetParam()(first) == FDSM_INVALID && GetParam()(other) == FDSM_INVALID);
      REQUIRE(std::string_view{fdsm_last_error()}.find("on one node") != std::string_view::npos);
    }
    Program::check(GetParam()(first));
  }};
  EXPECT_SUCCEEDS(program);
}

TEST_P(HandlesThatTie, AreRefusedBesideAChildsUntilThatEndsOrCallsExec) {
  Child program{[&] {
    const Program first{cluster, 0};
    for (const bool execs : {false, true}) {
      const Program own{cluster, 0};
      Shared<std::atomic<int>> stage;
      Child child{[&] {
        const Program other{cluster, 1};
        *stage = 1;
        wait_until([&] { return *stage == 2; });
        if (execs) ::execlp("sleep", "sleep", "600", nullptr);
        ::_exit(0);
      }};
      wait_until([&] { return *stage == 1 || !child.running(); });
      REQUIRE(*stage == 1 && GetParam()(own) == FDSM_INVALID);
      *stage = 2;
      wait_until([&] { return GetParam()(own) != FDSM_INVALID; });
    }
  }};
  EXPECT_SUCCEEDS(program);
}

TEST_P(HandlesThatTie, DoNotBindAChildThatWasForkedBeforeTheAttach) {
  Child program{[&] {
    std::ignore = Program(cluster, 0).read(0);
    Stranger other{[&] { REQUIRE(GetParam()(Program{second, 1}) == FDSM_OK); }};
    const Program first{cluster, 0};
    Program::check(GetParam()(first));
    other.run();
  }};
  EXPECT_SUCCEEDS(program);
}

TEST_P(HandlesThatTie, NeverShareARaceWithAnAttachElsewhere) {
  Child program{[&] {
    for (int round = 0; round < 100; ++round) {
      const Program first{cluster, 0};
      fdsm_t* other = nullptr;
      std::jthread attacher{[&] { std::ignore = fdsm_attach(cluster.socket(1).c_str(), &other); }};
      std::this_thread::sleep_for(round * 10us);
      const int code = GetParam()(first);
      attacher.join();
      REQUIRE(other == nullptr || (code == FDSM_INVALID && fdsm_detach(other) == FDSM_OK));
    }
  }};
  EXPECT_SUCCEEDS(program);
}

INSTANTIATE_TEST_SUITE_P(Handles, HandlesThatTie,
                         testing::Values(
                             +[](fdsm_t* dsm) {
                               void* base = nullptr;
                               return fdsm_map(dsm, &base);
                             },
                             +[](fdsm_t* dsm) {
                               const int code = fdsm_lock(dsm, 7);
                               return code == FDSM_HOLDER_DIED ? FDSM_OK : code;
                             }),
                         [](const auto& test) { return test.index == 0 ? "ByAMapping" : "ByALock"; });

/// A process with no mapping holds a lock through one of its two handles.
class HandlesBesideALock : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(fdsm_lock(locker, 7), FDSM_OK); }

  /// Another process gets the lock, and writes 2.
  void pass_lock_on(int wanted = FDSM_HOLDER_DIED) {
    *wanted_of_next = wanted;
    next.run();
  }

  LocalCluster cluster{5, "1M", {"--lease", "1s"}};
  Shared<int> wanted_of_next;
  Stranger next{[&] {
    const Program dsm{cluster, 2};
    REQUIRE(fdsm_lock(dsm, 7) == *wanted_of_next);
    dsm.write(0, 2);
    Program::check(fdsm_unlock(dsm, 7));
  }};
  Stranger restorer{[&] { Program::check(fdsm_restore(Program{cluster, 2}, nullptr)); }};
  const Program locker{cluster, 0};
  const Program other{cluster, 0};
  const std::uint64_t late = 100;
};

TEST_F(HandlesBesideALock, ChangeNothingWhileTheNodeIsPausedAndAreFencedAfterwards) {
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
  EXPECT_EQ(Program(cluster, 0).read(0), 2);
}

TEST_F(HandlesBesideALock, EndWithTheirNodeAndThenLetTheProcessAttachElsewhere) {
  cluster.kill(0);
  pass_lock_on();
  EXPECT_NE(fdsm_write(other, 0, &late, sizeof late), FDSM_OK);
  EXPECT_EQ(Program(cluster, 1).add(0, 1), 2);
}

TEST_F(HandlesBesideALock, PassOnOnlyTheLocksOfOneThatIsDetached) {
  ASSERT_EQ(fdsm_lock(Program(cluster, 0), 8), FDSM_OK);
  EXPECT_EQ(fdsm_lock(other, 8), FDSM_HOLDER_DIED);
  EXPECT_EQ(fdsm_unlock(locker, 7), FDSM_OK);
  EXPECT_EQ(fdsm_unlock(locker, 8), FDSM_OK);
}

TEST_F(HandlesBesideALock, NeedNoSocketToWriteOrTakeAFurtherLock) {
  std::filesystem::rename(cluster.socket(0), cluster.socket(0) + ".hidden");
  EXPECT_EQ(fdsm_fetch_add(other, 0, 1, nullptr), FDSM_OK);
  EXPECT_EQ(fdsm_lock(other, 8), FDSM_OK);
  EXPECT_EQ(fdsm_restore(other, nullptr), FDSM_OK);
}

TEST_F(HandlesBesideALock, AreNotFencedByTheirOwnRestore) {
  ASSERT_EQ(fdsm_unlock(locker, 7), FDSM_OK);
  ASSERT_EQ(fdsm_checkpoint(other, 1), FDSM_OK);
  ASSERT_EQ(fdsm_lock(locker, 7), FDSM_OK);
  ASSERT_EQ(fdsm_restore(other, nullptr), FDSM_OK);
  pass_lock_on(FDSM_OK);
  EXPECT_EQ(locker.add(0, 1), 2);
  EXPECT_EQ(other.add(0, 1), 3);
}

TEST_F(HandlesBesideALock, TakeNoCheckpointInsideTheSection) {
  EXPECT_EQ(fdsm_checkpoint(other, 1), FDSM_INVALID);
  ASSERT_EQ(fdsm_unlock(locker, 7), FDSM_OK);
  EXPECT_EQ(fdsm_checkpoint(other, 1), FDSM_OK);
}

TEST_F(HandlesBesideALock, AreNotFencedByARestoreBeforeOrAfterTheSection) {
  for (const Program* unlocker : {&locker, &other}) {
    ASSERT_EQ(fdsm_unlock(*unlocker, 7), FDSM_OK);
    restorer.run();
    ASSERT_EQ(fdsm_lock(locker, 7), FDSM_OK);
    EXPECT_EQ(other.read(0), 0);
  }
}

TEST_F(HandlesBesideALock, ReadNothingThatAnotherHasRestoredBeforeTheirNodeKnows) {
  ASSERT_EQ(other.read(0), 0);
  cluster.pause(0);
  restorer.run();
  cluster.resume(0);
  std::uint64_t value = 0;
  EXPECT_EQ(fdsm_read(other, 0, &value, sizeof value), FDSM_FENCED);
}

TEST_F(HandlesBesideALock, PassItOnWhicheverUnlocks) {
  ASSERT_EQ(fdsm_unlock(other, 7), FDSM_OK);
  pass_lock_on(FDSM_OK);
  EXPECT_EQ(locker.add(0, 1), 2);
}

TEST(Handles, ADetachWithATimeoutEndsWhileItsNodeIsPaused) {
  for (const std::uint32_t timeout : {10, 1000}) {
    LocalCluster cluster{5, "1M", {"--lease", "400ms"}};
    Child program{[&] {
      fdsm_t* dsm = nullptr;
      void* base = nullptr;
      Program::check(fdsm_attach(cluster.socket(0).c_str(), &dsm));
      Program::check(fdsm_map(dsm, &base));
      *static_cast<volatile std::uint64_t*>(base) = 42;
      fdsm_set_timeout(dsm, timeout);
      cluster.pause(0);
      REQUIRE(fdsm_detach(dsm) != FDSM_OK);
    }};
    EXPECT_SUCCEEDS(program);
    cluster.resume(0);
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
  const auto writer = attach(second, 0, "b");
  ASSERT_EQ(fdsm_lock(locker.get(), 7), FDSM_INVALID);
  ASSERT_EQ(fdsm_fetch_add(writer.get(), 0, 42, nullptr), FDSM_OK);
  EXPECT_EQ(Program(first, 2).read(0), 0);
  EXPECT_EQ(Program(second, 2).read(0), 42);
}

TEST(Handles, OneThatMapsIsDetachedWhileOthersNeverStopWriting) {
  const LocalCluster cluster;
  Child program{[&] {
    const Program other{cluster, 0};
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

TEST(Handles, OneThatMapsIsDetachedWhileAnothersWriteWaits) {
  LocalCluster cluster{5, "1M", {"--lease", "30s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    const Program other{cluster, 0};
    fdsm_t* first = nullptr;
    void* base = nullptr;
    Program::check(fdsm_attach(cluster.socket(0).c_str(), &first));
    Program::check(fdsm_map(first, &base));
    fdsm_set_timeout(first, 100);
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    const std::jthread writer{[&] {
      *stage = 3;
      other.add(page, 1);
    }};
    wait_until([&] { return *stage == 3; });
    std::this_thread::sleep_for(300ms);
    ::alarm(30);
    std::ignore = fdsm_detach(first);
    ::alarm(0);
    *stage = 4;
  }};
  wait_until([&] { return *stage == 1 || !program.running(); });
  for (const int node : {2, 3, 4}) cluster.pause(node);
  *stage = 2;
  wait_until([&] { return *stage == 4 || !program.running(); });
  for (const int node : {2, 3, 4}) cluster.resume(node);
  EXPECT_SUCCEEDS(program);
}

TEST(Handles, OneGetsNoAnswerOfAnothersCheckpointThatTimedOut) {
  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program mapping{cluster, 0};
    std::ignore = mapping.word(0);
    {
      const Program other{cluster, 0};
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
    const Program other{cluster, 0};
    const auto work = [](fdsm_t* dsm) {
      for (std::uint64_t step = 1; step <= 20; ++step) Program::check(fdsm_checkpoint(dsm, step));
    };
    const std::jthread second{[&] { work(other); }};
    work(mapping);
  }};
  EXPECT_SUCCEEDS(program);
}

TEST(Handles, ARepeatedCheckpointGetsTheAnswerOfTheFirstAndNeedsNoSocket) {
  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program mapping{cluster, 0};
    std::ignore = mapping.word(0);
    const Program other{cluster, 0};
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
  EXPECT_EQ(*stage, 5);
}

TEST(Handles, AreNotFencedByTheirOwnRestoreThatTimedOut) {
  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  const Program locker{cluster, 0};
  const Program other{cluster, 0};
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

TEST(Handles, AnInterruptEndsASyncThatWaitsForItsNode) {
  LocalCluster cluster{5, "1M", {"--lease", "30s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program mapping{cluster, 0};
    const Program other{cluster, 0};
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
    const Program other{cluster, 0};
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
    if (GetParam()) {
      REQUIRE(fdsm_sync(other) != FDSM_OK);
      fdsm_t* next = nullptr;
      wait_until([&] { return fdsm_attach(cluster.socket(1).c_str(), &next) == FDSM_OK; });
      REQUIRE(fdsm_map(next, &base) == FDSM_FENCED);
      Program{cluster, 1}.map();
    } else {
      Program::check(fdsm_map(other, &base));
      REQUIRE(*static_cast<volatile std::uint64_t*>(base) == 42);
    }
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

}  // namespace
}  // namespace fdsm::test
