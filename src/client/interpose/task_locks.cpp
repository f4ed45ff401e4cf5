#include "client/interpose/task_locks.h"

#include <map>
#include <mutex>

#include "client/connection/process.h"

namespace fdsm {
namespace {

/// The runtimes' own locks, for as long as some task holds or wants the one behind.
class Fronts {
 public:
  /// Counts so many more uses.
  void* of(const TaskLocks& runtime, const void* lock, std::size_t uses) {
    const std::lock_guard guard{mutex_};
    const auto [entry, is_new] = fronts_.try_emplace({runtime.set, lock});
    if (is_new) runtime.init(&entry->second.room, 0);
    entry->second.uses += uses;
    return &entry->second.room;
  }

  void end_use(const TaskLocks& runtime, const void* lock) {
    const std::lock_guard guard{mutex_};
    const auto entry = fronts_.find({runtime.set, lock});
    if (--entry->second.uses != 0) return;
    runtime.destroy(&entry->second.room, 0);
    fronts_.erase(entry);
  }

 private:
  struct Front {
    std::array<std::uint64_t, 16> room{};
    std::size_t uses = 0;
  };

  std::mutex mutex_;
  std::map<std::pair<OpenMpCall*, const void*>, Front> fronts_;
};

// Never destroyed, since threads may use locks while the process exits.
Fronts& fronts() {
  static auto* const only = new Fronts;
  return *only;
}

[[maybe_unused]] const bool child_has_no_fronts = run_in_children([] { new (&fronts()) Fronts; });

}  // namespace

void TaskLocks::lock(shared::NestableLock& lock) const {
  set(fronts().of(*this, &lock, 1), 0);
  lock.lock();
}

int TaskLocks::try_lock(shared::NestableLock& lock) const {
  void* const front = fronts().of(*this, &lock, 1);
  if (test(front, 0) != 0) {
    if (const int depth = lock.try_lock()) return depth;
    unset(front, 0);
  }
  fronts().end_use(*this, &lock);
  return 0;
}

void TaskLocks::unlock(shared::NestableLock& lock) const {
  lock.unlock();
  unset(fronts().of(*this, &lock, 0), 0);
  fronts().end_use(*this, &lock);
}

}  // namespace fdsm
