// A numbered mark on a folder, which lasts as long as its maker's descriptor. It is a lock on a byte of the
// folder. No file system shares those between machines, so a host that has died leaves none behind.
#pragma once

#include <fcntl.h>

#include <optional>

#include "system/files.h"

namespace fdsm {

[[nodiscard]] inline Fd open_for_marks(const std::filesystem::path& folder) {
  return Fd{::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
}

[[nodiscard]] inline Result<Fd> mark_folder(const std::filesystem::path& folder, std::uint32_t number) {
  Fd held = open_for_marks(folder);
  struct flock lock = {.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = number, .l_len = 1};
  if (!held || ::fcntl(held.get(), F_OFD_SETLK, &lock) != 0) return fail_to_lock(folder);
  return held;
}

/// With that number, or with any. It never waits for the disk.
[[nodiscard]] inline bool is_marked(const Fd& folder, std::optional<std::uint32_t> number = std::nullopt) {
  struct flock lock = {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = number.value_or(0), .l_len = number ? 1 : 0};
  return folder && ::fcntl(folder.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace fdsm
