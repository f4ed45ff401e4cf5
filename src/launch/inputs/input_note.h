// The files that a job has read. They show that a new submission has other inputs, but never that it has the
// same.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>

namespace fdsm::launch {

struct InputFile {
  std::uint64_t stamp = 0;   ///< While stamp_of() gives this, the file need not be read again.
  std::uint64_t digest = 0;  ///< Zero until it has been read.
  bool varies = false;       ///< The job has written it, or has read it again after a change.
};

/// Nothing unless it is a regular file.
[[nodiscard]] std::optional<std::uint64_t> stamp_of(const std::string& path);

struct InputNote {
  std::uint64_t job_id = 0;
  std::map<std::string, InputFile> files;

  /// The path of one that has other bytes now, or nothing. One that is gone may have been temporary, or
  /// another host's.
  [[nodiscard]] std::string changed_file(std::span<const std::string> may_change) const;

  [[nodiscard]] static InputNote from(const std::filesystem::path& file);
  [[nodiscard]] std::string text() const;
};

}  // namespace fdsm::launch
