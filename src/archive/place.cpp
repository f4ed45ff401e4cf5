#include "archive/place.h"

#include <fmt/format.h>

#include "archive/copy.h"
#include "system/files.h"

namespace fdsm::archive {
namespace {

bool is_mount_root(const Path& folder) {
  struct statx status{};
  return ::statx(AT_FDCWD, folder.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

Path mount_point_of(const Path& path) {
  std::error_code unknown;
  Path point = std::filesystem::weakly_canonical(path, unknown);
  while (point.has_relative_path() && !is_mount_root(point)) point = point.parent_path();
  return point;
}

}  // namespace

Result<> Place::check_in_reach() const {
  if (const auto copies = copies_in(folder); copies && !copies->empty()) return {};
  std::error_code unknown;
  const Path needed = std::filesystem::is_symlink(folder, unknown) ? folder : folder.parent_path();
  if (::access(needed.c_str(), F_OK) != 0 && errno == ENOENT) {
    return fail(
        fmt::format("the archive {} is out of reach, since there is no folder {}. Mount its file system, or "
                    "make that folder",
                    folder.string(), needed.string()));
  }
  const auto point = read_own_file(mount_note);
  if (!point || is_mount_root(*point)) return {};
  return fail(
      fmt::format("the archive {} is out of reach, since nothing is mounted on {}. Mount it, or if it is "
                  "gone for good, remove {}",
                  folder.string(), *point, mount_note.string()));
}

Result<> Place::make() const {
  FDSM_TRY(check_in_reach());
  if (std::error_code ignored; !std::filesystem::is_directory(folder, ignored))
    FDSM_TRY(make_private_folder(folder));
  if (mount_note.empty()) return {};
  const Path point = mount_point_of(folder);
  if (!point.has_relative_path() || point == mount_point_of(mount_note)) {
    ::unlink(mount_note.c_str());
  } else if (read_own_file(mount_note) != point.string()) {
    (void)write_private_file(mount_note, point.string());
  }
  return {};
}

}  // namespace fdsm::archive
