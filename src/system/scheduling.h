#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace fdsm {

/// Lets this thread, and those that it starts, interrupt a computing thread as soon as they wake. It needs no
/// privilege and takes no larger share. Kernels before 6.12 ignore it.
inline void ask_for_short_slices(bool wanted = true) {
  if (::sched_getscheduler(0) != SCHED_OTHER) return;
  // The first version of struct sched_attr, which older C libraries do not declare.
  struct {
    std::uint32_t size = 48;
    std::uint32_t policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t nice = ::getpriority(PRIO_PROCESS, 0);
    std::uint32_t priority = 0;
    std::uint64_t slice_ns = 0;  // Zero is the default.
    std::uint64_t deadline = 0;
    std::uint64_t period = 0;
  } attributes;
  if (wanted) attributes.slice_ns = 100'000;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

/// For a thread that must run promptly, in a process that was told to wait its turn on a crowded machine.
inline void stop_waiting_in_turn() {
  if (const sched_param none{}; ::sched_getscheduler(0) == SCHED_BATCH)
    ::sched_setscheduler(0, SCHED_OTHER, &none);
}

/// Moves this thread to another of the processors that it may use. False if there is none.
inline bool leave_this_core() {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0 || CPU_COUNT(&allowed) < 2) return false;
  cpu_set_t others = allowed;
  CPU_CLR(::sched_getcpu(), &others);
  const bool moved = ::sched_setaffinity(0, sizeof others, &others) == 0;
  ::sched_setaffinity(0, sizeof allowed, &allowed);
  return moved;
}

}  // namespace fdsm
