// A start after a kill reads only the log's tail. Damage to the rest costs no more than at any other start.
#include <thread>

#include "samples.h"
#include "simulated_disk.h"
#include "storage/disk_store.h"

namespace fdsm::storage {
namespace {

class Unread : public testing::Test {
 protected:
  static constexpr std::uint32_t pages = 2000;
  static constexpr std::uint32_t segment = 128 << 10;

  Unread() {
    folder.outline.emplace();
    Catalogue first = catalogue();
    std::ignore = first.recover();
    for (std::uint32_t page = 1; page <= pages; ++page) put(first, page);
    first.sync();
  }

  Catalogue catalogue() { return folder.catalogue(segment, {std::make_unique<SimulatedDevice>(parity), 0}); }
  Catalogue start() {
    Catalogue started = catalogue();
    EXPECT_EQ(started.recover(Broken::find_later).versions.size(), pages);
    return started;
  }
  static void put(Catalogue& to, std::uint32_t page) {
    to.apply(put_of(Handle{page}, {PageId{page}, version_of(1)}, packed(full_page(page))));
  }
  static std::vector<Handle> lost_in(Catalogue& from) {
    for (std::uint32_t page = 1; page <= pages; ++page) from.apply(request::Load{page, Handle{page}});
    std::vector<Handle> lost;
    for (const auto& [page, body] : from.load()) {
      if (!body) lost.push_back(static_cast<Handle>(page));
      EXPECT_TRUE(!body || same(*body, full_page(page)));
    }
    return lost;
  }

  SimulatedFolder folder;
  SimulatedDisk parity;
};

TEST_F(Unread, AreAllSegmentsButTheFirstAndTheLast) {
  std::size_t reads = 0;
  folder.log.before = [&](SimulatedDisk::Call call) { reads += call == SimulatedDisk::Call::read ? 1 : 0; };
  start();
  EXPECT_EQ(reads, 2);
}

TEST_F(Unread, BadSectorsAndWrongBytesCostNothing) {
  write_into(folder.log.image, 3 * segment, Image(4 * block_size));
  for (const std::size_t at : {5000, 50'000, 100'000}) folder.log.image[5 * segment + at] ^= std::byte{4};
  Catalogue started = start();
  EXPECT_TRUE(lost_in(started).empty());
}

TEST_F(Unread, WideDamageCostsOnlyWhatLayInItAndTheKeeperIsTold) {
  // Both its ends are too wide for the parity.
  write_into(folder.log.image, 3 * segment + 30'000, Image(50 * segment, std::byte{0xff}));
  SimulatedFolder copy = folder;
  std::vector<Handle> expected;
  for (const StoredVersion& stored : copy.catalogue(segment).recover(Broken::rebuild).versions) {
    if (stored.lost) expected.push_back(stored.handle);
  }
  ASSERT_GT(expected.size(), 1024);

  Catalogue started = start();
  EXPECT_EQ(lost_in(started), expected);
  EXPECT_EQ(started.mend().value_or(Spoilt{}).versions, expected);
  Catalogue again = catalogue();
  ASSERT_EQ(again.recover().versions.size(), pages);
  EXPECT_EQ(lost_in(again), expected);
}

TEST_F(Unread, AStoreThatNobodyReadsChecksThem) {
  write_into(folder.log.image, 60 * segment, Image(segment));
  const auto store =
      start_disk_store(catalogue(), {.chore_period = std::chrono::milliseconds{10}}, Broken::find_later)
          .store;
  EXPECT_EQ(next_completions(*store).spoilt.value_or(Spoilt{}).versions.size(), segment / (page_size + 57));
}

// The check may read twice in each rest, however long the loads take. A gap between two loads can rightly end
// a rest, so no stretch with one counts.
TEST_F(Unread, TheirCheckYieldsToLoadsOnASlowDisk) {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::milliseconds read_time{20};
  constexpr std::chrono::milliseconds period{500};
  constexpr std::int64_t stretch = 30;
  std::atomic<std::int64_t> reads = 0;
  folder.log.before = [&](SimulatedDisk::Call call) {
    if (call == SimulatedDisk::Call::read) ++reads, std::this_thread::sleep_for(read_time);
  };
  const auto store = start_disk_store(catalogue(), {.chore_period = period}, Broken::find_later).store;
  Clock::time_point began = Clock::now();
  while (Clock::now() - began <= period) ASSERT_TRUE(load(*store, Handle{1}));
  std::int64_t before = 0;
  Clock::time_point last{};
  for (std::int64_t loads = 0; loads < stretch; ++loads) {
    ASSERT_TRUE(load(*store, Handle{1}));
    if (Clock::now() - std::exchange(last, Clock::now()) < period / 2) continue;
    loads = -1;
    before = reads;
    began = last;
  }
  EXPECT_LE(reads - before - stretch, 2 * (2 + (Clock::now() - began) / (40 * read_time)));
}

// A keeper passes over a report while its disk is full or slow, and one that it has not taken is replaced.
TEST_F(Unread, ALossIsReportedUntilTheKeeperHasActedOnIt) {
  write_into(folder.log.image, 60 * segment, Image(segment));
  const auto store =
      start_disk_store(catalogue(), {.chore_period = std::chrono::milliseconds{10}}, Broken::find_later)
          .store;
  const auto report = [&] { return next_completions(*store).spoilt.value_or(Spoilt{}).versions; };
  const std::vector<Handle> lost = report();
  ASSERT_GT(lost.size(), 2);
  ASSERT_EQ(report(), lost);
  store->erase(lost[0]);
  store->set_aside(lost[1], {PageId{raw(lost[1])}, version_of(1)});
  store->commit(1);
  while (next_completions(*store).tickets.empty()) {
  }
  EXPECT_EQ(report(), std::vector(lost.begin() + 2, lost.end()));
}

TEST_F(Unread, NoneAreAfterAStartThatFoundDamageAndGotNoFurther) {
  write_into(folder.log.image, 60 * segment, Image(segment));
  EXPECT_THROW(std::ignore = start_disk_store(catalogue(), {}, Broken::refuse, 7), Damage);
  EXPECT_EQ(Witness(std::make_unique<SimulatedDevice>(folder.witness), 0).running_on(), 0);
}

TEST_F(Unread, AFreeOneLeadsOnToNoOrphan) {
  const Image outline = folder.outline->image;
  {
    Catalogue cut_short = start();
    for (const std::uint32_t page : {pages + 1, pages + 2}) {
      put(cut_short, page);
      cut_short.log().write_frame();
    }
  }
  write_into(folder.log.image, folder.log.history.end()[-2].offset, Image(block_size));
  folder.outline->image = outline;
  Catalogue started = start();
  put(started, pages + 3);
  started.sync();
  EXPECT_EQ(catalogue().recover().versions.size(), pages + 1);
}

}  // namespace
}  // namespace fdsm::storage
