// The node's hold on a program's process, which stays good when the pid is used again.
#pragma once

#include <optional>
#include <string_view>

#include "system/exit.h"
#include "system/fd.h"

namespace fdsm {

class ProcessHandle {
 public:
  /// A pid of zero stands for a process that this one cannot see.
  explicit ProcessHandle(int pid);

  [[nodiscard]] int pid() const { return pid_; }
  /// Readable once the process has exited. Negative if the kernel cannot tell.
  [[nodiscard]] int fd() const { return handle_.get(); }

  /// Sends SIGKILL, and puts `last_words` on the process's standard error if that takes them at once.
  /// False if the process is out of reach.
  bool kill(std::string_view last_words) const;
  /// Once it has exited, and if the kernel tells. Before Linux 6.15 it does so only until the parent has
  /// asked. A status of zero may also mean that it does not.
  [[nodiscard]] std::optional<Exit> exit() const;

 private:
  [[nodiscard]] Fd open_standard_error() const;

  int pid_;
  Fd handle_;
};

}  // namespace fdsm
