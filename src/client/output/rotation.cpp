#include "client/output/rotation.h"

#include "client/output/file_bytes.h"

namespace fdsm {

namespace fs = std::filesystem;

std::optional<fs::path> find_rotated(const fs::path& path, const FileEnd& saved) {
  std::optional<fs::path> found;
  const auto has_grown = [&](const AppendedFile& file) { return file.has_grown_from(saved); };
  const auto look_at = [&](const fs::path& other) {
    if (struct stat status{}; other != path && ::lstat(other.c_str(), &status) == 0 &&
                              status.st_ino == saved.inode &&
                              AppendedFile::open(other, O_RDONLY).and_then(has_grown).value_or(false))
      found = other;
  };
  for_each_in(path.parent_path(), look_at);
  for_each_in(path.parent_path(), [&](const fs::path& folder) {
    if (!found) for_each_in(folder, look_at);
  });
  return found;
}

}  // namespace fdsm
