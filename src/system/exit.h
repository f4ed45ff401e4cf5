// How a process ended.
#pragma once

#include <csignal>
#include <cstring>
#include <string>

namespace fdsm {

struct Exit {
  int code = 0;
  int signal = 0;

  /// As a shell gives it.
  [[nodiscard]] int status() const { return signal != 0 ? 128 + signal : code; }
  /// Ended from outside, and not by a fault of its own. A wrapper script reports SIGKILL as 137.
  [[nodiscard]] bool killed() const {
    return signal == SIGKILL || signal == SIGTERM || signal == SIGINT || signal == SIGHUP ||
           code == 128 + SIGKILL;
  }
  /// "exited with status 3", "was killed by SIGKILL".
  [[nodiscard]] std::string describe() const {
    if (signal == 0) return "exited with status " + std::to_string(code);
    const char* name = ::sigabbrev_np(signal);
    return (killed() ? "was killed by " : "crashed with ") +
           (name != nullptr ? std::string{"SIG"} + name : "signal " + std::to_string(signal));
  }
  bool operator==(const Exit&) const = default;
};

}  // namespace fdsm
