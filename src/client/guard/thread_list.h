// The process's threads and descriptors, as /proc shows them. Nothing here allocates or takes a lock of libc.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

namespace fdsm {

struct ListedThread {
  int id = 0;    ///< For system calls.
  int name = 0;  ///< In /proc, which may belong to an outer PID namespace.
};

/// All but the caller. False if they cannot be listed. `visit` must be small enough not to allocate.
bool for_each_other_thread(const std::function<void(ListedThread)>& visit);

struct ThreadStatus {
  bool asleep = false;  ///< So that a signal would wake it.
  std::uint64_t blocked = 0;
  std::uint64_t pending = 0;
};

/// Nothing for a thread that has exited, or that runs no code of the program.
[[nodiscard]] std::optional<ThreadStatus> status_of(ListedThread thread);

struct SignalActions {
  std::uint64_t ignored = 0;
  std::uint64_t caught = 0;
};
/// Of any process. All are the default if it cannot be seen.
[[nodiscard]] SignalActions signal_actions_of(int pid);
void for_each_process(const std::function<void(int)>& visit);

/// The descriptors that the process has ever had room for, and its threads.
[[nodiscard]] int most_descriptors_and_threads();

/// All the user's processes share a limit on timers. This is true once they have used up most of it.
[[nodiscard]] bool timers_are_scarce();

/// For another thread, by its id.
[[nodiscard]] bool waits_in_read(int id);

void for_each_descriptor(const std::function<void(int)>& visit);
[[nodiscard]] bool has_forked_without_exec();

/// Whether `matches` is true of some buffer that the process has registered with io_uring.
[[nodiscard]] bool any_buffer_of_a_ring(bool (*matches)(std::uintptr_t start, std::size_t bytes));

struct FutexWait {
  std::uintptr_t address = 0;
  bool is_private = false;
};

/// Nothing unless the thread sleeps in the kernel's futex wait.
[[nodiscard]] std::optional<FutexWait> futex_wait_of(ListedThread thread);

}  // namespace fdsm
