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

  /// By pid, and so only roughly: the members that have attached or stored. They stay members after an exec.
  std::array<std::atomic<bool>, 32768> active;

  [[nodiscard]] std::atomic<bool>& is_active(int pid) {
    return active[static_cast<unsigned>(pid) % active.size()];
  }
  [[nodiscard]] bool open() const { return settled.load() < stored.load(); }
};

inline void raise_to(std::atomic<Time>& time, Time least) {
  for (Time before = time; before < least && !time.compare_exchange_weak(before, least);) {
  }
}

}  // namespace fdsm
