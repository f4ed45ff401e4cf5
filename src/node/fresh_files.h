// Takes a folder's files from under a process that may still have them open.
#pragma once

#include <filesystem>

#include "system/result.h"

namespace fdsm {

/// Durably replaces each file by a copy, so that no later write through an old descriptor reaches it. Fails
/// if they change meanwhile. A failure or a crash leaves every file's bytes as they were.
[[nodiscard]] Result<> replace_by_copies(const std::filesystem::path& folder);

}  // namespace fdsm
