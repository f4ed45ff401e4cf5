// The code that a program brings in from other files.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace fdsm::launch {

struct Dependencies {
  std::vector<std::filesystem::path> fixed;
  /// Python's compiled modules and their libraries, which a job may build by itself.
  std::vector<std::filesystem::path> compiled;
};

/// The shared libraries and Python modules that can be told from the `programs` and their `command` without
/// running them. It leaves out fdsm's, and those of the system and the site, which hosts may have in
/// different versions.
[[nodiscard]] Dependencies own_dependencies(const std::vector<std::filesystem::path>& programs,
                                            const std::vector<std::string>& command);

}  // namespace fdsm::launch
