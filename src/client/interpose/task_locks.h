// OpenMP's nestable locks in the block. A task owns one, and only its runtime can tell two tasks of one
// thread apart. So while a process uses such a lock, a lock of the runtime's own stands in front of it.
#pragma once

#include "client/interpose/shared_objects.h"

namespace fdsm {

/// Each of a runtime's functions takes the lock, and perhaps a hint, and returns an int or nothing.
using OpenMpCall = int(void* lock, std::uintptr_t hint);

/// Made of one runtime's functions on nestable locks.
struct TaskLocks {
  OpenMpCall* init;
  OpenMpCall* set;
  OpenMpCall* unset;
  OpenMpCall* test;
  OpenMpCall* destroy;

  void lock(shared::NestableLock& lock) const;
  /// How many times the task now holds it, or zero.
  [[nodiscard]] int try_lock(shared::NestableLock& lock) const;
  void unlock(shared::NestableLock& lock) const;
};

}  // namespace fdsm
