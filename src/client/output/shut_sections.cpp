#include "client/output/shut_sections.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "client/connection/process.h"

namespace fdsm::flushing {
namespace {

struct Waiters {
  std::mutex mutex;
  std::condition_variable given_back;
  std::vector<LockWaiter*> all;
};

// Never destroyed, since a lock may be taken while the process exits.
Waiters* waiters = new Waiters;
[[maybe_unused]] const bool resets_in_child = run_in_children([] { new (waiters) Waiters; });

constinit thread_local ShutSections* shut = nullptr;

}  // namespace

LockWaiter::LockWaiter(pid_t id) : id_(id) {
  const std::lock_guard lock{waiters->mutex};
  waiters->all.push_back(this);
}

LockWaiter::~LockWaiter() {
  std::unique_lock lock{waiters->mutex};
  waiters->given_back.wait(lock, [&] { return borrowers_ == 0; });
  std::erase(waiters->all, this);
}

ShutSections::ShutSections() { shut = this; }

ShutSections::~ShutSections() {
  shut = nullptr;
  const std::lock_guard lock{waiters->mutex};
  for (LockWaiter* const lender : lenders_) --lender->borrowers_;
  waiters->given_back.notify_all();
}

ShutSections* ShutSections::current() { return shut; }

bool ShutSections::borrow(const pthread_mutex_t& mutex) {
  return borrow_from([&](const LockWaiter& waiter) {
    return waiter.id_ == __atomic_load_n(&mutex.__data.__owner, __ATOMIC_RELAXED);
  });
}

bool ShutSections::borrow(const FILE& file) {
  /// As glibc has it.
  struct Lock {
    int word;
    int depth;
    pthread_t owner;
  };
  const auto* const lock = static_cast<const Lock*>(file._lock);
  return borrow_from([&](const LockWaiter& waiter) {
    return waiter.thread_ == __atomic_load_n(&lock->owner, __ATOMIC_RELAXED);
  });
}

bool ShutSections::borrow_from(const std::function<bool(const LockWaiter&)>& is_holder) {
  const std::lock_guard lock{waiters->mutex};
  const auto found =
      std::ranges::find_if(waiters->all, [&](const LockWaiter* one) { return is_holder(*one); });
  if (found == waiters->all.end()) return false;
  lenders_.push_back(*found);
  ++(*found)->borrowers_;
  return true;
}

}  // namespace fdsm::flushing
