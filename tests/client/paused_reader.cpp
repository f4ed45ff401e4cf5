// Loads the block's first word from OpenMP threads, for ever, and counts the loads that are older than a
// write that had been acknowledged before they began. It is built linked with the library, loading it
// later, and loading it later while starting threads behind its back.
//
//     paused_reader SOCKET BOARD_FD [LIBRARY [stuck]]
#include <dlfcn.h>
#include <fdsm.h>
#include <omp.h>
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <string>
#include <thread>

#include "reader_board.h"

#ifdef LINKED
#define FROM_LIBRARY(name) (&(name))
#else
#define FROM_LIBRARY(name) reinterpret_cast<decltype(&(name))>(::dlsym(::dlopen(argv[3], RTLD_NOW), #name))
#endif

#ifdef SECRETIVE
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*),
                              void* argument) noexcept {
  static auto* const remembered =
      reinterpret_cast<decltype(&pthread_create)>(::dlsym(RTLD_NEXT, "pthread_create"));
  return remembered(thread, attributes, body, argument);
}
#endif

/// Waits in the kernel, where only SIGKILL reaches it, as on a file server that is slow.
static void get_stuck() {
  alignas(16) static std::array<char, 1 << 18> stack;
  const auto linger = [](void*) {
    return ::prctl(PR_SET_PDEATHSIG, SIGKILL) + static_cast<int>(::sleep(120));
  };
  ::clone(linger, stack.end(), CLONE_VM | CLONE_VFORK, nullptr);
}

int main(int argc, char** argv) {
  using fdsm::test::ReaderBoard;
  if (argc < 3) return 2;
  auto& board = *static_cast<ReaderBoard*>(
      ::mmap(nullptr, sizeof(ReaderBoard), PROT_READ | PROT_WRITE, MAP_SHARED, std::stoi(argv[2]), 0));
  // Some threads are older than the mapping, and the others younger.
#pragma omp parallel num_threads(2)
  ::sched_yield();

  fdsm_t* dsm = nullptr;
  void* base = nullptr;
  if (FROM_LIBRARY(fdsm_attach)(argv[1], &dsm) != FDSM_OK || FROM_LIBRARY(fdsm_map)(dsm, &base) != FDSM_OK) {
    std::fputs(FROM_LIBRARY(fdsm_last_error)(), stderr);
    return 1;
  }
  if (argc > 4) std::thread{get_stuck}.detach();
  const auto explicit_read = FROM_LIBRARY(fdsm_read);
#pragma omp parallel num_threads(ReaderBoard::threads)
  {
    const int thread = omp_get_thread_num();
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
    for (unsigned turn = 0;; ++turn) {
      const std::uint64_t floor = board.acknowledged;
      const std::uint64_t value = *static_cast<volatile std::uint64_t*>(base);
      if (value < floor) ++board.stale;
      if (board.seen[thread] != value) board.seen[thread] = value;
      if (std::uint64_t word = 0; thread == 0 && explicit_read(dsm, 0, &word, sizeof word) == FDSM_OK) {
        if (word < floor) ++board.stale;
      }
      if (turn % 1024 == 0) ::sched_yield();
    }
  }
}
