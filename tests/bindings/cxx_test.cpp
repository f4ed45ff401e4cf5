// Runs as the one rank of a job. The tests of collective calls also run on several.
#include <gtest/gtest.h>

#include <fdsm.hpp>
#include <mutex>
#include <thread>

namespace {

static_assert(fdsm::type_code<signed char>() == FDSM_INT8 &&
              fdsm::type_code<unsigned short>() == FDSM_UINT16 &&
              fdsm::type_code<const int>() == FDSM_INT32 &&
              fdsm::type_code<unsigned long long>() == FDSM_UINT64);
static_assert(std::movable<fdsm::Block> && !std::copyable<fdsm::Block>);

fdsm::Block& block() {
  static fdsm::Block attached;
  return attached;
}

int code_of(auto&& call) {
  try {
    (void)call();
  } catch (const fdsm::Error& error) {
    EXPECT_STRNE(error.what(), "");
    return error.code();
  }
  return FDSM_OK;
}

TEST(CxxBinding, AnArrayIsASpanInRowOrder) {
  const auto ice = block().array<float>("ice", 2, 3, 5);
  ice(1, 2, 3) = 7;
  EXPECT_EQ(ice.size(), 30);
  EXPECT_EQ(ice[28], 7);
  const auto found = block().find<const float, 3>("ice").value();
  EXPECT_EQ(found.data(), ice.data());
  EXPECT_EQ(found.shape(), (std::array<std::size_t, 3>{2, 3, 5}));
  EXPECT_STREQ(block().arrays().back().name, "ice");
  block().prefetch(ice);
}

TEST(CxxBinding, MistakesThrowWithTheirCode) {
  (void)block().array<double>("salt", 4);
  EXPECT_FALSE(block().find<double>("pepper"));
  EXPECT_EQ(code_of([] { return block().find<float>("salt"); }), FDSM_INVALID);
  EXPECT_EQ(code_of([] { return block().find<double, 2>("salt"); }), FDSM_INVALID);
  EXPECT_EQ(code_of([] { return block().array<double>("salt", 5); }), FDSM_INVALID);
  EXPECT_EQ(code_of([] { return block().array<double>("minus", -1); }), FDSM_INVALID);
  EXPECT_EQ(code_of([] { fdsm::Lock{block(), 9}.unlock(); }), FDSM_INVALID);
  const std::uint64_t outside = 0;
  EXPECT_EQ(code_of([&] { return block().fetch_add(block().offset_of(&outside), 1); }), FDSM_INVALID);
}

TEST(CxxBinding, CallsAndPlainAccessShareAWord) {
  std::uint64_t& word = block().array<std::uint64_t>("word")();
  const std::uint64_t offset = block().offset_of(&word);
  word = 5;
  EXPECT_EQ(block().fetch_add(offset, 2), 5);
  EXPECT_EQ(block().compare_swap(offset, 7, 9), 7);
  block().wait_at_least(offset, 9);
  EXPECT_EQ(word, 9);
}

TEST(CxxBinding, LockGuardKeepsThreadsApart) {
  int& count = block().array<int>("count")();
  fdsm::Lock lock{block(), 1};
  const auto add = [&] {
    for (int i = 0; i < 20; ++i) {
      const std::lock_guard guard{lock};
      const int seen = count;
      std::this_thread::yield();
      count = seen + 1;
    }
  };
  {
    const std::jthread one{add}, two{add}, three{add};
  }
  EXPECT_EQ(count, 60);
}

TEST(CxxBinding, CollectivesTakeNumbersRangesAndPlainObjects) {
  const int ranks = block().ranks();
  const int rank = block().rank();
  EXPECT_EQ(block().allreduce(rank + 1.0), ranks * (ranks + 1) / 2);
  std::vector<std::int16_t> extremes{static_cast<std::int16_t>(rank), static_cast<std::int16_t>(-rank)};
  block().allreduce(extremes, fdsm::Op::max);
  EXPECT_EQ(extremes, (std::vector<std::int16_t>{static_cast<std::int16_t>(ranks - 1), 0}));
  struct {
    int from;
    double twice;
  } news{rank, 2.0 * rank};
  block().broadcast(news, ranks - 1);
  EXPECT_EQ(news.from, ranks - 1);
  EXPECT_EQ(news.twice, 2 * (ranks - 1));
  EXPECT_EQ(code_of([] { return block().allreduce(std::complex<float>{}, fdsm::Op::min); }), FDSM_INVALID);
  EXPECT_EQ(code_of([&] { block().broadcast(news, ranks); }), FDSM_INVALID);
}

TEST(CxxBinding, ACollectiveOpeningIsRefusedUntilThePlainArrayIsReleased) {
  const auto open = [] { return block().tile<int, 1>("filled", {.shape = {30}, .halo = {1}}); };
  if (block().rank() == 0) std::ranges::fill(block().array<int>("filled", 30), 7);
  EXPECT_EQ(code_of(open), FDSM_INVALID);
  block().release("filled");
  auto tile = open();
  EXPECT_EQ(tile(tile.indices(0).back()), 7);
  block().release("filled");
  EXPECT_EQ(code_of([&] { tile.refresh(); }), FDSM_INVALID);
}

TEST(CxxBinding, ACollectiveTileTakesTheWholeArraysIndices) {
  auto ring = block().tile<int, 2>("ring", {.shape = {6, 9}, .halo = {0, 2}, .periodic = {false, true}});
  for (const auto y : ring.indices(0)) {
    for (const auto x : ring.indices(1)) ring(y, x) = static_cast<int>(10 * y + x);
  }
  ring.refresh();
  const auto left = ring.indices(1).front() - 2;
  EXPECT_EQ(ring(5, left), 50 + (left + 9) % 9);
  EXPECT_EQ(ring.size(), 6 * (ring.indices(1).size() + 4));
  block().barrier();
  if (block().rank() == 0) block().put<int, 2>("ring", {1, 2}, {1, 2}, std::array{-1, -2});
  block().barrier();
  EXPECT_EQ((block().get<int, 2>("ring", {1, 1}, {2, 3})), (std::vector{11, -1, -2, 21, 22, 23}));
  EXPECT_EQ(code_of([] { return block().get<int, 2>("ring", {1, 8}, {1, 2}); }), FDSM_INVALID);
  EXPECT_EQ(code_of([] { return block().find<int, 2>("ring"); }), FDSM_INVALID);
}

TEST(CxxBinding, ACollectiveStepTakesACheckpointOnlyIfOneIsDue) {
  (void)block().restore();
  block().checkpoint(1);
  const bool due = block().checkpoint_due(2);
  block().step(2);
  EXPECT_EQ(block().restore(), due ? 2 : 1);
}

TEST(CxxBinding, ACollectiveCheckpointThatIsStartedLeavesOutLaterStores) {
  (void)block().restore();
  int& mine = block().array<int>("overlap", block().ranks())(block().rank());
  mine = 1;
  block().checkpoint_start(7);
  mine = 2;
  block().checkpoint_wait();
  EXPECT_EQ(block().restore(), 7);
  EXPECT_EQ(mine, 1);
}

}  // namespace
