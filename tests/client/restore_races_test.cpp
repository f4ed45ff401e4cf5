// Calls that another process's restore overtakes.
#include "program.h"

namespace fdsm::test {
namespace {

class RestoreRaces : public testing::Test {
 protected:
  /// A process maps the block through node 2, stores, and then sets a flag while `restorer` restores.
  void race_an_atomic();
  /// `restorer` restores while another process is in `write`, which fills the block's first pages from a
  /// buffer.
  void restore_during(const std::function<int(fdsm_t*, const void*)>& write);

  /// No child is forked while it lives, so it is of another family.
  [[nodiscard]] Program outsider() const { return {cluster, 1}; }

  static constexpr std::uint64_t pages = 2100;  // More than a put sends at once.

  LocalCluster cluster{5, "16M", {"--lease", "1s"}};
};

void RestoreRaces::race_an_atomic() {
  constexpr std::uint64_t flag = 200 * page;
  for (std::uint64_t round = 1; round <= 40; ++round) {
    outsider().write(flag, 0);
    ASSERT_EQ(fdsm_checkpoint(outsider(), 1), FDSM_OK);
    Shared<std::atomic<int>> stage;
    Child storer{[&] {
      Program dsm{cluster, 2};
      const Program other{cluster, 2};
      dsm.word(0) = round;
      *stage = 1;
      while (*stage != 2) std::this_thread::yield();
      std::this_thread::sleep_for(round * 150us);
      ::_exit(fdsm_fetch_add(other, flag, 1, nullptr));
    }};
    wait_until([&] { return *stage == 1 || !storer.running(); });
    ASSERT_EQ(*stage, 1) << storer.errors();
    const Program restorer = outsider();
    *stage = 2;
    ASSERT_EQ(fdsm_restore(restorer, nullptr), FDSM_OK);
    storer.wait();
    ASSERT_EQ(restorer.read(0), restorer.read(flag) == 1 ? round : 0);
    restorer.write(0, 0);
  }
}

void RestoreRaces::restore_during(const std::function<int(fdsm_t*, const void*)>& write) {
  ASSERT_EQ(fdsm_checkpoint(outsider(), 1), FDSM_OK);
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
    REQUIRE(write(dsm, buffer) == FDSM_UNKNOWN);
    REQUIRE(dsm.read(0) == 0);
    REQUIRE(write(dsm, buffer) == FDSM_OK);
  }};
  wait_until([&] { return *stage == 1 || !writer.running(); });
  const Program restorer = outsider();
  wait_until([&] { return restorer.read(0) != 0 || !writer.running(); });
  std::this_thread::sleep_for(300ms);
  ASSERT_EQ(fdsm_restore(restorer, nullptr), FDSM_OK);
  *stage = 2;
  EXPECT_SUCCEEDS(writer);
}

TEST_F(RestoreRaces, AWriteOfManyPagesThatIsHalfUndoneDoesNotSucceed) {
  restore_during([](fdsm_t* dsm, const void* from) { return fdsm_write(dsm, 0, from, pages * page); });
}

TEST_F(RestoreRaces, NorDoesSuchAPut) {
  static constexpr std::uint64_t cells = pages * page;
  fdsm_array_t array;
  ASSERT_EQ(fdsm_array_create(outsider(), "a", FDSM_UINT8, 1, &cells, &array), FDSM_OK);
  ASSERT_EQ(array.offset, 0U);
  restore_during([](fdsm_t* dsm, const void* from) {
    const std::int64_t first = 0;
    const std::int64_t count = cells;
    return fdsm_array_put(dsm, "a", FDSM_UINT8, 1, &first, &count, from);
  });
}

TEST_F(RestoreRaces, AnAtomicNeverOutlastsTheStoresBeforeIt) { race_an_atomic(); }

TEST_F(RestoreRaces, AStoreThatChangesNothingAfterAPrefetchIsNotConfirmed) {
  ASSERT_EQ(fdsm_checkpoint(outsider(), 1), FDSM_OK);
  outsider().write(0, 5);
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
  ASSERT_EQ(fdsm_restore(outsider(), nullptr), FDSM_OK);
  *stage = 2;
  storer.wait();
  EXPECT_EQ(*stage, 2);
}

/// A process stores and makes a call. Then another restores, and the process syncs.
class RestoreRacesAfterACall : public RestoreRaces {
 protected:
  bool sync_succeeds_after(const std::function<void(Program& mapping, Program& other)>& call) {
    Program::check(fdsm_checkpoint(outsider(), 1));
    Shared<std::atomic<int>> stage;
    const auto reach = [&](int reached) {
      *stage = reached;
      wait_until([&] { return *stage == reached + 1; });
    };
    Child storer{[&] {
      Program mapping{cluster, 2};
      Program other{cluster, 2};
      reach(1);
      mapping.word((pages + 100) * page) = 42;
      call(mapping, other);
      reach(3);
      if (fdsm_sync(mapping) == FDSM_OK) *stage = 5;
      ::_exit(0);
    }};
    wait_until([&] { return *stage == 1 || !storer.running(); });
    *stage = 2;
    wait_until([&] { return *stage == 3 || !storer.running(); });
    EXPECT_EQ(*stage, 3) << storer.errors();
    EXPECT_EQ(fdsm_restore(outsider(), nullptr), FDSM_OK);
    *stage = 4;
    storer.wait();
    return *stage == 5;
  }

  /// A call on that handle is interrupted when it comes near the end of this buffer.
  static const void* interrupting_buffer(fdsm_t* dsm) {
    static fdsm_t* handle = nullptr;
    static std::byte* gate = nullptr;
    void* const buffer =
        ::mmap(nullptr, pages * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    handle = dsm;
    gate = static_cast<std::byte*>(buffer) + (pages - 2) * page;
    const auto interrupt = [](int) {
      fdsm_interrupt(handle);
      ::mprotect(gate, page, PROT_READ);
    };
    REQUIRE(std::signal(SIGSEGV, interrupt) != SIG_ERR && ::mprotect(gate, page, PROT_NONE) == 0);
    return buffer;
  }
};

TEST_F(RestoreRacesAfterACall, AWriteThatFailsHalfWayHasConfirmedNoStore) {
  EXPECT_FALSE(sync_succeeds_after([](Program& dsm, Program&) {
    REQUIRE(fdsm_write(dsm, 0, interrupting_buffer(dsm), pages * page) == FDSM_UNKNOWN);
  }));
}

TEST_F(RestoreRacesAfterACall, NorHasSuchAPut) {
  static constexpr std::uint64_t cells = pages * page;
  fdsm_array_t array;
  ASSERT_EQ(fdsm_array_create(outsider(), "a", FDSM_UINT8, 1, &cells, &array), FDSM_OK);
  EXPECT_FALSE(sync_succeeds_after([](Program& dsm, Program&) {
    const std::int64_t first = 0;
    const std::int64_t count = cells;
    REQUIRE(fdsm_array_put(dsm, "a", FDSM_UINT8, 1, &first, &count, interrupting_buffer(dsm)) ==
            FDSM_UNKNOWN);
  }));
}

TEST_F(RestoreRacesAfterACall, APutOfNothingHasConfirmedIt) {
  static constexpr std::uint64_t cells = 8;
  fdsm_array_t array;
  ASSERT_EQ(fdsm_array_create(outsider(), "a", FDSM_UINT8, 1, &cells, &array), FDSM_OK);
  EXPECT_TRUE(sync_succeeds_after([](Program& dsm, Program&) {
    const std::int64_t zero = 0;
    Program::check(fdsm_array_put(dsm, "a", FDSM_UINT8, 1, &zero, &zero, nullptr));
  }));
}

TEST_F(RestoreRacesAfterACall, OneThatSucceedsHasConfirmedIt) {
  EXPECT_TRUE(sync_succeeds_after([](Program&, Program& other) { Program::check(fdsm_sync(other)); }));
  EXPECT_TRUE(sync_succeeds_after([](Program& dsm, Program&) { dsm.add(0, 1); }));
  EXPECT_TRUE(sync_succeeds_after([](Program&, Program& other) {
    const std::vector<std::byte> bytes(3 * page);
    Program::check(fdsm_write(other, 0, bytes.data(), bytes.size()));
  }));
}

}  // namespace
}  // namespace fdsm::test
