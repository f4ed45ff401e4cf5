#include "client/process.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <climits>
#include <csignal>

#include "system/clock.h"

#include "system/scheduling.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

std::atomic<unsigned> forks{0};
[[maybe_unused]] const int counts_forks = ::pthread_atfork(nullptr, nullptr, [] { ++forks; });

}  // namespace

void say(std::string_view first, std::string_view second, std::string_view third) {
  const Uncancellable whole;
  const auto part = [](std::string_view text) { return iovec{const_cast<char*>(text.data()), text.size()}; };
  const std::array parts{part("fdsm: "), part(first), part(second), part(third), part("\n")};
  pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
  if (::poll(&output, 1, 0) == 1 && output.revents == POLLOUT) {
    [[maybe_unused]] const ssize_t written = ::writev(STDERR_FILENO, parts.data(), parts.size());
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

std::thread start_library_thread(const char* name, std::function<void()> body) {
  struct AllSignalsBlocked {
    sigset_t before{};
    AllSignalsBlocked() {
      sigset_t all;
      ::sigfillset(&all);
      ::pthread_sigmask(SIG_SETMASK, &all, &before);
    }
    ~AllSignalsBlocked() { ::pthread_sigmask(SIG_SETMASK, &before, nullptr); }
  } const inherited;
  return std::thread{[name, body = std::move(body)] {
    ::pthread_setname_np(::pthread_self(), name);
    stop_waiting_in_turn();
    body();
  }};
}

unsigned fork_depth() { return forks.load(std::memory_order_relaxed); }

}  // namespace fdsm
