// A disk that is full, failing or stuck takes its keeper out of the way, with no false acknowledgement.
#include <future>
#include <thread>

#include "samples.h"
#include "simulated_disk.h"
#include "storage/disk_store.h"

namespace fdsm::storage {
namespace {

using Call = SimulatedDisk::Call;

struct Fault {
  Call call;
  int error;
};

class FailingDisk : public testing::TestWithParam<Fault> {};

TEST_P(FailingDisk, NothingIsAcknowledgedAfterOneErrorAlthoughARetryWouldSucceed) {
  SimulatedFolder folder;
  std::atomic<bool> armed = false;
  folder.log.before = [&](Call call) {
    if (call == GetParam().call && armed.exchange(false)) {
      throw std::system_error(GetParam().error, std::generic_category());
    }
  };
  const auto store = start_disk_store(folder.catalogue()).store;
  const Handle handle = put(*store, PageId{1}, version_of(1), full_page(1));
  commit(*store);

  armed = true;
  put(*store, PageId{2}, version_of(2), full_page(2));
  store->commit(2);
  Completions done = next_completions(*store);
  EXPECT_TRUE(done.failed);
  EXPECT_TRUE(done.tickets.empty());
  EXPECT_TRUE(store->failure().starts_with(std::generic_category().message(GetParam().error)));

  store->commit(3);
  store->load(4, handle);
  done = next_completions(*store);
  EXPECT_TRUE(done.tickets.empty());
  EXPECT_FALSE(done.failed);
  ASSERT_EQ(done.loads.size(), 1);
  EXPECT_FALSE(done.loads.front().body);
}

INSTANTIATE_TEST_SUITE_P(Errors, FailingDisk,
                         testing::Values(Fault{Call::write, EIO}, Fault{Call::sync, ENOSPC},
                                         Fault{Call::sync, EIO}));

TEST(OutOfMemoryDeathTest, EndsTheNodeAndIsNotTakenForAFailedDisk) {
  const auto save_despite = [](const auto& error) {
    SimulatedFolder folder;
    std::atomic<bool> armed = false;
    folder.log.before = [&](Call) {
      if (armed) throw error;  // NOLINT(*-throw-by-value-catch-by-reference)
    };
    const auto store = start_disk_store(folder.catalogue()).store;
    armed = true;
    put(*store, PageId{1}, version_of(1), full_page(1));
    store->commit(1);
    std::ignore = next_completions(*store);
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(save_despite(std::bad_alloc{}), "bad_alloc");
  EXPECT_DEATH(save_despite(std::system_error(ENOMEM, std::generic_category())), "allocate memory");
}

class FullDisk : public testing::TestWithParam<int> {};

TEST_P(FullDisk, AcknowledgesNothingUntilThereIsRoomAndThenHasLostNothing) {
  SimulatedFolder folder;
  std::atomic<bool> full = false;
  folder.log.before = [&](Call call) {
    if (call == Call::write && full) throw std::system_error(GetParam(), std::generic_category());
  };
  auto store = start_disk_store(folder.catalogue()).store;
  full = true;
  const Handle handle = put(*store, PageId{2}, version_of(2), full_page(2));
  store->commit(2);
  Completions done = next_completions(*store);
  EXPECT_TRUE(done.failed);
  EXPECT_TRUE(done.tickets.empty());
  EXPECT_TRUE(store->failure().starts_with(std::generic_category().message(GetParam())));

  full = false;
  std::vector<std::uint64_t> tickets;
  while (!done.resumed) {
    done = next_completions(*store);
    tickets.insert(tickets.end(), done.tickets.begin(), done.tickets.end());
  }
  EXPECT_EQ(tickets, std::vector<std::uint64_t>{2});
  EXPECT_EQ(store->failure(), "");
  EXPECT_TRUE(holds(*store, handle, full_page(2)));

  // It can be stopped while it waits, too.
  full = true;
  put(*store, PageId{3}, version_of(3), full_page(3));
  store->commit(3);
  EXPECT_TRUE(next_completions(*store).failed);
  store.reset();
  full = false;
  EXPECT_EQ(start_disk_store(folder.catalogue()).recovered.versions.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Errors, FullDisk, testing::Values(ENOSPC, EDQUOT, EFBIG));

TEST(RottenDisk, APageThatChangedOnTheDiskIsNeverReturnedAndTheKeeperIsTold) {
  SimulatedFolder folder;
  bool rotten = false;
  folder.log.before = [&](Call call) {
    if (call == Call::read && !std::exchange(rotten, true)) folder.log.image[2000] ^= std::byte{1};
  };
  const auto store = start_disk_store(folder.catalogue()).store;
  const Handle handle = put(*store, PageId{1}, version_of(1), full_page(1));
  commit(*store);
  store->load(7, handle);
  std::vector<Completions::Load> loads;
  std::optional<Spoilt> spoilt;
  while (loads.empty() || !spoilt) {
    Completions done = next_completions(*store);
    if (!done.loads.empty()) loads = std::move(done.loads);
    if (done.spoilt) spoilt = std::move(done.spoilt);
  }
  EXPECT_FALSE(loads.front().body);
  EXPECT_EQ(spoilt->versions, std::vector{handle});
}

TEST(RottenDisk, OneThatHasLostThousandsOfPagesFailsForGood) {
  SimulatedFolder folder;
  folder.log.remember = false;
  std::atomic<bool> blank = false;
  folder.log.before = [&](Call) {
    if (blank.exchange(false)) std::ranges::fill(folder.log.image, std::byte{0});
  };
  const auto store = start_disk_store(folder.catalogue()).store;
  Handle handle{};
  for (std::uint64_t page = 0; page < 2000; ++page) handle = put(*store, PageId{page}, version_of(1), {});
  commit(*store);
  blank = true;
  store->load(7, handle);
  while (!next_completions(*store).failed) {
  }
  EXPECT_NE(store->failure().find("checksum"), std::string::npos);
}

TEST(HungDisk, IsOutOfUseHoweverLittleWaitsForItUntilItAnswers) {
  for (const Call hangs : {Call::write, Call::sync, Call::read}) {
    SimulatedFolder folder;
    std::promise<void> answer;
    folder.log.before = [hangs, answered = answer.get_future().share()](Call call) {
      if (call == hangs) answered.wait();
    };
    const auto store = start_disk_store(folder.catalogue(), {.silence = std::chrono::milliseconds{50}}).store;
    const Handle handle = put(*store, PageId{1}, version_of(1), full_page(1));
    store->commit(1);
    store->load(2, handle);
    const auto comes = [&](bool Completions::* news) {
      for (int look = 0; look < 10'000; ++look) {
        if (store->take_completions().*news) return true;
        std::this_thread::sleep_for(std::chrono::milliseconds{1});
      }
      return false;
    };
    EXPECT_TRUE(comes(&Completions::failed));
    answer.set_value();
    EXPECT_TRUE(comes(&Completions::resumed));
    EXPECT_TRUE(holds(*store, handle, full_page(1)));
  }
}

// Linux reports a lost write once. What the next start reads must be what is on the disk, whole or not.
TEST(FailedSync, TheNextStartHasEveryAcknowledgedWriteAndGoesOn) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    SimulatedFolder folder;
    std::atomic<bool> fails = false;
    folder.log.before = [&](Call call) {
      if (call == Call::sync && fails.exchange(false)) throw std::system_error(EIO, std::generic_category());
    };
    auto store = start_disk_store(folder.catalogue()).store;
    put(*store, PageId{1}, version_of(1), full_page(1));
    commit(*store);
    fails = true;
    for (std::uint64_t page = 2; page < 40; ++page)
      put(*store, PageId{page}, version_of(page), full_page(page));
    store->commit(2);
    ASSERT_TRUE(next_completions(*store).failed);
    store.reset();

    std::mt19937 random(seed);
    SimulatedFolder left(folder.log.after_power_cut(folder.log.history.size(), random), folder.witness.image);
    for (const std::uint64_t next : {100, 101}) {
      const auto [again, recovered, warning] = start_disk_store(left.catalogue());
      ASSERT_FALSE(recovered.versions.empty());
      EXPECT_EQ(recovered.versions.front().page, PageId{1});
      EXPECT_EQ(recovered.versions.back().page == PageId{100}, next == 101);
      for (const StoredVersion& stored : recovered.versions)
        EXPECT_TRUE(holds(*again, stored.handle, full_page(raw(stored.page))));
      put(*again, PageId{next}, version_of(next), full_page(next));
      commit(*again);
    }
  }
}

TEST(StuckDisk, NeverHoldsUpTheCallerAndIsOutOfUseFromTheBacklogLimitUntilItHasCaughtUp) {
  SimulatedFolder folder;
  std::promise<void> unstick;
  folder.log.before = [stuck = unstick.get_future().share()](Call) { stuck.wait(); };
  const auto store = start_disk_store(folder.catalogue(), {.backlog = 100 * page_size}).store;
  for (std::uint64_t serial = 1; serial <= 101; ++serial) {
    put(*store, PageId{serial}, version_of(serial), full_page(serial));
    store->commit(serial);
  }
  const Completions done = next_completions(*store);
  EXPECT_TRUE(done.failed);
  EXPECT_TRUE(done.tickets.empty());
  EXPECT_NE(store->failure().find("too slow"), std::string::npos);

  unstick.set_value();
  while (!next_completions(*store).resumed) {
  }
  EXPECT_EQ(store->failure(), "");
}

}  // namespace
}  // namespace fdsm::storage
