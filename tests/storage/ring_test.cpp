// A commit takes one sync, and leaves its sketches in the ring. The outline's file then lags at a power cut.
#include <set>

#include "samples.h"
#include "simulated_disk.h"
#include "storage/repair.h"

namespace fdsm::storage {
namespace {

using Call = SimulatedDisk::Call;

/// The least in which a whole page is one piece.
constexpr std::uint32_t segment_size = 128 << 10;

std::size_t syncs_of(const SimulatedDisk& disk) {
  return std::ranges::count_if(disk.history,
                               [](const SimulatedDisk::Event& event) { return event.bytes.empty(); });
}

/// Write number n puts version n of some page, erases that page's last one, and sets the seal to n.
class Ring : public testing::TestWithParam<int> {
 protected:
  struct Moment {
    std::size_t log_events = 0;
    std::size_t outline_events = 0;
    std::uint64_t acknowledged = 0;
    std::size_t witness_events = 0;
    std::size_t mirror_events = 0;
  };

  Ring() { folder.outline.emplace(); }

  static std::uint64_t seal_of(const Recovered& found) {
    return found.shards.empty() ? 0 : raw(found.shards[0].sealed);
  }
  static Body body_at(std::uint64_t serial) { return serial % 4 == 0 ? full_page(serial) : Body{}; }

  /// One life of a store. It begins with no ring, as one of an older format does, unless an earlier life made
  /// it.
  void live(int commits, Broken broken = Broken::refuse) {
    moments.clear();
    std::uint64_t acknowledged = 0;
    folder.log.before = folder.outline->before = folder.mirror.before = [&](Call call) {
      if (call != Call::read)
        moments.push_back({folder.log.history.size(), folder.outline->history.size(), acknowledged,
                           folder.witness.history.size(), folder.mirror.history.size()});
      if (often_full && call == Call::write && random() % 8 == 0)
        throw std::system_error(ENOSPC, std::generic_category());
    };
    Catalogue catalogue = folder.catalogue(segment_size);
    const Recovered found = catalogue.recover(broken);
    catalogue.log().when_full([](const std::system_error&) { return true; });
    page_of.resize((acknowledged = seal_of(found)) + 1);
    std::map<PageId, Handle> newest;
    const auto supersede = [&](PageId page, Handle handle) {
      if (const Handle old = std::exchange(newest[page], handle); old != Handle{})
        catalogue.apply(request::Erase{{old}});
    };
    for (const StoredVersion& stored : found.versions) {
      const bool sealed =
          stored.version.serial <= acknowledged && page_of[stored.version.serial] == stored.page;
      sealed ? supersede(stored.page, stored.handle) : catalogue.apply(request::Erase{{stored.handle}});
    }
    std::uint32_t handle = found.versions.size();
    for (int commit = 0; commit < commits; ++commit) {
      for (auto writes = 1 + random() % (random() % 12 == 0 ? 60 : 6); writes > 0; --writes) {
        const std::uint64_t serial = page_of.size();
        const PageId page = page_of.emplace_back(PageId{random() % (random() % 32 == 0 ? 40 : 6)});
        catalogue.apply(put_of(Handle{++handle}, {page, version_of(serial)}, packed(body_at(serial))));
        catalogue.apply(Seal{ShardId{}, Generation{serial}});
        supersede(page, Handle{handle});
        if (random() % 8 == 0) catalogue.log().write_frame();
      }
      catalogue.log().sync();
      acknowledged = page_of.size() - 1;
      catalogue.finish_round();
      catalogue.log().compact_one();
      if (commit % 5 == 4) catalogue.log().make_ring();
      if (catalogue.log().damaged()) {
        std::ignore = catalogue.mend();
        catalogue.log().trim(2);
      }
    }
    folder.log.before(Call::sync);
    folder.log.before = folder.outline->before = folder.mirror.before = [](Call) {};
  }

  /// None of the witness's updates has reached the disk.
  SimulatedFolder after_power_cut(const Moment& moment) {
    SimulatedFolder left(folder.log.after_power_cut(moment.log_events, random), folder.witness.initial);
    left.outline.emplace(folder.outline->after_power_cut(moment.outline_events, random));
    left.mirror = SimulatedDisk(folder.mirror.after_power_cut(moment.mirror_events, random));
    return left;
  }

  SimulatedFolder after_kill(const Moment& moment) {
    SimulatedFolder left(folder.log.after(moment.log_events), folder.witness.after(moment.witness_events));
    left.outline.emplace(folder.outline->after(moment.outline_events));
    left.mirror = SimulatedDisk(folder.mirror.after(moment.mirror_events));
    return left;
  }

  /// Returns how many versions have only their names left.
  std::size_t expect_prefix(SimulatedFolder left, const Moment& moment, Broken broken) {
    Catalogue catalogue = left.catalogue(segment_size);
    const Recovered found = catalogue.recover(broken);
    EXPECT_GE(seal_of(found), moment.acknowledged);
    std::map<PageId, std::uint64_t> newest;
    for (std::uint64_t serial = 1; serial <= seal_of(found); ++serial) newest[page_of.at(serial)] = serial;
    for (const StoredVersion& stored : found.versions) {
      if (newest.contains(stored.page) && newest[stored.page] == stored.version.serial)
        catalogue.apply(request::Load{stored.version.serial, stored.handle});
    }
    const auto loads = catalogue.load();
    EXPECT_EQ(loads.size(), newest.size());
    for (const auto& [serial, body] : loads) EXPECT_TRUE(!body || same(*body, body_at(serial)));
    return std::ranges::count_if(loads, [](const Completions::Load& load) { return !load.body; });
  }

  std::mt19937 random{static_cast<unsigned>(GetParam())};
  SimulatedFolder folder;
  std::vector<PageId> page_of;  ///< By write number.
  std::vector<Moment> moments;
  bool often_full = false;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Ring, testing::Range(0, 2));

TEST_P(Ring, NearlyEveryCommitTakesOneSyncAlsoAfterARestart) {
  for (int life = 1; life <= 2; ++life) {
    live(200);
    EXPECT_LT(syncs_of(folder.log) + syncs_of(*folder.outline), life * 230);
  }
}

TEST_P(Ring, APowerCutAtAnyMomentLosesNothing) {
  live(120);
  for (const Moment& moment : moments) {
    ASSERT_EQ(expect_prefix(after_power_cut(moment), moment, Broken::refuse), 0) << moment.log_events;
  }
}

TEST_P(Ring, NorHidesAnyVersionIfAllFramesAreThenDestroyed) {
  live(120);
  std::size_t lost = 0;
  for (const Moment& moment : moments) {
    SimulatedFolder left = after_power_cut(moment);
    left.log.image.resize(std::min<std::size_t>(left.log.image.size(), segment_size));
    left.mirror.image.clear();
    lost += expect_prefix(std::move(left), moment, Broken::rebuild);
    ASSERT_FALSE(HasFailure()) << moment.log_events;
  }
  EXPECT_GT(lost, moments.size());
}

TEST_P(Ring, NorIfOneHoleTakesBothTheRingAndAnyNumberOfFrames) {
  live(60);
  for (const Moment& moment : moments) {
    SimulatedFolder left = after_power_cut(moment);
    const std::size_t size = left.log.image.size();
    std::fill_n(left.log.image.begin(), std::min(size, random() % (2 * size + 1)), std::byte{0xff});
    ASSERT_NO_THROW(expect_prefix(std::move(left), moment, Broken::rebuild)) << moment.log_events;
    ASSERT_FALSE(HasFailure()) << moment.log_events;
  }
}

TEST_P(Ring, ACommitSyncsTheOutlineWhileTheMirrorFailsAndOnlyThen) {
  Catalogue catalogue = folder.catalogue(segment_size);
  std::ignore = catalogue.recover();
  std::uint64_t serial = 0;
  const auto outline_syncs_of_a_commit = [&] {
    const std::size_t before = syncs_of(*folder.outline);
    catalogue.apply(Seal{ShardId{}, Generation{++serial}});
    catalogue.log().sync();
    return syncs_of(*folder.outline) - before;
  };
  EXPECT_EQ(outline_syncs_of_a_commit(), 1);
  for (const Call fails : {Call::write, Call::sync, Call::write}) {
    catalogue.log().make_ring();
    EXPECT_EQ(outline_syncs_of_a_commit(), 0);
    folder.mirror.before = [&](Call call) {
      if (call == fails) throw std::system_error(GetParam() == 0 ? EIO : ENOSPC, std::generic_category());
    };
    EXPECT_EQ(outline_syncs_of_a_commit(), 1);
    catalogue.log().make_ring();
    folder.mirror.before = [](Call) {};
    EXPECT_EQ(outline_syncs_of_a_commit(), 1);
  }
}

TEST_P(Ring, AStartPutsWhatItHasRebuiltFromItInTheOutline) {
  live(20);
  folder = after_power_cut(moments.back());
  folder.log.image.resize(segment_size);
  std::ignore = folder.catalogue(segment_size).recover(Broken::rebuild);
  write_into(folder.log.image, 0, Image(segment_size));
  folder.mirror.image.clear();
  EXPECT_GT(expect_prefix(folder, moments.back(), Broken::rebuild), 0);
}

TEST_P(Ring, DamageToAnyCommitButTheLastIsNoticedAfterAPowerCut) {
  live(20);
  const Image before = folder.log.image;
  live(2);
  SimulatedFolder left = after_power_cut(moments.back());
  left.log.image.resize(segment_size);
  write_into(left.log.image, segment_size, std::span(before).subspan(segment_size));
  EXPECT_THROW(std::ignore = left.catalogue(segment_size).recover(), Damage);
}

TEST_P(Ring, DamageToItAloneCostsNothing) {
  live(20);
  SimulatedFolder left = after_power_cut(moments.back());
  write_into(left.log.image, 0, Image(segment_size, std::byte{0xff}));
  EXPECT_EQ(expect_prefix(std::move(left), moments.back(), Broken::refuse), 0);
}

TEST_P(Ring, ASectorOfItThatCannotBeReadHindersNoRepair) {
  live(20);
  SimulatedFolder left = after_kill(moments.back());
  left.log.bad_sector = 3 * block_size;
  for (std::size_t start = segment_size; start < left.log.image.size(); start += segment_size)
    left.log.image[start + 20] ^= std::byte{1};
  SimulatedDevice log(left.log);
  const Witness witness(std::make_unique<SimulatedDevice>(left.witness), 0);
  EXPECT_GT(repair_log(log, {witness.salt(), segment_size}), 0);
  EXPECT_EQ(expect_prefix(left, moments.back(), Broken::refuse), 0);
}

TEST_P(Ring, ADiskThatIsOftenFullHidesNoVersionAfterAPowerCutAndTheLossOfTheLog) {
  often_full = true;
  live(60);
  for (const Moment& moment : moments) {
    SimulatedFolder left = after_power_cut(moment);
    std::ranges::fill(left.log.image, std::byte{0xff});
    expect_prefix(std::move(left), moment, Broken::rebuild);
    ASSERT_FALSE(HasFailure()) << moment.log_events;
  }
}

TEST_P(Ring, NoSketchBringsBackAWriteThatAStartHasGivenUp) {
  for (int life = 0; life < 100; ++life) {
    SCOPED_TRACE(life);
    live(1 + static_cast<int>(random() % 8));
    const Moment moment = moments[random() % moments.size()];
    folder = after_power_cut(moment);
    SimulatedFolder copy = folder;
    const std::uint64_t kept = seal_of(copy.catalogue(segment_size).recover());
    ASSERT_EQ(seal_of(copy.catalogue(segment_size).recover(Broken::rebuild)), kept);
    ASSERT_EQ(expect_prefix(copy, moment, Broken::refuse), 0);
  }
}

TEST_P(Ring, PowerCutsAndHolesAgainAndAgainHideNoVersionEvenAmidRepairs) {
  std::uint64_t acknowledged = 0;
  for (int life = 0; life < 60; ++life) {
    SCOPED_TRACE(life);
    live(1 + static_cast<int>(random() % (life % 8 == 0 ? 70 : 8)), Broken::rebuild);
    Moment moment = moments[random() % moments.size()];
    moment.acknowledged = acknowledged = std::max(acknowledged, moment.acknowledged);
    folder = after_power_cut(moment);

    Image image = folder.log.image;
    const std::size_t start = random() % 2 * (random() % (image.size() + 1));
    std::ranges::fill(std::span(image).subspan(start, random() % (image.size() - start + 1)),
                      std::byte{0xff});
    folder.log = SimulatedDisk(image);
    expect_prefix(folder, moment, Broken::rebuild);
    ASSERT_FALSE(HasFailure());
  }
}

class QuickStart : public Ring {};
INSTANTIATE_TEST_SUITE_P(Seeds, QuickStart, testing::Range(0, 2));

TEST_P(QuickStart, FindsAfterAKillAtAnyMomentWhatAWholeReadDoes) {
  live(120);
  for (const Moment& moment : moments) {
    const Recovered whole = after_kill(moment).catalogue(segment_size).recover();
    const Recovered quick = after_kill(moment).catalogue(segment_size).recover(Broken::find_later);
    ASSERT_EQ(seal_of(quick), seal_of(whole)) << moment.log_events;
    ASSERT_TRUE(std::ranges::equal(quick.versions, whole.versions, {}, &StoredVersion::version,
                                   &StoredVersion::version));
    ASSERT_EQ(expect_prefix(after_kill(moment), moment, Broken::find_later), 0);
  }
}

// As when only the disk has lost its power.
TEST_P(QuickStart, LosesNothingEvenIfUnsyncedWritesAreGone) {
  live(120);
  for (const Moment& moment : moments)
    ASSERT_EQ(expect_prefix(after_power_cut(moment), moment, Broken::find_later), 0) << moment.log_events;
}

}  // namespace
}  // namespace fdsm::storage
