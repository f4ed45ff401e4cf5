// The explicit calls.
#include <sys/stat.h>

#include <future>
#include <numeric>
#include <ranges>

#include "program.h"

namespace fdsm::test {
namespace {

using testing::IsSubstring;

TEST(Calls, BadInputNamesItsCauseAndChangesNothing) {
  const LocalCluster cluster;
  const Program dsm{cluster, 0};
  const std::uint64_t size = fdsm_size(dsm);
  std::array<std::uint64_t, 2> words{1, 1};
  const auto refused = [](int code, const char* cause) {
    EXPECT_EQ(code, FDSM_INVALID) << cause;
    EXPECT_PRED_FORMAT2(IsSubstring, cause, fdsm_last_error());
  };
  refused(fdsm_write(dsm, size - 8, words.data(), 16), "do not fit in the block");
  refused(fdsm_read(dsm, UINT64_MAX - 3, words.data(), 8), "do not fit in the block");
  refused(fdsm_read(dsm, 8, words.data(), SIZE_MAX), "do not fit in the block");
  refused(fdsm_prefetch(dsm, size, 1, 0), "do not fit in the block");
  refused(fdsm_write(dsm, 0, nullptr, 8), "NULL");
  refused(fdsm_fetch_add(dsm, 4, 1, words.data()), "multiple of 8");
  refused(fdsm_compare_swap(dsm, size, 0, 1, words.data()), "do not fit in the block");
  refused(fdsm_wait_at_least(dsm, 1, 0), "multiple of 8");
  refused(fdsm_unlock(dsm, 3), "does not hold");
  refused(fdsm_counter(dsm, "sheep", words.data()), "sheep");
  refused(fdsm_map(dsm, nullptr), "address");
  refused(fdsm_sync(nullptr), "NULL");
  EXPECT_EQ(fdsm_read(dsm, size, nullptr, 0), FDSM_OK);
  EXPECT_EQ(dsm.read(size - 8), 0);
  EXPECT_EQ(dsm.read(0), 0);

  fdsm_t* other = nullptr;
  refused(fdsm_attach("", &other), "FDSM_SOCKET");
  const std::string missing = std::string(cluster.socket(0)) + "-missing";
  EXPECT_EQ(fdsm_attach(missing.c_str(), &other), FDSM_UNAVAILABLE);
  EXPECT_PRED_FORMAT2(IsSubstring, missing, fdsm_last_error());

  struct stat socket{};
  ASSERT_EQ(::stat(cluster.socket(0).c_str(), &socket), 0);
  EXPECT_EQ(socket.st_mode & 077, 0);
}

TEST(Calls, LongUnalignedWritesFromManyThreadsAreReadBackElsewhere) {
  const LocalCluster cluster;
  const Program writer{cluster, 0};
  const Program reader{cluster, 1};
  // Together they want more slots than the channel has.
  std::vector<std::jthread> threads;
  for (std::uint32_t thread = 0; thread < 6; ++thread) {
    threads.emplace_back([&, thread] {
      std::vector<std::uint32_t> sent(400'000);
      std::vector<std::uint32_t> got(sent.size());
      const std::size_t bytes = sent.size() * sizeof sent[0];
      for (std::uint32_t round = 0; round < 2; ++round) {
        std::iota(sent.begin(), sent.end(), thread << 24 | round);
        ASSERT_EQ(fdsm_write(writer, 3 + thread * bytes, sent.data(), bytes), FDSM_OK);
        ASSERT_EQ(fdsm_read(reader, 3 + thread * bytes, got.data(), bytes), FDSM_OK);
        EXPECT_TRUE(got == sent);
      }
    });
  }
}

TEST(Calls, ABufferMayOverlapWhatTheCallCopies) {
  const LocalCluster cluster{5, "16M", {"--durability", "memory"}};
  Child program{[&] {
    Program dsm{cluster, 0};
    constexpr std::uint64_t shape = 9 << 17;
    constexpr std::int64_t shift = 513;
    constexpr std::int64_t count = shape - shift;
    constexpr std::int64_t start = 0;
    fdsm_array_t array{};
    Program::check(fdsm_array_create(dsm, "a", FDSM_INT64, 1, &shape, &array));
    auto* const cells = reinterpret_cast<std::int64_t*>(dsm.map() + array.offset);
    const auto shifts = [&](const auto& call) {
      std::iota(cells, cells + shape, 0);
      Program::check(call());
      return std::ranges::equal(std::span{cells + shift, count}, std::views::iota(start, count));
    };
    REQUIRE(shifts([&] { return fdsm_write(dsm, array.offset + 8 * shift, cells, 8 * count); }));
    REQUIRE(shifts([&] { return fdsm_read(dsm, array.offset, cells + shift, 8 * count); }));
    REQUIRE(shifts([&] { return fdsm_array_put(dsm, "a", FDSM_INT64, 1, &shift, &count, cells); }));
    REQUIRE(shifts([&] { return fdsm_array_get(dsm, "a", FDSM_INT64, 1, &start, &count, cells + shift); }));
  }};
  EXPECT_SUCCEEDS(program);
}

TEST(Calls, MoreThreadsThanSlotsMayWaitWithoutBlockingTheOneTheyWaitFor) {
  constexpr std::uint64_t crowd = 1100;
  const LocalCluster cluster{5, "16M", {"--durability", "memory"}};
  const Program dsm{cluster, 0};
  fdsm_set_timeout(dsm, 60'000);
  std::atomic<std::uint64_t> started{0};
  const auto gather = [&](const std::function<void(std::uint64_t)>& body) {
    std::vector<std::jthread> threads;
    started = 0;
    for (std::uint64_t index = 0; index < crowd; ++index) {
      threads.emplace_back([&, body, index] {
        ++started;
        body(index);
      });
    }
    wait_until([&] { return started == crowd; });
    std::this_thread::sleep_for(200ms);
    return threads;
  };

  ASSERT_EQ(fdsm_lock(dsm, 1), FDSM_OK);
  auto threads = gather([&](std::uint64_t) {
    Program::check(fdsm_lock(dsm, 1));
    dsm.write(0, dsm.read(0) + 1);
    Program::check(fdsm_unlock(dsm, 1));
  });
  EXPECT_EQ(dsm.read(5 * page), 0);
  EXPECT_EQ(fdsm_lock(dsm, 2), FDSM_OK);
  EXPECT_EQ(fdsm_unlock(dsm, 2), FDSM_OK);
  EXPECT_EQ(fdsm_unlock(dsm, 1), FDSM_OK);
  threads.clear();
  EXPECT_EQ(dsm.read(0), crowd);

  // The last to come is the first whose turn it is.
  threads = gather([&](std::uint64_t index) {
    Program::check(fdsm_wait_at_least(dsm, page, crowd - index));
    dsm.add(page, 1);
  });
  dsm.add(page, 1);
  threads.clear();
  EXPECT_EQ(dsm.read(page), crowd + 1);
}

TEST(Calls, ACachedReadIsNeverTornOrOld) {
  const LocalCluster cluster;
  const Program writer{cluster, 0};
  std::atomic<std::uint64_t> acknowledged{0};
  constexpr std::uint64_t last = 500;
  std::vector<std::jthread> readers;
  for (const int node : {0, 1}) {
    readers.emplace_back([&, node] {
      const Program reader{cluster, node};
      for (std::array<std::uint64_t, page / 8> words{}; words[0] != last; std::this_thread::yield()) {
        const std::uint64_t floor = acknowledged;
        ASSERT_EQ(fdsm_read(reader, 0, words.data(), page), FDSM_OK);
        ASSERT_GE(words[0], floor);
        ASSERT_EQ(std::ranges::count(words, words[0]), words.size());
      }
    });
  }
  for (std::uint64_t value = 1; value <= last; ++value) {
    const std::vector words(page / 8, value);
    EXPECT_EQ(fdsm_write(writer, 0, words.data(), page), FDSM_OK);
    acknowledged = value;
  }
}

TEST(Calls, ALockThatTimedOutIsNotHeld) {
  const LocalCluster cluster;
  const Stranger impatient{[&] {
    static const Program dsm{cluster, 1};
    fdsm_set_timeout(dsm, 50);
    const int code = fdsm_lock(dsm, 1);
    REQUIRE(code == FDSM_UNAVAILABLE || code == FDSM_UNKNOWN);
  }};
  const Program holder{cluster, 0};
  ASSERT_EQ(fdsm_lock(holder, 1), FDSM_OK);
  impatient.run();
  EXPECT_EQ(fdsm_unlock(holder, 1), FDSM_OK);
  EXPECT_EQ(fdsm_lock(holder, 1), FDSM_OK);
}

TEST(Calls, AnUnlockThatWasGivenUpOnAStalledNodeStillFreesTheLock) {
  LocalCluster cluster{5, "16M", {"--lease", "5s"}};
  Shared<std::atomic<int>> stage;
  Child holder{[&] {
    Program dsm{cluster, 0};
    REQUIRE(fdsm_lock(dsm, 1) == FDSM_OK);
    dsm.word(0) = 1;
    // With three keepers stopped the unlock waits for its save. Then the node stops too.
    for (const int keeper : {2, 3, 4}) cluster.pause(keeper);
    auto unlocked = std::async(std::launch::async, [&] { return fdsm_unlock(dsm, 1); });
    std::this_thread::sleep_for(100ms);
    cluster.pause(0);
    while (unlocked.wait_for(10ms) != std::future_status::ready) fdsm_interrupt(dsm);
    cluster.resume(0);
    std::uint64_t ignored = 0;
    REQUIRE(fdsm_counter(dsm, "saves", &ignored) == FDSM_OK);
    for (const int keeper : {2, 3, 4}) cluster.resume(keeper);
    if (unlocked.get() == FDSM_UNAVAILABLE) REQUIRE(fdsm_unlock(dsm, 1) == FDSM_OK);
    *stage = 1;
    wait_until([&] { return *stage == 2; });
  }};
  wait_until([&] { return *stage == 1 || !holder.running(); });
  const Program next{cluster, 1};
  fdsm_set_timeout(next, 30'000);
  EXPECT_EQ(fdsm_lock(next, 1), FDSM_OK);
  EXPECT_EQ(next.read(0), 1);
  *stage = 2;
  EXPECT_SUCCEEDS(holder);
}

TEST(Calls, InterruptEndsTheCallsInProgressAndNoLaterOnes) {
  const LocalCluster cluster;
  const Program dsm{cluster, 0};
  auto waiting = std::async(std::launch::async, [&] { return fdsm_wait_at_least(dsm, 0, 1); });
  while (waiting.wait_for(10ms) != std::future_status::ready) fdsm_interrupt(dsm);
  const int code = waiting.get();
  EXPECT_TRUE(code == FDSM_UNAVAILABLE || code == FDSM_UNKNOWN) << code;
  EXPECT_EQ(dsm.add(0, 1), 0);
}

TEST(Calls, AWriteToAStoppedNodeTimesOutAndNeverHappens) {
  LocalCluster cluster;
  const Program dsm{cluster, 0};
  cluster.pause(0);
  fdsm_set_timeout(dsm, 30);
  EXPECT_EQ(fdsm_fetch_add(dsm, 0, 1, nullptr), FDSM_UNAVAILABLE);
  cluster.resume(0);
  fdsm_set_timeout(dsm, 0);
  EXPECT_EQ(dsm.add(0, 1), 0);
}

TEST(Calls, AProgramWithNoMappingOutlivesItsNode) {
  LocalCluster cluster;
  const Program dsm{cluster, 0};
  EXPECT_EQ(dsm.read(0), 0);
  auto waiting = std::async(std::launch::async, [&] { return fdsm_wait_at_least(dsm, 0, 1); });
  cluster.kill(0);
  EXPECT_EQ(waiting.get(), FDSM_UNAVAILABLE);
  std::uint64_t word = 0;
  EXPECT_EQ(fdsm_read(dsm, 0, &word, sizeof word), FDSM_UNAVAILABLE);
  EXPECT_PRED_FORMAT2(IsSubstring, "node is gone", fdsm_last_error());
}

TEST(Calls, ARestartedNodesLeaseIsCutShortOnlyOnceItsProgramsAreGone) {
  LocalCluster cluster{5, "16M", {"--lease", "30s"}};
  Attached former = cluster.attach(4);
  ASSERT_EQ(fdsm_lock(former.get(), 1), FDSM_OK);
  cluster.kill(4);
  cluster.restart(4);
  wait_until([&] { return fdsm_sync(former.get()) != FDSM_OK && !is_refused(cluster, 1); });
  const Program next{cluster, 1};
  fdsm_set_timeout(next, 1500);
  EXPECT_EQ(fdsm_lock(next, 1), FDSM_UNKNOWN);
  former.reset();
  fdsm_set_timeout(next, 20'000);
  EXPECT_EQ(fdsm_lock(next, 1), FDSM_HOLDER_DIED);
}

TEST(Calls, ALockHolderWhoseNodeWasPausedIsFenced) {
  LocalCluster cluster;
  Shared<std::atomic<int>> stage;
  Child next{[&] {
    wait_until([&] { return *stage == -1; });
    const Program dsm{cluster, 1};
    REQUIRE(fdsm_lock(dsm, 1) == FDSM_HOLDER_DIED);
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    REQUIRE(dsm.read(0) == 0);
  }};
  const Program former{cluster, 0};
  ASSERT_EQ(fdsm_lock(former, 1), FDSM_OK);
  cluster.pause(0);
  *stage = -1;
  wait_until([&] { return *stage == 1 || !next.running(); });
  cluster.resume(0);
  EXPECT_EQ(fdsm_fetch_add(former, 0, 1, nullptr), FDSM_FENCED);
  EXPECT_EQ(fdsm_unlock(former, 1), FDSM_FENCED);
  *stage = 2;
  EXPECT_SUCCEEDS(next);
}

}  // namespace
}  // namespace fdsm::test
