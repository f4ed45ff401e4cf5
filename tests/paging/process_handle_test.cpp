#include "paging/process_handle.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>

namespace fdsm {
namespace {

TEST(ProcessHandle, LaterLinesInTheSameFileLeaveTheLastWords) {
  const Fd log{::memfd_create("log", 0)};
  const Fd own_error{::dup(STDERR_FILENO)};
  ::dup2(log.get(), STDERR_FILENO);
  const int child = ::fork();
  if (child == 0) ::_exit(::pause());
  ::dup2(own_error.get(), STDERR_FILENO);
  ASSERT_GT(child, 0);
  EXPECT_TRUE(ProcessHandle{child}.kill("why;"));
  ::waitpid(child, nullptr, 0);
  ASSERT_EQ(::write(log.get(), "next", 4), 4);
  std::array<char, 16> text{};
  EXPECT_EQ(::pread(log.get(), text.data(), text.size() - 1, 0), 8);
  EXPECT_STREQ(text.data(), "why;next");
}

}  // namespace
}  // namespace fdsm
