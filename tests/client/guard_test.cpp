// A paused reader never loads a stale value. FDSM_PAUSE_TRIALS sets the number of trials of each kind.
#include <poll.h>

#include <optional>

#include "program.h"
#include "reader_board.h"

namespace fdsm::test {
namespace {

constexpr auto lease = 300ms;

#ifdef __SANITIZE_ADDRESS__
constexpr bool sanitized = true;
#else
constexpr bool sanitized = false;
#endif

/// Its threads start unseen, as they also do under a sanitizer that was there before the library.
bool may_be_killed(std::string_view reader) {
  return reader == SECRETIVE_READER || (sanitized && reader == LOADING_READER);
}

struct Pause {
  const char* name;
  const char* reader;
  bool node;
  bool program;
};

class PausedReader : public testing::TestWithParam<Pause> {
 protected:
  PausedReader() {
    REQUIRE(::ftruncate(file.get(), sizeof *board) == 0);
    board = static_cast<ReaderBoard*>(
        ::mmap(nullptr, sizeof *board, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  }
  ~PausedReader() override { ::munmap(board, sizeof *board); }

  /// Until every thread has loaded `value`. The reader may have to start again.
  void read(std::uint64_t value) {
    wait_until([&] {
      if (reader && !reader->running()) {
        EXPECT_TRUE(may_be_killed(GetParam().reader) && reader->wait() == Child::killed)
            << reader->wait() << reader->errors();
        ++deaths;
        reader.reset();
      }
      if (!reader) start_reader();
      return HasFailure() ||
             std::ranges::all_of(board->seen, [&](const auto& seen) { return seen == value; });
    });
  }

  void start_reader() {
    for (auto& seen : board->seen) seen = 0;
    reader.emplace([&] {
      const char* const program = GetParam().reader;
      ::execl(program, program, cluster.socket(0).c_str(), std::to_string(file.get()).c_str(), LIBRARY,
              nullptr);
    });
  }

  LocalCluster cluster{5, "1M", {"--lease", "300ms"}};
  Fd file{::memfd_create("board", 0)};
  ReaderBoard* board = nullptr;
  std::optional<Child> reader;
  std::uint64_t deaths = 0;
};

TEST_P(PausedReader, NeverLoadsAStaleValue) {
  const char* const wanted = std::getenv("FDSM_PAUSE_TRIALS");
  const std::uint64_t trials = wanted != nullptr ? std::stoull(wanted) : 3;
  const Pause pause = GetParam();
  const Program writer{cluster, 1};
  writer.write(0, 1);
  read(1);
  for (std::uint64_t value = 2; value < trials + 2 && !HasFailure(); ++value) {
    if (pause.program) reader->stop();
    if (pause.node) cluster.pause(0);
    // If the node is stopped, the write itself waits out the lease.
    if (!pause.node) std::this_thread::sleep_for(lease / 2);
    writer.write(0, value);
    board->acknowledged = value;
    reader->signal(SIGCONT);
    std::this_thread::sleep_for(value % 3 * 10ms);
    if (pause.node) cluster.resume(0);
    read(value);
    EXPECT_EQ(board->stale, 0) << "in trial " << value - 1;
  }
  std::printf("%lu trials, %lu stale loads, %lu readers killed\n", trials, board->stale.load(), deaths);
}

INSTANTIATE_TEST_SUITE_P(Guard, PausedReader,
                         testing::Values(Pause{"node", LINKED_READER, true, false},
                                         Pause{"program", LINKED_READER, false, true},
                                         Pause{"both", LINKED_READER, true, true},
                                         Pause{"dlopen_node", LOADING_READER, true, false},
                                         Pause{"dlopen_program", LOADING_READER, false, true},
                                         Pause{"dlopen_both", LOADING_READER, true, true},
                                         Pause{"unseen_threads_node", SECRETIVE_READER, true, false},
                                         Pause{"unseen_threads_both", SECRETIVE_READER, true, true}),
                         [](const auto& info) { return info.param.name; });

TEST(Guard, ThatFailsSafeSparesAProgramWhoseThreadIsOnlyLateToPark) {
  const LocalCluster cluster{5, "1M", {"--lease", "15s"}};
  const Fd file{::memfd_create("board", 0)};
  ASSERT_EQ(::ftruncate(file.get(), sizeof(ReaderBoard)), 0);
  Program{cluster, 1}.write(0, 1);
  Child reader{[&] {
    ::execl(SECRETIVE_READER, SECRETIVE_READER, cluster.socket(0).c_str(), std::to_string(file.get()).c_str(),
            LIBRARY, "stuck", nullptr);
  }};
  wait_until([&] {
    std::uint64_t seen = 0;
    return !reader.running() ||
           (::pread(file.get(), &seen, sizeof seen, offsetof(ReaderBoard, seen)) > 0 && seen == 1);
  });
  cluster.pause(0);
  std::this_thread::sleep_for(6s);
  EXPECT_TRUE(reader.running()) << reader.errors();
  cluster.resume(0);
}

TEST(Guard, AHealthyProgramSeesNoSignalAndLeaksNoTimers) {
  const LocalCluster cluster;
  Child program{[&] {
    Program dsm{cluster, 0};
    dsm.map();
    const auto timer_lines = [] {
      return std::ranges::count(read_file("/proc/self/timers").value_or(""), '\n');
    };
    const auto at_first = timer_lines();
    for (int count = 0; count < 1000; ++count) std::jthread{[&] { ++dsm.word(0); }};
    const std::jthread sleeper{[] { REQUIRE(::poll(nullptr, 0, 1500) == 0); }};
    REQUIRE(::poll(nullptr, 0, 1500) == 0);
    // Only the sleeper's two have been added, at four lines each.
    REQUIRE(timer_lines() <= at_first + 8);
  }};
  EXPECT_SUCCEEDS(program);
}

TEST(Guard, AParkedProgramCanStillBeTerminated) {
  LocalCluster cluster{5, "1M", {"--lease", "300ms"}};
  Shared<std::atomic<bool>> mapped;
  Child program{[&] {
    Program dsm{cluster, 0};
    dsm.map();
    for (*mapped = true;;) ::pause();
  }};
  wait_until([&] { return mapped->load(); });
  cluster.pause(0);
  std::this_thread::sleep_for(lease);
  program.signal(SIGTERM);
  EXPECT_EQ(program.wait(), 128 + SIGTERM);
  cluster.resume(0);
}

}  // namespace
}  // namespace fdsm::test
