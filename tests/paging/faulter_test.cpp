#include "paging/faulter.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <thread>

namespace fdsm {
namespace {

using namespace std::chrono_literals;

TEST(Faulter, APageIsAwaitedUntilItsThreadHasRun) {
  if (!std::filesystem::exists("/proc/self/schedstat")) GTEST_SKIP() << "the kernel keeps no schedstat";
  const pid_t child = ::fork();
  if (child == 0) {
    for (;;) ::raise(SIGSTOP);
  }
  const auto until_stopped = [&] {
    ::waitpid(child, nullptr, WUNTRACED);
    std::this_thread::sleep_for(100ms);  // It tells its parent just before it leaves the processor.
  };
  until_stopped();

  ThreadFiles files;
  Faulter thread{files, child, child};
  thread.wait_for({.page = PageId{3}});
  EXPECT_EQ(thread.awaits(PageId{3}), Awaited::no);
  thread.about_to_wake();
  EXPECT_GE(thread.awaits(PageId{3}), Awaited::imminent);
  EXPECT_EQ(thread.awaits(PageId{2}), Awaited::no);

  ::kill(child, SIGCONT);
  until_stopped();
  (void)thread.awaits(PageId{3});  // The first sight of a turn may be at its very start.
  std::this_thread::sleep_for(1ms);
  EXPECT_EQ(thread.awaits(PageId{3}), Awaited::no);
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
}

TEST(Faulter, AThreadThatMovesOnHoldsNothingBack) {
  ThreadFiles files;
  Faulter thread{files, ::getpid(), ::gettid()};
  for (const std::uint64_t page : {1, 2, 3}) {
    thread.wait_for({.page = PageId{page}});
    EXPECT_EQ(thread.awaits(PageId{page - 1}), Awaited::no);
    thread.about_to_wake();
  }
}

}  // namespace
}  // namespace fdsm
