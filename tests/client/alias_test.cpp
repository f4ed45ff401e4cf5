// The mapping through which a rank fills its imports, with the test as the node that revokes their frames.
#include "client/lanes/alias.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "child.h"

namespace fdsm::test {
namespace {

constexpr PageRun strip{PageId{2}, 64};
constexpr std::size_t strip_at = raw(strip.first) * page_size;
constexpr std::size_t strip_bytes = strip.count * page_size;

/// Make it in a child.
struct Frames {
  Frames() {
    REQUIRE(::ftruncate(file.get(), 2 * strip_bytes) == 0 && alias.open(file.get(), 2 * strip.count));
  }

  static std::vector<std::byte> all(int value) { return {strip_bytes, static_cast<std::byte>(value)}; }
  void put(int value) const {
    REQUIRE(::pwrite(file.get(), all(value).data(), strip_bytes, strip_at) == strip_bytes);
  }
  void revoke() const {
    REQUIRE(::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, strip_at, strip_bytes) == 0);
  }
  [[nodiscard]] bool are(int value) const {
    std::vector<std::byte> found(strip_bytes);
    return ::pread(file.get(), found.data(), strip_bytes, strip_at) == strip_bytes && found == all(value);
  }
  [[nodiscard]] bool gone() const { return ::lseek(file.get(), 0, SEEK_DATA) < 0; }
  [[nodiscard]] bool fill(int value) { return alias.fill(strip, all(value)); }

  void import() {
    put(1);
    REQUIRE(alias.intact() && alias.reach(strip) && fill(2) && are(2));
  }
  /// `meanwhile` runs once other frames are in their place.
  void lose_import(const std::function<void()>& meanwhile = [] {}) {
    revoke();
    put(3);
    meanwhile();
    REQUIRE(!fill(4) && are(3));
  }

  Fd file{::memfd_create("block", 0)};
  Alias alias;
};

#define EXPECT_ENDS(child, status) EXPECT_EQ((child).wait(), status) << (child).errors()

TEST(Alias, NoByteOfACopyGetsPastAHoleThatIsPunchedAmidIt) {
  Child rank{[] {
    Frames frames;
    for (int round = 0; round < 400; ++round) {
      frames.import();
      std::thread node{[&] {
        frames.revoke();
        if (round % 2 != 0) frames.put(3);
      }};
      while (frames.fill(4)) {
      }
      node.join();
      REQUIRE(round % 2 != 0 ? frames.are(3) : frames.gone());
    }
  }};
  EXPECT_ENDS(rank, 0);
}

TEST(Alias, LockingAllMemoryNeitherFillsTheFileNorReachesAFrame) {
  for (const bool before : {true, false}) {
    Child rank{[before] {
      const auto lock = [] { ::mlockall(MCL_CURRENT | MCL_FUTURE) == 0 ? void() : ::_exit(77); };
      if (before) lock();
      Frames frames;
      lock();
      REQUIRE(frames.gone());
      for (int round = 0; round < 3; ++round) {
        frames.import();
        frames.lose_import(lock);
        REQUIRE(!frames.fill(5) && frames.are(3));
      }
    }};
    if (rank.wait() == 77) GTEST_SKIP() << "this user may lock too little memory";
    EXPECT_ENDS(rank, 0);
  }
}

TEST(Alias, AChildOfForkHasNoWayToTheFramesAndDoesNotStopItsParentsThread) {
  Child rank{[] {
    auto frames = std::make_unique<Frames>();
    for (int round = 0; round < 2; ++round) {
      frames->import();
      run_in_child([&] {
        REQUIRE(read_file("/proc/self/maps").value().find("memfd:block") == std::string::npos);
        frames.reset();
      });
      frames->lose_import();
    }
  }};
  EXPECT_ENDS(rank, 0);
}

TEST(Alias, ARankThatClosesItsDescriptorsStoresNothingMore) {
  const Shared<std::atomic<bool>> refused;
  Child rank{[&] {
    Frames frames;
    frames.import();
    ::close_range(frames.file.get() + 1, ~0U, 0);
    *refused = !frames.alias.intact();
    frames.lose_import();
  }};
  EXPECT_ENDS(rank, Child::killed);
  EXPECT_TRUE(*refused && rank.errors().find(closed_files) != std::string::npos) << rank.errors();
}

TEST(Alias, ClosingTheDescriptorsOpensNoRevokedFrameToACopyUnderWay) {
  for (int round = 0; round < 50; ++round) {
    const Shared<std::atomic<bool>> held;
    Child rank{[&] {
      Frames frames;
      frames.import();
      frames.revoke();
      frames.put(3);
      // As another thread may, after this one has found them intact.
      ::close_range(frames.file.get() + 1, ~0U, 0);
      *held = !frames.fill(4) && frames.are(3);
    }};
    EXPECT_ENDS(rank, Child::killed);
    ASSERT_TRUE(*held) << "round " << round;
  }
}

}  // namespace
}  // namespace fdsm::test
