// The test plays the core. Each "process" is a mapping of its own with a userfaultfd of its own, which is all
// that the kernel's rules depend on.
#include "paging/shared_pages.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <csetjmp>
#include <csignal>
#include <future>
#include <set>
#include <thread>

#include "paging/block_view.h"
#include "paging/probe.h"
#include "paging/unmapper.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

constexpr Layout layout{1024, 5};
constexpr PageId page{7};
constexpr std::array just_page{page};
constexpr std::size_t most_spare = 300;

SharedBytes holding(std::uint64_t word) {
  auto bytes = std::make_shared<PageBytes>();
  for (std::size_t at = 0; at < page_size; at += sizeof word) std::memcpy(&(*bytes)[at], &word, sizeof word);
  return bytes;
}

struct Process {
  ProcessId id{};
  Userfault userfault;
  Region region;
  Unmaps unmaps{};
  std::unique_ptr<Roster> roster = std::make_unique<Roster>();

  ~Process() { userfault.stop_watching(region); }

  void meet() {
    Unmapper unmapper{reinterpret_cast<std::uintptr_t>(region.data())};
    unmapper.begin(unmaps);
    unmapper.finish(unmaps);
  }

  [[nodiscard]] std::atomic_ref<std::uint64_t> word(PageId at = page) const {
    return std::atomic_ref{*reinterpret_cast<std::uint64_t*>(region.data() + raw(at) * page_size)};
  }
  [[nodiscard]] std::future<std::uint64_t> load(PageId at = page) const {
    return std::async(std::launch::async, [=, this] { return word(at).load(); });
  }
  [[nodiscard]] std::future<void> store(std::uint64_t value, PageId at = page) const {
    return std::async(std::launch::async, [=, this] { word(at) = value; });
  }
};

struct Asked {
  ProcessId process;
  PageId page;
  Access access;
  bool operator==(const Asked&) const = default;
};

/// The parameter says whether to use what Linux 6.4 added.
class Paging : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    const PagingSupport support = probe_paging();
    if (!support.problem.empty()) GTEST_SKIP() << support.problem;
    if (GetParam() && !support.shared_copies) GTEST_SKIP() << "needs Linux 6.4";
    pages =
        SharedPages::create(
            layout, GetParam(),
            {.fault = [this](ProcessId id, PageId at, Access access) { asked.push_back({id, at, access}); },
             .escaped = [this](ProcessId id, const std::string&) { escaped.push_back(id); },
             .trespassed = [this](ProcessId id) { trespassers.push_back(id); },
             .borrows = [](ProcessId, bool) {}})
            .value();
    if (GetParam()) (void)pages->allow_unmapping(most_spare);
    attach(first, ProcessId{1});
    attach(second, ProcessId{2});
  }

  void attach(Process& process, ProcessId id) {
    process.id = id;
    process.region =
        Region::map(pages->block_file(), layout.block_pages() * page_size, PROT_READ | PROT_WRITE).value();
    process.userfault =
        Userfault::watch(process.region,
                         pages->unmapping_allowed() ? Userfault::Mode::unmapping : Userfault::Mode::plain)
            .value();
    process.unmaps.reach.grant(process.userfault.fd());
    pages->add_mapper(
        id, ::getpid(),
        {Fd{::dup(process.userfault.fd())}, reinterpret_cast<std::uintptr_t>(process.region.data())},
        process.unmaps, *process.roster);
  }

  template <class Done>
  void serve_until(Done&& done) {
    while (!done()) {
      pages->read_faults(first.id);
      pages->read_faults(second.id);
      std::this_thread::sleep_for(10us);
    }
  }

  template <class Value>
  Value finish(std::future<Value> access) {
    serve_until([&] { return access.wait_for(0s) == std::future_status::ready; });
    return access.get();
  }

  Asked next_fault() {
    serve_until([&] { return !asked.empty(); });
    const Asked oldest = asked.front();
    asked.erase(asked.begin());
    return oldest;
  }

  void install(std::uint64_t word, Access access, PageId at = page) {
    pages->install(std::array{Frame{at, holding(word), access}});
  }

  std::uint64_t held(PageId at = page) {
    std::uint64_t word = 0;
    std::memcpy(&word, pages->bytes(at).data(), sizeof word);
    return word;
  }

  std::size_t pages_in_file() {
    struct stat file{};
    ::fstat(pages->block_file(), &file);
    return static_cast<std::size_t>(file.st_blocks) * 512 / page_size;
  }

  /// The process's next load must wait for the page's next version.
  void expect_out_of_reach(const Process& process) {
    asked.clear();
    auto load = process.load();
    serve_until([&] { return !asked.empty() || load.wait_for(0s) == std::future_status::ready; });
    EXPECT_EQ(std::exchange(asked, {}), (std::vector<Asked>{{process.id, page, Access::read}}));
    install(77, Access::read);
    EXPECT_EQ(finish(std::move(load)), 77);
  }

  std::unique_ptr<SharedPages> pages;
  Process first;
  Process second;
  std::vector<Asked> asked;
  std::vector<ProcessId> escaped;
  std::vector<ProcessId> trespassers;
};

TEST_P(Paging, RoomThatIsMadeForAComingPageShowsNothing) {
  auto store = first.store(2);
  EXPECT_EQ(next_fault().access, Access::write);
  pages->expect_page();
  EXPECT_EQ(pages_in_file(), 1);
  auto load = second.load();
  EXPECT_EQ(next_fault(), (Asked{second.id, page, Access::read}));
  install(5, Access::read);
  EXPECT_EQ(finish(std::move(load)), 5);
  pages->allow(just_page, Access::write);
  finish(std::move(store));
  EXPECT_EQ(held(), 2);
}

/// The first process is a rank that passes strips by itself, and the test takes its steps.
class Entrusting : public Paging {
 protected:
  void SetUp() override {
    Paging::SetUp();
    if (IsSkipped()) return;
    if (pages->roster(first.id) == nullptr) GTEST_SKIP() << "this kernel cannot entrust pages";
    first.roster->has_address = true;
    pages->set_borrower(first.id, true);
  }
};
INSTANTIATE_TEST_SUITE_P(, Entrusting, testing::Values(true));

TEST_P(Entrusting, ARankThatWakesInItsOpeningCannotStoreAndLosesNoStore) {
  pages->install(std::array{Frame{page, holding(0), Access::read, true}});
  std::atomic<bool> stop = false;
  auto adds = std::async(std::launch::async, [&] {
    std::uint64_t count = 0;
    for (; !stop; ++count) ++first.word();
    return count;
  });
  for (int round = 0; round < 200; ++round) {
    finish(first.load());
    const std::uint64_t before = held();
    pages->gate(first.id, {page});
    serve_until([&] { return held() != before; });
    first.roster->opening.enter();
    {
      const std::jthread late{[&](const std::stop_token& token) {
        while (!token.stop_requested()) (void)first.userfault.unprotect({page});
      }};
      pages->protect(just_page);
      const std::uint64_t last = held();
      pages->read_faults(first.id);
      (void)first.userfault.unprotect({page});
      serve_until(
          [&] { return !std::exchange(asked, {}).empty() || pages->faulting(first.id) || held() != last; });
      EXPECT_FALSE(pages->mapped(page));
      EXPECT_EQ(held(), last);
    }
    first.roster->opening.leave();
  }
  stop = true;
  pages->allow(just_page, Access::write);
  const std::uint64_t count = finish(std::move(adds));
  EXPECT_EQ(held(), count);
}

TEST_P(Entrusting, APageThatARankHasMappedLateStillLeavesIt) {
  ASSERT_TRUE(pages->reserve({page}));
  first.roster->mapping.enter();
  pages->revoke(first.id, {page});
  EXPECT_FALSE(first.userfault.map_all({page}, Access::read));
  EXPECT_FALSE(pages->reserve({page}));
  pages->hold_stores(first.id, true);
  pages->hold_stores(second.id, true);
  install(5, Access::write);
  ASSERT_TRUE(first.userfault.map_all({page}, Access::read));
  pages->protect(just_page);
  pages->discard(just_page);
  expect_out_of_reach(first);
}

TEST_P(Paging, AProcessThatHasUsedAPageIsNoStrangerToItAfterUnmappingIt) {
  auto store = first.store(2);
  next_fault();
  install(1, Access::write);
  finish(std::move(store));
  EXPECT_EQ(pages->strangers_to(just_page), std::vector{second.id});
  pages->expect_handoff(first.id, just_page);
  first.meet();
  pages->protect(just_page);
  pages->discard({});
  EXPECT_EQ(pages->strangers_to(just_page), std::vector{second.id});
  EXPECT_EQ(finish(second.load()), 2);
  pages->update(page, holding(3));
  EXPECT_TRUE(pages->strangers_to(just_page).empty());
}

class PagesAside : public Paging {
 protected:
  /// As if the process that had used it were gone.
  void lay_aside(std::uint64_t word) {
    pages->set_read_only(first.id, true);
    pages->set_read_only(second.id, true);
    install(word, Access::read);
    pages->set_read_only(first.id, false);
    pages->set_read_only(second.id, false);
    ASSERT_FALSE(pages->mapped(page));
    pages->lay_aside(just_page);
  }
};

TEST_P(PagesAside, AreOutOfReachAndGiveWayToAnInstall) {
  lay_aside(5);
  expect_out_of_reach(first);
  EXPECT_EQ(pages->aside(page), nullptr);
  pages->free_aside(just_page);
  EXPECT_EQ(held(), 77);
}

TEST_P(PagesAside, OutlastTheirNeighboursAndAreTakenUpForReadingOnly) {
  lay_aside(5);
  const std::array around{PageId{raw(page) - 1}, PageId{raw(page) + 1}};
  for (const PageId neighbour : around) install(1, Access::read, neighbour);
  pages->discard(around);

  auto load = first.load();
  EXPECT_EQ(next_fault(), (Asked{first.id, page, Access::read}));
  pages->take_up(just_page);
  EXPECT_EQ(finish(std::move(load)), 5);
  auto store = first.store(6);
  EXPECT_EQ(next_fault(), (Asked{first.id, page, Access::write}));
  pages->allow(just_page, Access::write);
  finish(std::move(store));
  EXPECT_EQ(held(), 6);
}

TEST_P(PagesAside, KeepTheirBytesWhenRoomIsMadeForAComingPage) {
  lay_aside(5);
  auto store = first.store(6);
  EXPECT_EQ(next_fault(), (Asked{first.id, page, Access::write}));
  pages->expect_page();
  pages->take_up(just_page);
  EXPECT_EQ(pages->bytes(page), *holding(5));
  pages->allow(just_page, Access::write);
  finish(std::move(store));
}

TEST_P(PagesAside, TakeNoMemoryOnceFreed) {
  lay_aside(5);
  pages->free_aside(just_page);
  EXPECT_EQ(pages_in_file(), 0);
}

INSTANTIATE_TEST_SUITE_P(Kernels, PagesAside, testing::Bool());

/// The first process is a rank of an attempt that lends. The second is a monitor on its node.
class LentPages : public Paging {
 protected:
  void SetUp() override {
    Paging::SetUp();
    if (!IsSkipped()) pages->set_borrower(first.id, true);
  }

  void install_lent(std::uint64_t word, Access access, PageId at = page) {
    pages->install(std::array{Frame{at, holding(word), access, true}});
  }

  /// Starts a load that only the core can answer.
  std::future<std::uint64_t> refused_load(const Process& process, PageId at = page) {
    asked.clear();
    auto load = process.load(at);
    serve_until([&] { return !asked.empty() || load.wait_for(0s) == std::future_status::ready; });
    EXPECT_EQ(std::exchange(asked, {}), (std::vector<Asked>{{process.id, at, Access::read}}));
    return load;
  }
};

TEST_P(LentPages, AMonitorLosesAPageBeforeARankStoresToItAndGetsItOnceThatIsSaved) {
  install(1, Access::read);
  EXPECT_EQ(finish(first.load()), 1);
  EXPECT_EQ(finish(second.load()), 1);
  auto store = first.store(2);
  EXPECT_EQ(next_fault(), (Asked{first.id, page, Access::write}));
  pages->mark_lent(just_page);
  pages->allow(just_page, Access::write);
  finish(std::move(store));
  auto load = refused_load(second);
  finish(first.store(3));
  pages->protect(just_page);
  EXPECT_FALSE(pages->table().read_saved(page, [] {}));
  pages->mark_saved(page);
  EXPECT_EQ(finish(std::move(load)), 3);
  EXPECT_TRUE(pages->table().read_saved(page, [] {}));
}

TEST_P(LentPages, ACopyThatComesWhileAMonitorWaitsIsOnlyTheRanks) {
  auto load = refused_load(second);
  install_lent(2, Access::read);
  EXPECT_FALSE(pages->table().read_saved(page, [] {}));
  EXPECT_EQ(finish(first.load()), 2);
  serve_until([&] { return !asked.empty() || load.wait_for(0s) == std::future_status::ready; });
  EXPECT_EQ(asked, (std::vector<Asked>{{second.id, page, Access::read}}));
  pages->discard(just_page);
  install(3, Access::read);
  EXPECT_EQ(finish(std::move(load)), 3);
}

TEST_P(LentPages, AMonitorGetsNoneAlongWithASavedNeighbour) {
  constexpr PageId before{raw(page) - 1};
  pages->set_read_only(second.id, true);
  pages->install(
      std::array{Frame{before, holding(1), Access::read}, Frame{page, holding(2), Access::read, true}});
  EXPECT_EQ(finish(second.load(before)), 1);
  auto load = refused_load(second);
  pages->mark_saved(page);
  EXPECT_EQ(finish(std::move(load)), 2);
}

TEST_P(LentPages, AMonitorLosesWhatWasWritableBeforeLendingBeganAndNoStoreIsLost) {
  install(1, Access::write);
  finish(second.store(2));
  finish(first.store(3));
  pages->mark_lent(just_page);
  EXPECT_EQ(finish(first.load()), 3);
  finish(first.store(4));
  auto load = refused_load(second);
  pages->protect(just_page);
  pages->mark_saved(page);
  EXPECT_EQ(finish(std::move(load)), 4);
}

TEST_P(LentPages, TheNextAttemptStoresBeforeItsRestoreAndSeesNoLeftover) {
  install_lent(1, Access::write);
  finish(first.store(2));
  pages->set_borrower(first.id, false);
  pages->protect(just_page);
  install(0, Access::write, PageId{100});
  finish(second.store(5, PageId{100}));
  auto load = refused_load(second);
  pages->discard(just_page);
  install(1, Access::read);
  EXPECT_EQ(finish(std::move(load)), 1);
}

TEST_P(LentPages, AThreadThatWaitsGoesOnWhenItsProcessBeginsToBorrow) {
  install_lent(2, Access::read);
  auto load = refused_load(second);
  pages->set_borrower(second.id, true);
  EXPECT_EQ(finish(std::move(load)), 2);
}

TEST_P(LentPages, RanksKeepTheirPagesWhileNoMonitorHasThem) {
  install(1, Access::write);
  finish(first.store(2));
  pages->protect(just_page);
  pages->mark_saved(page);
  pages->mark_lent(just_page);
  EXPECT_TRUE(pages->mapped(page));
}

INSTANTIATE_TEST_SUITE_P(Kernels, LentPages, testing::Bool());

TEST_P(Paging, NoStoreIsLostWhenAPageIsHandedOnUnderRunningWriters) {
  std::atomic<bool> stop{false};
  const auto count_up = [&](const Process& process) {
    return std::async(std::launch::async, [&] {
      std::uint64_t stores = 0;
      for (; !stop; ++stores) process.word().fetch_add(1);
      return stores;
    });
  };
  install(0, Access::write);
  auto by_first = count_up(first);
  auto by_second = count_up(second);
  for (int handoff = 0; handoff < 500; ++handoff) {
    const std::uint64_t before = held();
    serve_until([&] { return held() != before; });
    pages->protect(just_page);
    const std::uint64_t copy = held();
    pages->discard(just_page);
    install(copy, Access::write);
  }
  stop = true;
  const std::uint64_t stores = finish(std::move(by_first)) + finish(std::move(by_second));
  EXPECT_EQ(held(), stores);
}

TEST_P(Paging, AProcessThatMayOnlyReadCannotStoreToAPageThatOthersWrite) {
  const auto refused = [&](PageId at) {
    const std::uint64_t before = held(at);
    auto store = second.store(99, at);
    serve_until([&] { return !trespassers.empty() || store.wait_for(0s) == std::future_status::ready; });
    EXPECT_EQ(std::exchange(trespassers, {}), std::vector{second.id});
    EXPECT_EQ(held(at), before);
    pages->set_read_only(second.id, false);
    second.userfault.wake({at});
    finish(std::move(store));
    EXPECT_EQ(held(at), 99);
    pages->set_read_only(second.id, true);
  };
  // One that it was writing already.
  install(1, Access::write);
  finish(second.store(2));
  pages->set_read_only(second.id, true);
  refused(page);
  // One that arrives writable, and that it reads first.
  install(3, Access::write, PageId{100});
  EXPECT_EQ(finish(second.load(PageId{100})), 3);
  finish(first.store(4, PageId{100}));
  EXPECT_EQ(finish(second.load(PageId{100})), 4);
  refused(PageId{100});
  // One that becomes writable while it has it.
  install(5, Access::read, PageId{200});
  EXPECT_EQ(finish(second.load(PageId{200})), 5);
  pages->allow(std::array{PageId{200}}, Access::write);
  refused(PageId{200});
}

TEST_P(Paging, AStoreThatWaitsNeverLandsOnAReadCopy) {
  for (std::uint64_t round = 1; round <= 200; ++round) {
    auto store = first.store(0);
    EXPECT_EQ(next_fault(), (Asked{first.id, page, Access::write}));
    install(round, Access::read);
    EXPECT_EQ(finish(first.load()), round);
    EXPECT_EQ(held(), round);
    pages->allow(just_page, Access::write);
    finish(std::move(store));
    EXPECT_EQ(held(), 0);
    pages->discard(just_page);
  }
}

TEST_P(Paging, PagesThatComeAheadOfTwoWalkersGoToEachItsOwn) {
  constexpr PageId elsewhere{100};
  auto one = first.store(1);
  (void)next_fault();
  auto other = second.store(2, elsewhere);
  (void)next_fault();
  pages->install(
      std::array{Frame{page, holding(0), Access::write}, Frame{elsewhere, holding(0), Access::write}});
  finish(std::move(one));
  finish(std::move(other));
  const std::array ahead{PageId{raw(page) + 1}, PageId{raw(elsewhere) + 1}};
  for (const PageId next : ahead) install(0, Access::write, next);
  EXPECT_EQ(pages->strangers_to(std::array{page, ahead[0]}), std::vector{second.id});
  EXPECT_EQ(pages->strangers_to(std::array{elsewhere, ahead[1]}), std::vector{first.id});
}

TEST_P(Paging, ASecondProcessGetsAReadCopyWithoutTheCoreButCannotWriteIt) {
  install(5, Access::read);
  EXPECT_EQ(finish(first.load()), 5);
  EXPECT_EQ(finish(second.load()), 5);
  EXPECT_TRUE(asked.empty());
  auto store = second.store(6);
  EXPECT_EQ(next_fault(), (Asked{second.id, page, Access::write}));
  EXPECT_EQ(held(), 5);
  pages->allow(just_page, Access::write);
  finish(std::move(store));
  EXPECT_EQ(finish(first.load()), 6);
}

TEST_P(Paging, ZerosLeftByReadingAHoleAreNeverShown) {
  const Region view = Region::map(pages->block_file(), layout.block_pages() * page_size, PROT_READ).value();
  EXPECT_EQ(view.data()[raw(page) * page_size], std::byte{0});
  auto load = first.load();
  EXPECT_EQ(next_fault(), (Asked{first.id, page, Access::read}));
  // The stray page is in the middle of the run.
  const std::array frames{Frame{PageId{6}, holding(6), Access::read}, Frame{page, holding(7), Access::read},
                          Frame{PageId{8}, holding(8), Access::read}};
  pages->install(frames);
  EXPECT_EQ(finish(std::move(load)), 7);
  for (const Frame& frame : frames) EXPECT_EQ(finish(first.load(frame.page)), raw(frame.page));
}

TEST_P(Paging, ThreadsThatWaitOnAPageWhileItIsPunchedAreWokenByItsReturn) {
  install(1, Access::read);
  std::vector<std::future<void>> stores;
  for (const Process* process : {&first, &second}) {
    EXPECT_EQ(finish(process->load()), 1);
    stores.push_back(process->store(3));
    EXPECT_EQ(next_fault().process, process->id);
  }
  pages->discard(just_page);
  install(2, Access::write);
  for (auto& store : stores) finish(std::move(store));
  EXPECT_EQ(held(), 3);
}

TEST_P(Paging, AFaultRepeatedAfterASignalReachesTheCoreOnce) {
  static std::atomic<int> signals;
  signals = 0;
  struct sigaction action{};
  action.sa_handler = [](int) { ++signals; };
  ::sigaction(SIGUSR1, &action, nullptr);
  std::thread loader{[&] { EXPECT_EQ(first.word().load(), 9); }};
  EXPECT_EQ(next_fault().page, page);
  for (int sent = 1; sent <= 20; ++sent) {
    ::pthread_kill(loader.native_handle(), SIGUSR1);
    serve_until([&] { return signals == sent; });
  }
  EXPECT_TRUE(asked.empty());
  install(9, Access::read);
  loader.join();
}

TEST_P(Paging, OneCallForScatteredPagesSparesThoseBetweenThem) {
  for (const int at : {10, 12, 14, 20}) install(at, Access::write, PageId(at));
  const std::array listed{PageId{10}, PageId{14}, PageId{20}};
  pages->protect(listed);
  first.word(PageId{12}) = 1;  // It would wait for ever if it faulted.
  pages->discard(listed);
  EXPECT_EQ(first.word(PageId{12}).load(), 1);
  EXPECT_EQ(pages_in_file(), 1);
}

TEST_P(Paging, LoadsNeverSeePartOfAnUpdate) {
  install(0, Access::read);
  constexpr std::uint64_t updates = 2000;
  std::atomic<std::uint64_t> seen{0};
  auto torn = std::async(std::launch::async, [&] {
    const std::atomic_ref last{
        reinterpret_cast<std::uint64_t*>(first.region.data() + raw(page) * page_size)[511]};
    std::uint64_t count = 0;
    while (seen < updates) {
      const std::uint64_t start = first.word();
      if (last < start) ++count;
      seen = start;
    }
    return count;
  });
  for (std::uint64_t version = 1; version <= updates; ++version) {
    pages->update(page, holding(version));
    if (version % 8 == 0) serve_until([&] { return seen == version; });
  }
  EXPECT_EQ(finish(std::move(torn)), 0);
  EXPECT_TRUE(asked.empty());
}

TEST_P(Paging, AProcessThatHasGivenUpItsMappingGetsNoPageInTheNextOne) {
  first.unmaps.reach.revoke([] { return true; });
  first.userfault.stop_watching(first.region);
  void* const place = first.region.data();
  const std::uint64_t bytes = first.region.size();
  const Fd other_block = create_memory_file("other", bytes).value();
  ASSERT_EQ(::mmap(place, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, other_block.get(), 0),
            place);
  const Userfault next = Userfault::watch(first.region).value();

  install(5, Access::read);
  next.stop_watching(first.region);
  EXPECT_EQ(first.word(), 0);
  EXPECT_EQ(finish(second.load()), 5);
  first.userfault = {};
}

TEST_P(Paging, ExplicitReadsUseOnlySavedBytes) {
  const auto hit = [&] { return pages->table().read_saved(page, [] {}); };
  EXPECT_FALSE(hit());
  install(1, Access::read);
  EXPECT_TRUE(hit());
  pages->allow(just_page, Access::write);
  EXPECT_FALSE(hit());
  pages->protect(just_page);
  EXPECT_FALSE(hit());
  pages->mark_saved(page);
  EXPECT_TRUE(hit());
  EXPECT_FALSE(pages->table().read_saved(page, [&] { pages->update(page, holding(2)); }));
  EXPECT_FALSE(pages->table().read_saved(page, [&] {
    pages->discard(just_page);
    install(3, Access::read);
  }));
  EXPECT_TRUE(hit());
}

TEST_P(Paging, AnInstructionThatNeedsTwoPagesKeepsTheLowerOne) {
  constexpr PageId higher{8};
  auto straddle = std::async(std::launch::async, [&] {
    struct [[gnu::packed]] Unaligned {
      volatile std::uint64_t word;
    };
    return std::uint64_t{
        reinterpret_cast<Unaligned*>(first.region.data() + raw(higher) * page_size - 4)->word};
  });
  // A rival takes each page as soon as the thread waits for the other, unless the node holds on to it.
  PageId given = next_fault().page;
  install(0, Access::read, given);
  for (int turn = 0; turn < 4; ++turn) {
    const PageId wanted = next_fault().page;
    EXPECT_FALSE(given == higher && pages->awaited(higher) != Awaited::no);
    const bool kept = pages->awaited(given) != Awaited::no;
    if (!kept) pages->discard(std::array{given});
    install(0, Access::read, given = wanted);
    if (kept) return (void)finish(std::move(straddle));
  }
  ADD_FAILURE() << "the thread would never get both pages";
  install(0, Access::read, next_fault().page);
}

TEST_P(Paging, AProcessThatReplacesPartOfItsMappingIsReported) {
  install(1, Access::write);
  void* const place = first.region.data() + raw(page) * page_size;
  auto replaced = std::async(std::launch::async, [&] {
    return ::mmap(place, page_size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, pages->block_file(),
                  raw(page) * page_size);
  });
  // The call waits for the node, which here is busy with something else than reading faults.
  pollfd told{.fd = first.userfault.fd(), .events = POLLIN};
  ASSERT_EQ(::poll(&told, 1, -1), 1);
  pages->protect(just_page);
  EXPECT_EQ(replaced.get(), place);
  EXPECT_EQ(std::set(escaped.begin(), escaped.end()), std::set{first.id});
}

// The kernel says EAGAIN for as long as the node has not read of the change.
TEST_P(Paging, APageIsProtectedAlthoughItsProcessIsChangingAnotherPartOfTheMapping) {
  install(1, Access::write);
  finish(first.store(2));
  auto replaced = std::async(std::launch::async, [&] {
    return ::mmap(first.region.data(), page_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  });
  pollfd told{.fd = first.userfault.fd(), .events = POLLIN};
  ASSERT_EQ(::poll(&told, 1, -1), 1);
  pages->protect(just_page);
  EXPECT_EQ(finish(std::move(replaced)), first.region.data());

  auto store = first.store(3);
  serve_until([&] { return !asked.empty() || store.wait_for(0s) == std::future_status::ready; });
  EXPECT_EQ(held(), 2);
  pages->allow(just_page, Access::write);
  finish(std::move(store));
}

TEST_P(Paging, TheFileThatProgramsGetTakesNoWrite) { EXPECT_EQ(::write(pages->block_file(), "x", 1), -1); }

class Unmapping : public Paging {
 protected:
  void SetUp() override {
    Paging::SetUp();
    if (IsSkipped()) return;
    if (!pages->unmapping_allowed()) GTEST_SKIP() << "needs an inotify instance";
    install(1, Access::read);
    EXPECT_EQ(finish(first.load()), 1);
    pages->expect_discard(first.id, just_page);
  }
};

TEST_P(Unmapping, ACopyThatItsReaderHasUnmappedNeedsNoHoleAndIsOutOfReach) {
  first.meet();
  pages->discard(just_page);
  EXPECT_EQ(pages_in_file(), 1);
  EXPECT_FALSE(pages->table().read_saved(page, [] {}));
  expect_out_of_reach(first);
  auto store = first.store(2);
  EXPECT_EQ(next_fault().access, Access::write);
  pages->allow(just_page, Access::write);
  finish(std::move(store));
}

TEST_P(Unmapping, APageThatItsWriterHasUnmappedKeepsItsStoresAndNeedsNoHole) {
  for (std::uint64_t section = 2; section < 5; ++section) {
    first.meet();
    pages->discard(just_page);
    install(0, Access::write);
    pages->expect_handoff(first.id, just_page);
    EXPECT_TRUE(first.unmaps.at_unlock.exchange(false));
    finish(first.store(section));
    first.meet();
    pages->protect(just_page);
    EXPECT_EQ(held(), section);
  }
  pages->discard(just_page);
  EXPECT_EQ(pages_in_file(), 1);
  expect_out_of_reach(first);
}

TEST_P(Unmapping, AReaderThatIsStillComputingLosesItsCopyAllTheSame) {
  pages->discard(just_page);
  expect_out_of_reach(first);
}

TEST_P(Unmapping, AThreadThatLoadsAfterTheUnmappingLosesTheCopyToo) {
  first.meet();
  EXPECT_EQ(finish(first.load()), 1);
  pages->discard(just_page);
  expect_out_of_reach(first);
}

TEST_P(Unmapping, AProcessThatWasNotAskedLosesTheCopyToo) {
  EXPECT_EQ(finish(second.load()), 1);
  EXPECT_EQ(next_fault(), (Asked{second.id, page, Access::read}));
  first.meet();
  pages->discard(just_page);
  expect_out_of_reach(second);
}

TEST_P(Unmapping, EveryUserGetsTheNextVersionWithoutAFault) {
  pages->expect_discard(second.id, just_page);
  for (std::uint64_t version = 2; version < 3 * Unmaps::capacity; ++version) {
    for (Process* process : {&first, &second}) process->meet();
    pages->discard(just_page);
    ASSERT_EQ(pages_in_file(), 1);
    install(version, Access::read);
    for (const Process* process : {&first, &second}) {
      ASSERT_EQ(process->word().load(), version);  // It would wait for ever if it faulted.
      pages->expect_discard(process->id, just_page);
    }
  }
}

TEST_P(Unmapping, AProcessCanUnmapPagesThatItHasLocked) {
  // The sanitizers make mlock itself do nothing.
  ASSERT_EQ(::mlock2(first.region.data() + raw(page) * page_size, page_size, MLOCK_ONFAULT), 0);
  Unmapper unmapper{reinterpret_cast<std::uintptr_t>(first.region.data())};
  ASSERT_TRUE(unmapper.unmap(std::array{PageRun{page}}));
  EXPECT_TRUE(first.userfault.map_all({page}, Access::read));  // That fails if it is still mapped.
}

TEST_P(Unmapping, ManyPagesWaitUntilTheNodeHasHeardOfTheMeeting) {
  std::vector<PageId> halo;
  for (std::uint64_t at = 100; at < 300; ++at) install(at, Access::read, halo.emplace_back(PageId{at}));
  pages->expect_discard(first.id, halo);
  Unmapper unmapper{reinterpret_cast<std::uintptr_t>(first.region.data())};
  unmapper.begin(first.unmaps);
  EXPECT_TRUE(pages->letting_go(first.id));
  install(5, Access::read, PageId{500});
  pages->expect_discard(first.id, std::array{PageId{500}});
  unmapper.finish(first.unmaps);
  EXPECT_FALSE(pages->letting_go(first.id));
  EXPECT_EQ(first.word(PageId{500}).load(), 5);  // That one is for the next meeting.
  pages->discard(halo);
  EXPECT_EQ(pages_in_file(), halo.size() + 2);
}

TEST_P(Unmapping, PagesThatAreLeftInTheFileAreBounded) {
  for (std::uint64_t at = 10; at < layout.block_pages(); ++at) {
    const std::array one{PageId{at}};
    install(at, Access::read, one[0]);
    pages->expect_discard(first.id, one);
    first.meet();
    pages->discard(one);
    ASSERT_LE(pages_in_file(), most_spare + 1);
  }
}

TEST_P(Unmapping, TheNodeDiesBeforeItReadsAHoleThatAProgramPunched) {
  ASSERT_EQ(::madvise(first.region.data() + raw(page) * page_size, page_size, MADV_REMOVE), 0);
  struct sigaction action{};
  static sigjmp_buf died;
  action.sa_handler = [](int) { siglongjmp(died, 1); };
  struct sigaction before{};
  ::sigaction(SIGBUS, &action, &before);
  if (sigsetjmp(died, 1) == 0) {
    const auto word = held();  // The jump would leak a message that was begun.
    ADD_FAILURE() << "the node read " << word;
  }
  ::sigaction(SIGBUS, &before, nullptr);
}

TEST_P(Unmapping, AnExplicitReadOfAHoleMissesAndLeavesItAHole) {
  BlockView view;
  ASSERT_TRUE(view.open(pages->block_file(), layout.block_pages() * page_size, true));
  const auto read = [&](PageId from) -> std::optional<std::uint64_t> {
    std::uint64_t word = 0;
    const auto load = [&](const std::byte* bytes) {
      return std::memcpy(&word, bytes, sizeof word) != nullptr;
    };
    return view.read(from, load) ? std::optional{word} : std::nullopt;
  };
  const auto read_hole = [&](PageId from, void (BlockView::*answer)()) {
    const std::jthread server{[&] {
      pollfd wanted{.fd = view.fd(), .events = POLLIN};
      if (::poll(&wanted, 1, 60'000) == 1) (view.*answer)();
    }};
    const auto before = pages_in_file();
    EXPECT_EQ(read(from), std::nullopt);
    EXPECT_EQ(pages_in_file(), before);
  };
  read_hole(PageId{500}, &BlockView::serve);
  install(7, Access::read, PageId{500});
  EXPECT_EQ(read(PageId{500}), std::nullopt);  // This one clears the stand-in away.
  EXPECT_EQ(read(PageId{500}), 7);
  read_hole(PageId{501}, &BlockView::close);
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_EQ(read(PageId{500}), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Kernels, Unmapping, testing::Values(true));
INSTANTIATE_TEST_SUITE_P(Kernels, Paging, testing::Bool(),
                         [](const auto& info) { return info.param ? "since_6_4" : "before_6_4"; });

}  // namespace
}  // namespace fdsm
