#include "paging/crew.h"

#include <pthread.h>

#include <array>
#include <system_error>
#include <utility>

#include "system/mercy.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

/// About as long as a task takes. Being woken would take a third of that again.
constexpr auto longest_poll = 200us;
constexpr auto look_at_helpers = 2ms;

}  // namespace

void Crew::hire(std::size_t helpers) {
  while (helpers_.size() < helpers) {
    Helper& helper = helpers_.emplace_back();
    try {
      helper.thread = std::jthread{[this, &helper, thread = helpers_.size()](const std::stop_token& stop) {
        help(stop, helper, thread);
      }};
    } catch (const std::system_error&) {
      return helpers_.pop_back();
    }
  }
}

void Crew::help(const std::stop_token& stop, Helper& helper, std::size_t thread) {
  ::pthread_setname_np(::pthread_self(), "fdsm-crew");
  std::unique_lock lock{mutex_};
  helper.at_mercy = &AtProgramsMercy::of_this_thread();
  while (helper.called.wait(lock, stop, [&] { return begun_ < tasks_ && thread < threads_; }))
    take_tasks(lock, thread);
}

void Crew::take_tasks(std::unique_lock<std::mutex>& lock, std::size_t thread) {
  // Each wakes two more, since in a virtual machine that takes microseconds.
  std::array<Helper*, 2> woken{};
  for (std::size_t next = 2 * thread + 1; Helper * &helper : woken) {
    if (next < threads_) helper = &helpers_[next - 1];
    ++next;
  }
  while (begun_ < tasks_) {
    const std::size_t task = begun_++;
    ++running_;
    lock.unlock();
    for (Helper* const helper : std::exchange(woken, {})) {
      if (helper != nullptr) helper->called.notify_one();
    }
    (*work_)(task, thread);
    lock.lock();
    if (--running_ == 0 && begun_ == tasks_) finished_.notify_one();
  }
}

void Crew::share_out(std::size_t tasks, std::size_t threads, const Work& work) {
  threads = std::min(threads, tasks);
  if (threads <= 1) {
    for (std::size_t task = 0; task < tasks; ++task) work(task, 0);
    return;
  }
  std::unique_lock lock{mutex_};
  hire(threads - 1);
  work_ = &work;
  tasks_ = tasks;
  begun_ = 0;
  threads_ = std::min(threads, helpers_.size() + 1);
  take_tasks(lock, 0);
  lock.unlock();
  const auto until = std::chrono::steady_clock::now() + longest_poll;
  while (running_ != 0 && std::chrono::steady_clock::now() < until) std::this_thread::yield();
  lock.lock();
  // The deputy goes by this thread, and must know if a program holds a helper up.
  std::atomic<int>& at_mercy = AtProgramsMercy::of_this_thread();
  while (!finished_.wait_for(lock, look_at_helpers, [&] { return running_ == 0; })) {
    int statm = AtProgramsMercy::nobody;
    for (const Helper& helper : helpers_) {
      if (helper.at_mercy != nullptr) statm = std::max(statm, helper.at_mercy->load());
    }
    at_mercy = statm;
  }
  at_mercy = AtProgramsMercy::nobody;
}

}  // namespace fdsm
