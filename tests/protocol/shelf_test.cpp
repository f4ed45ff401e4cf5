// A start brings back versions that were erased. A reset must cost what the live ones cost.
#include "keeping/shelf.h"

#include <gtest/gtest.h>

#include "keeping/choice.h"

namespace fdsm {
namespace {

class CountingDisk final : public Disk {
 public:
  void put(const Extent& /*extent*/, std::span<Handle> /*handles*/) override {}
  void erase(Handle /*handle*/) override { ++erased; }
  void put_seal(ShardId /*shard*/, Generation /*sealed*/, const Era& /*era*/, const Starts& /*starts*/,
                const Moves& /*moves*/) override {}
  void put_record(ShardId /*shard*/, const Record& /*record*/) override {}
  void commit(std::uint64_t /*ticket*/) override {}
  void load(std::uint64_t /*token*/, Handle /*handle*/) override {}

  std::size_t erased = 0;
};

constexpr std::uint64_t pages = 32;
constexpr std::uint32_t steps = 2000;
constexpr Generation generation{5};

/// Pages have different serials, so that no two of them share a run in a report.
Version version_at(std::uint64_t page, std::uint32_t step, std::uint32_t steps_an_interval) {
  return {generation, page * steps + step, step / steps_an_interval};
}

class ShelfAfterAStart : public testing::TestWithParam<std::uint32_t> {};

TEST_P(ShelfAfterAStart, ReportsFewOfThousandsOfOldVersionsAndTheResetChoosesTheSame) {
  const std::uint32_t steps_an_interval = GetParam();
  CountingDisk disk;
  Shelf shelf{disk};
  std::uint32_t handle = 0;
  for (std::uint64_t page = 0; page < pages; ++page) {
    for (std::uint32_t step = steps; step > 0; --step)
      shelf.recover({PageId{page}, version_at(page, step, steps_an_interval), Handle{++handle}});
  }
  const Era era{.checkpoint = steps / steps_an_interval, .pin = {1, steps / steps_an_interval / 2}};
  msg::Sealed sealed;
  shelf.report(sealed, era);
  EXPECT_LE(sealed.unconfirmed.size() + sealed.held.size(), 24 * pages);

  Rewind rewind;
  const std::array<const msg::Sealed*, 1> reports{&sealed};
  std::vector<Version> chosen;
  for (const Chosen& one : choose_versions(Layout{pages, 5}, era, reports, {}, rewind)) {
    if (one.page == PageId{7} && one.holders != 0) chosen.push_back(one.version);
  }
  std::vector<Version> needed{version_at(7, steps, steps_an_interval)};
  if (era.checkpoint != 0) {
    needed.push_back(version_at(7, steps - 1, steps_an_interval));
    needed.push_back(version_at(7, steps / 2 - 1, steps_an_interval));
  }
  EXPECT_EQ(chosen, needed);

  // A reset that does not hear this keeper may choose any of the others, so their bytes stay.
  EXPECT_EQ(disk.erased, 0);
}

INSTANTIATE_TEST_SUITE_P(StepsAnInterval, ShelfAfterAStart, testing::Values(1, 10, 2 * steps));

}  // namespace
}  // namespace fdsm
