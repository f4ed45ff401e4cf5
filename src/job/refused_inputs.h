// A launcher gives its ranks an empty file in place of an input that it cannot give them. Nothing that they
// have made from such a file may reach a checkpoint, and a load through a mapping of it cannot be stopped.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <ranges>
#include <string>

namespace fdsm::job {

/// Has the paths of those files, with colons between them.
inline constexpr const char* refused_inputs_variable = "FDSM_REFUSED_INPUTS";

/// Such a file is made with an access time of zero.
[[nodiscard]] inline bool was_used(const std::string& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 && (status.st_atim.tv_sec != 0 || status.st_blocks != 0);
}

[[nodiscard]] inline bool used_refused_input() {
  const char* paths = std::getenv(refused_inputs_variable);
  return paths != nullptr &&
         std::ranges::any_of(std::views::split(std::string_view{paths}, ':'),
                             [](auto path) { return was_used({path.begin(), path.end()}); });
}

}  // namespace fdsm::job
