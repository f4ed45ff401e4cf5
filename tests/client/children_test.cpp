// A child of fork has its parent's pointers, and its family answers for its stores.
#include <fcntl.h>
#include <link.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>
#include <deque>

#include "program.h"

namespace fdsm::test {
namespace {

/// What only its stack and thread-locals point to would look leaked.
bool first_thread_has_ended = false;

}  // namespace

// NOLINTNEXTLINE(*-reserved-identifier,*-identifier-naming,cert-dcl*)
extern "C" [[gnu::visibility("default")]] int __lsan_is_turned_off() {
  return first_thread_has_ended ? 1 : 0;
}

namespace {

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

  /// A parent stores, and its child has not used the block when `fault` comes. The child must end with it.
  void expect_to_end(const std::function<void()>& fault) {
    std::array<int, 2> ends{};
    ASSERT_EQ(::pipe(ends.data()), 0);
    const Fd lifeline{ends[0]};
    Shared<std::atomic<int>> stage;
    Child parent{[&] {
      Program dsm{cluster, 0};
      dsm.word(0) = 42;
      if (::fork() == 0) {
        *stage = 1;
        wait_until([&] { return *stage == 2; });
        *stage = 3 + static_cast<int>(dsm.word(0));
        ::_exit(0);
      }
      for (;;) ::pause();
    }};
    ::close(ends[1]);
    wait_until([&] { return *stage == 1; });
    fault();
    EXPECT_EQ(parent.wait(), Child::killed);
    *stage = 2;
    char nothing = 0;
    EXPECT_EQ(::read(lifeline.get(), &nothing, 1), 0);
    EXPECT_EQ(*stage, 2);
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
  expect_to_end([&] { lose_lease(); });
}

TEST_F(Children, EndIfTheirNodeHasRestarted) {
  expect_to_end([&] {
    cluster.kill(0);
    cluster.up();
  });
}

/// The parameter says whether the stall costs the node its lease.
class ChildrenOfAStalledNode : public testing::TestWithParam<bool> {};

TEST_P(ChildrenOfAStalledNode, ComeOutOfForkWithTheBlockOrNotAtAll) {
  LocalCluster cluster{5, "1M", {"--lease", GetParam() ? "3s" : "30s"}};
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Fd said{ends[0]};
  Shared<std::atomic<pid_t>> forked;
  Child parent{[&] {
    static Program dsm{cluster, 0};
    dsm.word(0) = 42;
    REQUIRE(::signal(SIGUSR1, [](int) { ++dsm.word(0); }) != SIG_ERR);
    cluster.pause(0);
    const pid_t child = ::fork();
    if (child == 0) {
      const auto seen = static_cast<char>(dsm.word(0));
      ::_exit(static_cast<int>(::write(ends[1], &seen, 1)));
    }
    ::kill(child, SIGUSR1);
    *forked = child;
  }};
  ::close(ends[1]);
  wait_until([&] { return *forked != 0; });
  if (GetParam()) std::ignore = Program(cluster, 1).read(0);
  cluster.resume(0);
  char seen = 0;
  EXPECT_EQ(::read(said.get(), &seen, 1), GetParam() ? 0 : 1);
  EXPECT_EQ(seen, GetParam() ? 0 : 43);
}

INSTANTIATE_TEST_SUITE_P(Children, ChildrenOfAStalledNode, testing::Bool());

TEST_F(Children, WhoseNodeDiesDuringTheForkDoNotMapWithoutTheirParentsStores) {
  Shared<std::atomic<int>> stage;
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Fd said{ends[0]};
  Child parent{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 42;
    cluster.pause(0);
    if (::fork() != 0) {
      *stage = 1;
      ::pause();
    }
    *stage = 2;
    wait_until([&] { return *stage == 3; });
    // The family is told of the loss only once, and another member may be the one to hear it.
    void* base = nullptr;
    for (int tries = 0; tries < 2 && base == nullptr; ++tries) {
      fdsm_t* own = nullptr;
      if (fdsm_attach(cluster.socket(0).c_str(), &own) == FDSM_OK && fdsm_sync(own) == FDSM_OK) {
        REQUIRE(::write(ends[1], "attached", 8) == 8);
        fdsm_map(own, &base);
      }
    }
    ::_exit(static_cast<int>(::write(ends[1], ", ran on", 8)));
  }};
  ::close(ends[1]);
  wait_until([&] { return *stage == 1; });
  cluster.kill(0);
  wait_until([&] { return *stage == 2; });
  cluster.up();
  *stage = 3;
  std::string text;
  for (char letter = 0; ::read(said.get(), &letter, 1) == 1;) text += letter;
  EXPECT_EQ(text, "attached");
}

TEST_F(Children, ThatCloseAllDescriptorsKeepTheBlockAndPassItOn) {
  expect_to_work([&](Program& parents) {
    REQUIRE(::close_range(3, ~0U, 0) == 0);
    for (int file = 0; file < 16; ++file) REQUIRE(::open("/dev/null", O_RDONLY) >= 0);
    std::this_thread::sleep_for(700ms);  // The library looks at its descriptors twice a second.
    REQUIRE(parents.word(0)++ == 42 && parents.word(9 * page)++ == 0);
    run_in_child([&] { REQUIRE(parents.word(0)++ == 43); });
    Program own{cluster, 0};
    REQUIRE(own.word(0) == 44 && fdsm_sync(own) == FDSM_OK);
  });
  cluster.kill(0);
  EXPECT_EQ(Program(cluster, 1).read(0), 44);
}

TEST_F(Children, ThatCloseAllDescriptorsAreStillEndedWithTheirNodeAndSayWhy) {
  Shared<std::atomic<bool>> closed;
  const Fd errors{::memfd_create("errors", 0)};
  Child parent{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 42;
    if (::fork() != 0) return;
    REQUIRE(::dup2(errors.get(), STDERR_FILENO) >= 0 && ::close_range(3, ~0U, 0) == 0);
    for (*closed = true;;) ::pause();
  }};
  EXPECT_SUCCEEDS(parent);
  wait_until([&] { return closed->load(); });
  cluster.kill(0);
  const std::string path = "/proc/self/fd/" + std::to_string(errors.get());
  wait_until([&] { return !read_file(path).value_or("").empty(); });
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "lost its node", read_file(path).value());
}

TEST_F(Children, HoldNoFileOpenThatTheyHaveClosed) {
  Child parent{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 42;
    std::array<int, 2> ends{};
    REQUIRE(::pipe(ends.data()) == 0 && ::dup2(ends[1], STDOUT_FILENO) >= 0);
    const Child child{[&] {
      ::close(ends[1]);
      ::close(STDOUT_FILENO);
      for (;;) ::pause();
    }};
    ::close(ends[1]);
    ::close(STDOUT_FILENO);
    char nothing = 0;
    REQUIRE(::read(ends[0], &nothing, 1) == 0);
  }};
  EXPECT_SUCCEEDS(parent);
}

TEST_F(Children, WhoseLastThreadEndsFlushTheirOutput) {
  const Fd output{::memfd_create("output", 0)};
  const std::string path = "/proc/self/fd/" + std::to_string(output.get());
  expect_to_work([&](Program&) {
    REQUIRE(std::fputs("kept", std::fopen(path.c_str(), "w")) >= 0);
    std::thread{[] {}}.join();
    first_thread_has_ended = true;
    ::syscall(SYS_exit, 0);
  });
  EXPECT_EQ(read_file(path).value(), "kept");
}

TEST_F(Children, MayCallExecEvenIfTheyCannotReachTheNode) {
  Child parent{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 42;
    const auto exec = [] {
      ::execlp("true", "true", nullptr);
      REQUIRE(false);
    };
    run_in_child(exec);
    REQUIRE(std::system("true") == 0 && ::pclose(::popen("true", "r")) == 0);  // NOLINT(cert-env33-c)
    std::filesystem::remove(cluster.socket(0));
    run_in_child(exec);
  }};
  EXPECT_SUCCEEDS(parent);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "this child of fork cannot use", parent.errors());
}

TEST(ChildrenBesideAWriter, ThatReadPrefetchAndMapLoadEveryAcknowledgedWrite) {
  constexpr std::uint64_t pages = 512;
  const LocalCluster cluster{5, "32M", {"--durability", "memory"}};
  Shared<std::uint64_t> value;
  const Stranger writer{[&] {
    const std::vector words(pages * page / 8, ++*value);
    Program::check(fdsm_write(Program{cluster, 1}, 0, words.data(), pages * page));
  }};
  Child parent{[&] {
    Program dsm{cluster, 0};
    std::ignore = dsm.word(0);
    for (std::uint64_t round = 1; round <= 200; ++round) {
      writer.run();
      run_in_child([&] {
        for (std::uint64_t at = 0; at < 8 + round; ++at) REQUIRE(dsm.word(at * page) == *value);
        Program own{cluster, 0};
        Program::check(fdsm_prefetch(own, 0, pages * page, 0));
        std::this_thread::sleep_for(round * 37 % 1500 * 1us);
        own.map();
        writer.run();
        for (std::uint64_t at = 0; at < pages; ++at) REQUIRE(own.word(at * page) == *value);
      });
    }
  }};
  EXPECT_SUCCEEDS(parent);
}

TEST_F(Children, MayBeForkedByManyThreadsWhileOthersAttachAndSync) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer's malloc may stay locked in a child of fork";
#endif
  constexpr std::uint64_t forkers = 4;
  constexpr std::uint64_t rounds = 25;
  Child parent{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 0;
    const std::jthread busy{[&](const std::stop_token& stop) {
      while (!stop.stop_requested()) Program{cluster, 0}.add(page, 1);
    }};
    const auto work = [&] {
      ++dsm.word(0);
      Program::check(fdsm_sync(Program{cluster, 0}));
    };
    std::array<std::jthread, forkers> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread{[&] {
        for (std::uint64_t round = 0; round < rounds; ++round) run_in_child(work);
      }};
    }
    for (std::jthread& thread : threads) thread.join();
  }};
  EXPECT_SUCCEEDS(parent);
  EXPECT_EQ(Program(cluster, 1).read(0), forkers * rounds);
}

TEST_F(Children, LeaveEachOtherEnoughTimers) {
  constexpr int no_namespace = 77;
  constexpr std::uint64_t count = 60;
  Child parent{[&] {
    // There it is the only one to count towards the limit.
    if (::unshare(CLONE_NEWUSER) != 0) ::_exit(no_namespace);
    const rlimit few{4096, 4096};
    REQUIRE(::setrlimit(RLIMIT_SIGPENDING, &few) == 0);
    Program dsm{cluster, 0};
    dsm.word(0) = 0;
    std::deque<Child> children;
    while (children.size() < count) {
      const Child& child = children.emplace_back([&] {
        for (++dsm.word(0);;) ::pause();
      });
      wait_until([&] { return dsm.word(0) == children.size() || !child.running(); });
      if (!child.running()) quit(child.errors().c_str(), __LINE__);
    }
  }};
  if (parent.wait() == no_namespace) GTEST_SKIP() << "no user namespaces";
  EXPECT_SUCCEEDS(parent);
}

TEST_F(Children, GetTheirMappingFromFdsmMapWithNoHelpFromTheNode) {
  expect_to_work([&](Program& parents) {
    Program own{cluster, 0};
    fdsm_set_timeout(own, 1);
    cluster.pause(0);
    void* base = nullptr;
    const int code = fdsm_map(own, &base);
    cluster.resume(0);
    fdsm_set_timeout(own, 0);
    REQUIRE(code == FDSM_OK && ++*static_cast<std::uint64_t*>(base) == 43 && parents.word(0) == 43);
  });
}

TEST_F(Children, KeepTheirParentsPointersAfterAHandleOfTheirOwn) {
  expect_to_work([&](Program& parents) {
    for (std::uint64_t value = 42; value < 48; value += 2) {
      REQUIRE(Program{cluster, 0}.word(0)++ == value);
      REQUIRE(parents.word(0)++ == value + 1);
    }
  });
}

TEST_F(Children, CannotAttachToAnotherClusterOrNode) {
  const LocalCluster second{5, "1M"};
  expect_to_work([&](Program& parents) {
    REQUIRE(is_refused(second, 0) && is_refused(cluster, 1) && parents.word(0) == 42);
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

TEST_F(Children, MayBeForkedOnTheSmallestStack) {
#ifdef __SANITIZE_ADDRESS__
  constexpr int room_for_sanitizer = 64 << 10;
#else
  constexpr int room_for_sanitizer = 0;
#endif
  expect_to_work([](Program& parents) {
    toucher = &parents;
    pthread_attr_t attributes{};
    ::pthread_attr_init(&attributes);
    REQUIRE(::pthread_attr_setstacksize(&attributes, PTHREAD_STACK_MIN + room_for_sanitizer) == 0);
    const auto fork = [](void* same) {
      if (::fork() == 0) touch(0), ::_exit(0);
      return ::wait(nullptr), same;
    };
    pthread_t thread{};
    REQUIRE(::pthread_create(&thread, &attributes, fork, nullptr) == 0);
    ::pthread_join(thread, nullptr);
    REQUIRE(parents.word(0) == 43);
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

TEST_F(Children, MayFirstUseTheBlockInAnySystemCall) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root's userfaultfd is sure to serve the kernel";
  expect_to_work([&](Program&) {
    auto* const base = reinterpret_cast<void*>(0x300000000000);  // NOLINT(performance-no-int-to-ptr)
    REQUIRE(::getrandom(base, 8, 0) == 8);
  });
}

TEST_F(Children, OfAForkWithNoHandlersHaveNeitherTheBlockNorTheHandle) {
  Child parent{[&] {
    static Program dsm{cluster, 0};
    dsm.word(0) = 42;
    REQUIRE(::signal(SIGSEGV, [](int) { ::_exit(7); }) != SIG_ERR);
    const auto body = [](void*) {
      return fdsm_sync(dsm) == FDSM_INVALID ? static_cast<int>(dsm.word(0)) : 1;
    };
    const auto faults = [&](pid_t child) {
      if (child == 0) ::_exit(body(nullptr));
      int status = -1;
      return ::waitpid(child, &status, 0) == child && WEXITSTATUS(status) == 7;
    };
    alignas(16) static std::array<char, 1 << 20> stack;
    REQUIRE(faults(::_Fork()) && faults(static_cast<pid_t>(::syscall(SYS_fork))));
    REQUIRE(faults(::clone(body, stack.end(), SIGCHLD, nullptr)));
  }};
  EXPECT_SUCCEEDS(parent);
}

/// The parent does not map the block. Its child attaches, maps and stores.
class ChildrenThatStore : public testing::Test {
 protected:
  /// The code of the parent's `call`, after `meanwhile` has run elsewhere.
  int code_after(const std::function<void()>& meanwhile) {
    Program::check(fdsm_checkpoint(Program{cluster, 2}, 1));
    Shared<std::atomic<int>> stage;
    Shared<std::atomic<int>> code;
    Child parent{[&] {
      Program dsm{cluster, 0};
      run_in_child([&] {
        Program own{cluster, 0};
        own.word(0) = 7;
        child_ends(own);
      });
      REQUIRE(dsm.read(0) == 7);
      *stage = 1;
      wait_until([&] { return *stage == 2; });
      *code = call(dsm);
      Program::check(fdsm_sync(Program{cluster, 1}));
      ::_exit(0);
    }};
    wait_until([&] { return *stage == 1 || !parent.running(); });
    meanwhile();
    *stage = 2;
    EXPECT_SUCCEEDS(parent);
    return *code;
  }
  void restore() const { Program::check(fdsm_restore(Program{cluster, 2}, nullptr)); }
  void restart_their_node() {
    cluster.kill(0);
    cluster.up();
  }
  int sync_anew() const { return fdsm_sync(Program{cluster, 0}); }

  LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  std::function<void(Program&)> child_ends = [](Program&) { ::_exit(0); };
  std::function<int(Program&)> call = [](Program& dsm) { return fdsm_sync(dsm); };
};

TEST_F(ChildrenThatStore, HaveNoUndoneStoreConfirmedByTheirParent) {
  using Call = int (*)(Program&);
  for (const Call confirm : {+[](Program& dsm) { return fdsm_sync(dsm); },
                             +[](Program& dsm) { return fdsm_write(dsm, page, "", 1); },
                             +[](Program& dsm) { return fdsm_checkpoint(dsm, 2); }}) {
    call = confirm;
    EXPECT_EQ(code_after([&] { restore(); }), FDSM_FENCED);
    EXPECT_EQ(Program(cluster, 2).read(0), 0);
  }
}

TEST_F(ChildrenThatStore, KeepTheirParentOnTheNodeUntilItHasSynced) {
  call = [&](Program& dsm) { return is_refused(cluster, 1) ? fdsm_sync(dsm) : -1; };
  EXPECT_EQ(code_after([] {}), FDSM_OK);
}

TEST_F(ChildrenThatStore, FenceTheirParentAfterTheNodesRestartUnlessTheyHadSynced) {
  call = [&](Program&) { return sync_anew(); };
  EXPECT_EQ(code_after([&] { restart_their_node(); }), FDSM_FENCED);
  child_ends = [](Program& own) { ::_exit(fdsm_sync(own)); };
  EXPECT_EQ(code_after([&] { restart_their_node(); }), FDSM_OK);
  child_ends = [](Program&) {};
  EXPECT_EQ(code_after([&] { restore(), restart_their_node(); }), FDSM_OK);
}

TEST_F(ChildrenThatStore, DoNotFenceTheirParentForWhatWasSyncedOrKept) {
  const auto keep = [&] { Program::check(fdsm_checkpoint(Program{cluster, 2}, 2)); };
  EXPECT_EQ(code_after([&] { keep(), restore(); }), FDSM_OK);
  Program(cluster, 2).write(0, 0);
  child_ends = [](Program& own) { ::_exit(fdsm_sync(own)); };
  EXPECT_EQ(code_after([&] { restore(); }), FDSM_OK);
}

TEST_F(ChildrenThatStore, NorForItsOwnRestore) {
  call = [](Program& dsm) { return Program::check(fdsm_restore(dsm, nullptr)), FDSM_OK; };
  EXPECT_EQ(code_after([] {}), FDSM_OK);
}

}  // namespace
}  // namespace fdsm::test
