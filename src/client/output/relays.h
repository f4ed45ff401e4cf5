// Lines that are on their way through mpirun, or a launcher that labels them, are in no checkpoint.
#pragma once

#include <filesystem>

namespace fdsm {

/// Whether a standard stream of this process leads to another process, and an ancestor's to that file.
[[nodiscard]] bool is_relayed_to(const std::filesystem::path& file);

}  // namespace fdsm
