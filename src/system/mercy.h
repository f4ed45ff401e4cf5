#pragma once

#include <atomic>

namespace fdsm {

/// Lasts for a system call that takes a lock on a program's address space. The program may keep that lock for
/// seconds, as while it populates its own memory, and the thread has then not failed although it is blocked.
class AtProgramsMercy {
 public:
  AtProgramsMercy() { of_this_thread().store(true, std::memory_order_relaxed); }
  AtProgramsMercy(const AtProgramsMercy&) = delete;
  AtProgramsMercy& operator=(const AtProgramsMercy&) = delete;
  ~AtProgramsMercy() { of_this_thread().store(false, std::memory_order_relaxed); }

  /// Other threads may read it for as long as this one lives.
  [[nodiscard]] static std::atomic<bool>& of_this_thread() {
    static thread_local std::atomic<bool> flag{false};
    return flag;
  }
};

}  // namespace fdsm
