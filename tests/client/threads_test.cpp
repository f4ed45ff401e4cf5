// What programs do with their threads works as it does without the library.
#include <aio.h>
#include <linux/futex.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <fstream>
#include <latch>

#include "bare_syscall.h"
#include "program.h"

namespace fdsm::test {
namespace {

TEST(Threads, ACancelledOneFinishesItsCallFirst) {
  const LocalCluster cluster;
  Child program{[&] {
    static std::string socket = cluster.socket(0);
    // Apart, since AddressSanitizer does not clear the frames that a cancellation unwinds.
    static void (*volatile make_calls)() = [] {
      fdsm_t* dsm = nullptr;
      void* base = nullptr;
      REQUIRE(fdsm_attach(socket.c_str(), &dsm) == FDSM_OK && fdsm_map(dsm, &base) == FDSM_OK);
      aiocb request{.aio_fildes = ::memfd_create("out", 0), .aio_buf = base, .aio_nbytes = 8};
      request.aio_sigevent.sigev_notify = SIGEV_NONE;
      REQUIRE(::aio_write(&request) == 0 && ::munmap(base, page) == -1);
      REQUIRE(fdsm_fetch_add(dsm, 0, 1, nullptr) == FDSM_OK && fdsm_detach(dsm) == FDSM_OK);
    };
    const auto work = [](void*) -> void* {
      ::pthread_cancel(::pthread_self());
      make_calls();
      ::pthread_testcancel();
      return nullptr;
    };
    pthread_t worker{};
    void* result = nullptr;
    REQUIRE(::pthread_create(&worker, nullptr, work, nullptr) == 0 && ::pthread_join(worker, &result) == 0);
    REQUIRE(result == PTHREAD_CANCELED);
  }};
  EXPECT_SUCCEEDS(program);
  EXPECT_EQ(Program(cluster, 1).read(0), 1);
}

TEST(Threads, ACrowdThatWaitsForASecondLockLetsItsHolderReadAndLock) {
  constexpr std::uint32_t crowd = 1100;
  const LocalCluster cluster{5, "16M", {"--durability", "memory"}};
  Child program{[&] {
    const Program dsm{cluster, 0};
    Program::check(fdsm_lock(dsm, 0));
    std::latch all_hold_one{crowd + 1};
    std::vector<std::jthread> threads;
    for (std::uint32_t own = 1; own <= crowd; ++own) {
      threads.emplace_back([&, own] {
        Program::check(fdsm_lock(dsm, own));
        all_hold_one.arrive_and_wait();
        Program::check(fdsm_lock(dsm, 0));
        Program::check(fdsm_unlock(dsm, 0));
        Program::check(fdsm_unlock(dsm, own));
      });
    }
    all_hold_one.arrive_and_wait();
    std::this_thread::sleep_for(500ms);
    fdsm_set_timeout(dsm, 60'000);
    REQUIRE(dsm.read(5 * page) == 0);
    Program::check(fdsm_lock(dsm, crowd + 1));
    Program::check(fdsm_unlock(dsm, crowd + 1));
    Program::check(fdsm_unlock(dsm, 0));
    threads.clear();
  }};
  EXPECT_SUCCEEDS(program);
}

TEST(Threads, TheProcessExitsWhenTheProgramsLastOneHas) {
  const LocalCluster cluster;
  Child program{[&] {
    static fdsm_t* dsm = nullptr;
    void* base = nullptr;
    REQUIRE(fdsm_attach(cluster.socket(0).c_str(), &dsm) == FDSM_OK && fdsm_map(dsm, &base) == FDSM_OK);
    std::ignore = std::atexit([] { ::_exit(fdsm_detach(dsm) == FDSM_OK ? 7 : 1); });
    std::thread{[base] {
      std::this_thread::sleep_for(700ms);
      *static_cast<std::uint64_t*>(base) = 5;
    }}.detach();
    // What pthread_exit ends with. It would first unwind through the test's frames.
    ::syscall(SYS_exit, 0);
  }};
  for (int tries = 0; tries < 300 && program.running(); ++tries) std::this_thread::sleep_for(100ms);
  ASSERT_FALSE(program.running());
  EXPECT_EQ(program.wait(), 7) << program.errors();
  EXPECT_EQ(Program(cluster, 1).read(0), 5);
}

// By that it tells a long call that holds it up from one that hangs.
TEST(Threads, TheNodeStillSeesTheProcesssMemoryWhenTheMainOneHasEnded) {
  const LocalCluster cluster;
  Shared<std::atomic<pid_t>> mapper;
  const Child program{[&] {
    static Program dsm{cluster, 0};
    dsm.map();
    *mapper = ::getpid();
    std::thread{[] {
      for (;;) ::pause();
    }}.detach();
    ::syscall(SYS_exit, 0);
  }};
  const auto first_number = [](const std::filesystem::path& file) {
    std::uint64_t number = 0;
    std::ifstream{file} >> number;
    return number;
  };
  wait_until([&] { return *mapper != 0 || !program.running(); });
  wait_until([&] { return first_number("/proc/" + std::to_string(*mapper) + "/statm") == 0; });
  const std::string files = "/proc/" + std::to_string(first_number(cluster.folder() / "node-0/pid")) + "/fd";
  std::uint64_t pages = 0;
  for (const auto& file : std::filesystem::directory_iterator{files}) {
    std::error_code closed;
    if (std::filesystem::read_symlink(file, closed).filename() == "statm") pages += first_number(file);
  }
  EXPECT_GT(pages, 0);
}

// Inside pthread_create every signal is blocked, and on a crowded core a thread stays there for seconds.
TEST(Threads, OneThatGetsNoProcessorWithItsSignalsBlockedIsNotTakenForDeaf) {
  const LocalCluster cluster{5, "1M", {"--lease", "10s"}};
  Child program{[&] {
    Program dsm{cluster, 0};
    dsm.map();
    cpu_set_t one{};
    CPU_SET(::sched_getcpu(), &one);
    REQUIRE(::sched_setaffinity(0, sizeof one, &one) == 0);
    const auto end = std::chrono::steady_clock::now() + 4s;
    const auto in_time = [&] { return std::chrono::steady_clock::now() < end; };
    std::vector<std::jthread> threads;
    for (int count = 0; count < 8; ++count) {
      threads.emplace_back([&] {
        while (in_time()) {
        }
      });
    }
    threads.emplace_back([&] {
      const std::uint64_t all = ~std::uint64_t{0};
      REQUIRE(bare_syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all, nullptr, 8) == 0);
      const sched_param none{};
      REQUIRE(::sched_setscheduler(0, SCHED_IDLE, &none) == 0);
      while (std::chrono::steady_clock::now() < end - 500ms) ::sched_yield();
      bare_syscall(SYS_rt_sigprocmask, SIG_UNBLOCK, &all, nullptr, 8);
    });
    threads.emplace_back([&] {
      while (in_time()) std::jthread{[] { REQUIRE(::usleep(200) == 0); }};
    });
    threads.clear();
  }};
  EXPECT_SUCCEEDS(program);
  EXPECT_EQ(program.errors(), "");
}

TEST(Threads, AWaitAsLibcxxMakesForAWideAtomicEndsEarly) {
  const LocalCluster cluster;
  Child program{[&] {
    Program dsm{cluster, 0};
    dsm.map();
    int proxy = 0;
    const timespec limit{.tv_sec = 2};
    REQUIRE(::syscall(SYS_futex, &proxy, FUTEX_WAIT_PRIVATE, 0, &limit) == 0);
  }};
  EXPECT_SUCCEEDS(program);
}

#ifndef __SANITIZE_ADDRESS__  // It ignores mlockall.
TEST(Threads, AUserWhoLocksAllFutureMemoryCanStillMap) {
  const LocalCluster cluster{5, "64M"};
  Child program{[&] {
    // Root may attach to the node, but without its capabilities it has a user's limit.
    const std::array<std::uint32_t, 2> header{0x20080522, 0};
    const std::array<std::uint32_t, 6> none{};
    const rlimit limit{8 << 20, 8 << 20};
    if (::setrlimit(RLIMIT_MEMLOCK, &limit) != 0) ::_exit(77);
    REQUIRE(bare_syscall(SYS_capset, header.data(), none.data()) == 0 && ::mlockall(MCL_FUTURE) == 0);
    Program dsm{cluster, 0};
    dsm.word(0) = 5;
    REQUIRE(::write(::memfd_create("out", 0), dsm.map(), 9 << 20) == 9 << 20);
  }};
  if (program.wait() == 77) GTEST_SKIP() << "the limit on locked memory is lower than usual";
  EXPECT_SUCCEEDS(program);
  EXPECT_EQ(Program(cluster, 1).read(0), 5);
}
#endif

}  // namespace
}  // namespace fdsm::test
