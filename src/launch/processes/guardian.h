// Clears up after a launcher that is killed outright.
#pragma once

#include <functional>

#include "launch/processes/process.h"

namespace fdsm::launch {

/// A small process that waits for ours to die. The kernel then ends our children, and this ends theirs.
class Guardian {
 public:
  /// It forks, so call it before any thread is started. `last_rites` runs in the guardian, after the killing.
  [[nodiscard]] static Result<std::unique_ptr<Guardian>> start(const std::function<void()>& last_rites);
  Guardian(Process process, Fd line) : process_(std::move(process)), line_(std::move(line)) {}
  /// Dismisses it.
  ~Guardian();
  Guardian(const Guardian&) = delete;
  Guardian& operator=(const Guardian&) = delete;

  void watch(int process_group) const { tell(process_group); }
  void forget(int process_group) const { tell(-process_group); }

 private:
  void tell(int message) const;

  Process process_;
  Fd line_;
};

}  // namespace fdsm::launch
