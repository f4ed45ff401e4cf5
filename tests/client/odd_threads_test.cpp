// Threads that pthread_create did not start, or that block the guard's signal, never load a stale value.
#include <aio.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <mqueue.h>
#include <netdb.h>
#include <sched.h>
#include <sys/syscall.h>
#include <threads.h>

#include "bare_syscall.h"
#include "program.h"
#include "support/known_issue.h"

namespace fdsm::test {
namespace {

struct Board {
  std::atomic<std::uint64_t> acknowledged;
  std::atomic<std::uint64_t> seen;
  std::atomic<std::uint64_t> stale;
};

Board* board = nullptr;
const volatile std::uint64_t* first_word = nullptr;

[[noreturn]] void load_for_ever() {
  for (;;) {
    const std::uint64_t floor = board->acknowledged;
    const std::uint64_t value = *first_word;
    if (value < floor) ++board->stale;
    board->seen = value;
  }
}

int thread_body(void*) { load_for_ever(); }

sigevent by_thread() {
  sigevent event{.sigev_value = {.sival_int = 42}, .sigev_notify = SIGEV_THREAD};
  event.sigev_notify_function = [](sigval value) {
    REQUIRE(value.sival_int == 42);
    load_for_ever();
  };
  return event;
}

void start_c11() {
  thrd_t thread{};
  REQUIRE(::thrd_create(&thread, thread_body, nullptr) == thrd_success);
}

void start_timer() {
  sigevent event = by_thread();
  timer_t timer{};
  const itimerspec soon{.it_value = {.tv_nsec = 1}};
  REQUIRE(::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 &&
          ::timer_settime(timer, 0, &soon, nullptr) == 0);
}

void start_aio() {
  static aiocb request{.aio_fildes = ::memfd_create("empty", 0), .aio_sigevent = by_thread()};
  REQUIRE(::aio_write(&request) == 0);
}

void start_queue() {
  const std::string name = "/fdsm-test-" + std::to_string(::getpid());
  const mqd_t queue = ::mq_open(name.c_str(), O_CREAT | O_RDWR, 0600, nullptr);
  const sigevent event = by_thread();
  REQUIRE(::mq_unlink(name.c_str()) == 0 && ::mq_notify(queue, &event) == 0 &&
          ::mq_send(queue, "", 0, 0) == 0);
}

void start_lookup() {
  static const addrinfo numeric{.ai_flags = AI_NUMERICHOST};
  static gaicb request{.ar_name = "127.0.0.1", .ar_request = &numeric};
  std::array list{&request};
  sigevent event = by_thread();
  REQUIRE(::getaddrinfo_a(GAI_NOWAIT, list.data(), 1, &event) == 0);
}

alignas(16) std::array<char, 1 << 18> stack;
constexpr int as_thread = CLONE_VM | CLONE_SIGHAND | CLONE_THREAD | CLONE_FS | CLONE_FILES;

void start_clone() {
  REQUIRE(::clone([](void*) { return 0; }, stack.end(), CLONE_VM | SIGCHLD, nullptr) == -1 && errno == EPERM);
  REQUIRE(::clone(thread_body, stack.end(), as_thread, nullptr) > 0);
}

void start_hidden() { REQUIRE(hidden_clone(thread_body, stack.end(), as_thread, nullptr) > 0); }

constexpr std::uint64_t all_signals = ~std::uint64_t{0};

void start_masked() {
  REQUIRE(::syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all_signals, nullptr, 8) == 0);
  load_for_ever();
}

const std::array<std::uintptr_t, 4> ignored{reinterpret_cast<std::uintptr_t>(SIG_IGN)};
constexpr int guards_signal = 33;

void start_ignoring() {
  REQUIRE(::syscall(SYS_rt_sigaction, guards_signal, &ignored, nullptr, 8) == 0);
  load_for_ever();
}

void start_handler_with_full_mask() {
  struct sigaction action{};
  action.sa_handler = [](int) { load_for_ever(); };
  std::memset(&action.sa_mask, 0xff, sizeof action.sa_mask);
  REQUIRE(::sigaction(SIGUSR1, &action, nullptr) == 0 && ::raise(SIGUSR1) == 0);
}

void start_handler_in_a_wait_with_full_mask() {
  sigset_t mask{};
  std::memset(&mask, 0xff, sizeof mask);
  REQUIRE(::signal(SIGUSR1, [](int) { load_for_ever(); }) != SIG_ERR &&
          ::pthread_sigmask(SIG_BLOCK, &mask, nullptr) == 0 && ::raise(SIGUSR1) == 0);
  ::sigdelset(&mask, SIGUSR1);
  ::sigsuspend(&mask);
}

void start_handler_with_mask_by_number() {
  std::array<std::uint64_t, 4> action{};
  REQUIRE(::signal(SIGUSR1, [](int) { load_for_ever(); }) != SIG_ERR &&
          ::syscall(SYS_rt_sigaction, SIGUSR1, nullptr, &action, 8) == 0);
  action.back() = all_signals;
  REQUIRE(::syscall(SYS_rt_sigaction, SIGUSR1, &action, nullptr, 8) == 0 && ::raise(SIGUSR1) == 0);
}

void start_handler_in_a_wait_by_number() {
  constexpr std::uint64_t others = ~(std::uint64_t{1} << (SIGUSR1 - 1));
  REQUIRE(::signal(SIGUSR1, [](int) { load_for_ever(); }) != SIG_ERR &&
          ::syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all_signals, nullptr, 8) == 0 && ::raise(SIGUSR1) == 0);
  ::syscall(SYS_rt_sigsuspend, &others, 8);
}

void start_taking_every_signal() {
  sigset_t mask{};
  std::memset(&mask, 0xff, sizeof mask);
  board->seen = *first_word;
  for (const timespec nap{.tv_nsec = 20'000'000}; board->acknowledged == 0;)
    ::sigtimedwait(&mask, nullptr, &nap);
  load_for_ever();
}

void start_deaf() {
  REQUIRE(bare_syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all_signals, nullptr, 8) == 0);
  load_for_ever();
}

/// Goes on in a child, in a PID namespace that still has this one's /proc.
void enter_pid_namespace() {
  REQUIRE(::unshare(CLONE_NEWPID) == 0);
  const pid_t first = ::fork();
  if (first != 0) ::_exit(::waitpid(first, nullptr, 0) == first ? 0 : 1);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
}

void close_and_reuse_descriptors() {
  ::closefrom(3);
  for (int count = 0; count < 64; ++count) REQUIRE(::open("/dev/null", O_RDONLY) >= 0);
  load_for_ever();
}

/// The whole process is paused before the guard has had a chance to look at the thread.
int pause_and_load(void*) {
  board->seen = *first_word;
  bare_syscall(SYS_tgkill, bare_syscall(SYS_getpid), bare_syscall(SYS_gettid), SIGSTOP);
  load_for_ever();
}

void pause_and_load_on_signal() {
  REQUIRE(::signal(SIGUSR1, [](int) { pause_and_load(nullptr); }) != SIG_ERR);
}

/// It waits for the first thread that lets it in.
void leave_signal_pending() {
  pause_and_load_on_signal();
  sigset_t one{};
  REQUIRE(::sigaddset(&one, SIGUSR1) == 0 && ::pthread_sigmask(SIG_BLOCK, &one, nullptr) == 0 &&
          ::kill(::getpid(), SIGUSR1) == 0);
}

void* idle(void*) {
  for (;;) ::pause();
}

/// On one processor, the signal is there before the thread has run.
void signal_new_thread(pthread_t (*start)()) {
  pause_and_load_on_signal();
  cpu_set_t one{};
  CPU_SET(::sched_getcpu(), &one);
  const sched_param none{};
  REQUIRE(::sched_setaffinity(0, sizeof one, &one) == 0 && ::sched_setscheduler(0, SCHED_BATCH, &none) == 0);
  REQUIRE(::pthread_kill(start(), SIGUSR1) == 0);
}

void start_signalled() {
  signal_new_thread([] {
    pthread_t thread{};
    REQUIRE(::pthread_create(&thread, nullptr, idle, nullptr) == 0);
    return thread;
  });
}

void start_signalled_c11() {
  signal_new_thread([] {
    thrd_t thread{};
    REQUIRE(::thrd_create(&thread, [](void*) { return idle(nullptr), 0; }, nullptr) == thrd_success);
    return thread;
  });
}

void start_signalled_with_own_mask() {
  leave_signal_pending();
  pthread_attr_t attributes{};
  const sigset_t none{};
  pthread_t thread{};
  REQUIRE(::pthread_attr_init(&attributes) == 0 && ::pthread_attr_setsigmask_np(&attributes, &none) == 0 &&
          ::pthread_create(&thread, &attributes, idle, nullptr) == 0);
}

class OddThread {
 public:
  explicit OddThread(
      void (*start)(), void (*prepare)() = [] {})
      : reader_([&] {
          prepare();
          board = &*board_;
          Program dsm{cluster_, 0};
          dsm.word(0) = 1;
          Program::check(fdsm_sync(dsm));
          first_word = reinterpret_cast<std::uint64_t*>(dsm.map());
          for (start();;) ::pause();
        }) {
    await(1);
  }

  /// Another node rewrites the word while this one is paused, and the program too if `both`.
  void rewrite(bool both) { EXPECT_EQ(stale_loads(both), 0); }

  std::uint64_t stale_loads(bool both) {
    if (both) reader_.stop();
    cluster_.pause(0);
    Program{cluster_, 1}.write(0, 2);
    board_->acknowledged = 2;
    reader_.signal(SIGCONT);
    std::this_thread::sleep_for(50ms);
    cluster_.resume(0);
    await(2);
    return board_->stale;
  }

  void pause_node_until_the_reader_ends() {
    cluster_.pause(0);
    for (int tries = 0; tries < 300 && reader_.running(); ++tries) std::this_thread::sleep_for(100ms);
    cluster_.resume(0);
  }

  Child& reader() { return reader_; }

 private:
  void await(std::uint64_t value) {
    wait_until([&] { return board_->seen == value || !reader_.running(); });
  }

  LocalCluster cluster_{5, "1M", {"--lease", "300ms"}};
  Shared<Board> board_;
  Child reader_;
};

struct Kind {
  const char* name;
  void (*start)();
};

class OddThreads : public testing::TestWithParam<Kind> {};

TEST_P(OddThreads, AreParkedFromTheirFirstInstruction) {
  OddThread thread{GetParam().start};
  thread.rewrite(true);
  EXPECT_TRUE(thread.reader().running()) << thread.reader().wait() << ": " << thread.reader().errors();
}

INSTANTIATE_TEST_SUITE_P(Threads, OddThreads,
                         testing::Values(Kind{"c11", start_c11}, Kind{"timer", start_timer},
                                         Kind{"aio", start_aio}, Kind{"queue", start_queue},
                                         Kind{"lookup", start_lookup}, Kind{"clone", start_clone},
                                         Kind{"masked", start_masked}, Kind{"ignoring", start_ignoring},
                                         Kind{"handler_mask", start_handler_with_full_mask},
                                         Kind{"wait_mask", start_handler_in_a_wait_with_full_mask},
                                         Kind{"handler_mask_by_number", start_handler_with_mask_by_number},
                                         Kind{"wait_mask_by_number", start_handler_in_a_wait_by_number},
                                         Kind{"signalled", start_signalled},
                                         Kind{"signalled_c11", start_signalled_c11},
                                         Kind{"signalled_with_own_mask", start_signalled_with_own_mask}),
                         [](const auto& info) { return info.param.name; });

TEST(Threads, OneThatNoCallAnnouncedIsFoundWhenTheNodeStalls) {
  OddThread thread{start_hidden};
  thread.rewrite(false);
  EXPECT_TRUE(thread.reader().running()) << thread.reader().errors();
}

TEST(Threads, OneThatWaitsForEverySignalIsParkedWhenTheNodeStalls) {
  OddThread thread{start_taking_every_signal};
  thread.rewrite(false);
  EXPECT_TRUE(thread.reader().running()) << thread.reader().errors();
}

TEST(Threads, AChildThatDeletesItsParentsTimersIsStillParked) {
  OddThread thread{[] {
    std::array<timer_t, 64> timers{};
    for (timer_t& timer : timers) REQUIRE(::timer_create(CLOCK_MONOTONIC, nullptr, &timer) == 0);
    if (::fork() != 0) ::_exit(::wait(nullptr));
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (int count = 0; count < 8; ++count) std::thread{[] {}}.join();
    std::thread{[&] {
      for (timer_t timer : timers) REQUIRE(::timer_delete(timer) != 0);
      load_for_ever();
    }}.join();
  }};
  thread.rewrite(false);
  EXPECT_TRUE(thread.reader().running()) << thread.reader().errors();
}

TEST(Threads, OneThatBlocksTheSignalUnseenIsReportedAndEndsItsProcessAtTheDeadline) {
  OddThread thread{start_deaf};
  const auto reported = [&] {
    return thread.reader().errors().find("blocks signal 33") != std::string::npos;
  };
  for (int tries = 0; tries < 300 && !reported(); ++tries) std::this_thread::sleep_for(100ms);
  EXPECT_TRUE(reported());
  thread.rewrite(true);
  ASSERT_FALSE(thread.reader().running());
  EXPECT_EQ(thread.reader().wait(), Child::killed);
}

TEST(Threads, OneThatHasJustBlockedTheSignalEndsItsProcessWhenTheNodeStalls) {
  OddThread thread{[] {
    std::this_thread::sleep_for(300ms);  // Between two of the guard's scans.
    start_deaf();
  }};
  thread.pause_node_until_the_reader_ends();
  ASSERT_FALSE(thread.reader().running());
  EXPECT_EQ(thread.reader().wait(), Child::killed);
}

TEST(Threads, AProcessThatIgnoresTheSignalUnseenIsEndedWhenTheNodeStalls) {
  OddThread thread{[] {
    REQUIRE(bare_syscall(SYS_rt_sigaction, guards_signal, &ignored, nullptr, 8) == 0);
    load_for_ever();
  }};
  thread.rewrite(false);
  ASSERT_FALSE(thread.reader().running());
  EXPECT_EQ(thread.reader().wait(), Child::killed);
}

TEST(Threads, ThoseInAPidNamespaceWithTheHostsProcAreParked) {
  if (Child{[] { REQUIRE(::unshare(CLONE_NEWPID) == 0); }}.wait() != 0)
    GTEST_SKIP() << "it needs a PID namespace";
  OddThread thread{load_for_ever, enter_pid_namespace};
  thread.rewrite(false);
  EXPECT_TRUE(thread.reader().running()) << thread.reader().errors();
}

TEST(Threads, AProcessThatClosesAndReusesTheLibrarysDescriptorsIsEnded) {
  OddThread thread{close_and_reuse_descriptors};
  thread.pause_node_until_the_reader_ends();
  ASSERT_FALSE(thread.reader().running());
  EXPECT_EQ(thread.reader().wait(), Child::killed);
}

/// Without a timer for the thread, the guard would still win the race after a pause now and then.
void expect_parked_in_every_pause(void (*start)()) {
  for (int trial = 0; trial < 5; ++trial) {
    OddThread thread{start};
    thread.rewrite(true);
    EXPECT_TRUE(thread.reader().running()) << thread.reader().errors();
  }
}

TEST(Threads, OneThatNoCallAnnouncedIsParkedEvenIfItsProcessIsPausedAtOnce) {
  expect_parked_in_every_pause(
      [] { REQUIRE(hidden_clone(pause_and_load, stack.end(), as_thread, nullptr) > 0); });
}

template <std::size_t count>
void start_many_hidden() {
  alignas(16) static std::array<std::array<char, 1 << 16>, count> stacks;
  static std::atomic<std::size_t> started = 0;
  const auto body = [](void*) {
    if (++started == stacks.size()) pause_and_load(nullptr);
    while (board->acknowledged == 0) bare_syscall(SYS_sched_yield);
    return thread_body(nullptr);
  };
  for (auto& own : stacks) REQUIRE(hidden_clone(body, own.end(), as_thread, nullptr) > 0);
}

TEST(Threads, SixtyFourThatNoCallAnnouncedAreAllParked) {
  expect_parked_in_every_pause(start_many_hidden<64>);
}

TEST(Threads, HundredsThatLibcHasJustStartedAreAllParked) {
  OddThread thread{[] {
    cpu_set_t one{};
    CPU_SET(::sched_getcpu(), &one);
    const sched_param none{};
    REQUIRE(::sched_setaffinity(0, sizeof one, &one) == 0 &&
            ::sched_setscheduler(0, SCHED_BATCH, &none) == 0);
    for (int count = 0; count < 600; ++count) {
      pthread_t started{};
      REQUIRE(::pthread_create(&started, nullptr, idle, nullptr) == 0 &&
              ::pthread_setschedparam(started, SCHED_IDLE, &none) == 0);
    }
    pause_and_load(nullptr);
  }};
  thread.rewrite(true);
  EXPECT_TRUE(thread.reader().running()) << thread.reader().errors();
}

TEST(Threads, NoneOfHundredsLoadsAStaleValue) {
  for (int trial = 0; trial < 5; ++trial) OddThread{start_many_hidden<300>}.rewrite(true);
}

TEST(Threads, AHandlerThatComesBeforeANotificationsFunctionIsParked) {
  expect_parked_in_every_pause([] {
    leave_signal_pending();
    start_aio();
  });
}

TEST(Threads, OneThatHasJustBlockedTheSignalLoadsNoStaleValueAfterAPauseAndComesToNoGoodEnd) {
  // The guard's scan finds the thread in time now and then.
  std::uint64_t stale = 0;
  for (int trial = 0; trial < 20 && stale == 0; ++trial) {
    OddThread thread{[] {
      REQUIRE(bare_syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all_signals, nullptr, 8) == 0);
      board->seen = *first_word;
      bare_syscall(SYS_tgkill, bare_syscall(SYS_getpid), bare_syscall(SYS_gettid), SIGSTOP);
      if (*first_word < board->acknowledged) ++board->stale;
      ::_exit(0);
    }};
    stale = thread.stale_loads(true);
    EXPECT_EQ(thread.reader().wait(), Child::killed) << thread.reader().errors();
  }
  KNOWN_ISSUE("deaf-thread-paused", stale == 0);
}

std::uint64_t current_mask() {
  std::uint64_t mask = 0;
  bare_syscall(SYS_rt_sigprocmask, SIG_BLOCK, nullptr, &mask, 8);
  return mask;
}

TEST(Threads, NewOnesHaveTheMaskAndAttributesThatWereAskedFor) {
  Child program{[] {
    static std::uint64_t mask = 0;
    static cpu_set_t processors{};
    static char* frame = nullptr;
    static const auto look = [](void*) -> void* {
      mask = current_mask();
      frame = static_cast<char*>(__builtin_frame_address(0));
      REQUIRE(::sched_getaffinity(0, sizeof processors, &processors) == 0);
      return nullptr;
    };
    sigset_t creators{};
    sigset_t other{};
    ::sigaddset(&creators, SIGUSR1);
    ::sigaddset(&creators, SIGFPE);
    ::sigaddset(&other, SIGTERM);
    REQUIRE(::pthread_sigmask(SIG_SETMASK, &creators, nullptr) == 0);
    const std::uint64_t inherited = current_mask();
    const std::uint64_t asked = 1U << (SIGTERM - 1);
    const auto mask_with = [&](const pthread_attr_t* attributes) {
      pthread_t thread{};
      REQUIRE(::pthread_create(&thread, attributes, look, nullptr) == 0 &&
              ::pthread_join(thread, nullptr) == 0);
      REQUIRE(current_mask() == inherited);
      return mask;
    };
    const auto mask_of_c11 = [&] {
      thrd_t thread{};
      REQUIRE(::thrd_create(
                  &thread, [](void*) { return look(nullptr), 0; }, nullptr) == thrd_success &&
              ::thrd_join(thread, nullptr) == thrd_success);
      return mask;
    };
    pthread_attr_t attributes{};
    REQUIRE(::pthread_attr_init(&attributes) == 0);
    REQUIRE(mask_with(nullptr) == inherited && mask_with(&attributes) == inherited);
    REQUIRE(mask_of_c11() == inherited);
#pragma omp parallel num_threads(3)
    REQUIRE(current_mask() == inherited);

    cpu_set_t all = processors;
    cpu_set_t one{};
    CPU_SET(::sched_getcpu(), &one);
    REQUIRE(::sched_setaffinity(0, sizeof one, &one) == 0);
    REQUIRE(::pthread_attr_setsigmask_np(&attributes, &other) == 0);
    REQUIRE(mask_with(&attributes) == asked && CPU_EQUAL(&processors, &one));
    REQUIRE(::pthread_setattr_default_np(&attributes) == 0 && mask_with(nullptr) == asked);
    REQUIRE(::pthread_attr_setaffinity_np(&attributes, sizeof all, &all) == 0 &&
            ::pthread_attr_setstack(&attributes, stack.data(), stack.size()) == 0);
    REQUIRE(mask_with(&attributes) == asked && CPU_EQUAL(&processors, &all));
    REQUIRE(frame > stack.begin() && frame < stack.end());
  }};
  EXPECT_SUCCEEDS(program);
}

TEST(Threads, OneThatSleepsOnAFutexInTheBlockUnseenIsWokenFromAnotherNode) {
  const LocalCluster cluster;
  Shared<std::atomic<int>> woken;
  Child program{[&] {
    Program dsm{cluster, 0};
    become(User::ordinary);
    char* const base = dsm.map();
    const auto sleep = [&](int operation) {
      ++*woken;
      while (dsm.word(0) == 0) bare_syscall(SYS_futex, base, operation, 0, nullptr);
      ++*woken;
    };
    std::ignore = dsm.word(0).load();
    const std::jthread other{sleep, FUTEX_WAIT};
    sleep(FUTEX_WAIT_PRIVATE);
  }};
  wait_until([&] { return *woken == 2; });
  std::this_thread::sleep_for(200ms);
  Child waker{[&] { Program{cluster, 1}.word(0) = 1; }};
  EXPECT_SUCCEEDS(waker);
  for (int tries = 0; tries < 300 && *woken != 4; ++tries) std::this_thread::sleep_for(100ms);
  EXPECT_EQ(*woken, 4);
}

}  // namespace
}  // namespace fdsm::test
