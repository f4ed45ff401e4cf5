// Holds calls made by number to the same rules as those made by name, and gives a thread from clone its
// timer.
#include <linux/sched.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdarg>

#include "client/connection/process.h"
#include "client/guard/thread_timers.h"
#include "client/interpose/interposed.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

constinit Next<long(long, ...)> next_syscall{"syscall"};
constinit Next<int(int (*)(void*), void*, int, void*, ...)> next_clone{"clone"};
constinit Next<pid_t()> next_fork{"_Fork"};

[[maybe_unused]] const bool looked_up_early = look_up_early(next_syscall, next_clone, next_fork);

/// `create()` returns as clone does in the parent. A child that shares memory never comes back here.
template <class Create>
long clone_guarded(std::uint64_t flags, Create&& create) {
  const bool only_until_exec = (flags & (CLONE_VFORK | CLONE_THREAD)) == CLONE_VFORK;
  if (!block_is_mapped() || (flags & CLONE_VM) == 0 || only_until_exec) return create();
  if ((flags & CLONE_THREAD) == 0) {
    refuse(EPERM, "clone", " of a process that would share the block, since no timer could stop it");
    return -1;
  }
  const long thread = create();
  if (thread > 0) thread_timers::cover_new_thread(static_cast<int>(thread));
  return thread;
}

bool shares_nothing(std::uint64_t flags) { return (flags & (CLONE_VM | CLONE_FILES)) == 0; }

bool forks(long number, const Arguments& arguments) {
  if (number == SYS_clone3 && arguments[0] != 0)
    return shares_nothing(at<const clone_args>(arguments[0])->flags);
  return number == SYS_fork || (number == SYS_clone && shares_nothing(arguments[0]));
}

/// The child of such a clone finds it in its copy of the parent's stack.
struct ForkedStart {
  int (*body)(void*);
  void* argument;

  static int run(void* self) {
    const ForkedStart start = *static_cast<ForkedStart*>(self);
    begin_child();
    return start.body(start.argument);
  }
};

long checked(long number, const Arguments& arguments) {
  const auto call = [&] { return unchecked_syscall(number, arguments); };
  // Also before the block is mapped, since a mask lasts.
  if (const std::optional<long> result = call_with_mask(number, arguments)) return *result;
  if (const std::optional<long> result = exec_call(number, arguments)) return *result;
  if (number == SYS_process_vm_readv || number == SYS_process_vm_writev)
    return copy_between_processes(number, arguments);
  if (forks(number, arguments)) {
    const long child = call();
    if (child == 0) begin_child();
    return child;
  }
  if (!block_is_mapped()) return call();
  if (number == SYS_futex) return futex_call(arguments);
  if (const std::optional<long> result = file_call_on_block(number, arguments)) return *result;
  if (number == SYS_madvise && is_idle_advice(arguments[0], static_cast<int>(arguments[2]))) return 0;
  if (number == SYS_clone) return clone_guarded(arguments[0], call);
  if (number == SYS_clone3 && arguments[0] != 0)
    return clone_guarded(at<const clone_args>(arguments[0])->flags, call);
  return admits_change_of_mapping(number, arguments) && admits_pinning(number, arguments) ? call() : -1;
}

}  // namespace

long unchecked_syscall(long number, const Arguments& arguments) {
  return next_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                      arguments[5]);
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

// Like libc's own, these read all the arguments that there could be.
__attribute__((no_sanitize("address"))) long syscall(long number, ...) noexcept {
  va_list rest;
  va_start(rest, number);
  Arguments arguments{};
  for (std::uintptr_t& argument : arguments) argument = va_arg(rest, std::uintptr_t);
  va_end(rest);
  return checked(number, arguments);
}

__attribute__((no_sanitize("address"))) int clone(int (*body)(void*), void* stack, int flags, void* argument,
                                                  ...) noexcept {
  va_list rest;
  va_start(rest, argument);
  std::array<void*, 3> more{};
  for (void*& pointer : more) pointer = va_arg(rest, void*);
  va_end(rest);
  if (ForkedStart start{body, argument}; body != nullptr && shares_nothing(static_cast<unsigned>(flags))) {
    return next_clone(ForkedStart::run, stack, flags, &start, more[0], more[1], more[2]);
  }
  return static_cast<int>(clone_guarded(static_cast<unsigned>(flags), [&] {
    return next_clone(body, stack, flags, argument, more[0], more[1], more[2]);
  }));
}

pid_t _Fork() noexcept {  // NOLINT(*-reserved-identifier,*-identifier-naming,cert-dcl*)
  const pid_t child = next_fork();
  if (child == 0) begin_child();
  return child;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
