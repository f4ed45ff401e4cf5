// Bytes change under a running store. It never returns them, finds them by itself, and keeps all the rest.
#include "samples.h"
#include "simulated_disk.h"
#include "storage/disk_store.h"
#include "storage/doubt.h"

namespace fdsm::storage {
namespace {

using namespace std::chrono_literals;
using Call = SimulatedDisk::Call;

class Rot : public testing::Test {
 protected:
  static constexpr std::uint32_t pages = 100;

  Rot() { std::ignore = catalogue.recover(); }

  void put(std::uint32_t page, std::uint64_t serial) {
    catalogue.apply(put_of(Handle{page}, {PageId{page}, version_of(serial)}, packed(full_page(serial))));
    catalogue.sync();
    catalogue.finish_round();
    serial_of[page] = serial;
  }
  void put_all() {
    for (std::uint32_t page = 1; page <= pages; ++page) put(page, ++last_serial);
  }
  std::size_t place_of(std::uint64_t serial) {
    const Image& image = folder.log.image;
    const Body body = full_page(serial);
    return std::ranges::search(image, std::span(*body.bytes).first(64)).begin() - image.begin();
  }
  /// The pages that cannot be read. Any other must have its last bytes.
  std::vector<Handle> unreadable(Catalogue& from) {
    for (const auto& [page, serial] : serial_of) from.apply(request::Load{page, Handle{page}});
    std::vector<Handle> handles;
    for (const Completions::Load& loaded : from.load()) {
      if (!loaded.body) handles.push_back(static_cast<Handle>(loaded.token));
      EXPECT_TRUE(!loaded.body || same(*loaded.body, full_page(serial_of[loaded.token]))) << loaded.token;
    }
    return handles;
  }
  std::optional<Spoilt> scrub() {
    for (std::size_t left = catalogue.log().segments_in_use(); left > 0; --left) catalogue.scrub_one();
    return catalogue.mend();
  }
  Recovered start_again() {
    return SimulatedFolder(folder.log.image, folder.witness.image).catalogue().recover();
  }

  SimulatedFolder folder;
  Catalogue catalogue = folder.catalogue();
  std::map<std::uint32_t, std::uint64_t> serial_of;
  std::uint64_t last_serial = 0;
};

TEST_F(Rot, ReadErrorsThatPassAreReportedAndCostNothing) {
  put_all();
  folder.log.before = [](Call call) {
    if (call == Call::read) throw std::system_error(std::make_error_code(std::errc::io_error));
  };
  EXPECT_NO_THROW(catalogue.scrub_one());
  folder.log.before = [](Call) {};
  EXPECT_EQ(scrub().value_or(Spoilt{.versions = {Handle{1}}}).versions, std::vector<Handle>{});
  EXPECT_FALSE(scrub());
  EXPECT_TRUE(unreadable(catalogue).empty());
}

class LostWrite : public Rot, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ThenCompacted, LostWrite, testing::Bool());

// Segments are recycled, so what lay there before is a whole piece with a good checksum.
TEST_P(LostWrite, NeverGivesWhatLayThereBefore) {
  for (int round = 0; round < 3; ++round) put_all();
  const Image before = folder.log.image;
  put_all();
  const std::size_t lost = place_of(serial_of[50]) / block_size * block_size;
  write_into(folder.log.image, lost, std::span(before).subspan(lost, 2 * block_size));
  for (int round = 0; GetParam() && round < 4; ++round) {
    for (std::uint32_t page = 1; page <= pages; ++page) {
      if (page != 50) put(page, ++last_serial);
      catalogue.log().compact_one();
    }
  }
  EXPECT_EQ(unreadable(catalogue), std::vector{Handle{50}});
}

TEST_F(Rot, ASoundLogNeedsNoMending) {
  EXPECT_FALSE(scrub());
  for (int round = 0; round < 3; ++round) {
    put_all();
    EXPECT_FALSE(scrub());
  }
}

TEST_F(Rot, DamageToBytesThatNobodyNeedsCostsNothingAtTheNextStart) {
  put_all();
  for (const std::uint32_t page : {20U, pages}) {
    const std::size_t dead = place_of(serial_of[page]);
    put(page, ++last_serial);
    std::fill_n(&folder.log.image[dead], 100, std::byte{0});
  }
  const std::optional<Spoilt> spoilt = scrub();
  ASSERT_TRUE(spoilt);
  EXPECT_TRUE(spoilt->versions.empty());
  EXPECT_FALSE(scrub());
  EXPECT_TRUE(unreadable(catalogue).empty());
  EXPECT_GE(start_again().versions.size(), pages);
}

TEST_F(Rot, DamageToAVersionOrARecordCostsOnlyThat) {
  const auto put_record = [&] {
    catalogue.apply(request::PutRecord{ShardId{3}, std::make_unique<Record>(record_of(1, 100))});
    catalogue.sync();
    catalogue.finish_round();
  };
  put_record();
  put_all();
  std::fill_n(&folder.log.image[1000], 100, std::byte{0xff});
  std::fill_n(&folder.log.image[place_of(serial_of[20]) / block_size * block_size], block_size, std::byte{0});
  const std::optional<Spoilt> spoilt = scrub();
  ASSERT_TRUE(spoilt);
  EXPECT_EQ(spoilt->versions, std::vector{Handle{20}});
  EXPECT_EQ(spoilt->shards, std::vector{ShardId{3}});
  EXPECT_EQ(unreadable(catalogue), spoilt->versions);

  catalogue.apply(request::Erase{{Handle{20}}});
  put_record();
  EXPECT_FALSE(catalogue.mend());
  const Recovered recovered = start_again();
  EXPECT_EQ(recovered.versions.size(), pages - 1);
  EXPECT_TRUE(same(recovered.shards.at(0).record, record_of(1, 100)));
}

/// With segments of the usual size, in which a page is one piece.
class WholePieces : public Rot {
 protected:
  WholePieces() { restart(); }

  Recovered restart(bool with_parity = false) {
    catalogue =
        folder.catalogue(Geometry{}.segment_size,
                         with_parity ? Parity{std::make_unique<SimulatedDevice>(parity), 0} : Parity{});
    return catalogue.recover();
  }
  void flip(std::size_t at) {
    for (std::byte& byte : std::span(folder.log.image).subspan(at, 512)) byte = ~byte;
  }

  SimulatedDisk parity;
};

TEST_F(WholePieces, AVersionThatReadsWrongOutlastsRestartsAndOtherWritesUntilItReadsRight) {
  folder.log.remember = false;
  put_all();
  const std::size_t at = place_of(serial_of[20]);
  flip(at);
  ASSERT_TRUE(scrub());
  catalogue.apply(request::SetAside{Handle{20}, {PageId{20}, version_of(serial_of[20])}});
  catalogue.finish_round();
  for (int round = 0; round < 2; ++round) {
    const Recovered recovered = restart();
    for (const StoredVersion& stored : recovered.versions) {
      if (raw(stored.page) > pages) catalogue.apply(request::Erase{{stored.handle}});
    }
    EXPECT_EQ(recovered.versions.at(19).page, PageId{20});
    EXPECT_EQ(catalogue.mend().value_or(Spoilt{}).versions, std::vector{Handle{20}});
    for (int count = 0; count < 500; ++count) put(pages + 1, ++last_serial);
    serial_of.erase(pages + 1);
    EXPECT_EQ(unreadable(catalogue), std::vector{Handle{20}});
  }
  flip(at);
  EXPECT_FALSE(catalogue.mend());
  EXPECT_FALSE(catalogue.log().damaged());
  for (int count = 0; count < 500; ++count) put(pages + 1, ++last_serial);
  serial_of.erase(pages + 1);
  restart();
  EXPECT_TRUE(unreadable(catalogue).empty());
}

TEST_F(WholePieces, ARunningStoreWorksOutABadSector) {
  restart(true);
  put_all();
  flip(place_of(serial_of[20]));
  EXPECT_EQ(scrub().value_or(Spoilt{.versions = {Handle{1}}}).versions, std::vector<Handle>{});
  EXPECT_TRUE(unreadable(catalogue).empty());
}

TEST_F(WholePieces, ASectorThatCannotBeReadIsWrittenAgain) {
  restart(true);
  put_all();
  const std::size_t at = place_of(serial_of[20]);
  flip(at);
  folder.log.bad_sector = at;
  SimulatedDevice log{folder.log};
  Parity sums{std::make_unique<SimulatedDevice>(parity), 0};
  EXPECT_TRUE(sums.repair(log, {sums.newest_note().value_or(Parity::Note{}).salt}, 0));
  restart();
  EXPECT_TRUE(unreadable(catalogue).empty());
}

TEST_F(WholePieces, TheScrubMendsASectorThatCannotBeReadWhateverTheCode) {
  restart(true);
  put_all();
  folder.log.bad_sector = place_of(serial_of[20]);
  folder.log.bad_sector_error = ENODATA;
  EXPECT_EQ(scrub().value_or(Spoilt{.versions = {Handle{1}}}).versions, std::vector<Handle>{});
  restart();
  EXPECT_TRUE(unreadable(catalogue).empty());
}

TEST_F(WholePieces, AVersionThatCanNeitherBeReadNorWorkedOutIsNoCopyAndTheRestAreKept) {
  put_all();
  folder.log.bad_sector = place_of(serial_of[20]);
  EXPECT_EQ(scrub().value_or(Spoilt{}).versions, std::vector{Handle{20}});
  EXPECT_EQ(unreadable(catalogue), std::vector{Handle{20}});
  put(20, serial_of[20]);
  catalogue.log().settle();
  restart();
  EXPECT_TRUE(unreadable(catalogue).empty());
}

TEST(Witness, ADamagedListOfHandoversNamesNobodyElse) {
  SimulatedFolder folder;
  const auto open = [&] { return Witness(std::make_unique<SimulatedDevice>(folder.witness), 0); };
  EXPECT_EQ(open().handovers(), std::nullopt);
  const std::vector hosts{NodeId{2}, NodeId{300}};
  open().note_handovers(hosts);
  EXPECT_EQ(open().handovers(), hosts);
  for (std::size_t at = 32; at < 52; ++at) {
    folder.witness.image.at(at) ^= std::byte{1};
    EXPECT_EQ(open().handovers(), std::vector<NodeId>{}) << at;
    folder.witness.image.at(at) ^= std::byte{1};
  }
}

TEST_F(Rot, ADamagedWitnessIsWrittenAgain) {
  put_all();
  std::ranges::fill(folder.witness.image, std::byte{0});
  EXPECT_FALSE(scrub());
  EXPECT_EQ(start_again().versions.size(), pages);
}

TEST_F(Rot, OnePassingReadErrorCostsNothing) {
  put_all();
  bool fails = true;
  SimulatedFolder copy(folder.log.image, folder.witness.image);
  copy.log.before = [&](Call call) {
    if (call == Call::read && std::exchange(fails, false))
      throw std::system_error(EIO, std::generic_category());
  };
  Catalogue again = copy.catalogue();
  EXPECT_EQ(again.recover().versions.size(), pages);
  fails = true;
  EXPECT_TRUE(unreadable(again).empty());
}

TEST_F(Rot, AStoreThatNobodyReadsFindsItsDamage) {
  put_all();
  SimulatedFolder copy(folder.log.image, folder.witness.image);
  const std::size_t at = place_of(serial_of[20]);
  std::atomic<bool> rots = false;
  copy.log.before = [&](Call) {
    if (rots.exchange(false)) copy.log.image[at] ^= std::byte{1};
  };
  const auto store = start_disk_store(copy.catalogue(), {.chore_period = 10ms}).store;
  rots = true;
  const Completions done = next_completions(*store);
  ASSERT_TRUE(done.spoilt);
  EXPECT_EQ(done.spoilt->versions, std::vector{Handle{20}});
  EXPECT_EQ(store->failure(), "");
}

TEST_F(Rot, AnyDamagePutsTheDiskInDoubtAndHasTheWholeLogCheckedAtOnce) {
  put_all();
  SimulatedFolder copy(folder.log.image, folder.witness.image);
  const std::array places{place_of(serial_of[20]), place_of(serial_of[90])};
  std::atomic<bool> rots = false;
  copy.log.before = [&](Call) {
    if (!rots.exchange(false)) return;
    for (const std::size_t at : places) copy.log.image[at] ^= std::byte{1};
  };
  const auto store = start_disk_store(copy.catalogue(), {.chore_period = 1h}).store;
  EXPECT_FALSE(store->in_doubt());
  rots = true;
  store->load(1, Handle{20});
  while (next_completions(*store).spoilt.value_or(Spoilt{}).versions != std::vector{Handle{20}, Handle{90}}) {
  }
  EXPECT_TRUE(store->in_doubt());
  EXPECT_TRUE(holds(*store, Handle{50}, full_page(serial_of[50])));
}

TEST_F(Rot, AnIdleDiskThatCannotBeReadIsOutOfUseUntilItCanAndThenHasLostNothing) {
  put_all();
  SimulatedFolder copy(folder.log.image, folder.witness.image);
  std::atomic<bool> dead = false;
  copy.log.before = [&](Call call) {
    if (dead && call == Call::read) throw std::system_error(EIO, std::generic_category());
  };
  const auto store = start_disk_store(copy.catalogue(), {.silence = 1h, .chore_period = 10ms}).store;
  dead = true;
  EXPECT_TRUE(next_completions(*store).failed);
  EXPECT_NE(store->failure().find("once the disk can be read"), std::string::npos);
  dead = false;
  const Completions done = next_completions(*store);
  EXPECT_TRUE(done.resumed);
  EXPECT_FALSE(done.spoilt);
  EXPECT_TRUE(holds(*store, Handle{50}, full_page(serial_of[50])));
}

TEST_F(Rot, ADiskThatShowsMoreDamageAtEachCheckIsGivenUp) {
  put_all();
  Doubt doubt;
  const auto check = [&](bool finds_more) {
    if (finds_more) doubt.note_damage(catalogue.log());
    while (catalogue.log().any_in_doubt()) catalogue.scrub_one();
    doubt.review(catalogue.log());
    return doubt.lasts();
  };
  doubt.note_damage(catalogue.log());
  EXPECT_TRUE(check(true));
  EXPECT_FALSE(check(false));
  doubt.note_damage(catalogue.log());
  EXPECT_TRUE(check(true));
  EXPECT_TRUE(check(true));
  EXPECT_THROW(check(true), Damage);
}

}  // namespace
}  // namespace fdsm::storage
