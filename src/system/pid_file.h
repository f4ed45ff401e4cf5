// How a node's pid file shows how far the node has come. Neither a full disk nor a lost socket can hide that.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace fdsm::pid_file {

/// The node locks the whole file, and frees that byte as it comes to the stage.
enum class Stage : char { serving = 1, stopping = 2 };

inline void enter(int file, Stage stage) {
  struct flock byte{
      .l_type = F_UNLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(stage), .l_len = 1};
  ::fcntl(file, F_SETLK, &byte);
}

/// Also true once the node has gone.
[[nodiscard]] inline bool has_reached(int file, Stage stage) {
  struct flock byte{
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(stage), .l_len = 1};
  return ::fcntl(file, F_GETLK, &byte) != 0 || byte.l_type == F_UNLCK;
}

/// The node stops with all its stores saved. Whoever has the file open sees that, although it is removed.
inline void note_clean_stop(int file) { [[maybe_unused]] const int emptied = ::ftruncate(file, 0); }

[[nodiscard]] inline bool stopped_cleanly(int file) {
  struct stat status{};
  return ::fstat(file, &status) == 0 && status.st_size == 0;
}

}  // namespace fdsm::pid_file
