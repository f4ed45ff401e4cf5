// Kernels and settings that differ from this machine's.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <fstream>

#include "paging/probe.h"

namespace fdsm {
namespace {

TEST(Kernel, OneThatLosesWriteProtectionIsRefused) {
  if (const std::string problem = probe_paging().problem; !problem.empty()) GTEST_SKIP() << problem;
  const auto lose_protection = [](Region& region, const Userfault& userfault) {
    EXPECT_EQ(userfault.unprotect({PageId{0}}), 0);
    return rebuild_page_table(region, userfault);
  };
  const std::string problem = probe_paging(lose_protection).problem;
  EXPECT_NE(problem.find("cannot map the block"), std::string::npos) << problem;
  EXPECT_NE(problem.find("51d3d5eb74ff"), std::string::npos) << problem;
}

constexpr int cannot_try = 77;

/// As a child process. Its own tmpfs stands in for `shmem_enabled=always`, which is the whole machine's.
int pages_taken_by_one_write() {
  const std::string user = "0 " + std::to_string(::getuid()) + " 1";
  const std::string group = "0 " + std::to_string(::getgid()) + " 1";
  if (::unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return cannot_try;
  std::ofstream{"/proc/self/setgroups"} << "deny";
  std::ofstream{"/proc/self/uid_map"} << user;
  std::ofstream{"/proc/self/gid_map"} << group;
  if (::mount("tmpfs", "/tmp", "tmpfs", 0, "huge=always") != 0) return cannot_try;

  constexpr std::uint64_t bytes = 8 << 20;
  const Fd file{::open("/tmp/block", O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
  if (!file || ::ftruncate(file.get(), bytes) != 0) return cannot_try;
  const auto pages_taken = [&] {
    struct stat status{};
    ::fstat(file.get(), &status);
    return static_cast<int>(status.st_blocks * 512 / static_cast<blkcnt_t>(page_size));
  };
  const PageBytes page{};
  if (::fcntl(file.get(), F_SETFL, 0) != 0 || ::pwrite(file.get(), page.data(), page.size(), 0) < 0 ||
      pages_taken() == 1)
    return cannot_try;
  const int before = pages_taken();
  Region region = Region::map(file.get(), bytes, PROT_READ | PROT_WRITE).value();
  return region.write(bytes / 2, page) ? std::min(pages_taken() - before, 2) : 0;
}

TEST(Kernel, APageTakesOnePageWhereSharedMemoryIsHugeByDefault) {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(pages_taken_by_one_write());
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFEXITED(status));
  if (WEXITSTATUS(status) == cannot_try) GTEST_SKIP() << "cannot mount a tmpfs with huge pages";
  EXPECT_EQ(WEXITSTATUS(status), 1);
}

// Otherwise half of the tests of paging would be skipped, and pass.
TEST(Kernel, TheProbeFindsWhatLinuxHasHadSince6Point4) {
  utsname name{};
  ::uname(&name);
  const PagingSupport support = probe_paging();
  if (!support.problem.empty() || ::strverscmp(static_cast<const char*>(name.release), "6.4") < 0)
    GTEST_SKIP();
  EXPECT_TRUE(support.shared_copies);
}

}  // namespace
}  // namespace fdsm
