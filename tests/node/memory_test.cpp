#include <gtest/gtest.h>

#include "config/memory_budget.h"
#include "node/freed_memory.h"
#include "system/load.h"

namespace fdsm {
namespace {

TEST(UsableMemory, IsTheLowestLimitOfAnyEnclosingCgroup) {
  std::string name = std::filesystem::temp_directory_path() / "fdsm-cgroup-XXXXXX";
  const std::filesystem::path root = ::mkdtemp(name.data());
  const auto put = [&](const char* file, const char* text) {
    ASSERT_TRUE(make_private_folder((root / file).parent_path()) && write_private_file(root / file, text));
  };
  EXPECT_GT(usable_memory(root), 9000);
  put("proc/self/cgroup", "3:cpu:/other\n0::/job/step\n");
  put("sys/fs/cgroup/job/step/memory.max", "max\n");
  put("sys/fs/cgroup/job/memory.max", "9000\n");
  EXPECT_EQ(usable_memory(root), 9000);
  put("proc/self/cgroup", "4:memory:/job\n");
  put("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "7000\n");
  EXPECT_EQ(usable_memory(root), 7000);
  std::filesystem::remove_all(root);
}

TEST(MemoryBudget, AllThatANodeHoldsLeavesRoomForItsPrograms) {
  for (std::uint64_t share = 128 << 20; share < std::uint64_t{1} << 40; share += share / 7) {
    const std::uint64_t pages = memory_for_pages(share);
    EXPECT_LE(pages + pages / 2 + node_own_memory, share - share / 8) << share;
    EXPECT_GE(pages, share >= 512 << 20 ? share / 2 : share / 4) << share;
  }
}

/// A heap of 200 MB of copies. Every hundredth stays, so that the C library gives nothing back by itself.
class DroppedCopies : public testing::Test {
 protected:
  static constexpr std::int64_t megabyte = 1 << 20;

  void SetUp() override {
    for (std::vector<char>& copy : copies_) copy.assign(megabyte / 16, 1);
    if (::mallinfo2().uordblks < 200 * megabyte) GTEST_SKIP() << "a sanitizer has replaced the heap";
    for (std::size_t index = 0; index < copies_.size(); ++index) {
      if (index % 100 != 99) copies_[index] = std::vector<char>{};
    }
    ASSERT_GT(held(), 190 * megabyte);
  }
  [[nodiscard]] std::int64_t held() const { return FreedMemory::private_bytes() - before_; }

  FreedMemory freed;

 private:
  std::int64_t before_ = FreedMemory::private_bytes();
  std::vector<std::vector<char>> copies_{3200};
};

TEST_F(DroppedCopies, StayWhileThereIsRoomAndGoBackWhenPagesNeedIt) {
  freed.tend(std::chrono::hours{1}, 400 * megabyte);
  EXPECT_GT(held(), 190 * megabyte);
  freed.tend(std::chrono::hours{2}, 100 * megabyte);
  EXPECT_LT(held(), 100 * megabyte);
}

}  // namespace
}  // namespace fdsm
