// Which running job keeps a file. A restore of one would cut off the output of another.
#pragma once

#include <filesystem>

#include "system/result.h"

namespace fdsm {

/// Lasts until the process ends. It fails if a process of another work has claimed that anchor, or that of a
/// prefix which covers it. See system/hidden_files.h.
[[nodiscard]] Result<> claim_file(const std::filesystem::path& anchor, std::uint64_t work);
/// For an anchor beneath a prefix. It fails if a process of another work has claimed it.
[[nodiscard]] Result<> check_unclaimed(const std::filesystem::path& anchor, std::uint64_t work);

}  // namespace fdsm
