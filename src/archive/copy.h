// The copies in an archive, and their manifests. docs/archive-format.md has the layout.
#pragma once

#include <functional>
#include <stop_token>

#include "archive/part.h"

namespace fdsm::archive {

/// As in the job record.
struct JobName {
  std::uint64_t command_digest = 0;
  std::uint64_t program_digest = 0;
  std::uint32_t surroundings = 0;
  bool restores = false;
  bool operator==(const JobName&) const = default;
};

struct Manifest {
  std::uint64_t step = 0;
  std::int64_t time = 0;  ///< In seconds since 1970.
  std::uint64_t block_bytes = 0;
  std::uint64_t used_bytes = 0;  ///< To the end of the last array or stored page.
  std::string command;
  JobName job;
  std::uint32_t ranks = 0;  ///< These seven are as in the job record too.
  std::uint64_t lineage = 0;
  std::uint64_t origin = 0;
  std::uint64_t batch_job = 0;
  std::uint64_t cluster = 0;
  std::uint32_t checkpoint = 0;
  std::uint64_t steps_before = 0;
  Seal arrays;
  std::vector<Seal> parts;

  [[nodiscard]] std::uint64_t stored_bytes() const;
  [[nodiscard]] std::uint64_t distance() const { return steps_before + step; }
};

struct Copy {
  Path folder;
  std::uint32_t number = 0;  ///< From one, in the order in which they were made.
  std::uint64_t step = 0;
  Manifest manifest{};  ///< Once it has been opened.

  /// Reads the manifest.
  [[nodiscard]] Result<> open();
  /// Opens it, and compares its files' sizes with the manifest.
  [[nodiscard]] Result<> inspect();
  /// Inspects it, and reads all of it. `progress` is told the bytes so far, by one thread at a time.
  [[nodiscard]] Result<> verify(const std::function<void(std::uint64_t)>& progress,
                                const std::stop_token& called_off = {});
  [[nodiscard]] Result<PartReader> part(std::size_t index) const;
  [[nodiscard]] Result<std::string> catalogue() const;
  /// For any of those failures.
  [[nodiscard]] std::string describe(const Error& damage) const;
};

[[nodiscard]] std::string name_of_copy(std::uint32_t number, std::uint64_t step);
[[nodiscard]] std::string name_of_part(std::size_t index);
/// The entries of a folder. There are none if it does not exist.
[[nodiscard]] Result<std::vector<std::string>> names_in(const Path& folder);
/// Newest first, and not opened.
[[nodiscard]] Result<std::vector<Copy>> copies_in(const Path& archive);
/// For a folder with that many whole parts. Fills in the manifest's seals and `used_bytes`, and syncs all.
[[nodiscard]] Result<> seal_draft(const Path& draft, std::size_t parts, std::string_view catalogue,
                                  Manifest& manifest);

}  // namespace fdsm::archive
