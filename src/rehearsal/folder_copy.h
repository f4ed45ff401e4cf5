// The copy of the working folder in which a rehearsal runs.
#pragma once

#include <cstdint>
#include <filesystem>

#include "system/result.h"

namespace fdsm::rehearsal {

/// A cluster's folder, or what the library keeps beside a file. They belong to a job, so a rehearsal neither
/// copies nor compares them.
[[nodiscard]] bool belongs_to_fdsm(const std::filesystem::path& path);

/// Copies `folder`, but for `spared`, to the same path under `root`. All beside and above it is linked, so
/// that "../input" is still found. It refuses more than `most_bytes`.
[[nodiscard]] Result<> copy_working_folder(const std::filesystem::path& folder,
                                           const std::filesystem::path& root,
                                           const std::filesystem::path& spared, std::uint64_t most_bytes);

/// A further copy of such a `root`.
[[nodiscard]] Result<> copy_again(const std::filesystem::path& root, const std::filesystem::path& to);

}  // namespace fdsm::rehearsal
