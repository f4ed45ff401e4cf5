// Copies between processes, as MPI makes them, with the block at either end.
#include <sys/syscall.h>
#include <sys/uio.h>

#include <numeric>

#include "program.h"

namespace fdsm::test {
namespace {

using Words = std::vector<std::uint64_t>;

Words numbered(std::size_t count, std::uint64_t first) {
  Words words(count);
  std::iota(words.begin(), words.end(), first);
  return words;
}

class OtherProcesses : public testing::TestWithParam<User> {
 protected:
  struct Board {
    std::atomic<pid_t> target{0};
    std::atomic<char*> base{nullptr};
    std::atomic<std::uint64_t*> outside{nullptr};
  };

  /// Maps the block on node 0, and holds its first page for writing.
  void be_target() {
    Program dsm{cluster, 0};
    become(GetParam());
    ::prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
    std::uint64_t outside = 77;
    dsm.word(0) = 1;
    REQUIRE(fdsm_sync(dsm) == FDSM_OK);
    board->base = dsm.map();
    board->outside = &outside;
    board->target = ::getpid();
    for (;;) ::pause();
  }

  template <class Call>
  ssize_t copy(Call call, void* own, std::uint64_t offset, std::size_t bytes) {
    const iovec here{own, bytes};
    const iovec there{board->base + offset, bytes};
    return call(board->target, &here, 1, &there, 1, 0);
  }

  void SetUp() override {
    wait_until([&] { return board->target != 0 || !target.running(); });
    ASSERT_TRUE(target.running()) << target.errors();
  }

  LocalCluster cluster{5, "32M"};
  Shared<Board> board;
  Child target{[this] { be_target(); }};
};

TEST_P(OtherProcesses, WhatIsPutIsSavedThoughARivalTakesThePages) {
  constexpr std::size_t count = 64 * page / 8 - 1;
  constexpr std::uint64_t rounds = 30;
  const Child rival{[&] {
    for (Program dsm{cluster, 2};;) ++dsm.word(count * 8);
  }};
  Shared<std::atomic<bool>> done;
  Child origin{[&] {
    Shared<std::uint64_t> last;
    const Stranger witness{[&] {
      Words seen(count);
      REQUIRE(fdsm_read(Program{cluster, 3}, 0, seen.data(), count * 8) == FDSM_OK);
      REQUIRE(seen == numbered(count, *last << 32));
    }};
    Program dsm{cluster, 1};
    become(GetParam());
    dsm.map();
    for (std::uint64_t round = 1; round <= rounds; ++round) {
      Words words = numbered(count, round << 32);
      REQUIRE(copy(::process_vm_writev, words.data(), 0, count * 8) == count * 8);
      *last = round;
      if (round < rounds) witness.run();
    }
    *done = true;
    for (;;) ::pause();
  }};
  wait_until([&] { return *done || !origin.running(); });
  ASSERT_TRUE(*done) << origin.errors();
  cluster.kill(1);
  EXPECT_EQ(Program(cluster, 3).read(8), (rounds << 32) + 1);
}

TEST_P(OtherProcesses, WhatIsGotIsCurrentThoughTheTargetsNodeIsStalled) {
  cluster.pause(0);
  Program{cluster, 2}.write(0, 2);
  Child origin{[&] {
    Program dsm{cluster, 1};
    become(GetParam());
    dsm.map();
    std::uint64_t word = 0;
    REQUIRE(copy(::process_vm_readv, &word, 0, 8) == 8 && word == 2);
    const auto by_number = [](auto... arguments) { return ::syscall(SYS_process_vm_readv, arguments...); };
    const iovec here{&word, 8};
    const iovec there{board->base, 8};
    word = 0;
    REQUIRE(by_number(board->target.load(), &here, 1L, &there, 1L, 0L) == 8 && word == 2);
  }};
  EXPECT_SUCCEEDS(origin);
  cluster.resume(0);
}

TEST_P(OtherProcesses, ListsMayMixTheBlockWithOtherMemoryAndEndAtItsEdge) {
  Words words = numbered((5 << 20) / 8, 5);  // More than goes through in one piece.
  const std::size_t bytes = words.size() * 8;
  ASSERT_EQ(fdsm_write(Program{cluster, 2}, page, words.data(), bytes), FDSM_OK);
  Child origin{[&] {
    Program dsm{cluster, 1};
    become(GetParam());
    char* const absent = dsm.map() + (16 << 20);
    const std::array here{iovec{absent, 3}, iovec{absent + 3, bytes + 5}};
    const std::array there{iovec{board->base + page, bytes}, iovec{}, iovec{board->outside, 8}};
    REQUIRE(::process_vm_readv(board->target, here.data(), 2, there.data(), 3, 0) == ssize_t(bytes + 8));
    REQUIRE(std::memcmp(absent, words.data(), bytes) == 0 && dsm.word((16 << 20) + bytes) == 77);
    const iovec also_absent{dsm.map() + (30 << 20), 8};
    REQUIRE(::process_vm_readv(board->target, &also_absent, 1, &there[2], 1, 0) == 8 &&
            dsm.word(30 << 20) == 77);
    REQUIRE(copy(::process_vm_readv, words.data(), (32 << 20) - 8, 16) == 8);
  }};
  EXPECT_SUCCEEDS(origin);
}

// Such a process attaches for the copy, which takes the node's own user.
TEST_P(OtherProcesses, OneThatMapsAnotherBlockOrNoneStillReachesTheTargets) {
  const LocalCluster another;
  Child origin{[&] {
    std::uint64_t word = 0;
    REQUIRE(copy(::process_vm_readv, &word, 0, 8) == 8 && word == 1);
    REQUIRE(copy(::process_vm_readv, &word, 99 * page, 8) == 8 && word == 0);
    Program dsm{another, 0};
    dsm.word(page) = 8;
    word = 9;
    REQUIRE(copy(::process_vm_writev, &word, page, 8) == 8 && dsm.word(page) == 8);
  }};
  EXPECT_SUCCEEDS(origin);
  EXPECT_EQ(Program(cluster, 1).read(page), 9);
}

INSTANTIATE_TEST_SUITE_P(Processes, OtherProcesses, testing::Values(User::same, User::ordinary));

}  // namespace
}  // namespace fdsm::test
