// Lines that are on their way through mpirun, tee or a launcher that labels them are in no checkpoint.
#pragma once

#include <filesystem>

namespace fdsm {

/// Whether output of this process can come to that file through others of this host. It reads much of /proc.
[[nodiscard]] bool is_relayed_to(const std::filesystem::path& file);

}  // namespace fdsm
