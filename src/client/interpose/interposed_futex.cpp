// Futexes in the block, called through syscall(), as by C++'s atomic waits, latches and semaphores, and
// Rust's locks. Their callers must expect a wait to end for no reason.
#include <linux/futex.h>
#include <sys/syscall.h>

#include <cerrno>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/interpose/waiter.h"
#include "client/mapped_range.h"
#include "system/clock.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

// Another node may change the word and change it back between two looks.
constexpr Duration longest_wait = 100ms;
constexpr timespec longest_wait_by_proxy = to_timespec(10ms);

long wait(const std::atomic<std::uint32_t>& futex, std::uint32_t expected, Deadline deadline) {
  Waiter waiter{&futex, deadline};
  if (futex != expected) return through_errno(EAGAIN);
  return through_errno(waiter.until([&] {
    return futex != expected || waiter.woken() ||
           (deadline.time == nullptr && waiter.waited() > longest_wait);
  }));
}

long wait_for(const std::atomic<std::uint32_t>& futex, std::uint32_t expected, const timespec* limit) {
  if (limit == nullptr) return wait(futex, expected, {});
  if (limit->tv_sec < 0 || !Deadline{.time = limit}.valid()) return through_errno(EINVAL);
  timespec end{};
  ::clock_gettime(CLOCK_MONOTONIC, &end);
  end.tv_nsec += limit->tv_nsec;
  end.tv_sec += std::min<time_t>(limit->tv_sec, INT_MAX) + end.tv_nsec / std::nano::den;
  end.tv_nsec %= std::nano::den;
  return wait(futex, expected, {.time = &end});
}

/// libstdc++ waits for an atomic of other than four bytes on a word of its own, which only this process would
/// change. Nothing tells which atomic it stands for, so each such wait ends soon, and its caller looks again.
long wait_by_proxy(Arguments arguments) {
  arguments[3] = word(&longest_wait_by_proxy);
  const int before = errno;
  const long woken = unchecked_syscall(SYS_futex, arguments);
  if (woken == 0 || errno != ETIMEDOUT) return woken;
  errno = before;
  return 0;
}

/// libc++ gives such a wait two seconds, and then starts it again.
bool may_be_by_proxy(const timespec* limit) {
  return limit == nullptr || (limit->tv_sec == 2 && limit->tv_nsec == 0);
}

bool names_a_second_word(int command) {
  return command == FUTEX_REQUEUE || command == FUTEX_CMP_REQUEUE || command == FUTEX_WAKE_OP ||
         command == FUTEX_WAIT_REQUEUE_PI || command == FUTEX_CMP_REQUEUE_PI;
}

}  // namespace

long futex_call(const Arguments& arguments) {
  const auto [address, operation_word, value, time, second, bits] = arguments;
  const auto operation = static_cast<int>(operation_word);
  const int command = operation & FUTEX_CMD_MASK;
  if (!in_block(address) && !(names_a_second_word(command) && in_block(second))) {
    return command == FUTEX_WAIT && may_be_by_proxy(at<const timespec>(time))
               ? wait_by_proxy(arguments)
               : unchecked_syscall(SYS_futex, arguments);
  }
  if (address % sizeof(std::uint32_t) != 0) return through_errno(EINVAL);
  const auto& futex = *at<const std::atomic<std::uint32_t>>(address);
  const auto expected = static_cast<std::uint32_t>(value);
  switch (command) {
    case FUTEX_WAIT:
      return wait_for(futex, expected, at<const timespec>(time));
    case FUTEX_WAIT_BITSET:
      return wait(futex, expected,
                  {(operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC,
                   at<const timespec>(time)});
    case FUTEX_WAKE:
    case FUTEX_WAKE_BITSET:
      Waiter::wake(&futex);
      return 0;
    default:
      end_process("a futex in the block can only be waited on and woken, not requeued or given a priority");
  }
}

}  // namespace fdsm
