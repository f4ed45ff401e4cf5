// Sends the calls on a mutex, condition, barrier or semaphore that lies in the block to shared_objects.h.
#include <pthread.h>
#include <semaphore.h>
#include <threads.h>

#include <cerrno>
#include <new>

#include "client/interpose/interposed.h"
#include "client/interpose/shared_objects.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

using namespace shared;

template <class Object, class Posix>
Object& as(Posix* place) {
  static_assert(sizeof(Object) <= sizeof(Posix) && alignof(Object) <= alignof(Posix));
  return *reinterpret_cast<Object*>(place);
}

template <class Object, class Posix, class Value>
int make(Posix* place, Value value) {
  new (&as<Object>(place)) Object{value};
  return 0;
}

clockid_t clock_of(const pthread_condattr_t* attributes) {
  clockid_t clock = CLOCK_REALTIME;
  if (attributes != nullptr) ::pthread_condattr_getclock(attributes, &clock);
  return clock;
}

int for_c11(int error) {
  if (error == 0) return thrd_success;
  if (error == EBUSY) return thrd_busy;
  return error == ETIMEDOUT ? thrd_timedout : thrd_error;
}

int tell_value(const Semaphore& semaphore, int* value) {
  *value = semaphore.value();
  return 0;
}

// C11's types are libc's POSIX ones under other names.
pthread_mutex_t* posix(mtx_t* mutex) { return &as<pthread_mutex_t>(mutex); }
pthread_cond_t* posix(cnd_t* condition) { return &as<pthread_cond_t>(condition); }

/// At least one of the two lies in the block.
int wait(pthread_cond_t* condition, pthread_mutex_t* mutex, Deadline deadline) {
  if (in_block(condition)) return as<Condition>(condition).wait(mutex, deadline);
  // libc's condition cannot release such a mutex. A wait may end for no reason, so this one is a short nap.
  if (!deadline.valid()) return EINVAL;
  if (const int error = as<Mutex>(mutex).unlock()) return error;
  Waiter waiter{mutex, deadline};
  const int error = waiter.until([&] { return waiter.waited() >= Waiter::longest_nap; });
  as<Mutex>(mutex).lock();
  ::pthread_testcancel();
  return error;
}

clockid_t clock_of(pthread_cond_t* condition) {
  if (in_block(condition)) return as<Condition>(condition).clock();
  // libc has no call that tells. This is the bit that its pthread_cond_init sets.
  return (__atomic_load_n(&condition->__data.__wrefs, __ATOMIC_RELAXED) & 2) != 0 ? CLOCK_MONOTONIC
                                                                                  : CLOCK_REALTIME;
}

}  // namespace

// NOLINTBEGIN(bugprone-macro-parentheses,readability-inconsistent-declaration-parameter-name)
// clang-format off

// Name, parameters, arguments, exception specification, and what to do if `it` is in the block.
#define OBJECT_CALLS(EACH) \
  EACH(pthread_mutex_lock, (pthread_mutex_t* it), (it), noexcept, as<Mutex>(it).lock()) \
  EACH(pthread_mutex_trylock, (pthread_mutex_t* it), (it), noexcept, as<Mutex>(it).try_lock()) \
  EACH(pthread_mutex_unlock, (pthread_mutex_t* it), (it), noexcept, as<Mutex>(it).unlock()) \
  EACH(pthread_mutex_timedlock, (pthread_mutex_t* it, const timespec* time), (it, time), noexcept, \
       as<Mutex>(it).lock({CLOCK_REALTIME, time})) \
  EACH(pthread_mutex_clocklock, (pthread_mutex_t* it, clockid_t clock, const timespec* time), \
       (it, clock, time), noexcept, as<Mutex>(it).lock({clock, time})) \
  EACH(pthread_cond_init, (pthread_cond_t* it, const pthread_condattr_t* attributes), (it, attributes), \
       noexcept, make<Condition>(it, clock_of(attributes))) \
  EACH(pthread_cond_destroy, (pthread_cond_t* it), (it), noexcept, as<Condition>(it).destroy()) \
  EACH(pthread_cond_signal, (pthread_cond_t* it), (it), noexcept, as<Condition>(it).signal()) \
  EACH(pthread_cond_broadcast, (pthread_cond_t* it), (it), noexcept, as<Condition>(it).signal()) \
  EACH(pthread_rwlock_rdlock, (pthread_rwlock_t* it), (it), noexcept, as<ReadWriteLock>(it).read()) \
  EACH(pthread_rwlock_wrlock, (pthread_rwlock_t* it), (it), noexcept, as<ReadWriteLock>(it).write()) \
  EACH(pthread_rwlock_tryrdlock, (pthread_rwlock_t* it), (it), noexcept, as<ReadWriteLock>(it).try_read()) \
  EACH(pthread_rwlock_trywrlock, (pthread_rwlock_t* it), (it), noexcept, as<ReadWriteLock>(it).try_write()) \
  EACH(pthread_rwlock_unlock, (pthread_rwlock_t* it), (it), noexcept, as<ReadWriteLock>(it).unlock()) \
  EACH(pthread_rwlock_timedrdlock, (pthread_rwlock_t* it, const timespec* time), (it, time), noexcept, \
       as<ReadWriteLock>(it).read({CLOCK_REALTIME, time})) \
  EACH(pthread_rwlock_timedwrlock, (pthread_rwlock_t* it, const timespec* time), (it, time), noexcept, \
       as<ReadWriteLock>(it).write({CLOCK_REALTIME, time})) \
  EACH(pthread_rwlock_clockrdlock, (pthread_rwlock_t* it, clockid_t clock, const timespec* time), \
       (it, clock, time), noexcept, as<ReadWriteLock>(it).read({clock, time})) \
  EACH(pthread_rwlock_clockwrlock, (pthread_rwlock_t* it, clockid_t clock, const timespec* time), \
       (it, clock, time), noexcept, as<ReadWriteLock>(it).write({clock, time})) \
  EACH(pthread_barrier_init, (pthread_barrier_t* it, const pthread_barrierattr_t* attributes, unsigned count), \
       (it, attributes, count), noexcept, count == 0 ? EINVAL : make<Barrier>(it, count)) \
  EACH(pthread_barrier_wait, (pthread_barrier_t* it), (it), noexcept, as<Barrier>(it).wait()) \
  EACH(pthread_barrier_destroy, (pthread_barrier_t* it), (it), noexcept, as<Barrier>(it).destroy()) \
  EACH(pthread_once, (pthread_once_t* it, void (*body)()), (it, body), , as<Once>(it).run(body)) \
  EACH(sem_init, (sem_t* it, int shared, unsigned value), (it, shared, value), noexcept, \
       through_errno(value > SEM_VALUE_MAX ? EINVAL : make<Semaphore>(it, value))) \
  EACH(sem_wait, (sem_t* it), (it), , through_errno(as<Semaphore>(it).wait())) \
  EACH(sem_trywait, (sem_t* it), (it), noexcept, through_errno(as<Semaphore>(it).try_wait())) \
  EACH(sem_timedwait, (sem_t* it, const timespec* time), (it, time), , \
       through_errno(as<Semaphore>(it).wait({CLOCK_REALTIME, time}))) \
  EACH(sem_clockwait, (sem_t* it, clockid_t clock, const timespec* time), (it, clock, time), , \
       through_errno(as<Semaphore>(it).wait({clock, time}))) \
  EACH(sem_post, (sem_t* it), (it), noexcept, through_errno(as<Semaphore>(it).post())) \
  EACH(sem_getvalue, (sem_t* it, int* value), (it, value), noexcept, tell_value(as<Semaphore>(it), value)) \
  EACH(mtx_lock, (mtx_t* it), (it), , for_c11(as<Mutex>(it).lock())) \
  EACH(mtx_trylock, (mtx_t* it), (it), , for_c11(as<Mutex>(it).try_lock())) \
  EACH(mtx_unlock, (mtx_t* it), (it), , for_c11(as<Mutex>(it).unlock())) \
  EACH(mtx_timedlock, (mtx_t* it, const timespec* time), (it, time), , \
       for_c11(as<Mutex>(it).lock({CLOCK_REALTIME, time}))) \
  EACH(cnd_init, (cnd_t* it), (it), , for_c11(make<Condition>(it, CLOCK_REALTIME))) \
  EACH(cnd_signal, (cnd_t* it), (it), , for_c11(as<Condition>(it).signal())) \
  EACH(cnd_broadcast, (cnd_t* it), (it), , for_c11(as<Condition>(it).signal()))

// The same, for calls that return nothing.
#define SILENT_CALLS(EACH) \
  EACH(cnd_destroy, (cnd_t* it), (it), , (void)as<Condition>(it).destroy()) \
  EACH(call_once, (once_flag* it, void (*body)()), (it, body), , (void)as<Once>(it).run(body))

// The same, if `it` or `mutex` is.
#define CONDITION_WAITS(EACH) \
  EACH(pthread_cond_wait, (pthread_cond_t* it, pthread_mutex_t* mutex), (it, mutex), , wait(it, mutex, {})) \
  EACH(pthread_cond_timedwait, (pthread_cond_t* it, pthread_mutex_t* mutex, const timespec* time), \
       (it, mutex, time), , wait(it, mutex, {clock_of(it), time})) \
  EACH(pthread_cond_clockwait, (pthread_cond_t* it, pthread_mutex_t* mutex, clockid_t clock, const timespec* time), \
       (it, mutex, clock, time), , wait(it, mutex, {clock, time})) \
  EACH(cnd_wait, (cnd_t* it, mtx_t* mutex), (it, mutex), , for_c11(wait(posix(it), posix(mutex), {}))) \
  EACH(cnd_timedwait, (cnd_t* it, mtx_t* mutex, const timespec* time), (it, mutex, time), , \
       for_c11(wait(posix(it), posix(mutex), {CLOCK_REALTIME, time})))

#define DEFINE(Value, concerned, name, parameters, arguments, throws, action) \
  static constinit Next<Value parameters> next_##name{#name}; \
  [[maybe_unused]] static const bool found_##name = look_up_early(next_##name); \
  extern "C" Value name parameters throws { return (concerned) ? (action) : next_##name arguments; }
#define DEFINE_CALL(...) DEFINE(int, in_block(it), __VA_ARGS__)
#define DEFINE_SILENT(...) DEFINE(void, in_block(it), __VA_ARGS__)
#define DEFINE_WAIT(...) DEFINE(int, in_block(it) || in_block(mutex), __VA_ARGS__)
OBJECT_CALLS(DEFINE_CALL)
SILENT_CALLS(DEFINE_SILENT)
CONDITION_WAITS(DEFINE_WAIT)

#define NAME(name, ...) #name,
constexpr std::array names{OBJECT_CALLS(NAME) SILENT_CALLS(NAME) CONDITION_WAITS(NAME)};

// clang-format on
// NOLINTEND(bugprone-macro-parentheses,readability-inconsistent-declaration-parameter-name)

std::span<const char* const> calls_on_locks() { return names; }

}  // namespace fdsm
