// Whether a single kept file has left its name. Its parts are not kept, so no restore could be exact.
#pragma once

#include <filesystem>

#include "client/output/kept_paths.h"

namespace fdsm::renames {

/// Puts the library in front of `rename`, which then leaves a durable mark beside such a file.
void watch();
/// A command may move a file that no checkpoint has text of. So the first to have its name after a restore is
/// noted, durably. These two take no lock and allocate nothing.
void note_first_file(KeptPath& kept);
void note_opening(int descriptor);
/// Whether that one has left the name.
[[nodiscard]] bool has_first_file_gone(const KeptPath& kept);
[[nodiscard]] bool is_marked(const std::filesystem::path& file);
/// Also for the list in which version 0.3 has noted them. `end` is from a record of that version.
[[nodiscard]] bool is_listed_since(const std::filesystem::path& file, const FileEnd& end);
[[nodiscard]] Result<> forget(const std::filesystem::path& file);

/// One that leaves no mark.
[[nodiscard]] Result<> move(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace fdsm::renames
