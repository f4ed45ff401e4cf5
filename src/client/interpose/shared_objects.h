// The mutexes, conditions and so on that lie in the block, in place of libc's, which sleep on a futex. They
// work between threads, processes and nodes alike. Each takes the room of its POSIX type, and returns zero or
// an errno as the POSIX call does. All zeros is the static initializer of those that have one.
#pragma once

#include <pthread.h>

#include "client/interpose/waiter.h"

namespace fdsm::shared {

/// A name of 24 bits.
[[nodiscard]] std::uint32_t last_restore();

/// Counts the threads that are inside a call on an object. A restore brings back counts of threads that have
/// gone, and loses those of threads that remain. So a count holds only until the next restore.
class Visitors {
 public:
  /// Returns the name of the last restore, for leave().
  std::uint32_t enter();
  void leave(std::uint32_t restore);
  [[nodiscard]] bool any() const;

 private:
  struct Count {
    std::uint32_t restore;
    std::uint32_t threads;
  };
  std::atomic<Count> count_{};
};

/// Made by libc's pthread_mutex_init, or an initializer, which set only its kind.
class Mutex {
 public:
  int lock(Deadline deadline = {});
  int try_lock();
  int unlock();

 private:
  [[nodiscard]] int type() const;
  bool take(std::uint32_t unless);
  bool take_again();

  std::atomic<std::uint32_t> state_;
  std::uint32_t depth_;
  [[maybe_unused]] std::uint32_t libc_owner_;
  std::uint32_t users_;  ///< pthread_mutex_destroy refuses unless it is zero.
  int kind_;
  std::atomic<std::uint64_t> owner_;
};

/// A signal wakes all, as POSIX allows.
class Condition {
 public:
  explicit Condition(clockid_t clock) : clock_(clock) {}
  [[nodiscard]] clockid_t clock() const { return clock_; }

  /// The mutex may lie anywhere.
  int wait(pthread_mutex_t* mutex, Deadline deadline = {});
  int signal();
  /// Waits until those that were woken have left.
  int destroy();

 private:
  std::atomic<std::uint32_t> signals_{0};
  alignas(std::uint64_t) clockid_t clock_;  // Checkpoints have it there.
  Visitors waiters_;
};

/// Prefers readers, as libc's does.
class ReadWriteLock {
 public:
  int read(Deadline deadline = {});
  int write(Deadline deadline = {});
  int try_read();
  int try_write();
  int unlock();

 private:
  std::atomic<std::int32_t> readers_;  ///< Minus one for a writer.
  std::atomic<std::uint64_t> writer_;
};

/// OpenMP's lock has four bytes, or eight.
class PlainLock {
 public:
  void lock();
  bool try_lock();
  void unlock();

 private:
  std::atomic<std::uint32_t> held_{0};
};

/// OpenMP's nestable lock has at least eight bytes. A thread holds it. See TaskLocks.
class NestableLock {
 public:
  void lock();
  /// How many times the thread now holds it, or zero.
  int try_lock();
  void unlock();

 private:
  std::atomic<std::uint64_t> holder_and_depth_{0};
};

class Barrier {
 public:
  explicit Barrier(unsigned parties);
  int wait();
  /// Waits until the last round has left.
  int destroy();

 private:
  /// Arrivals from before a restore are dropped. Those of their threads that still live come again.
  struct Round {
    std::uint64_t arrivals : 20;
    std::uint64_t number : 16;
    std::uint64_t drops : 4;
    std::uint64_t restore : 24;
  };

  /// Returns the round as this arrival has left it.
  Round arrive();
  /// False if that arrival has been dropped.
  bool await_end(Round joined);

  std::atomic<Round> round_{};
  Visitors inside_;
  std::uint64_t parties_;
};

class Semaphore {
 public:
  explicit Semaphore(unsigned value) : value_(static_cast<int>(value)) {}
  [[nodiscard]] int value() const { return value_; }

  int wait(Deadline deadline = {});
  int try_wait();
  int post();

 private:
  std::atomic<int> value_;
};

class Once {
 public:
  int run(void (*body)());

 private:
  enum class Stage : int { fresh, running, done };
  std::atomic<Stage> stage_;
};

}  // namespace fdsm::shared
