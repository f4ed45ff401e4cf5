// The copies in an archive, and their manifests. docs/archive-format.md has the layout.
#pragma once

#include <functional>
#include <stop_token>

#include "archive/part.h"
#include "job/core_counts.h"

namespace fdsm::archive {

struct Manifest {
  std::uint64_t step = 0;
  std::int64_t time = 0;  ///< In seconds since 1970.
  std::uint64_t block_bytes = 0;
  std::uint64_t used_bytes = 0;             ///< To the end of the last array or stored page.
  job::JobRecord record;                    ///< See record_for_copy().
  std::vector<std::uint32_t> broken_locks;  ///< See job/dead_holders.h.
  job::CoreCounts cores;
  Seal arrays;
  std::vector<Seal> parts;

  [[nodiscard]] std::uint64_t stored_bytes() const;
  /// As its file has it.
  [[nodiscard]] std::string text() const;
};

/// The record of a folder that holds that one's checkpoint and nothing else. So a copy is judged as a folder
/// is.
[[nodiscard]] job::JobRecord record_for_copy(job::JobRecord record);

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

/// Otherwise that failure does not show that anything is wrong with the copy.
[[nodiscard]] bool is_damage(const Error& failure);

inline constexpr const char* manifest_name = "manifest";
[[nodiscard]] std::string name_of_copy(std::uint32_t number, std::uint64_t step);
[[nodiscard]] std::string name_of_part(std::size_t index);
/// The entries of a folder. There are none if it does not exist.
[[nodiscard]] Result<std::vector<std::string>> names_in(const Path& folder);
/// Newest first, and not opened.
[[nodiscard]] Result<std::vector<Copy>> copies_in(const Path& archive);
/// Their sum vouches for all the parts of a copy.
[[nodiscard]] std::uint32_t voucher_for(std::size_t part, const Seal& seal);
/// For a folder with that many parts, if they are as their writers have `vouched`. Fills in the manifest's
/// seals and `used_bytes`, and syncs all.
[[nodiscard]] Result<> seal_draft(const Path& draft, std::size_t parts, std::uint32_t vouched,
                                  std::string_view catalogue, Manifest& manifest);

}  // namespace fdsm::archive
