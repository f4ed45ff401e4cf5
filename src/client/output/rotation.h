// A kept file that has been rotated since its checkpoint. Its saved text must come back to its name, and not
// just be cut where it now lies: the repeated step may rename the file again, onto that very text.
#pragma once

#include <optional>

#include "client/output/kept_paths.h"

namespace fdsm::rotation {

/// From now on, the process's own renamings of its kept files are listed in .NAME.fdsm-moves.
void watch_renames();
/// How far that list goes.
[[nodiscard]] std::uint64_t mark(const std::filesystem::path& path);
void forget(const std::filesystem::path& path);

/// Where the file now is, if it has been renamed and this process has gone on writing to it.
[[nodiscard]] std::optional<std::filesystem::path> followed(const KeptPath& kept);

struct Saved {
  FileEnd end;
  std::uint64_t mark = 0;         ///< Needed only if the file was empty.
  std::uint64_t later_inode = 0;  ///< That a restore since has left it with.
  bool is_of_this_run = false;
};
/// Empties the files that it has become, and sets aside what was not saved. Says whether it has found any.
[[nodiscard]] Result<bool> undo(const std::filesystem::path& path, const Saved& saved);

}  // namespace fdsm::rotation
