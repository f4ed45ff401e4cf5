// The frames of zstd and LZ4. No writer can go on from the middle of one.
#pragma once

#include "client/output/file_end.h"

namespace fdsm {

/// False for other kinds of file. `from` lies between two frames, and is moved past those that are whole.
[[nodiscard]] Result<bool> ends_within_frame(const AppendedFile& file, std::uint64_t& from);

}  // namespace fdsm
