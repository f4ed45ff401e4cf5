#include "client/guard/solitude.h"

#include <algorithm>
#include <array>
#include <csignal>

#include "client/connection/process.h"
#include "client/guard/thread_list.h"
#include "client/mpi_progress.h"

namespace fdsm {
namespace {

/// Only the thread's own instructions raise these, unless somebody wants to end the process.
constexpr std::array synchronous{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, SIGSYS};

// libc refuses to tell of its own signals, of which the guard has one.
bool has_handler(int signal) {
  struct sigaction action{};
  return std::ranges::count(synchronous, signal) == 0 && ::sigaction(signal, nullptr, &action) == 0 &&
         action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
}

}  // namespace

bool only_caller_runs() {
  const int own = count_library_threads();
  int others = 0;
  if (!for_each_other_thread([&](ListedThread) { ++others; })) return false;
  if (others != own || count_library_threads() != own || may_have_mpi()) return false;
  for (int signal = 1; signal < NSIG; ++signal) {
    if (has_handler(signal)) return false;
  }
  return true;
}

}  // namespace fdsm
