// Threads that help the node's own with work that is mostly bytes or page tables, while it waits for them.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace fdsm {

class Crew {
 public:
  using Work = std::function<void(std::size_t task, std::size_t thread)>;

  /// As Memory::share_out. The caller is thread zero, and does the tasks that no other has begun, so a helper
  /// without a processor holds up only its own. Helpers start when they are first needed, if they can.
  void share_out(std::size_t tasks, std::size_t threads, const Work& work);

 private:
  struct Helper {
    std::condition_variable_any called;
    std::atomic<int>* at_mercy = nullptr;  ///< Its AtProgramsMercy::of_this_thread().
    std::jthread thread;
  };

  void hire(std::size_t helpers);
  void help(const std::stop_token& stop, Helper& helper, std::size_t thread);
  /// The lock is held before and after.
  void take_tasks(std::unique_lock<std::mutex>& lock, std::size_t thread);

  std::mutex mutex_;
  std::condition_variable finished_;
  const Work* work_ = nullptr;
  std::size_t tasks_ = 0;
  std::size_t begun_ = 0;
  std::atomic<std::size_t> running_ = 0;
  std::size_t threads_ = 0;
  std::deque<Helper> helpers_;
};

}  // namespace fdsm
