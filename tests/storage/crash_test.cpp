// Power cuts and damage at every point of a log that has been compacted and recycled many times.
#include <set>

#include "samples.h"
#include "simulated_disk.h"

namespace fdsm::storage {
namespace {

constexpr std::uint64_t pages = 120;
constexpr ShardId shard{4};

/// Write number n puts version n of some page, erases that page's last one, and sets the seal to n.
/// Every 50th also puts a record.
struct History {
  std::vector<PageId> page_of{PageId{}};  ///< By write number.
  /// After this many disk events, writes up to that number were acknowledged.
  std::map<std::size_t, std::uint64_t> acknowledged;
};

std::uint64_t seal_of(const Recovered& recovered) {
  return recovered.shards.empty() ? 0 : raw(recovered.shards.front().sealed);
}

void keep_writing(SimulatedFolder& folder, History& history, std::mt19937& random, int rounds) {
  Catalogue catalogue = folder.catalogue();
  const Recovered recovered = catalogue.recover();
  history.page_of.resize(seal_of(recovered) + 1);
  history.acknowledged = {{0, seal_of(recovered)}};

  std::map<PageId, Handle> newest;
  const auto supersede = [&](PageId page, Handle handle) {
    if (const Handle old = std::exchange(newest[page], handle); old != Handle{})
      catalogue.apply(request::Erase{{old}});
  };
  for (const StoredVersion& stored : recovered.versions) {
    // A put that lacks its seal is from the write that the crash cut short.
    if (stored.version.serial < history.page_of.size() &&
        history.page_of[stored.version.serial] == stored.page) {
      supersede(stored.page, stored.handle);
    } else {
      catalogue.apply(request::Erase{{stored.handle}});
    }
  }

  std::uint32_t handle = recovered.versions.size();
  for (int round = 0; round < rounds; ++round) {
    for (auto writes = 1 + random() % (round % 8 == 0 ? 90 : 4); writes > 0; --writes) {
      const std::uint64_t serial = history.page_of.size();
      const PageId page = history.page_of.emplace_back(PageId{random() % (random() % 8 == 0 ? pages : 6)});
      catalogue.apply(put_of(Handle{++handle}, {page, version_of(serial)}, packed(body_of(serial))));
      if (serial % 50 == 0)
        catalogue.apply(request::PutRecord{shard, std::make_unique<Record>(record_of(serial, 400))});
      catalogue.apply(Seal{shard, Generation{serial}});
      supersede(page, Handle{handle});
    }
    if (random() % 4 != 0) catalogue.apply(request::Commit{1});
    if (!catalogue.commit().empty())
      history.acknowledged[folder.log.history.size()] = history.page_of.size() - 1;
    catalogue.finish_round();
    while (catalogue.log().compact_one()) {
    }
    if (round == 3) catalogue.log().make_ring();
    if (random() % 16 == 0) catalogue.log().settle();
    if (random() % 16 == 0) catalogue.log().trim(2);
  }
  catalogue.sync();
}

/// The log must hold all writes up to some number, and that number at least `acknowledged`.
void expect_prefix(SimulatedFolder& folder, const History& history, std::uint64_t acknowledged) {
  Catalogue catalogue = folder.catalogue();
  const Recovered recovered = catalogue.recover();
  const std::uint64_t last = seal_of(recovered);
  ASSERT_GE(last, acknowledged);
  if (last >= 50) {
    const Record& record = recovered.shards.front().record;
    ASSERT_GE(raw(record.view.generation), last / 50 * 50);
    ASSERT_TRUE(same(record, record_of(raw(record.view.generation), 400)));
  }

  std::set<PageVersion> found;
  for (const StoredVersion& stored : recovered.versions) {
    ASSERT_TRUE(found.insert({stored.page, stored.version}).second);
    ASSERT_LE(stored.version.serial, last + 1) << "a write survived although an earlier one was lost";
    catalogue.apply(request::Load{stored.version.serial, stored.handle});
  }
  for (const Completions::Load& loaded : catalogue.load()) {
    ASSERT_TRUE(loaded.body && same(*loaded.body, body_of(loaded.token)));
  }
  std::set<PageId> seen;
  for (std::uint64_t serial = last; serial > 0; --serial) {
    const PageId page = history.page_of[serial];
    if (seen.insert(page).second) {
      ASSERT_TRUE(found.contains({page, version_of(serial)})) << "write " << serial << " of " << last;
    }
  }
}

class PowerCut : public testing::TestWithParam<int> {
 protected:
  /// Only a log with an outline gets one.
  static void perhaps_allow_ring(SimulatedFolder& folder) {
    if (GetParam() >= 4) folder.outline.emplace();
  }
};

// The witness is left as it was made, as if none of its updates had reached the disk.
TEST_P(PowerCut, KeepsAPrefixWithEveryAcknowledgedWriteAtAnyMoment) {
  std::mt19937 random(GetParam());
  SimulatedFolder folder;
  History history;
  perhaps_allow_ring(folder);
  keep_writing(folder, history, random, 130);
  for (std::size_t events = 0; events <= folder.log.history.size(); ++events) {
    SCOPED_TRACE("after event " + std::to_string(events));
    SimulatedFolder left(folder.log.after_power_cut(events, random), folder.witness.initial);
    ASSERT_NO_FATAL_FAILURE(
        expect_prefix(left, history, std::prev(history.acknowledged.upper_bound(events))->second));
  }
}

TEST_P(PowerCut, AgainAndAgainNeverBringsBackALostWrite) {
  std::mt19937 random(GetParam());
  History history;
  SimulatedFolder folder;
  for (int life = 0; life < 150; ++life) {
    SCOPED_TRACE("life " + std::to_string(life));
    perhaps_allow_ring(folder);
    keep_writing(folder, history, random, 1 + static_cast<int>(random() % 10));
    const std::size_t events = random() % (folder.log.history.size() + 1);
    folder = SimulatedFolder(folder.log.after_power_cut(events, random), folder.witness.initial);
    SimulatedFolder copy(folder.log.image, folder.witness.image);
    ASSERT_NO_FATAL_FAILURE(
        expect_prefix(copy, history, std::prev(history.acknowledged.upper_bound(events))->second));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PowerCut, testing::Range(0, 5));

class Damaged : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (GetParam()) folder.outline.emplace();
    std::mt19937 random(1);
    keep_writing(folder, history, random, 130);
  }

  /// Damage may go unnoticed only where it has cost nothing.
  bool noticed(Image image) {
    SimulatedFolder damaged(std::move(image), folder.witness.image);
    try {
      expect_prefix(damaged, history, history.page_of.size() - 1);
      return false;
    } catch (const Damage&) {
      return true;
    }
  }

  SimulatedFolder folder;
  History history;
};

INSTANTIATE_TEST_SUITE_P(WithARing, Damaged, testing::Bool());

TEST_P(Damaged, AFlippedBitInAnyBlockIsNoticedOrHarmless) {
  ASSERT_FALSE(noticed(folder.log.image));
  std::size_t count = 0;
  for (std::size_t block = 0; block < folder.log.image.size(); block += block_size) {
    Image image = folder.log.image;
    image[block + block / block_size % 90] ^= std::byte{4};
    count += noticed(image) ? 1 : 0;
  }
  EXPECT_GT(count, 50);
}

TEST_P(Damaged, ALogCutShortOrASegmentGoneBackInTimeIsNoticedOrHarmless) {
  std::mt19937 random(2);
  const Image old = folder.log.after_power_cut(folder.log.history.size() / 2, random);
  std::size_t count = 0;
  for (std::size_t start = 0; start + test_segment_size <= old.size(); start += test_segment_size) {
    Image image = folder.log.image;
    write_into(image, start, std::span(old).subspan(start, test_segment_size));
    count += noticed(image) ? 1 : 0;
    image = folder.log.image;
    image.resize(start + 100);
    count += noticed(image) ? 1 : 0;
  }
  EXPECT_GT(count, 10);
  EXPECT_TRUE(noticed({}));
  EXPECT_TRUE(noticed(old));
}

TEST(Compaction, AStartFindsOnlyAFewErasedVersionsForEachLiveOneHoweverSmallTheyAre) {
  SimulatedFolder folder;
  folder.log.remember = false;
  Catalogue catalogue = folder.catalogue();
  ASSERT_TRUE(catalogue.recover().versions.empty());
  constexpr std::uint32_t steps = 8000;
  constexpr std::uint32_t sparse = 20;
  const Extent result = packed(full_page(1));
  for (std::uint32_t step = 1; step <= steps; ++step) {
    for (std::uint32_t page = 1; page <= sparse; ++page)
      catalogue.apply(put_of(Handle{page}, {PageId{page}, version_of(step)}, packed({})));
    catalogue.apply(put_of(Handle{sparse + step}, {PageId{sparse + step}, version_of(step)}, result));
    catalogue.finish_round();
    catalogue.log().compact_one();
    if (step % 100 == 0) catalogue.sync();
  }
  catalogue.log().settle();
  EXPECT_LT(folder.catalogue().recover().versions.size(), 10 * steps);
}

TEST(Compaction, KeepsTheFileNearTheLiveDataUnderRandomOverwrites) {
  SimulatedFolder folder;
  folder.log.remember = false;
  Catalogue catalogue = folder.catalogue();
  ASSERT_TRUE(catalogue.recover().versions.empty());
  constexpr std::uint64_t live = 2000;
  std::mt19937 random(3);
  std::map<Handle, std::uint64_t> serial_of;
  for (std::uint64_t serial = 0; serial < 10 * live; ++serial) {
    const auto handle = static_cast<Handle>(1 + (serial < live ? serial : random() % live));
    if (serial >= live) catalogue.apply(request::Erase{{handle}});
    catalogue.apply(put_of(handle, {PageId{raw(handle)}, version_of(serial)}, packed(full_page(serial))));
    serial_of[handle] = serial;
    if (serial % 3 != 0) continue;
    catalogue.sync();
    catalogue.finish_round();
    catalogue.log().compact_one();
  }
  EXPECT_LT(folder.log.image.size(), live * page_size * 3 / 2);
  for (const auto& [handle, serial] : serial_of) catalogue.apply(request::Load{serial, handle});
  for (const Completions::Load& loaded : catalogue.load()) {
    ASSERT_TRUE(loaded.body && same(*loaded.body, full_page(loaded.token)));
  }
}

}  // namespace
}  // namespace fdsm::storage
