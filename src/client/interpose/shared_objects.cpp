#include "client/interpose/shared_objects.h"

#include <semaphore.h>
#include <sys/random.h>
#include <unwind.h>

#include <cerrno>
#include <climits>
#include <cstddef>
#include <utility>

#include "client/mapping.h"

namespace fdsm::shared {
namespace {

// A mutex's state. One that has waited long is hungry, and then newcomers wait as long before they try: a
// thread that locks again at once would always beat another node, which must first fetch the page.
constexpr std::uint32_t held = 1;
constexpr std::uint32_t hungry = 2;
constexpr Duration patience = 2 * Waiter::longest_nap;

// libc's bits of a mutex's kind.
constexpr int type_bits = 3;
constexpr int robust_bit = 16;

constexpr std::uint64_t depth_bits = 0xffff;

/// Thread ids repeat from machine to machine.
std::uint64_t this_thread() {
  thread_local std::uint64_t name = 0;
  thread_local unsigned named_at_depth = 0;
  if (std::exchange(named_at_depth, fork_depth()) != fork_depth() || name == 0) name = random_name();
  return name;
}

}  // namespace

// An archive may have brought the block from a cluster that counts its own restores.
std::uint32_t last_restore() {
  const Mapping* const mapping = Mapping::current();
  if (mapping == nullptr) return 0;
  const NodeLink& link = mapping->link();
  return (link.cluster_name().id + link.channel().arrangement.load().restores) % 0xffffff + 1;
}

std::uint32_t Visitors::enter() {
  for (Count seen = count_;;) {
    const std::uint32_t now = last_restore();
    if (count_.compare_exchange_weak(seen, {now, seen.restore == now ? seen.threads + 1 : 1})) return now;
  }
}

void Visitors::leave(std::uint32_t restore) {
  Count seen = count_;
  while (seen.restore == restore && seen.threads != 0 &&
         !count_.compare_exchange_weak(seen, {restore, seen.threads - 1})) {
  }
}

bool Visitors::any() const {
  const Count seen = count_;
  return seen.threads != 0 && seen.restore == last_restore();
}

int Mutex::type() const {
  static_assert(offsetof(Mutex, kind_) == offsetof(pthread_mutex_t, __data.__kind) &&
                offsetof(Mutex, users_) == offsetof(pthread_mutex_t, __data.__nusers));
  if ((kind_ & robust_bit) != 0) {
    end_process(
        "a robust mutex in the block could not tell that its holder has died; use fdsm_lock, which does");
  }
  return kind_ & type_bits;
}

// Each looks before it stores, so that waiters share the page and leave it with its writer.
bool Mutex::take(std::uint32_t unless) {
  std::uint32_t state = state_;
  do {
    if ((state & unless) != 0) return false;
  } while (!state_.compare_exchange_weak(state, held));
  owner_.store(this_thread(), std::memory_order_relaxed);
  depth_ = users_ = 1;
  return true;
}

bool Mutex::take_again() {
  if (type() != PTHREAD_MUTEX_RECURSIVE || owner_ != this_thread()) return false;
  ++depth_;
  return true;
}

int Mutex::lock(Deadline deadline) {
  if (take_again() || take(held | hungry)) return 0;
  if (type() == PTHREAD_MUTEX_ERRORCHECK && owner_ == this_thread()) return EDEADLK;
  Waiter waiter{this, deadline};
  const int error = waiter.until([&] {
    if (waiter.waited() < patience) return take(held | hungry);
    if (take(held)) return true;
    if ((state_ & hungry) == 0) state_ |= hungry;
    return false;
  });
  return error != 0 && take(held) ? 0 : error;
}

int Mutex::try_lock() { return take_again() || take(held) ? 0 : EBUSY; }

int Mutex::unlock() {
  const bool checked = type() == PTHREAD_MUTEX_RECURSIVE || type() == PTHREAD_MUTEX_ERRORCHECK;
  if (checked && owner_ != this_thread()) return EPERM;
  if (checked && --depth_ != 0) return 0;
  users_ = 0;
  owner_.store(0, std::memory_order_relaxed);
  state_ &= ~held;
  Waiter::wake(this);
  return 0;
}

int Condition::wait(pthread_mutex_t* mutex, Deadline deadline) {
  if (!deadline.valid()) return EINVAL;
  const std::uint32_t seen = signals_;
  const std::uint32_t restore = waiters_.enter();
  const int refused = ::pthread_mutex_unlock(mutex);
  int error = refused;
  {
    const AtExit leave{[&] {
      waiters_.leave(restore);
      if (refused != 0) return;
      if (const int lost = ::pthread_mutex_lock(mutex)) error = lost;
    }};
    if (refused == 0) {
      error = Waiter{this, deadline}.until([&] {
        ::pthread_testcancel();
        return signals_ != seen || last_restore() != restore || !waiters_.any();
      });
    }
  }
  return error;
}

int Condition::signal() {
  if (!waiters_.any()) return 0;
  ++signals_;
  Waiter::wake(this);
  return 0;
}

int Condition::destroy() {
  return Waiter{this, {}}.until([&] { return !waiters_.any(); });
}

int ReadWriteLock::try_read() {
  std::int32_t readers = readers_;
  do {
    if (readers < 0) return EBUSY;
  } while (!readers_.compare_exchange_weak(readers, readers + 1));
  return 0;
}

int ReadWriteLock::try_write() {
  std::int32_t readers = readers_;
  if (readers != 0 || !readers_.compare_exchange_strong(readers, -1)) return EBUSY;
  writer_ = this_thread();
  return 0;
}

int ReadWriteLock::read(Deadline deadline) {
  return writer_ == this_thread() ? EDEADLK : Waiter{this, deadline}.until([&] { return try_read() == 0; });
}

int ReadWriteLock::write(Deadline deadline) {
  return writer_ == this_thread() ? EDEADLK : Waiter{this, deadline}.until([&] { return try_write() == 0; });
}

int ReadWriteLock::unlock() {
  if (readers_ < 0) {
    writer_ = 0;
    readers_ = 0;
  } else {
    --readers_;
  }
  Waiter::wake(this);
  return 0;
}

bool PlainLock::try_lock() { return held_ == 0 && held_.exchange(1) == 0; }

void PlainLock::lock() {
  Waiter{this, {}}.until([&] { return try_lock(); });
}

void PlainLock::unlock() {
  held_ = 0;
  Waiter::wake(this);
}

int NestableLock::try_lock() {
  const std::uint64_t mine = this_thread() & ~depth_bits;
  std::uint64_t seen = holder_and_depth_;
  if (seen == 0) return holder_and_depth_.compare_exchange_strong(seen, mine + 1) ? 1 : 0;
  if ((seen & ~depth_bits) != mine) return 0;
  if ((seen & depth_bits) == depth_bits) end_process("an OpenMP lock in the block is nested too deeply");
  return static_cast<int>(++holder_and_depth_ & depth_bits);
}

void NestableLock::lock() {
  Waiter{this, {}}.until([&] { return try_lock() != 0; });
}

void NestableLock::unlock() {
  const std::uint64_t seen = holder_and_depth_;
  holder_and_depth_ = (seen & depth_bits) > 1 ? seen - 1 : 0;
  Waiter::wake(this);
}

// The rounds of an earlier barrier in this place must not pass for later ones of this.
Barrier::Barrier(unsigned parties)
    : round_(Round{.number = static_cast<std::uint16_t>(random_name())}), parties_(parties) {}

Barrier::Round Barrier::arrive() {
  for (Round seen = round_;;) {
    Round next = seen;
    next.restore = last_restore();
    if (next.restore != seen.restore) {
      next.arrivals = 0;
      ++next.drops;
    }
    if (++next.arrivals == parties_) {
      next.arrivals = 0;
      ++next.number;
    }
    if (round_.compare_exchange_weak(seen, next)) return next;
  }
}

bool Barrier::await_end(Round joined) {
  Round seen{};
  bool dropped = false;
  Waiter{this, {}}.until([&] {
    seen = round_;
    dropped =
        seen.restore != joined.restore || seen.drops != joined.drops || last_restore() != joined.restore;
    return dropped || seen.number != joined.number;
  });
  // Its round may have ended just before a restore.
  return !dropped || static_cast<std::uint16_t>(seen.number - joined.number) == 1;
}

int Barrier::wait() {
  const AtExit leave{[this, restore = inside_.enter()] { inside_.leave(restore); }};
  for (Round joined = arrive(); joined.arrivals != 0; joined = arrive()) {
    if (await_end(joined)) return 0;
  }
  Waiter::wake(this);
  return PTHREAD_BARRIER_SERIAL_THREAD;
}

int Barrier::destroy() {
  return Waiter{this, {}}.until([&] { return !inside_.any(); });
}

int Semaphore::try_wait() {
  int value = value_;
  do {
    if (value == 0) return EAGAIN;
  } while (!value_.compare_exchange_weak(value, value - 1));
  return 0;
}

int Semaphore::wait(Deadline deadline) {
  return Waiter{this, deadline}.until([&] {
    ::pthread_testcancel();
    return try_wait() == 0;
  });
}

int Semaphore::post() {
  int value = value_;
  do {
    if (value == SEM_VALUE_MAX) return EOVERFLOW;
  } while (!value_.compare_exchange_weak(value, value + 1));
  Waiter::wake(this);
  return 0;
}

int Once::run(void (*body)()) {
  Stage seen{};
  Waiter{this, {}}.until([&] {
    seen = stage_;
    return seen == Stage::done ||
           (seen == Stage::fresh && stage_.compare_exchange_strong(seen, Stage::running));
  });
  if (seen == Stage::done) return 0;
  // libgcc_s sets itself up in its first walk, and aborts if the program's own unwinder brings it here
  // before.
  _Unwind_Backtrace([](_Unwind_Context*, void*) { return _URC_END_OF_STACK; }, nullptr);
  Stage reached = Stage::fresh;  // Should it throw, the next caller tries again.
  const AtExit tell{[&] {
    stage_ = reached;
    Waiter::wake(this);
  }};
  body();
  reached = Stage::done;
  return 0;
}

}  // namespace fdsm::shared
