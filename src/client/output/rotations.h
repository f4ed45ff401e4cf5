// Follows a kept file through the process's calls of `rename`, so that a restore can find it.
#pragma once

#include <filesystem>

#include "system/result.h"

namespace fdsm::rotations {

/// Puts the library in front of `rename`.
void watch();

/// Of each step, checkpoint and restore.
void note_step(std::uint64_t step);

/// One that is not noted. It is durable.
[[nodiscard]] Result<> move(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace fdsm::rotations
