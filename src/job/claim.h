// Which running job keeps a file. A restore of one would cut off the output of another.
#pragma once

#include <filesystem>

#include "system/result.h"

namespace fdsm {

/// Lasts until the process ends. It fails if a process of another work has claimed the file.
[[nodiscard]] Result<> claim_file(const std::filesystem::path& path, std::uint64_t work);

}  // namespace fdsm
