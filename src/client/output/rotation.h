// A kept file that has been renamed since its checkpoint. The repeated step may rename the new one onto it.
#pragma once

#include <optional>

#include "client/output/file_end.h"

namespace fdsm {

/// Where a file with that inode and those bytes now is, in its folder or one just below. Changes nothing.
[[nodiscard]] std::optional<std::filesystem::path> find_rotated(const std::filesystem::path& path,
                                                                const FileEnd& saved);

}  // namespace fdsm
