// Ways round the mapping's protection. Each must work, be refused or end the process, and harm no data.
#include <aio.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <infiniband/verbs.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>

#include "bare_syscall.h"
#include "program.h"
#include "support/known_issue.h"

namespace fdsm::test {
namespace {

using testing::IsSubstring;

constexpr int fixed = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
constexpr int move_to = MREMAP_MAYMOVE | MREMAP_FIXED;

void* spare_page() { return ::mmap(nullptr, page, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

int file_of_sevens() {
  const int file = ::memfd_create("sevens", 0);
  const std::vector<std::uint64_t> words(page / 8, 7);
  REQUIRE(::write(file, words.data(), page) == page);
  return file;
}

class Escapes : public testing::Test {
 protected:
  Escapes() { Program{cluster, 1}.write(page, 5); }

  /// Runs `attempt` on the second page, which its process holds for writing.
  Child start(const std::function<void(char* second_page)>& attempt) {
    return Child{[&] {
      Program dsm{cluster, 0};
      ++dsm.word(page + 8);
      attempt(dsm.map() + page);
      REQUIRE(dsm.word(page) == 5);
      ++dsm.word(page + 16);
    }};
  }

  void expect_refused(const std::function<void(char* second_page)>& attempt) {
    const std::uint64_t before = Program{cluster, 1}.read(page + 16);
    Child program = start(attempt);
    EXPECT_SUCCEEDS(program);
    EXPECT_PRED_FORMAT2(IsSubstring, "fdsm: refusing", program.errors());
    EXPECT_EQ(Program(cluster, 1).read(page + 16), before + 1);
    EXPECT_EQ(Program(cluster, 1).read(page), 5);
  }

  /// The process does nothing more that could give it away.
  void expect_ended(const std::function<void(char* second_page)>& attempt) {
    Child program = start([&](char* at) {
      attempt(at);
      std::this_thread::sleep_for(10s);
      ::_exit(0);
    });
    ASSERT_EQ(program.wait(), Child::killed) << program.errors();
    wait_until([&] { return program.errors().ends_with("\n"); });
    EXPECT_PRED_FORMAT2(IsSubstring, "of the block", program.errors());
    EXPECT_EQ(Program(cluster, 1).read(page), 5);
  }

  LocalCluster cluster;
};

TEST_F(Escapes, CallsThatWouldChangeTheMappingAreRefused) {
  expect_refused([](char* at) {
    REQUIRE(::mremap(at, page, page, move_to, spare_page()) == MAP_FAILED && errno == EPERM);
    REQUIRE(::mremap(spare_page(), page, page, move_to, at) == MAP_FAILED);
    REQUIRE(::mremap(at, 0, page, MREMAP_MAYMOVE) == MAP_FAILED);
  });
#ifdef __SANITIZE_ADDRESS__  // It stands in front of mmap, and passes the call straight to libc.
  expect_ended([](char* at) { std::ignore = ::mmap(at, page, PROT_READ, fixed, -1, 0); });
#else
  expect_refused([](char* at) { REQUIRE(::mmap(at, page, PROT_READ, fixed, -1, 0) == MAP_FAILED); });
#endif
  expect_refused([](char* at) { REQUIRE(::munmap(at - 2 * page, 3 * page) == -1); });
  expect_refused([](char* at) { REQUIRE(::mprotect(at, page, PROT_READ) == -1); });
  expect_refused([](char* at) { REQUIRE(::madvise(at, page, MADV_REMOVE) == -1); });
  expect_refused([](char* at) { REQUIRE(::syscall(SYS_madvise, at, page, MADV_REMOVE) == -1); });
}

TEST_F(Escapes, AdviceAndLockingAndOtherMemoryAreLeftToWork) {
  Child program = start([](char* at) {
    for (const int advice : {MADV_DONTNEED, MADV_WILLNEED, MADV_HUGEPAGE})
      REQUIRE(::madvise(at, page, advice) == 0);
    REQUIRE(::mlock(at, page) == 0);
    char* const neighbour = at - 2 * page;
    REQUIRE(::mmap(neighbour, page, PROT_READ, fixed, -1, 0) == neighbour);
    REQUIRE(::mprotect(neighbour, page, PROT_NONE) == 0 && ::madvise(neighbour, page, MADV_DONTNEED) == 0);
    void* const target = spare_page();
    REQUIRE(::mremap(neighbour, page, page, move_to, target) == target && ::munmap(target, page) == 0);
  });
  EXPECT_SUCCEEDS(program);
  EXPECT_EQ(program.errors(), "");
  EXPECT_EQ(Program(cluster, 1).read(page + 16), 1);
}

TEST_F(Escapes, AProcessThatChangesTheMappingBehindTheLibrarysBackIsEnded) {
  expect_ended([](char* at) { bare_syscall(SYS_mremap, at, page, page, move_to, spare_page()); });
  expect_ended([](char* at) { bare_syscall(SYS_mremap, at, 0, page, MREMAP_MAYMOVE); });
  expect_ended([](char* at) { bare_syscall(SYS_mmap, at, page, PROT_READ, fixed, -1, 0); });
  expect_ended([](char* at) { bare_syscall(SYS_munmap, at, page); });
}

TEST_F(Escapes, ACallThatReplacesTheMappingBehindTheLibrarysBackNeverReturns) {
  Shared<std::atomic<int>> returned;
  for (int trial = 0; trial < 10; ++trial) {
    expect_ended([&](char* at) {
      bare_syscall(SYS_mmap, at, page, PROT_READ, fixed, -1, 0);
      ++*returned;
    });
  }
  if (read_file(cluster.folder() / "node-0/log").value().find("will be slower") != std::string::npos)
    GTEST_SKIP() << "the node has no inotify instance";
  EXPECT_EQ(*returned, 0);
}

TEST(EscapesOfThreads, OthersNeverSeeWhatOneHasMappedOverTheBlock) {
  const LocalCluster cluster{5, "1M", {"--lease", "60s"}};
  Shared<std::atomic<int>> stage;
  Child program{[&] {
    Program dsm{cluster, 0};
    char* const base = dsm.map();
    dsm.word(0) = 5;
    *stage = 1;
    wait_until([&] { return *stage == 2; });
    const std::jthread other{[&] { bare_syscall(SYS_mmap, base, page, PROT_READ, fixed, -1, 0); }};
    wait_until([&] { return dsm.word(0) != 5; });
    *stage = 3;
    ::_exit(0);
  }};
  wait_until([&] { return *stage == 1; });
  cluster.pause(0);
  *stage = 2;
  const int status = program.wait();
  cluster.resume(0);
  KNOWN_ISSUE("remapped-under-threads", *stage != 3);
  EXPECT_EQ(status, Child::killed) << "it came to a good end, with its node paused";
}

TEST_F(Escapes, PagesThatAreEmptiedBehindTheLibrarysBackAreNeverSaved) {
  expect_ended([](char* at) { bare_syscall(SYS_madvise, at, page, MADV_REMOVE); });
}

TEST_F(Escapes, APageThatIsEmptiedBehindTheLibrarysBackIsNeverReadAsZeros) {
  Child program{[&] {
    Program dsm{cluster, 0};
    REQUIRE(dsm.word(page) == 5 && dsm.read(page) == 5);
    bare_syscall(SYS_madvise, dsm.map() + page, page, MADV_REMOVE);
    std::uint64_t word = 0;
    REQUIRE(fdsm_read(dsm, page, &word, sizeof word) != FDSM_OK || word == 5);
    REQUIRE(dsm.word(page) == 5);
    std::this_thread::sleep_for(10s);
  }};
  EXPECT_EQ(program.wait(), Child::killed) << program.errors();
  EXPECT_EQ(program.errors().find("== 5"), std::string::npos) << program.errors();
  EXPECT_EQ(Program(cluster, 1).read(page), 5);
}

TEST_F(Escapes, AProcessThatEmptiesAPageHarmsNoOtherOnItsNode) {
  Stranger culprit{[&] {
    expect_ended([](char* at) { bare_syscall(SYS_madvise, at, page, MADV_REMOVE); });
    REQUIRE(!HasFailure());
  }};
  const Attached bystander = cluster.attach(0);
  culprit.run();
  std::uint64_t word = 0;
  KNOWN_ISSUE("madvise-stops-node", fdsm_read(bystander.get(), 2 * page, &word, sizeof word) == FDSM_OK);
}

/// Whether another thread gets the address space's lock in the middle of `populate`, as the node must.
bool leaves_gaps(const std::function<void*(std::size_t)>& populate) {
  constexpr std::size_t bytes = std::size_t{256} << 20;
  // The kernel takes no lock for this.
  const auto resident = [] {
    const std::string sizes = read_file("/proc/self/statm").value();
    return std::stoul(sizes.substr(sizes.find(' '))) * page;
  };
  void* const lone = spare_page();
  std::atomic<bool> gap{false};
  for (int tries = 0; tries < 20 && !gap; ++tries) {
    const std::size_t before = resident();
    std::jthread rival{[&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const bool begun = resident() > before + bytes / 4;
        REQUIRE(bare_syscall(SYS_mprotect, lone, page, PROT_NONE) == 0);
        if (begun && resident() < before + bytes * 3 / 4) gap = true;
      }
    }};
    void* const memory = populate(bytes);
    rival = {};
    REQUIRE(memory != MAP_FAILED && resident() > before + bytes * 3 / 4 && ::munmap(memory, bytes) == 0);
  }
  return gap;
}

TEST_F(Escapes, PopulatingMuchMemoryDoesNotShutTheNodeOutOfTheAddressSpace) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer takes mmap and mlock past the library";
#endif
  Child program = start([](char*) {
    const auto map = [](std::size_t bytes, int flags = 0) {
      return ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
    };
    REQUIRE(leaves_gaps([&](std::size_t bytes) { return map(bytes, MAP_POPULATE); }));
    REQUIRE(leaves_gaps([&](std::size_t bytes) {
      constexpr int populate_write = 23;
      void* const memory = map(bytes);
      return ::madvise(memory, bytes, populate_write) == 0 ? memory : MAP_FAILED;
    }));
    if (::geteuid() != 0) return;
    REQUIRE(leaves_gaps([&](std::size_t bytes) { return map(bytes, MAP_LOCKED); }));
    REQUIRE(leaves_gaps([&](std::size_t bytes) {
      void* const memory = map(bytes);
      return ::mlock(memory, bytes) == 0 ? memory : MAP_FAILED;
    }));
  });
  EXPECT_SUCCEEDS(program);
}

TEST_F(Escapes, AChildOfForkNeverInheritsAnUnguardedBlock) {
  Child program = start([](char* at) {
    REQUIRE(bare_syscall(SYS_madvise, at, page, MADV_DOFORK) == 0);
    run_in_child([&] { at[24] = 9; });
    REQUIRE(::signal(SIGSEGV, SIG_DFL) != SIG_ERR);
    const pid_t bare = ::_Fork();
    if (bare == 0) ::_exit(*static_cast<volatile char*>(at));
    int status = 0;
    REQUIRE(::waitpid(bare, &status, 0) == bare && WTERMSIG(status) == SIGSEGV);
  });
  EXPECT_SUCCEEDS(program);
  EXPECT_EQ(Program(cluster, 1).read(page + 24), 9);
}

// MPI libraries overwrite the code that dlsym finds, to learn when malloc gives memory back.
TEST(EscapesByName, LookingUpTheMemoryCallsStillFindsLibc) {
  for (const char* name : {"mmap", "munmap", "mremap", "madvise"}) {
    Dl_info object{};
    ASSERT_NE(::dladdr(::dlsym(RTLD_DEFAULT, name), &object), 0);
    EXPECT_FALSE(std::string_view{object.dli_fname}.find("libfdsm") != std::string_view::npos) << name;
  }
}

TEST_F(Escapes, AsynchronousFileCallsWorkOnAbsentPagesForAnOrdinaryUser) {
  Child program{[&] {
    Program dsm{cluster, 0};
    become(User::ordinary);
    char* const base = dsm.map();
    const int file = file_of_sevens();
    const auto result = [](aiocb& request) {
      const aiocb* const list = &request;
      while (::aio_error(&request) == EINPROGRESS) ::aio_suspend(&list, 1, nullptr);
      return ::aio_return(&request);
    };
    static std::atomic<int> notified{0};
    aiocb out{.aio_fildes = file, .aio_buf = base + page, .aio_nbytes = 8, .aio_offset = 8};
    out.aio_sigevent.sigev_notify = SIGEV_THREAD;
    out.aio_sigevent.sigev_notify_function = [](sigval) { ++notified; };
    REQUIRE(::aio_write(&out) == 0 && result(out) == 8);
    aiocb in{
        .aio_fildes = file, .aio_lio_opcode = LIO_READ, .aio_buf = base + 9 * page, .aio_nbytes = 2 * page};
    REQUIRE(::aio_read(&in) == 0 && result(in) == page);
    REQUIRE(dsm.word(9 * page) == 7 && dsm.word(9 * page + 8) == 5);

    std::uint64_t outside = 0;
    aiocb plain{.aio_fildes = file, .aio_lio_opcode = LIO_READ, .aio_buf = &outside, .aio_nbytes = 8};
    in.aio_buf = base + 900 * page;
    const std::array list{&in, &plain};
    REQUIRE(::lio_listio(LIO_NOWAIT, list.data(), 2, &out.aio_sigevent) == 0);
    wait_until([] { return notified == 2; });
    REQUIRE(outside == 7 && dsm.word(900 * page + 8) == 5);
    in.aio_fildes = ::open("/dev/null", O_WRONLY);
    REQUIRE(::lio_listio(LIO_WAIT, list.data(), 2, nullptr) == -1 && errno == EIO &&
            ::aio_error(&in) == EBADF);
  }};
  EXPECT_SUCCEEDS(program);
}

TEST_F(Escapes, OtherAsynchronousReadsIntoTheBlockAreRefused) {
  expect_refused([](char* at) {
    std::array<int, 2> ends{};
    REQUIRE(::pipe(ends.data()) == 0);
    aiocb request{.aio_fildes = ends[0], .aio_lio_opcode = LIO_READ, .aio_buf = at, .aio_nbytes = 8};
    REQUIRE(::aio_read(&request) == -1 && errno == EFAULT);
    const std::array list{&request};
    REQUIRE(::lio_listio(LIO_WAIT, list.data(), 1, nullptr) == -1 && errno == EFAULT);
  });
  expect_refused([](char* at) {
    aio_context_t context = 0;
    REQUIRE(::syscall(SYS_io_setup, 1, &context) == 0);
    iocb request{.aio_lio_opcode = IOCB_CMD_PREAD,
                 .aio_fildes = static_cast<std::uint32_t>(file_of_sevens()),
                 .aio_buf = reinterpret_cast<std::uintptr_t>(at),
                 .aio_nbytes = page};
    const std::array list{&request};
    REQUIRE(::syscall(SYS_io_submit, context, 1, list.data()) == -1 && errno == EFAULT);
    std::uint64_t outside = 0;
    request.aio_buf = reinterpret_cast<std::uintptr_t>(&outside);
    request.aio_nbytes = sizeof outside;
    REQUIRE(::syscall(SYS_io_submit, context, 1, list.data()) == 1 && outside == 7);
  });
}

TEST_F(Escapes, ARingNeitherRegistersTheBlockNorReadsIntoIt) {
  io_uring probe{};
  if (::io_uring_queue_init(1, &probe, 0) != 0) GTEST_SKIP() << "io_uring is turned off";
  ::io_uring_queue_exit(&probe);
  for (const unsigned flags : {0U, IORING_SETUP_SQE128}) {
    expect_refused([&](char* at) {
      io_uring ring{};
      REQUIRE(::io_uring_queue_init(4, &ring, flags) == 0);
      const iovec whole{.iov_base = at, .iov_len = page};
      REQUIRE(::io_uring_register_buffers(&ring, &whole, 1) == -EFAULT);
      REQUIRE(::syscall(SYS_io_uring_register, ring.ring_fd, IORING_REGISTER_BUFFERS, &whole, 1) == -1);
      const int file = file_of_sevens();
      std::uint64_t outside = 0;
      ::io_uring_prep_read(::io_uring_get_sqe(&ring), file, &outside, sizeof outside, 0);
      ::io_uring_prep_read(::io_uring_get_sqe(&ring), file, at, page, 0);
      ::io_uring_prep_readv(::io_uring_get_sqe(&ring), file, &whole, 1, 0);
      // The kernel stops at an entry with a bad address.
      for (int submitted = 0; submitted < 3;) submitted += ::io_uring_submit(&ring);
      io_uring_cqe* done = nullptr;
      REQUIRE(::io_uring_wait_cqe_nr(&ring, &done, 3) == 0);
      int sum = 0;
      for (; ::io_uring_peek_cqe(&ring, &done) == 0; ::io_uring_cq_advance(&ring, 1)) sum += done->res;
      REQUIRE(outside == 7 && sum == 8 - 2 * EFAULT);
    });
  }
}

class EscapesByPins : public Escapes {
 protected:
  enum Result : std::uint8_t { no_ring, kept_or_refused, lost };

  /// Pins the second page, and has a read into it complete after another node has taken it. Gives the status.
  int lose_a_store(const std::function<void(Program&, io_uring&)>& afterwards) {
    Child program{[&] {
      Program dsm{cluster, 0};
      io_uring ring{};
      if (::io_uring_queue_init(4, &ring, 0) != 0) return;
      ++dsm.word(page + 8);
      const iovec whole{.iov_base = dsm.map() + page, .iov_len = page};
      const long refused =
          bare_syscall(SYS_io_uring_register, ring.ring_fd, IORING_REGISTER_BUFFERS, &whole, 1);
      if (refused == -ENOMEM) return;  // The user's limit on locked memory is shared with other tests.
      *result = kept_or_refused;
      if (refused != 0) return;
      wait_until([&] { return taken->load(); });
      ::io_uring_prep_read_fixed(::io_uring_get_sqe(&ring), file_of_sevens(), whole.iov_base, 8, 0, 0);
      io_uring_cqe* done = nullptr;
      REQUIRE(::io_uring_submit(&ring) == 1);
      wait_until([&] { return ::io_uring_peek_cqe(&ring, &done) == 0; });
      if (done->res == 8 && dsm.word(page) != 7) *result = lost;
      afterwards(dsm, ring);
    }};
    wait_until([&] { return *result != no_ring || !program.running(); });
    Child taker{[&] { Program{cluster, 1}.word(page + 24) = 1; }};
    EXPECT_SUCCEEDS(taker);
    *taken = true;
    const int status = program.wait();
    errors = program.errors();
    return status;
  }

  void expect_ended_by(const std::function<void(Program&, io_uring&)>& afterwards) {
    const int status = lose_a_store(afterwards);
    if (*result == no_ring) GTEST_SKIP() << "io_uring is turned off, or has no memory";
    EXPECT_EQ(status, Child::killed);
    EXPECT_PRED_FORMAT2(IsSubstring, "with io_uring", errors);
  }

  Shared<std::atomic<Result>> result;
  Shared<std::atomic<bool>> taken;
  std::string errors;
};

TEST_F(EscapesByPins, AStoreToABufferThatWasPinnedBehindTheLibrarysBackIsKeptOrRefused) {
  lose_a_store([](Program&, io_uring& ring) { ::io_uring_unregister_buffers(&ring); });
  if (*result == no_ring) GTEST_SKIP() << "io_uring is turned off, or has no memory";
  KNOWN_ISSUE("pinned-buffer", *result != lost);
}

TEST_F(EscapesByPins, AProcessThatKeepsOneTakesNoCheckpoint) {
  expect_ended_by([](Program& dsm, io_uring&) { ::_exit(fdsm_checkpoint(dsm, 1) == FDSM_OK ? 3 : 4); });
}

TEST_F(EscapesByPins, NorDoesItDetachOrExitWell) {
  expect_ended_by([](Program& dsm, io_uring&) { ::_exit(fdsm_detach(dsm) == FDSM_OK ? 3 : 4); });
  *result = no_ring;
  *taken = false;
  expect_ended_by([](Program&, io_uring&) { ::_exit(0); });
}

TEST_F(EscapesByPins, OneOfOtherMemoryIsLeftAlone) {
  Child program = start([](char*) {
    io_uring ring{};
    static std::array<char, page> other;
    const iovec whole{.iov_base = other.data(), .iov_len = other.size()};
    if (::io_uring_queue_init(4, &ring, 0) == 0) ::io_uring_register_buffers(&ring, &whole, 1);
  });
  EXPECT_SUCCEEDS(program);
}

TEST_F(Escapes, TheBlockIsNotRegisteredForRdma) {
  // The refusal comes before the device is looked at, so none is needed.
  expect_refused([](char* at) {
    REQUIRE((ibv_reg_mr)(nullptr, at, page, IBV_ACCESS_LOCAL_WRITE) == nullptr && errno == EFAULT);
    REQUIRE(::ibv_reg_mr_iova2(nullptr, at, page, 0, IBV_ACCESS_LOCAL_WRITE) == nullptr && errno == EFAULT);
  });
}

TEST_F(Escapes, PagesThatAPipeHasPinnedKeepTheirBytes) {
  const Stranger taker{[&] { Program{cluster, 1}.word(page + 24) = 1; }};
  Child program = start([&](char* at) {
    std::array<int, 2> ends{};
    const iovec first_word{.iov_base = at, .iov_len = 8};
    REQUIRE(::pipe(ends.data()) == 0 && ::vmsplice(ends[1], &first_word, 1, 0) == 8);
    taker.run();
    std::uint64_t word = 0;
    REQUIRE(::read(ends[0], &word, 8) == 8 && word == 5);
  });
  EXPECT_SUCCEEDS(program);
}

// The kernel pins the page, and the disk stores to it after the node has taken it away.
TEST_F(Escapes, NoDirectReadIsLostWhileAnotherNodeWantsThePage) {
  const std::string path = cluster.folder() / "numbered";
  constexpr std::uint64_t rounds = 300;
  std::string text;
  for (std::uint64_t round = 0; round < rounds; ++round) text.append(page, static_cast<char>(round));
  ASSERT_TRUE(write_private_file(path, text));
  const Fd file{::open(path.c_str(), O_RDONLY | O_DIRECT)};
  if (!file) GTEST_SKIP() << "the temporary folder has no direct I/O";
  const Child rival{[&] {
    for (Program dsm{cluster, 1};;) ++dsm.word(2 * page + 2048);
  }};
  Child program{[&] {
    Program dsm{cluster, 0};
    const iovec target{.iov_base = dsm.map() + 2 * page, .iov_len = 1024};
    for (std::uint64_t round = 0; round < rounds; ++round) {
      const auto offset = static_cast<off_t>(round * page);
      REQUIRE((round % 2 == 0 ? ::preadv(file.get(), &target, 1, offset)
                              : ::preadv2(file.get(), &target, 1, offset, 0)) == 1024);
      REQUIRE(std::memcmp(target.iov_base, &text[offset], 1024) == 0);
      REQUIRE(fdsm_sync(dsm) == FDSM_OK && std::memcmp(target.iov_base, &text[offset], 1024) == 0);
    }
  }};
  EXPECT_SUCCEEDS(program);
}

}  // namespace
}  // namespace fdsm::test
