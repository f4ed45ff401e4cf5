// What the library does to the process that it lives in.
#pragma once

#include <pthread.h>

#include <cstdint>
#include <functional>
#include <string_view>
#include <thread>

#include "system/result.h"

namespace fdsm {

/// Puts off the thread's cancellation, which would unwind through functions that let nothing leave.
class Uncancellable {
 public:
  Uncancellable() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable() { ::pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

/// Runs also when the thread is cancelled.
template <class Action>
struct AtExit {
  Action action;
  ~AtExit() { action(); }
};
template <class Action>
AtExit(Action) -> AtExit<Action>;

/// Writes a line on standard error, unless that would block. Takes no lock and allocates nothing.
void say(std::string_view first, std::string_view second = {}, std::string_view third = {});

/// Says why on standard error, and dies of SIGKILL. Takes no lock and allocates nothing.
[[noreturn]] void end_process(std::string_view why, std::string_view detail = {});

/// Calls `create`, which is a pthread_create. After mlockall there may be room only for a small stack.
int create_thread(decltype(&::pthread_create) create, pthread_t& thread, void* (*body)(void*),
                  void* argument);

/// It never takes the program's signals. Join it before it is destroyed, unless its body has detached it.
class LibraryThread {
 public:
  LibraryThread() = default;
  LibraryThread(const LibraryThread&) = delete;
  LibraryThread& operator=(const LibraryThread&) = delete;

  [[nodiscard]] Result<> start(const char* name, std::function<void()> body);
  [[nodiscard]] bool joinable() const { return joinable_; }
  void join();

 private:
  const char* name_ = nullptr;
  std::function<void()> body_;
  pthread_t thread_{};
  bool joinable_ = false;
};

/// Never more than there are.
[[nodiscard]] int count_library_threads();

/// libc exits when the last thread ends, but counts the library's too. One of those calls this now and then.
void exit_if_the_program_has_ended();

/// For initializers. `handler` runs first in each child of fork. Returns true.
bool run_in_children(void (*handler)());
/// For the child of a fork that libc runs no handlers for.
void begin_child();

/// Never zero.
[[nodiscard]] std::uint64_t random_name();
/// One of those. A child of fork has another.
[[nodiscard]] std::uint64_t process_name();

/// How many forks lie between this process and the one that loaded the library.
[[nodiscard]] unsigned fork_depth();

}  // namespace fdsm
