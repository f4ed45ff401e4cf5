#pragma once

#include <atomic>

namespace fdsm {

/// Lasts for a system call that takes a lock on a program's address space. The program may keep that lock for
/// seconds, as while it populates its own memory, and the thread has then not failed although it is blocked.
class AtProgramsMercy {
 public:
  static constexpr int nobody = -2;

  /// `statm` is the program's open /proc/self/statm, if that is at hand.
  explicit AtProgramsMercy(int statm = -1) { of_this_thread().store(statm, std::memory_order_release); }
  AtProgramsMercy(const AtProgramsMercy&) = delete;
  AtProgramsMercy& operator=(const AtProgramsMercy&) = delete;
  ~AtProgramsMercy() { of_this_thread().store(nobody, std::memory_order_relaxed); }

  /// That descriptor, or `nobody`. Other threads may read it for as long as this one lives.
  [[nodiscard]] static std::atomic<int>& of_this_thread() {
    static thread_local std::atomic<int> statm{nobody};
    return statm;
  }
};

}  // namespace fdsm
