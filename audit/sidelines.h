// The less usual ways into the library: timers' threads, file calls and interrupts.
#pragma once

#include <fdsm.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <functional>
#include <future>
#include <mutex>
#include <random>
#include <system_error>
#include <thread>

namespace audit {

inline void require_system(bool fine, const char* call) {
  if (!fine) throw std::system_error(errno, std::generic_category(), call);
}

// Returns when a thread that libc has started for a timer has done it.
inline void on_timer_thread(const std::function<void()>& action) {
  using Task = std::packaged_task<void()>;
  auto task = std::make_unique<Task>(action);
  std::future<void> done = task->get_future();
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD;
  event.sigev_notify_function = [](sigval value) {
    (*std::unique_ptr<Task>(static_cast<Task*>(value.sival_ptr)))();
  };
  event.sigev_value.sival_ptr = task.release();
  timer_t timer{};
  const itimerspec soon{.it_interval = {}, .it_value = {.tv_sec = 0, .tv_nsec = 1}};
  require_system(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0, "timer_create");
  require_system(timer_settime(timer, 0, &soon, nullptr) == 0, "timer_settime");
  done.get();
  timer_delete(timer);
}

// Either end may lie in the block.
inline void copy_through_file(void* to, const void* from, std::size_t bytes) {
  static const int file = memfd_create("audit", MFD_CLOEXEC);
  require_system(pwrite(file, from, bytes, 0) == static_cast<ssize_t>(bytes), "pwrite");
  require_system(pread(file, to, bytes, 0) == static_cast<ssize_t>(bytes), "pread");
}

// Calls `fdsm_interrupt` at random moments, while it is armed.
class Interrupter {
 public:
  explicit Interrupter(fdsm_t* dsm) : dsm_(dsm) {}

  void arm(bool armed) {
    const std::scoped_lock hold(mutex_);
    armed_ = armed;
  }

 private:
  void run(const std::stop_token& stop) {
    std::minstd_rand random(getpid());
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(std::chrono::microseconds(random() % 8000));
      const std::scoped_lock hold(mutex_);
      if (armed_) fdsm_interrupt(dsm_);
    }
  }

  fdsm_t* dsm_;
  std::mutex mutex_;
  bool armed_ = false;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace audit
