// Wide damage to a log whose outline has met a full disk, damage of its own, or a power cut.
#include <thread>

#include "samples.h"
#include "simulated_disk.h"
#include "storage/disk_store.h"

namespace fdsm::storage {
namespace {

class Outlined : public testing::Test {
 protected:
  static constexpr std::size_t pages = 80;

  Outlined() {
    outline.before = [this](SimulatedDisk::Call call) {
      if (const int code = error; code != 0 && call == SimulatedDisk::Call::write)
        throw std::system_error(code, std::generic_category());
    };
  }

  Catalogue catalogue() {
    Witness witness(std::make_unique<SimulatedDevice>(folder.witness), 0);
    const Geometry geometry{witness.salt(), test_segment_size};
    return {std::make_unique<SimulatedDevice>(folder.log), std::move(witness), test_segment_size, Parity{},
            Outline{std::make_unique<SimulatedDevice>(outline), geometry}};
  }

  /// The outline's disk is full during the first so many.
  Catalogue write_pages(std::size_t while_full) {
    Catalogue written = catalogue();
    EXPECT_TRUE(written.recover().versions.empty());
    for (std::uint32_t page = 0; page < pages; ++page) {
      error = page < while_full ? ENOSPC : 0;
      written.apply(put_of(Handle{page + 1}, {PageId{page}, version_of(1)}, packed(full_page(page))));
      written.apply(request::Commit{page});
      EXPECT_EQ(written.commit().size(), 1);
      written.finish_round();
    }
    return written;
  }

  static void scrub(Catalogue& catalogue) {
    for (int segment = 0; segment < 20; ++segment) catalogue.scrub_one();
  }

  void lose_the_outlines_unsynced_writes() {
    const auto is_sync = [](const SimulatedDisk::Event& event) { return event.bytes.empty(); };
    while (!outline.history.empty() && !is_sync(outline.history.back())) outline.history.pop_back();
    outline.image.clear();
    for (const auto& [offset, bytes] : outline.history) write_into(outline.image, offset, bytes);
  }

  /// The log has one page more than those `committed`, and the disk stays full.
  void stop_during_a_wait_for_room(std::uint32_t committed) {
    auto store = start_disk_store(catalogue(), {.chore_period = std::chrono::hours{1}}).store;
    for (std::uint32_t page = 0; page < committed; ++page) {
      put(*store, PageId{page}, version_of(1), full_page(page));
      commit(*store);
    }
    error = ENOSPC;
    put(*store, PageId{committed}, version_of(1), full_page(committed));
    store->commit(committed + 1);
  }

  /// Each drops the writes that it was for.
  void fail_syncs_with(int code) {
    sync_error = code;
    outline.before = [this](SimulatedDisk::Call call) {
      if (sync_error == 0 || call != SimulatedDisk::Call::sync) return;
      lose_the_outlines_unsynced_writes();
      throw std::system_error(sync_error, std::generic_category());
    };
  }

  /// Empty if a start refuses the log.
  std::optional<Recovered> rebuilt() try {
    return catalogue().recover(Broken::rebuild);
  } catch (const Damage&) {
    return std::nullopt;
  }

  /// Whether a start then accepts the log.
  bool survives_wide_damage() {
    write_into(folder.log.image, test_segment_size, Image(32 << 10, std::byte{0xff}));
    const std::optional<Recovered> recovered = rebuilt();
    return recovered && recovered->versions.size() == pages;
  }

  SimulatedFolder folder;
  SimulatedDisk outline;
  std::atomic<int> error = 0;  ///< Of writes to the outline.
  std::atomic<int> sync_error = 0;
};

TEST_F(Outlined, TheScrubFillsWhatAFullDiskLeftOut) {
  Catalogue written = write_pages(pages / 2);
  scrub(written);
  EXPECT_TRUE(survives_wide_damage());
}

TEST_F(Outlined, AStopFillsWhatFailedWritesLeftOut) {
  auto store = start_disk_store(catalogue(), {.chore_period = std::chrono::hours{1}}).store;
  error = EIO;
  for (std::uint64_t page = 0; page < pages; ++page) {
    put(*store, PageId{page}, version_of(1), full_page(page));
    commit(*store);
  }
  error = 0;
  store.reset();
  EXPECT_TRUE(survives_wide_damage());
}

TEST_F(Outlined, TheScrubMendsADamagedOutline) {
  Catalogue written = write_pages(0);
  std::ranges::fill(outline.image, std::byte{0xff});
  scrub(written);
  EXPECT_TRUE(survives_wide_damage());
}

TEST_F(Outlined, ItIsSyncedWithTheWitness) {
  write_pages(0).sync();
  lose_the_outlines_unsynced_writes();
  EXPECT_TRUE(survives_wide_damage());
}

TEST_F(Outlined, ItHasTheFramesFromJustBeforeAPowerCut) {
  write_pages(0);
  lose_the_outlines_unsynced_writes();
  EXPECT_TRUE(survives_wide_damage());
}

TEST_F(Outlined, ACommitWaitsForRoomInIt) {
  Catalogue written = catalogue();
  ASSERT_TRUE(written.recover().versions.empty());
  written.when_full([this](const std::system_error&) { return error.exchange(0) != 0; });
  for (std::uint32_t page = 0; page < pages; ++page) {
    error = ENOSPC;
    written.apply(put_of(Handle{page + 1}, {PageId{page}, version_of(1)}, packed(full_page(page))));
    written.apply(request::Commit{page});
    ASSERT_EQ(written.commit().size(), 1);
    written.finish_round();
  }
  lose_the_outlines_unsynced_writes();
  EXPECT_TRUE(survives_wide_damage());
}

TEST_F(Outlined, FreeSegmentsAreGivenBackBeforeAWaitForRoom) {
  Catalogue written = write_pages(0);
  for (std::uint32_t page = 0; page < pages; ++page) written.apply(request::Erase{{Handle{page + 1}}});
  written.finish_round();
  written.log().settle();
  const std::uint64_t taken = written.log().disk_bytes();
  outline.before = [this](SimulatedDisk::Call call) {
    if (call == SimulatedDisk::Call::write && error.exchange(0) != 0)
      throw std::system_error(ENOSPC, std::generic_category());
  };
  bool waited = false;
  written.when_full([&](const std::system_error&) { return waited = true; });
  error = ENOSPC;
  written.apply(put_of(Handle{1}, {PageId{0}, version_of(2)}, packed(full_page(0))));
  written.apply(request::Commit{1});
  EXPECT_EQ(written.commit().size(), 1);
  EXPECT_FALSE(waited);
  EXPECT_LT(written.log().disk_bytes(), taken);
}

TEST_F(Outlined, AStopThatEndsAWaitForRoomInItLeavesTheWitnessBehind) {
  auto store = start_disk_store(catalogue(), {.chore_period = std::chrono::hours{1}}).store;
  put(*store, PageId{0}, version_of(1), full_page(0));
  commit(*store);
  error = ENOSPC;
  put(*store, PageId{1}, version_of(1), full_page(1));
  store->commit(2);
  store.reset();
  error = 0;
  // Each of the two frames takes two blocks.
  write_into(folder.log.image, 0, Image(4 * block_size, std::byte{0xff}));
  const Recovered recovered = catalogue().recover(Broken::rebuild);
  ASSERT_EQ(recovered.versions.size(), 1);
  EXPECT_EQ(recovered.versions.front().page, PageId{0});
}

TEST_F(Outlined, AStartOnAFullDiskLeavesNoGapInIt) {
  stop_during_a_wait_for_room(0);
  ASSERT_EQ(catalogue().recover().versions.size(), 1);
  error = 0;
  write_into(folder.log.image, 0, Image(2 * block_size, std::byte{0xff}));
  EXPECT_TRUE(rebuilt().has_value());
}

TEST_F(Outlined, AStartOnAFullDiskKeepsWhatItHas) {
  stop_during_a_wait_for_room(3);
  ASSERT_EQ(catalogue().recover().versions.size(), 4);
  error = 0;
  std::ranges::fill(folder.log.image, std::byte{0xff});
  EXPECT_EQ(rebuilt().value_or(Recovered{}).versions.size(), 3);
}

TEST_F(Outlined, AfterAStartOnAFullDiskNothingIsWrittenOrCommittedUntilItHasRoom) {
  stop_during_a_wait_for_room(0);
  const Image before = folder.log.image;
  auto store = start_disk_store(catalogue(), {.chore_period = std::chrono::hours{1}}).store;
  put(*store, PageId{1}, version_of(1), full_page(1));
  store->commit(1);
  while (store->failure().empty()) std::this_thread::yield();
  EXPECT_TRUE(store->take_completions().tickets.empty());
  EXPECT_TRUE(folder.log.image == before);
  error = 0;
  while (store->take_completions().tickets.empty()) std::this_thread::yield();
  store.reset();
  std::ranges::fill(folder.log.image, std::byte{0xff});
  EXPECT_EQ(rebuilt().value_or(Recovered{}).versions.size(), 2);
}

TEST_F(Outlined, AStartDoesNotWaitForRoomForFramesThatTheWitnessHas) {
  write_pages(0);
  outline.image.clear();
  error = ENOSPC;
  Catalogue started = catalogue();
  ASSERT_EQ(started.recover().versions.size(), pages);
  started.when_full([](const std::system_error&) { return false; });
  EXPECT_NO_THROW(started.sync());
}

TEST_F(Outlined, AStartSyncsWhatAKilledProcessWroteToIt) {
  write_pages(0);
  std::erase_if(outline.history, [](const SimulatedDisk::Event& event) { return event.bytes.empty(); });
  ASSERT_EQ(catalogue().recover().versions.size(), pages);
  lose_the_outlines_unsynced_writes();
  EXPECT_TRUE(survives_wide_damage());
}

TEST_F(Outlined, AStartCutsOffFramesThatTheLogLost) {
  {
    Catalogue written = catalogue();
    ASSERT_TRUE(written.recover().versions.empty());
    for (std::uint32_t page = 0; page < 2; ++page) {
      written.apply(put_of(Handle{page + 1}, {PageId{page}, version_of(1)}, packed(full_page(page))));
      page == 0 ? written.sync() : written.log().write_frame();
    }
    written.finish_round();
  }
  write_into(folder.log.image, 2 * block_size, Image(2 * block_size));
  ASSERT_EQ(catalogue().recover().versions.size(), 1);
  EXPECT_EQ(rebuilt().value_or(Recovered{}).versions.size(), 1);
}

TEST_F(Outlined, AStartSketchesTheLastFrameAlsoInASegmentThatItRebuilds) {
  stop_during_a_wait_for_room(3);
  error = 0;
  write_into(folder.log.image, 0, Image(2 * block_size, std::byte{0xff}));
  ASSERT_EQ(rebuilt().value_or(Recovered{}).versions.size(), 4);
  std::ranges::fill(folder.log.image, std::byte{0xff});
  EXPECT_EQ(rebuilt().value_or(Recovered{}).versions.size(), 4);
}

TEST_F(Outlined, AStartDropsAFreedSegmentOnlyOnceTheMapThatFreedItHasItsSketch) {
  Catalogue written = write_pages(0);
  const Image lagging = outline.image;
  for (std::uint32_t page = 0; page < pages; ++page) written.apply(request::Erase{{Handle{page + 1}}});
  written.finish_round();
  written.log().settle();
  outline = SimulatedDisk(lagging);
  std::ignore = catalogue().recover();

  const SimulatedDisk started = outline;
  for (std::size_t events = 0; events <= started.history.size(); ++events) {
    outline = SimulatedDisk(started.after(events));
    folder.witness.image = folder.witness.initial;
    std::ranges::fill(folder.log.image, std::byte{0xff});
    EXPECT_TRUE(rebuilt().has_value()) << events;
  }
}

TEST_F(Outlined, NoFrameVouchesForOneThatItLacks) {
  Catalogue written = write_pages(0);
  for (std::uint32_t page = 0; page < pages; ++page) written.apply(request::Erase{{Handle{page + 1}}});
  written.finish_round();
  written.apply(put_of(Handle{1}, {PageId{0}, version_of(2)}, packed(full_page(0))));
  written.log().write_frame();
  const auto [position, frame] = folder.log.history.back();
  written.when_full([](const std::system_error&) { return false; });
  error = ENOSPC;
  EXPECT_THROW((written.log().settle(), written.sync()), std::system_error);
  error = 0;
  write_into(folder.log.image, position, Image(block_size, std::byte{0xff}));
  EXPECT_TRUE(rebuilt().has_value());
}

TEST_F(Outlined, AReadErrorThatPassesDoesNotCostTheLog) {
  write_pages(0);
  const Image sound = folder.log.image;
  for (int failing = 0; failing < 4; ++failing) {
    folder.log.image = sound;
    outline.before = [left = failing](SimulatedDisk::Call call) mutable {
      if (call == SimulatedDisk::Call::read && left-- == 0)
        throw std::system_error(EIO, std::generic_category());
    };
    EXPECT_TRUE(survives_wide_damage()) << failing;
  }
}

TEST_F(Outlined, WhatAFailedSyncDroppedIsWrittenAgain) {
  fail_syncs_with(EIO);
  Catalogue written = write_pages(0);
  sync_error = 0;
  while (written.log().fill_outline()) {
  }
  written.sync();
  EXPECT_TRUE(survives_wide_damage());
}

TEST_F(Outlined, ACommitWaitsForRoomThatOnlyItsSyncLacks) {
  Catalogue written = catalogue();
  ASSERT_TRUE(written.recover().versions.empty());
  written.when_full([this](const std::system_error&) { return sync_error.exchange(0) != 0; });
  for (std::uint32_t page = 0; page < pages; ++page) {
    fail_syncs_with(ENOSPC);
    written.apply(put_of(Handle{page + 1}, {PageId{page}, version_of(1)}, packed(full_page(page))));
    written.apply(request::Commit{page});
    ASSERT_EQ(written.commit().size(), 1);
    written.finish_round();
  }
  lose_the_outlines_unsynced_writes();
  EXPECT_TRUE(survives_wide_damage());
}

}  // namespace
}  // namespace fdsm::storage
