// Where an append may miss the file's true end, writers that share a log overwrite each other's lines.
#pragma once

#include <filesystem>

#include "client/reserve/reserve.h"

namespace fdsm {

/// Before a rank keeps that file. Refuses it if this attempt has a keeper beside which it cannot append.
[[nodiscard]] arrays::Checked<void> check_sole_appender(Attachment& self, const std::filesystem::path& path);

/// Under a prefix, no rank names the files that it appends to. If the check applies in this one's folder,
/// note_append() lists them from now on. That takes no lock and allocates nothing.
void watch_appends(Attachment& self, const std::filesystem::path& prefix);
void note_append(int descriptor);
/// Checks those that are listed, each once.
[[nodiscard]] arrays::Checked<void> check_noted_appends(Attachment& self);

}  // namespace fdsm
