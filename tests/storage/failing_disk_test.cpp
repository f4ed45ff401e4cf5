// A disk that is full, failing or stuck takes its keeper out of the way, with no false acknowledgement.
#include <future>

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

TEST(RottenDisk, APageThatChangedOnTheDiskIsNeverReturned) {
  SimulatedFolder folder;
  folder.log.before = [&](Call call) {
    if (call == Call::read) folder.log.image[2000] ^= std::byte{1};
  };
  const auto store = start_disk_store(folder.catalogue()).store;
  const Handle handle = put(*store, PageId{1}, version_of(1), full_page(1));
  commit(*store);
  EXPECT_FALSE(load(*store, handle));
  EXPECT_NE(store->failure().find("checksum"), std::string::npos);
}

TEST(StuckDisk, NeverHoldsUpTheCallerAndIsOutOfUseFromTheBacklogLimitUntilItHasCaughtUp) {
  SimulatedFolder folder;
  std::promise<void> unstick;
  folder.log.before = [stuck = unstick.get_future().share()](Call) { stuck.wait(); };
  const auto store = start_disk_store(folder.catalogue(), 100 * page_size).store;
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
