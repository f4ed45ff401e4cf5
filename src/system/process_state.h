#pragma once

#include "system/files.h"

namespace fdsm {

/// By SIGSTOP or a debugger.
[[nodiscard]] inline bool is_stopped(int pid) {
  const std::string status = read_file("/proc/" + std::to_string(pid) + "/stat").value_or("");
  const std::size_t name_end = status.rfind(") ");
  return name_end != std::string::npos && std::tolower(status[name_end + 2]) == 't';
}

/// It is the same at two looks only if the process has not run in between.
[[nodiscard]] inline std::string mark_of_running(int pid) {
  const std::string status = read_file("/proc/" + std::to_string(pid) + "/status").value_or("");
  return status.substr(std::min(status.find("voluntary_ctxt_switches"), status.size()));
}

}  // namespace fdsm
