// Telling one build of a program from another.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace fdsm::launch {

/// Covers the file at `path`, and the programs and scripts among its arguments, as in `python3 model.py` or
/// `numactl ./model`. It leaves out the system's own tools, which hosts may have in different versions, and
/// the libraries and modules that a program loads. Never zero.
[[nodiscard]] std::uint64_t digest_of_program(const std::string& path,
                                              const std::vector<std::string>& command);

/// Covers the working folder's name, the user's own shared libraries that those programs are linked with, and
/// the Python modules that those scripts import from beside them or from $PYTHONPATH. Never zero.
[[nodiscard]] std::uint32_t digest_of_surroundings(const std::string& path,
                                                   const std::vector<std::string>& command);
/// Those are left to InputWatch, since the job may build them by itself.
[[nodiscard]] std::vector<std::filesystem::path> compiled_modules(const std::string& path,
                                                                  const std::vector<std::string>& command);
/// By the name under which the user entered it, since hosts may resolve links differently. It stays
/// as it was at the first call: ranks start in the same folder, whatever becomes of its name.
[[nodiscard]] std::string working_folder();

}  // namespace fdsm::launch
