// Nodes look for a page where these rules put it. A change would lose the pages of every existing cluster, so
// it needs a new store format, not just new figures here.
#include <gtest/gtest.h>

#include "core/layout.h"
#include "keeping/groups.h"

namespace fdsm {
namespace {

constexpr std::uint64_t tidewater_pages = std::uint64_t{1} << 24;

std::vector<unsigned> keepers_of(unsigned shard, std::size_t nodes, std::size_t nodes_a_machine,
                                 bool grouped = false) {
  std::vector<Host> hosts(nodes);
  for (std::size_t node = 0; node < nodes; ++node) hosts[node].domain = node / nodes_a_machine;
  std::vector<unsigned> keepers;
  const Seats seats = Groups{hosts, grouped}.first_seats(ShardId{shard});
  for (const Seat& seat : seats) keepers.push_back(raw(seat.node));
  return keepers;
}

TEST(StoredFormat, BlocksAreCutIntoTheSameShards) {
  const auto cut = [](std::uint64_t pages, std::size_t founders) {
    const Layout layout{pages, founders};
    return std::vector<std::uint64_t>{layout.shard_pages(), layout.shards()};
  };
  using Cut = std::vector<std::uint64_t>;
  EXPECT_EQ(cut(1, 5), (Cut{16, 1}));
  EXPECT_EQ(cut(1 << 18, 5), (Cut{1024, 256}));
  EXPECT_EQ(cut(300'000, 17), (Cut{2048, 147}));
  EXPECT_EQ(cut(tidewater_pages, 400), (Cut{4096, 4096}));
  EXPECT_EQ(cut(std::uint64_t{1} << 28, 5), (Cut{16384, 16384}));
}

TEST(StoredFormat, PagesLocksAndControlPagesKeepTheirPlaces) {
  const Layout layout{tidewater_pages, 400};
  const auto place = [&](PageId page) {
    return std::pair{raw(page) - tidewater_pages, raw(layout.shard_of(page))};
  };
  using Place = std::pair<std::uint64_t, std::uint32_t>;
  EXPECT_EQ(layout.shard_of(PageId{4095}), ShardId{0});
  EXPECT_EQ(layout.shard_of(PageId{4096}), ShardId{1});
  EXPECT_EQ(place(layout.lock_page({LockSpace::program, 1})), (Place{2489, 2489}));
  EXPECT_EQ(place(layout.lock_page({LockSpace::program, 2})), (Place{882, 882}));
  EXPECT_EQ(place(layout.lock_page({LockSpace::control, 65})), (Place{4097, 1}));
  EXPECT_EQ(place(layout.control_page(3)), (Place{4163, 0}));
  EXPECT_EQ(layout.pages(), tidewater_pages + 5000);
}

TEST(StoredFormat, ShardsStartOnTheSameKeepers) {
  using Keepers = std::vector<unsigned>;
  EXPECT_EQ(keepers_of(7, 5, 5), (Keepers{2, 3, 4, 0, 1}));
  EXPECT_EQ(keepers_of(18, 19, 1), (Keepers{18, 0, 1, 2, 3}));
  EXPECT_EQ(keepers_of(1, 20, 1), (Keepers{7, 8, 9, 10, 11}));
  EXPECT_EQ(keepers_of(1, 21, 1), (Keepers{5, 6, 7, 8, 9}));
  EXPECT_EQ(keepers_of(4095, 400, 1), (Keepers{265, 266, 267, 268, 269}));
  EXPECT_EQ(keepers_of(4095, 400, 8), (Keepers{125, 133, 141, 149, 157}));
  EXPECT_EQ(keepers_of(1, 12, 4), (Keepers{4, 8, 1, 5, 9}));
  EXPECT_EQ(keepers_of(0, 7, 5), (Keepers{0, 5, 1, 6, 2}));
}

TEST(StoredFormat, AndSoDoThoseOfGroupedFounders) {
  using Keepers = std::vector<unsigned>;
  EXPECT_EQ(keepers_of(1, 10, 1, true), (Keepers{1, 3, 5, 7, 9}));
  EXPECT_EQ(keepers_of(4, 11, 1, true), (Keepers{4, 6, 8, 10, 0}));
  EXPECT_EQ(keepers_of(4095, 400, 1, true), (Keepers{95, 175, 255, 335, 15}));
  EXPECT_EQ(keepers_of(4095, 400, 8, true), (Keepers{95, 175, 255, 335, 15}));
  // The third domain has too few for four groups.
  EXPECT_EQ(keepers_of(0, 22, 10, true), (Keepers{0, 10, 20, 2, 12}));
}

}  // namespace
}  // namespace fdsm
