// The files that a job has read. They show that an attempt would have other inputs, but never that it has the
// same.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "system/result.h"

namespace fdsm::launch {

struct InputFile {
  std::uint64_t stamp = 0;  ///< While stamp_of() gives this, it need not be read again. Zero: it was missing.
  std::uint64_t digest = 0;  ///< Zero until it has been read.
  bool varies = false;       ///< The job has written it, or has read it again after a change.
};

/// Nothing unless it is a regular file.
[[nodiscard]] std::optional<std::uint64_t> stamp_of(const std::string& path);
/// Digests of the job and the path: as it is, and without links.
[[nodiscard]] std::array<std::uint64_t, 2> names_of(std::uint64_t job_id, const std::string& path);

/// One host's.
struct InputNote {
  std::uint64_t job_id = 0;
  std::map<std::string, InputFile> files;

  /// Empty if it is of another job.
  [[nodiscard]] static InputNote from(const std::filesystem::path& file, std::uint64_t job_id);
  /// The same, but one that is there and cannot be read is a failure.
  [[nodiscard]] static Result<InputNote> read(const std::filesystem::path& file, std::uint64_t job_id);
  [[nodiscard]] static InputNote parse(const std::string& text, std::uint64_t job_id);
  [[nodiscard]] static std::string line_of(const std::string& path, const InputFile& file);
  [[nodiscard]] std::string text() const;
};

/// Where hosts keep their notes. Beside each is a list of the names_of() all that its ranks have written.
struct InputNotes {
  std::filesystem::path stem;

  [[nodiscard]] std::filesystem::path note_of(std::size_t host) const;
  [[nodiscard]] std::filesystem::path outputs_of(std::size_t host) const;
  /// Those that have either.
  [[nodiscard]] std::vector<std::size_t> hosts() const;
};

/// Of files that no host knows the job to change itself. One that is gone may have been temporary.
struct InputChanges {
  std::vector<std::string> changed;  ///< Those that have other bytes now.
  /// Those that were missing. A command of the job may have made them, so they count only if they are read.
  std::vector<std::string> appeared;
};
[[nodiscard]] InputChanges changes_of(const InputNote& note, const InputNotes& all,
                                      std::span<const std::string> may_change);

}  // namespace fdsm::launch
