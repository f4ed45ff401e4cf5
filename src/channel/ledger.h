// The start of a family's memory file, which its node shares. It outlasts that node, and so tells the family
// whether a new one owes it any stores.
#pragma once

#include <array>
#include <atomic>

#include "core/types.h"

namespace fdsm {

struct Ledger {
  std::atomic<Time> stored;   ///< Names the family's latest stores. The node sets it before they are made.
  std::atomic<Time> settled;  ///< The latest such name that the family has had an answer for.
  std::atomic<Time> lost;     ///< The latest that its node has fenced it for.

  struct Process {
    std::atomic<bool> active;         ///< It has attached or stored, and so stays a member after an exec.
    std::atomic<std::uint64_t> told;  ///< A hash of the process and of the last loss that it was told of.
  };
  /// By pid, and so only roughly.
  std::array<Process, 32768> processes;

  [[nodiscard]] Process& of(int pid) { return processes[static_cast<unsigned>(pid) % processes.size()]; }
  [[nodiscard]] bool open() const { return settled.load() < stored.load(); }
};

inline void raise_to(std::atomic<Time>& time, Time least) {
  for (Time before = time; before < least && !time.compare_exchange_weak(before, least);) {
  }
}

}  // namespace fdsm
