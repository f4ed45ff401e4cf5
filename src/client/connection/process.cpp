#include "client/connection/process.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <utility>

#include "channel/futex.h"
#include "system/clock.h"
#include "system/fd.h"
#include "system/scheduling.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

std::atomic<unsigned> forks{0};
std::atomic<unsigned> library_threads{0};
std::atomic<bool> exiting{false};
std::atomic<std::uint64_t> own_name{0};
constinit std::array<void (*)(), 64> child_handlers{};

// Before the library's other initializers, whose handlers rely on it.
[[gnu::constructor(101)]] void see_forks() { ::pthread_atfork(nullptr, nullptr, begin_child); }

// libc takes the program's thread-local data out of each stack. Only this tells how much that is.
const auto least_stack =
    reinterpret_cast<std::size_t (*)(const pthread_attr_t*)>(::dlsym(RTLD_DEFAULT, "__pthread_get_minstack"));

void* exit_as_last_thread(void* /*nothing*/) {
  sigset_t none;
  ::sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  std::exit(0);
}

/// For a thread that has a table of descriptors of its own.
Fd programs_standard_error() {
  const Fd process{static_cast<int>(::syscall(SYS_pidfd_open, ::getpid(), 0))};
  Fd shared{static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), STDERR_FILENO, 0))};
  if (shared) return shared;
  return Fd{::open("/proc/self/fd/2", O_WRONLY | O_APPEND | O_NONBLOCK | O_NOCTTY | O_CLOEXEC)};
}

}  // namespace

void say(std::string_view first, std::string_view second, std::string_view third) {
  const Uncancellable whole;
  const auto part = [](std::string_view text) { return iovec{const_cast<char*>(text.data()), text.size()}; };
  const std::array parts{part("fdsm: "), part(first), part(second), part(third), part("\n")};
  const Fd borrowed = ::fcntl(STDERR_FILENO, F_GETFD) < 0 ? programs_standard_error() : Fd{};
  pollfd output{.fd = borrowed ? borrowed.get() : STDERR_FILENO, .events = POLLOUT};
  if (::poll(&output, 1, 0) == 1 && output.revents == POLLOUT) {
    [[maybe_unused]] const ssize_t written = ::writev(output.fd, parts.data(), parts.size());
  }
}

void end_process(std::string_view why, std::string_view detail) {
  const Uncancellable whole;
  static std::atomic<bool> said{false};
  if (said.exchange(true)) {
    std::this_thread::sleep_for(100ms);  // Lets the first thread finish its line.
  } else {
    say("ending this process: ", why, detail);
  }
  ::kill(::getpid(), SIGKILL);
  ::_exit(128 + SIGKILL);  // The first process of a container ignores its own signals.
}

int create_thread(decltype(&::pthread_create) create, pthread_t& thread, void* (*body)(void*),
                  void* argument) {
  pthread_attr_t attributes{};
  ::pthread_attr_init(&attributes);
  std::size_t usual = 0;
  ::pthread_attr_getstacksize(&attributes, &usual);
  const std::size_t enough =
      (least_stack == nullptr ? 0 : least_stack(&attributes)) + (std::size_t{256} << 10);
  int error = 0;
  for (const std::size_t bytes : {std::max(usual, enough), enough}) {
    ::pthread_attr_setstacksize(&attributes, bytes);
    error = create(&thread, &attributes, body, argument);
    if (error == 0) break;
  }
  ::pthread_attr_destroy(&attributes);
  return error;
}

Result<> LibraryThread::start(const char* name, std::function<void()> body) {
  name_ = name;
  body_ = std::move(body);
  struct Start {
    const LibraryThread& thread;
    std::atomic<std::uint32_t> runs{0};
  } start{*this};
  const auto run = [](void* argument) -> void* {
    auto& [thread, runs] = *static_cast<Start*>(argument);
    const LibraryThread& self = thread;
    ++library_threads;
    ::pthread_setname_np(::pthread_self(), self.name_);
    stop_waiting_in_turn();
    runs = 1;
    futex_wake(runs);
    self.body_();
    --library_threads;
    return nullptr;
  };
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  const int error = create_thread(::pthread_create, thread_, run, &start);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (error != 0) return fail_errno("cannot start the library's thread", error);
  // Under AddressSanitizer a starting thread allocates, and a fork meanwhile leaves the child's heap locked.
  while (start.runs == 0) futex_wait(start.runs, 0);
  joinable_ = true;
  return {};
}

int count_library_threads() { return library_threads; }

void LibraryThread::join() {
  if (std::exchange(joinable_, false)) ::pthread_join(thread_, nullptr);
}

void exit_if_the_program_has_ended() {
  // The first thread stays listed after its end, but without a program.
  if (char first = 0; ::readlink("/proc/self/exe", &first, 1) >= 0 || errno != ENOENT) return;
  constexpr unsigned other_links = 3;  // The folder's own two, and the first thread's.
  const unsigned before = library_threads;
  struct stat threads{};
  if (::stat("/proc/self/task", &threads) != 0 || threads.st_nlink != before + other_links ||
      library_threads != before || exiting.exchange(true))
    return;
  // Not on this thread, which an exit handler's fdsm_detach waits for.
  if (pthread_t last{}; create_thread(::pthread_create, last, exit_as_last_thread, nullptr) != 0)
    exiting = false;
}

bool run_in_children(void (*handler)()) {
  *std::ranges::find(child_handlers, nullptr) = handler;
  return true;
}

void begin_child() {
  ++forks;
  own_name = 0;
  library_threads = 0;
  exiting = false;
  for (const auto handler : child_handlers) {
    if (handler != nullptr) handler();
  }
}

std::uint64_t random_name() {
  std::uint64_t name = 0;
  if (::getentropy(&name, sizeof name) != 0) end_process("the kernel gives no random numbers");
  return name | 1;
}

std::uint64_t process_name() {
  if (std::uint64_t none = 0; own_name == 0) own_name.compare_exchange_strong(none, random_name());
  return own_name;
}

unsigned fork_depth() { return forks.load(std::memory_order_relaxed); }

}  // namespace fdsm
