// A call to a shared file system may never return, so nothing that a job depends on makes one itself.
#pragma once

#include <csignal>
#include <future>
#include <thread>

#include "core/types.h"

namespace fdsm::archive {

inline constexpr Duration until_hang_is_told = std::chrono::seconds{5};

/// Runs `work` on a thread that takes no signal, and that nobody need wait for. It must own all that it uses.
template <class Work>
[[nodiscard]] auto run_aside(Work work) {
  std::packaged_task<decltype(work())()> task{std::move(work)};
  auto result = task.get_future();
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread{std::move(task)}.detach();
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return result;
}

template <class T>
[[nodiscard]] bool ends_within(const std::future<T>& work, Duration patience) {
  return work.wait_for(patience) == std::future_status::ready;
}

}  // namespace fdsm::archive
