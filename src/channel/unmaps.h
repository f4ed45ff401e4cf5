// Pages that a process is asked to unmap when it next meets other ranks. Only a process can take pages out of
// its own page table and leave them in the file, which costs a quarter of what a punched hole does.
#pragma once

#include <array>
#include <atomic>

#include "channel/reach.h"
#include "core/page_run.h"

namespace fdsm {

/// A ring that the node fills. Unmapping too much is harmless: it only costs a fault.
struct Unmaps {
  static constexpr std::size_t capacity = 1024;
  /// The node may share the process's core, and gets a turn on it after each so many pages.
  static constexpr std::uint64_t longest_run = 64;

  /// Set by the node before its welcome. Without it the process must have its userfaultfd report madvise.
  std::atomic<bool> wanted;
  /// The process has gone to its meeting first, and is now unmapping what it was asked to before.
  std::atomic<bool> under_way;
  /// Its next unlock is such a moment too. The process clears this.
  std::atomic<bool> at_unlock;
  /// The thread that is between GOMP_atomic_start and its end. The node negates it if that faults to store.
  std::atomic<int> emulating;
  /// For when it unmaps the whole block.
  Reach reach;
  std::atomic<std::uint64_t> asked;
  /// The process has not begun to unmap this run or any later one.
  std::atomic<std::uint64_t> begun;
  /// The process has unmapped the runs before this one, each at some time after it was asked.
  std::atomic<std::uint64_t> done;
  std::array<PageRun, capacity> runs;
};

}  // namespace fdsm
