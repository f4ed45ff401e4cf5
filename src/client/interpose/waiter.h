// Waiting for a word of the block to change. The kernel's futex cannot do it: its wake-ups stay on one
// machine, and for an ordinary user it fails on an absent page. So a waiter looks at the word from time to
// time, which costs no message until someone writes it, and threads of its own process wake it sooner.
#pragma once

#include <atomic>
#include <cstdint>
#include <ctime>

#include "core/types.h"

namespace fdsm {

/// As POSIX gives them. The default never passes.
struct Deadline {
  clockid_t clock = CLOCK_MONOTONIC;
  const timespec* time = nullptr;

  [[nodiscard]] bool valid() const;
  [[nodiscard]] Duration left() const;
};

class Waiter {
 public:
  static constexpr Duration longest_nap = std::chrono::milliseconds{2};

  Waiter(const void* object, Deadline deadline);

  /// Zero once `ready()`, or else ETIMEDOUT, or EINVAL for a deadline that is none. Keeps errno.
  template <class Ready>
  int until(Ready&& ready) {
    while (!ready()) {
      if (const int error = nap()) return error;
    }
    return 0;
  }

  [[nodiscard]] Duration waited() const;
  /// Whether wake() was called during a nap, for this object or by chance for another.
  [[nodiscard]] bool woken() const { return woken_; }

  /// Call it after changing the object. Safe in signal handlers.
  static void wake(const void* object);

 private:
  int nap();

  const void* object_;
  Deadline deadline_;
  std::uint32_t rings_;  ///< Read before each look, so that no wake-up falls between a look and a nap.
  Time since_{};
  bool woken_ = false;
};

}  // namespace fdsm
