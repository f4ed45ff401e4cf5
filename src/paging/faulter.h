// A program's thread that has faulted lately: what it waits for, and whether it has had its turn since.
#pragma once

#include <optional>

#include "core/ports.h"
#include "paging/thread_files.h"
#include "paging/userfault.h"

namespace fdsm {

class Faulter {
 public:
  Faulter(ThreadFiles& files, int pid, int thread) : files_(&files), pid_(pid), thread_(thread) {}

  [[nodiscard]] int thread() const { return thread_; }
  /// The fault that it sleeps in, if any.
  [[nodiscard]] const Fault* waiting() const { return phase_ == Phase::waiting ? &fault_ : nullptr; }

  /// False if it was already waiting for just that, as after a signal.
  bool wait_for(const Fault& fault);
  /// Call it just before the thread is woken.
  void about_to_wake();
  /// Its process has stopped to meet others. Unless this thread is still at its fault, that is behind it.
  void move_on();
  /// See Memory::awaited.
  [[nodiscard]] Awaited awaits(PageId page);

 private:
  enum class Phase : std::uint8_t { waiting, woken, done };

  struct Schedule {
    Duration ran{};
    std::uint64_t turns = 0;
  };

  [[nodiscard]] std::optional<Schedule> read_schedule();
  /// The kernel has put the thread on a processor other than the caller's.
  [[nodiscard]] bool runs_elsewhere();
  [[nodiscard]] Awaited progress();
  [[nodiscard]] bool faulted_on(PageId page) const;

  ThreadFiles* files_;
  int pid_;
  int thread_;
  Phase phase_ = Phase::done;
  Fault fault_;
  /// The pages of its last faults, newest first. One instruction touches four pages at most.
  std::array<std::optional<PageId>, 4> recent_;
  /// It has come back to one of them, as an instruction does that needs several pages at once.
  bool circling_ = false;
  Time woken_at_{};
  Schedule when_woken_;
  Time seen_running_ = never;
};

}  // namespace fdsm
