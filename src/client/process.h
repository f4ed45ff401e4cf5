// What the library does to the process that it lives in.
#pragma once

#include <pthread.h>

#include <functional>
#include <string_view>
#include <thread>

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

/// Writes a line on standard error, unless that would block. Takes no lock and allocates nothing.
void say(std::string_view first, std::string_view second = {}, std::string_view third = {});

/// Says why on standard error, and dies of SIGKILL. Takes no lock and allocates nothing.
[[noreturn]] void end_process(std::string_view why, std::string_view detail = {});

/// Starts a thread that never takes the program's signals.
[[nodiscard]] std::thread start_library_thread(const char* name, std::function<void()> body);

/// How many forks lie between this process and the one that loaded the library.
[[nodiscard]] unsigned fork_depth();

}  // namespace fdsm
