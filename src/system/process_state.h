#pragma once

#include "system/files.h"

namespace fdsm {

/// By SIGSTOP or a debugger.
[[nodiscard]] inline bool is_stopped(int pid) {
  const std::string status = read_file("/proc/" + std::to_string(pid) + "/stat").value_or("");
  const std::size_t name_end = status.rfind(") ");
  return name_end != std::string::npos && std::tolower(status[name_end + 2]) == 't';
}

}  // namespace fdsm
