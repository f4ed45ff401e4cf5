// Telling one build of a program from another.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace fdsm::launch {

/// Of its contents, and of an earlier digest, which an empty file leaves as it is.
[[nodiscard]] std::uint64_t digest_of_file(const std::filesystem::path& file, std::uint64_t digest = 0,
                                           const std::function<void()>& after_chunk = {});

/// Covers the file at `path`, and the programs and scripts among its arguments, as in `python3 model.py` or
/// `numactl ./model`. It leaves out the system's own tools, which hosts may have in different versions, and
/// the libraries and modules that a program loads. Never zero.
[[nodiscard]] std::uint64_t digest_of_program(const std::string& path,
                                              const std::vector<std::string>& command);

/// Covers the working folder's name, and the job's index if it is a member of a job array. Never zero.
[[nodiscard]] std::uint32_t digest_of_surroundings(std::string_view array_index);
/// Without what differs from login to login, and from job to job.
[[nodiscard]] std::vector<std::string> steady_environment();
/// By the name under which the user entered it, since hosts may resolve links differently. It stays
/// as it was at the first call: ranks start in the same folder, whatever becomes of its name.
[[nodiscard]] std::string working_folder();

}  // namespace fdsm::launch
