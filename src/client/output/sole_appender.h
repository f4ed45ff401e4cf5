// Where an append may miss the file's true end, writers that share a log overwrite each other's lines.
#pragma once

#include <filesystem>

#include "client/reserve/reserve.h"

namespace fdsm {

/// Before a rank keeps that file. Refuses it if this attempt has a keeper beside which it cannot append.
[[nodiscard]] arrays::Checked<void> check_sole_appender(Attachment& self, const std::filesystem::path& path);

}  // namespace fdsm
