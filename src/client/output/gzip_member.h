// A gzip file is a row of members. A flush may leave the last one open, and a new writer begins another.
#pragma once

#include <optional>

#include "client/output/file_end.h"

namespace fdsm {

struct OpenMember {
  bool has_data = false;
  std::string ending;  ///< What would close it. Empty unless it stops after a flush.
};

/// Nothing unless those bytes are gzip members, of which the last is unfinished.
[[nodiscard]] Result<std::optional<OpenMember>> open_gzip_member(const AppendedFile& file, std::uint64_t from,
                                                                 std::uint64_t until);

}  // namespace fdsm
