#pragma once

#include <condition_variable>
#include <mutex>

#include "core/types.h"

namespace fdsm::launch {

/// Tells a sleeping thread that something has changed. It takes the count before it looks, so it misses
/// nothing.
class Wakeup {
 public:
  void notify() {
    const std::lock_guard guard{mutex_};
    ++count_;
    changed_.notify_all();
  }
  [[nodiscard]] std::uint64_t count() {
    const std::lock_guard guard{mutex_};
    return count_;
  }
  void await(std::uint64_t seen, Duration patience) {
    std::unique_lock guard{mutex_};
    changed_.wait_for(guard, patience, [&] { return count_ != seen; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t count_ = 0;
};

}  // namespace fdsm::launch
