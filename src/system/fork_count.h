// The kernel gives out pids in turn, so the number of forks bounds when one can come again. Nothing here
// allocates.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "system/fd.h"

namespace fdsm {

/// `label` has its first character only once.
[[nodiscard]] inline std::optional<std::uint32_t> number_after(const char* path, std::string_view label) {
  const Fd file{::open(path, O_RDONLY | O_CLOEXEC)};
  std::array<char, 1024> text{};
  std::size_t matched = 0;
  std::optional<std::uint32_t> number;
  for (ssize_t count = 0; (count = ::read(file.get(), text.data(), text.size())) > 0;) {
    for (const char next : std::string_view{text.data(), static_cast<std::size_t>(count)}) {
      if (matched < label.size()) {
        matched = next == label[matched] ? matched + 1 : next == label[0] ? 1 : 0;
      } else if (next >= '0' && next <= '9') {
        number = number.value_or(0) * 10 + (next - '0');
      } else {
        return number;
      }
    }
  }
  return number;
}

/// On this machine. It wraps round.
[[nodiscard]] inline std::optional<std::uint32_t> fork_count() {
  return number_after("/proc/stat", "\nprocesses ");
}

/// Whether a pid that was new at that count still stands for the same process, if under half are in use.
[[nodiscard]] inline bool no_pid_reused_since(std::uint32_t count) {
  const auto now = fork_count();
  return now && *now - count < number_after("/proc/sys/kernel/pid_max", "").value_or(0) / 2;
}

}  // namespace fdsm
