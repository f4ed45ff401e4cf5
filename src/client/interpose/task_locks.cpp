#include "client/interpose/task_locks.h"

#include <map>
#include <mutex>

#include "client/connection/process.h"

namespace fdsm {
namespace {

/// The runtimes' own locks, for as long as some task holds or wants the one behind.
class Fronts {
 public:
  /// A restore puts the lock behind back, so it gets a new front.
  using Key = std::tuple<OpenMpCall*, const void*, std::uint32_t>;

  void* begin_use(const TaskLocks& runtime, const Key& key) {
    const std::lock_guard guard{mutex_};
    const auto [entry, is_new] = fronts_.try_emplace(key);
    if (is_new) runtime.init(&entry->second.room, 0);
    ++entry->second.uses;
    return &entry->second.room;
  }

  void end_use(const TaskLocks& runtime, const Key& key, bool is_set) {
    const std::lock_guard guard{mutex_};
    const auto entry = fronts_.find(key);
    if (entry == fronts_.end()) return;
    if (is_set) runtime.unset(&entry->second.room, 0);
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
  std::map<Key, Front> fronts_;
};

// Never destroyed, since threads may use locks while the process exits.
Fronts& fronts() {
  static auto* const only = new Fronts;
  return *only;
}

[[maybe_unused]] const bool child_has_no_fronts = run_in_children([] { new (&fronts()) Fronts; });

}  // namespace

void TaskLocks::lock(shared::NestableLock& lock) const {
  set(fronts().begin_use(*this, {set, &lock, shared::last_restore()}), 0);
  lock.lock();
}

int TaskLocks::try_lock(shared::NestableLock& lock) const {
  const Fronts::Key key{set, &lock, shared::last_restore()};
  const bool is_set = test(fronts().begin_use(*this, key), 0) != 0;
  const int depth = is_set ? lock.try_lock() : 0;
  if (depth == 0) fronts().end_use(*this, key, is_set);
  return depth;
}

void TaskLocks::unlock(shared::NestableLock& lock) const {
  lock.unlock();
  fronts().end_use(*this, {set, &lock, shared::last_restore()}, true);
}

}  // namespace fdsm
