// Calls that another process's restore overtakes.
#include "program.h"

namespace fdsm::test {
namespace {

class RestoreRaces : public testing::Test {
 protected:
  /// A process maps the block through node 2, stores, and then sets a flag while `restorer` restores.
  void race_an_atomic(bool loses_socket);

  LocalCluster cluster{5, "1M", {"--lease", "1s"}};
  const Program restorer{cluster, 1};
};

void RestoreRaces::race_an_atomic(bool loses_socket) {
  constexpr std::uint64_t flag = 200 * page;
  const std::string hidden = cluster.socket(2) + ".hidden";
  for (std::uint64_t round = 1; round <= 40; ++round) {
    restorer.write(flag, 0);
    ASSERT_EQ(fdsm_checkpoint(restorer, 1), FDSM_OK);
    Shared<std::atomic<int>> stage;
    Child storer{[&] {
      Program dsm{cluster, 2};
      const Program other{cluster, round % 2 == 0 ? 2 : 3};
      dsm.word(0) = round;
      *stage = 1;
      while (*stage != 2) std::this_thread::yield();
      std::this_thread::sleep_for(round * 150us);
      ::_exit(fdsm_fetch_add(other, flag, 1, nullptr));
    }};
    wait_until([&] { return *stage == 1 || !storer.running(); });
    ASSERT_EQ(*stage, 1) << storer.errors();
    if (loses_socket) std::filesystem::rename(cluster.socket(2), hidden);
    *stage = 2;
    ASSERT_EQ(fdsm_restore(restorer, nullptr), FDSM_OK);
    storer.wait();
    if (loses_socket) std::filesystem::rename(hidden, cluster.socket(2));
    ASSERT_EQ(restorer.read(0), restorer.read(flag) == 1 ? round : 0);
    restorer.write(0, 0);
  }
}

TEST_F(RestoreRaces, AWriteOfManyPagesThatIsHalfUndoneDoesNotSucceed) {
  constexpr std::uint64_t pages = 200;
  ASSERT_EQ(fdsm_checkpoint(restorer, 1), FDSM_OK);
  static Shared<std::atomic<int>> stage;
  static std::byte* gate = nullptr;
  *stage = 0;
  Child writer{[&] {
    const Program dsm{cluster, 2};
    void* const buffer =
        ::mmap(nullptr, pages * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    std::memset(buffer, 1, pages * page);
    // The write stands still at its last page.
    gate = static_cast<std::byte*>(buffer) + (pages - 1) * page;
    const auto hold = [](int) {
      for (*stage = 1; *stage != 2;) std::this_thread::yield();
      ::mprotect(gate, page, PROT_READ);
    };
    REQUIRE(std::signal(SIGSEGV, hold) != SIG_ERR && ::mprotect(gate, page, PROT_NONE) == 0);
    REQUIRE(fdsm_write(dsm, 0, buffer, pages * page) == FDSM_UNKNOWN);
    REQUIRE(fdsm_write(dsm, page, buffer, pages * page) == FDSM_OK);
  }};
  wait_until([&] { return *stage == 1 || !writer.running(); });
  wait_until([&] { return restorer.read(0) != 0 || !writer.running(); });
  std::this_thread::sleep_for(300ms);
  ASSERT_EQ(fdsm_restore(restorer, nullptr), FDSM_OK);
  *stage = 2;
  EXPECT_SUCCEEDS(writer);
  EXPECT_EQ(restorer.read(0), 0);
}

TEST_F(RestoreRaces, AnAtomicNeverOutlastsTheStoresBeforeIt) { race_an_atomic(false); }
TEST_F(RestoreRaces, NorWhenTheMappingsSocketIsOutOfReach) { race_an_atomic(true); }

TEST_F(RestoreRaces, AStoreThatChangesNothingAfterAPrefetchIsNotConfirmed) {
  ASSERT_EQ(fdsm_checkpoint(restorer, 1), FDSM_OK);
  restorer.write(0, 5);
  Shared<std::atomic<int>> stage;
  Child storer{[&] {
    Program dsm{cluster, 2};
    std::ignore = dsm.map();
    std::uint64_t dirty = 0;
    Program::check(fdsm_prefetch(dsm, 0, page, 1));
    wait_until([&] { return fdsm_counter(dsm, "dirty_pages", &dirty) != FDSM_OK || dirty != 0; });
    dsm.word(0) = 5;
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    if (fdsm_sync(dsm) == FDSM_OK) *stage = 3;
    ::_exit(0);
  }};
  wait_until([&] { return *stage == 1 || !storer.running(); });
  ASSERT_EQ(*stage, 1) << storer.errors();
  ASSERT_EQ(fdsm_restore(restorer, nullptr), FDSM_OK);
  *stage = 2;
  storer.wait();
  EXPECT_EQ(*stage, 2);
}

}  // namespace
}  // namespace fdsm::test
