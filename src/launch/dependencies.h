// The code that a program brings in from other files.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace fdsm::launch {

/// The shared libraries and Python modules that can be told from the `programs` and their `command` without
/// running them. It leaves out fdsm's, and those of the system and the site, which hosts may have in
/// different versions.
[[nodiscard]] std::vector<std::filesystem::path> own_dependencies(
    const std::vector<std::filesystem::path>& programs, const std::vector<std::string>& command);

}  // namespace fdsm::launch
