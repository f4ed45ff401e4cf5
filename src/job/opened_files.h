// Ranks tell their launcher which files they open, through a pipe. Each report is one write: a FileUse, an
// absolute path, and a zero.
#pragma once

#include <sys/stat.h>

namespace fdsm::job {

/// Has a path that leads to the pipe, unless the rank cannot see the launcher's process.
inline constexpr const char* opened_files_variable = "FDSM_OPENED_FILES";
/// Tells that pipe from whatever else the path may lead to.
inline constexpr mode_t opened_files_mode = S_IFIFO | S_ISVTX | S_IRUSR | S_IWUSR;

enum class FileUse : char {
  read = 'r',
  written = 'w',
  linked = 's',  ///< It has made a symbolic link there.
  /// Opened for both, as Fortran does by default. It counts as written until it is `left_as_found`.
  either = 'e',
  left_as_found = 'l',
  unseen = 'u',  ///< It runs a command, which may write any file.
};

}  // namespace fdsm::job
