// Ranks tell their launcher which files they open, through a pipe. Each report is one write: a FileUse, a
// stamp in hex with spaces after it, an absolute path, and a zero.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cstdint>

namespace fdsm::job {

/// Has the pipe's path. It lies beside the nodes' sockets, so a rank that can attach can report.
inline constexpr const char* opened_files_variable = "FDSM_OPENED_FILES";
/// Has the stamps of the files that have appeared since the job missed them, each with spaces after it. A
/// rank that reads one before its first step would start otherwise than the job did, and ends.
inline constexpr const char* new_files_variable = "FDSM_NEW_FILES";
/// Tells that pipe from whatever else the path may lead to.
inline constexpr mode_t opened_files_mode = S_IFIFO | S_ISVTX | S_IRUSR | S_IWUSR;

enum class FileUse : char {
  read = 'r',
  written = 'w',
  linked = 's',  ///< It has made a symbolic link there.
  /// Opened for both, as Fortran and std::fstream do by default. It counts as written until it is
  /// `left_as_found`.
  either = 'e',
  left_as_found = 'l',
  missed = 'm',  ///< Before the first step. One that the rank then awaits steers the job, and is `written`.
  /// Its stamp is the number of a byte of the pipe. The launcher locks that once it has saved its note of all
  /// earlier reports. It holds byte zero for as long as it answers, which earlier versions never do.
  question = '?',
};

inline constexpr std::size_t stamp_digits = 16;

[[nodiscard]] inline struct flock answer_to(std::uint64_t question) {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(question), .l_len = 1};
}

/// A stamp is the XXH3 of these. The rank takes it, since the file may change before its launcher looks.
[[nodiscard]] inline std::array<std::int64_t, 6> facts_for_stamp(const struct stat& status) {
  return {static_cast<std::int64_t>(status.st_ino),
          status.st_size,
          status.st_mtim.tv_sec,
          status.st_mtim.tv_nsec,
          status.st_ctim.tv_sec,
          status.st_ctim.tv_nsec};
}

}  // namespace fdsm::job
