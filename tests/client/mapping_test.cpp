// The block as memory, and the traps around it.
#include <dlfcn.h>
#include <fcntl.h>
#include <malloc.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>

#include <forward_list>
#include <numeric>

#include "program.h"

namespace fdsm::test {
namespace {

using testing::IsSubstring;

TEST(Mapping, StoresOfAProcessThatNeverDetachesAreSavedAndItsLockPassesOn) {
  const LocalCluster cluster;
  Shared<std::atomic<bool>> finished;
  Child careless{[&] {
    Program dsm{cluster, 0};
    REQUIRE(fdsm_lock(dsm, 1) == FDSM_OK);
    dsm.word(0) = 7;
    // Its own child keeps the socket open.
    if (::fork() == 0) wait_until([&] { return finished->load(); });
    ::_exit(0);
  }};
  EXPECT_SUCCEEDS(careless);
  const Program next{cluster, 1};
  EXPECT_EQ(fdsm_lock(next, 1), FDSM_HOLDER_DIED);
  EXPECT_EQ(next.read(0), 7);
  *finished = true;
}

TEST(Mapping, AChildOfForkHasNotTheHandleButCanAttach) {
  const LocalCluster cluster;
  Child parent{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 1;
    Child heir{[&] {
      std::uint64_t word = 0;
      REQUIRE(fdsm_read(dsm, 0, &word, sizeof word) == FDSM_INVALID);
      REQUIRE(fdsm_detach(dsm) == FDSM_INVALID);
      REQUIRE(Program{cluster, 0}.word(0)++ == 1);
    }};
    REQUIRE(heir.wait() == 0);
    REQUIRE(dsm.word(0) == 2 && dsm.word(page) == 0);
  }};
  EXPECT_SUCCEEDS(parent);
}

/// Runs `body` in many children, whose timer's handler loads the first word. Returns the first bad status.
int beside_a_handler(void (*body)(const LocalCluster&, Program&)) {
  const LocalCluster cluster;
  Child parent{[&] {
    static Program dsm{cluster, 0};
    dsm.word(0) = 42;
    for (int round = 0; round < 100; ++round) {
      Child child{[&] {
        REQUIRE(::signal(SIGALRM, [](int) { REQUIRE(dsm.word(0) == 42); }) != SIG_ERR);
        const itimerval often{.it_interval = {.tv_usec = 1000}, .it_value = {.tv_usec = 1 + 3 * round}};
        REQUIRE(::setitimer(ITIMER_REAL, &often, nullptr) == 0);
        body(cluster, dsm);
      }};
      if (child.wait() != 0) ::_exit(child.wait());
    }
  }};
  return parent.wait();
}

TEST(Mapping, AChildOfForkAndItsHandlerMayFirstUseTheBlockAtOnce) {
  EXPECT_EQ(beside_a_handler([](const LocalCluster&, Program& dsm) { REQUIRE(dsm.word(0) == 42); }), 0);
}

TEST(Mapping, AHandlerMayFirstUseTheBlockWhileAChildOfForkAttachesAndMapsIt) {
  EXPECT_EQ(beside_a_handler([](const LocalCluster& cluster, Program&) { Program{cluster, 0}.map(); }), 0);
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // They have a malloc of their own.
TEST(Mapping, AHandlerMayUseTheBlockWhileAChildOfForkDetaches) {
  EXPECT_EQ(beside_a_handler([](const LocalCluster& cluster, Program& dsm) {
              for (int count = 0; count < 3; ++count) {
                REQUIRE(dsm.word(0) == 42);
                Program{cluster, 0}.map();
              }
            }),
            0);
}

TEST(Mapping, AChildOfForkMayFirstUseTheBlockInAHandlerWhileItStartsThreads) {
  EXPECT_EQ(beside_a_handler([](const LocalCluster&, Program& dsm) {
              const auto leave = [](void*) -> void* { return nullptr; };
              pthread_t thread{};
              for (int count = 0; count < 20; ++count)
                REQUIRE(::pthread_create(&thread, nullptr, leave, nullptr) == 0);
              REQUIRE(dsm.word(0) == 42);
            }),
            0);
}

/// The status of a child that runs `prepare`, and first uses the block in a handler that has interrupted
/// malloc.
int first_use_inside_malloc(void (*prepare)(), void (*prepare_parent)() = [] {}) {
  const LocalCluster cluster;
  Child parent{[&] {
    static Program dsm{cluster, 0};
    dsm.word(0) = 42;
    prepare_parent();
    Child child{[&] {
      prepare();
      REQUIRE(::signal(SIGUSR1, [](int) { ++dsm.word(0); }) != SIG_ERR);
      // malloc_stats prints with the heap's lock held.
      cookie_io_functions_t output{};
      output.write = [](void*, const char*, std::size_t bytes) {
        return ::raise(SIGUSR1) == 0 ? static_cast<ssize_t>(bytes) : -1;
      };
      FILE* const errors = std::exchange(stderr, ::fopencookie(nullptr, "w", output));
      REQUIRE(std::setvbuf(stderr, nullptr, _IONBF, 0) == 0);
      ::malloc_stats();
      stderr = errors;
      REQUIRE(dsm.word(0) > 42);
    }};
    ::_exit(child.wait());
  }};
  return parent.wait();
}

TEST(Mapping, AChildOfForkMayFirstUseTheBlockInAHandlerThatInterruptedMalloc) {
  EXPECT_EQ(first_use_inside_malloc([] {
              static std::forward_list<int> pieces;
              // No small piece is left that malloc would give without the lock.
              for (int piece = 0; piece < 100; ++piece) pieces.push_front(piece);
            }),
            0);
}

TEST(Mapping, AChildOfForkWithThreadsMayFirstUseTheBlockInAHandlerThatInterruptedMalloc) {
  const int status = first_use_inside_malloc([] {
    // They take the stacks that the parent's threads have left.
    for (int thread = 0; thread < 16; ++thread) std::thread{::pause}.detach();
  });
  EXPECT_EQ(status, 0);
}

TEST(Mapping, AChildOfAParentWithManyThreadsMayFirstUseTheBlockInAHandlerThatInterruptedMalloc) {
  const auto start_threads = [] {
    // Their stacks are more than glibc keeps, so the child's first join frees some.
    pthread_attr_t attributes;
    REQUIRE(::pthread_attr_init(&attributes) == 0 && ::pthread_attr_setstacksize(&attributes, 8 << 20) == 0);
    const auto idle = [](void*) -> void* {
      for (;;) ::pause();
    };
    pthread_t thread{};
    for (int count = 0; count < 64; ++count)
      REQUIRE(::pthread_create(&thread, &attributes, idle, nullptr) == 0);
  };
  EXPECT_EQ(first_use_inside_malloc([] {}, start_threads), 0);
}

// The sanitizers would look at the arguments of the next two before libc does.

/// The status of a child that runs `body` with a text that its parent has left in the block.
int status_of_heir(void (*body)(const char*)) {
  const LocalCluster cluster;
  Child parent{[&] {
    Program dsm{cluster, 0};
    char* const text = dsm.map();
    text[0] = 'x';
    ::_exit(Child{[&] { body(text); }}.wait());
  }};
  return parent.wait();
}

TEST(Mapping, AChildOfForkMayFirstUseTheBlockInsideDlopen) {
  ASSERT_EQ(
      status_of_heir([](const char* path) { REQUIRE(*path == 'x' && ::dlopen(path, RTLD_NOW) == nullptr); }),
      0);
  EXPECT_EQ(
      status_of_heir([](const char* path) { REQUIRE(::dlopen(path, RTLD_NOW) == nullptr && *path == 'x'); }),
      0);
}

TEST(Mapping, AChildOfForkMayFirstUseTheBlockInsideDlopenAndInAnotherThreadAtOnce) {
  const auto both = [](const char* path) {
    const std::jthread loads{[&] { REQUIRE(*path == 'x'); }};
    REQUIRE(::dlopen(path, RTLD_NOW) == nullptr);
  };
  EXPECT_EQ(status_of_heir(both), 0);
}
#endif

TEST(Mapping, AChildOfForkHasItsParentsPointers) {
  const LocalCluster cluster;
  Child parent{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 1;
    char* const base = dsm.map();
    const auto in_child = [](const std::function<void()>& body) {
      Child child{body};
      const int status = child.wait();
      std::fputs(child.errors().c_str(), stderr);
      return status;
    };
    const auto add_and_pass_on = [&] {
      const std::uint64_t inherited = dsm.word(0)++;
      REQUIRE(inherited == 1);
      REQUIRE(in_child([&] { REQUIRE(dsm.word(0) == 2); }) == 0);
    };
    REQUIRE(in_child(add_and_pass_on) == 0);
    REQUIRE(in_child([&] { REQUIRE(::write(::memfd_create("out", 0), base + 9 * page, 8) == 8); }) == 0);
    REQUIRE(in_child([&] { REQUIRE(in_child([&] { ++dsm.word(0); }) == 0); }) == 0);
    REQUIRE(in_child([&] {
              ++dsm.word(0);
              ++Program{cluster, 0}.word(0);
            }) == 0);
    REQUIRE(in_child([&] {
              std::array<std::jthread, 4> threads;
              for (auto& thread : threads) thread = std::jthread{[&] { ++dsm.word(0); }};
            }) == 0);
    REQUIRE(dsm.word(0) == 9);

    // Other faults go where they would have gone.
    const auto stray = [&] { *static_cast<volatile char*>(base - page) = 1; };
    (void)std::signal(SIGSEGV, SIG_DFL);
    REQUIRE(in_child(stray) == 128 + SIGSEGV);
    (void)std::signal(SIGSEGV, [](int) { ::_exit(7); });
    REQUIRE(in_child(stray) == 7);

    REQUIRE(::unlink(cluster.socket(0).c_str()) == 0);
    REQUIRE(in_child([&] { ++dsm.word(0); }) == 7);
  }};
  EXPECT_SUCCEEDS(parent);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "child of fork", parent.errors());
}

TEST(Mapping, AProcessMayExecWithTheBlockMapped) {
  const LocalCluster cluster;
  Child program{[&] {
    Program dsm{cluster, 0};
    dsm.word(0) = 4;
    ::execlp("sleep", "sleep", "0.2", nullptr);
    REQUIRE(false);
  }};
  EXPECT_SUCCEEDS(program);
  EXPECT_EQ(Program(cluster, 1).read(0), 4);
}

TEST(Mapping, AProgramWhoseNodeDiesIsEndedAndNeverReadsZeros) {
  LocalCluster cluster;
  Program{cluster, 1}.write(page, 5);
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program dsm{cluster, 0};
    dsm.map();
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    *stage = 3;
    REQUIRE(dsm.word(page) == 5);
  }};
  wait_until([&] { return *stage == 1; });
  cluster.pause(0);
  *stage = 2;
  wait_until([&] { return *stage == 3; });
  cluster.kill(0);
  EXPECT_EQ(program.wait(), Child::killed);
  EXPECT_PRED_FORMAT2(IsSubstring, "lost its node", program.errors());
}

TEST(Mapping, AFormerOwnerPausedPastItsLeaseIsEndedAndItsStoreIsLost) {
  LocalCluster cluster;
  Shared<std::atomic<bool>> stored;
  Child former{[&] {
    Program dsm{cluster, 0};
    for (;; *stored = true) {
      dsm.word(0) = 1;
      std::this_thread::sleep_for(100us);
    }
  }};
  wait_until([&] { return stored->load(); });
  former.stop();
  cluster.pause(0);
  const Program next{cluster, 1};
  next.write(0, 2);
  former.signal(SIGCONT);
  cluster.resume(0);
  EXPECT_EQ(former.wait(), Child::killed);
  wait_until([&] { return former.errors().find("fdsm: ending") != std::string::npos; });
  EXPECT_EQ(next.read(0), 2);
  EXPECT_EQ(Program(cluster, 0).read(0), 2);
}

TEST(Mapping, ATakenAddressRangeIsReportedAndFreedByDetach) {
  const LocalCluster cluster;
  Child program{[&] {
    Program second{cluster, 0};
    char* first_base = nullptr;
    {
      Program first{cluster, 0};
      first_base = first.map();
      first.word(0) = 3;
      void* base = nullptr;
      REQUIRE(fdsm_map(second, &base) == FDSM_INVALID);
      REQUIRE(std::string(fdsm_last_error()).find("is taken") != std::string::npos);
    }
    REQUIRE(second.map() == first_base && second.word(0) == 3);
  }};
  EXPECT_SUCCEEDS(program);
}

TEST(Mapping, BuffersOfCallsMayLieInTheBlock) {
  const LocalCluster cluster;
  std::vector<std::uint64_t> words(5 * page / 8);
  std::iota(words.begin(), words.end(), 1);
  ASSERT_EQ(fdsm_write(Program{cluster, 1}, 0, words.data(), 5 * page), FDSM_OK);
  Child program{[&] {
    Program dsm{cluster, 0};
    char* const base = dsm.map();
    REQUIRE(fdsm_write(dsm, 10 * page + 8, base, 5 * page) == FDSM_OK);
    REQUIRE(fdsm_read(dsm, 10 * page + 8, base + 20 * page + 16, 5 * page) == FDSM_OK);
    REQUIRE(fdsm_read(dsm, 8, base, 8) == FDSM_OK);
    REQUIRE(fdsm_fetch_add(dsm, 16, 1, reinterpret_cast<std::uint64_t*>(base + 24)) == FDSM_OK);
    REQUIRE(dsm.word(0) == 2 && dsm.word(16) == 4 && dsm.word(24) == 3);
  }};
  EXPECT_SUCCEEDS(program);
  std::vector<std::uint64_t> copied(words.size());
  ASSERT_EQ(fdsm_read(Program{cluster, 1}, 20 * page + 16, copied.data(), 5 * page), FDSM_OK);
  EXPECT_TRUE(copied == words);
}

TEST(Mapping, FileCallsWorkOnAbsentPagesForAnOrdinaryUser) {
  const LocalCluster cluster{5, "64M"};
  constexpr std::size_t bytes = (5 << 20) + 24;  // More than goes through in one piece.
  std::vector<std::uint64_t> words(bytes / 8);
  std::iota(words.begin(), words.end(), 1);
  ASSERT_EQ(fdsm_write(Program{cluster, 1}, 0, words.data(), bytes), FDSM_OK);
  Child program{[&] {
    Program dsm{cluster, 0};
    become(User::ordinary);
    char* const base = dsm.map();
    // glibc tells the other threads of this by the signal that the guard has taken over.
    REQUIRE(::setuid(::getuid()) == 0);

    const int file = ::memfd_create("scratch", 0);
    REQUIRE(::write(file, base, bytes) == bytes);
    REQUIRE(::pread(file, base + 2 * bytes, bytes + 100, 0) == bytes);
    REQUIRE(std::memcmp(base + 2 * bytes, words.data(), bytes) == 0);

    constexpr std::size_t few = 3 * page;
    char* fresh = base + 4 * bytes;
    const auto arrived = [&] {
      return std::memcmp(std::exchange(fresh, fresh + 2 * few), words.data(), few) == 0;
    };
    REQUIRE(::lseek(file, 0, SEEK_SET) == 0 && ::read(file, fresh, few) == few && arrived());
    const std::array parts{iovec{fresh, 5}, iovec{fresh + 5, few - 5}};
    REQUIRE(::preadv(file, parts.data(), 2, 0) == few && arrived());
    FILE* const stream = ::fdopen(file, "r+");
    REQUIRE(std::fseek(stream, 0, SEEK_SET) == 0);
    REQUIRE(std::fread(fresh, 8, few / 8, stream) == few / 8 && arrived());
    std::array<int, 2> pair{};
    REQUIRE(::socketpair(AF_UNIX, SOCK_DGRAM, 0, pair.data()) == 0);
    REQUIRE(::send(pair[0], base, few, 0) == few && ::recv(pair[1], fresh, few, 0) == few && arrived());
    REQUIRE(::sendto(pair[0], base, few, 0, nullptr, 0) == few);
    REQUIRE(::recvfrom(pair[1], fresh, few, 0, nullptr, nullptr) == few && arrived());
    iovec part{base, few + 1};
    msghdr message{.msg_iov = &part, .msg_iovlen = 1};
    REQUIRE(::sendmsg(pair[0], &message, 0) == few + 1);
    part = {fresh, few};
    REQUIRE(::recvmsg(pair[1], &message, 0) == few && message.msg_flags == MSG_TRUNC && arrived());

    // By number, into and from pages that nobody has touched.
    REQUIRE(::syscall(SYS_pread64, file, base + 7 * bytes, bytes, 0L) == bytes);
    REQUIRE(std::memcmp(base + 7 * bytes, words.data(), bytes) == 0);
    part = {fresh, few};
    REQUIRE(::syscall(SYS_preadv, file, &part, 1L, 0L, 0L) == few && arrived());
    part = {fresh, few};
    REQUIRE(::send(pair[0], base, few, 0) == few && ::syscall(SYS_recvmsg, pair[1], &message, 0L) == few &&
            arrived());
    REQUIRE(::syscall(SYS_write, pair[0], base + 9 * bytes, few) == few);
    REQUIRE(::syscall(SYS_madvise, base, page, MADV_WILLNEED) == 0);
    REQUIRE(std::fseek(stream, 0, SEEK_SET) == 0);
    REQUIRE(std::fwrite(base + 6 * bytes, 8, few / 8, stream) == few / 8 && std::fflush(stream) == 0);
    REQUIRE(::pread(file, words.data(), few, 0) == few && std::ranges::count(words, 0) == few / 8);
  }};
  EXPECT_SUCCEEDS(program);
}

[[maybe_unused]] std::uint64_t resident_kilobytes(const LocalCluster& cluster, int node) {
  const int pid = std::stoi(read_file(cluster.folder() / ("node-" + std::to_string(node)) / "pid").value());
  const std::string status = read_file("/proc/" + std::to_string(pid) + "/status").value();
  return std::stoull(status.substr(status.find("VmRSS:") + 6));
}

TEST(Mapping, A64GigabyteBlockCostsOnlyWhatIsTouched) {
  const LocalCluster cluster{5, "64G", {"--durability", "memory"}};
  constexpr std::uint64_t size = std::uint64_t{64} << 30;
#ifndef __SANITIZE_ADDRESS__
  // A node is idle only once it has given back what the resets of its start took.
  constexpr std::uint64_t idle_kilobytes = 25'000;
  const auto patience = std::chrono::steady_clock::now() + std::chrono::seconds{30};
  for (int node = 0; node < 5; ++node) {
    std::uint64_t resident = 0;
    wait_until([&] {
      resident = resident_kilobytes(cluster, node);
      return resident < idle_kilobytes || std::chrono::steady_clock::now() > patience;
    });
    EXPECT_LT(resident, idle_kilobytes);
  }
#endif
  const std::array<std::uint64_t, 6> edges{0,          (1ULL << 31) - 8, 1ULL << 31, (1ULL << 32) - 8,
                                           1ULL << 32, size - 8};
  Child program{[&] {
    // Far more separate ranges than mprotect could keep.
    const auto scattered = [](std::uint64_t index) { return (index * 83 + 1) * page + 8; };
    const Stranger reader{[&] {
      const Program other{cluster, 1};
      for (std::uint64_t index = 0; index < 200'000; index += 1000)
        REQUIRE(other.read(scattered(index)) == index);
    }};
    Program dsm{cluster, 0};
    REQUIRE(fdsm_size(dsm) == size);
    for (const std::uint64_t offset : edges) dsm.word(offset) = offset + 1;
    constexpr std::uint64_t batch = 500;
    for (std::uint64_t first = 0; first < 200'000; first += batch) {
      for (std::uint64_t i = 0; i < batch; ++i) fdsm_prefetch(dsm, scattered(first + i), 8, 0);
      for (std::uint64_t i = 0; i < batch; ++i) REQUIRE(dsm.word(scattered(first + i)) == 0);
    }
    for (std::uint64_t index = 0; index < 200'000; index += 1000) dsm.word(scattered(index)) = index;
    reader.run();
  }};
  EXPECT_SUCCEEDS(program);
  const Program reader{cluster, 2};
  for (const std::uint64_t offset : edges) EXPECT_EQ(reader.read(offset), offset + 1);
}

}  // namespace
}  // namespace fdsm::test
