// The files that fdsm puts beside a program's own. See docs/output.md.
#pragma once

#include "system/files.h"

namespace fdsm {

/// The hidden file with that ending.
[[nodiscard]] inline std::filesystem::path beside(const std::filesystem::path& path, const char* ending) {
  return path.parent_path() / ("." + path.filename().string() + ending);
}
[[nodiscard]] inline bool is_hidden(std::string_view name) {
  return name.starts_with('.') && name.find(".fdsm") != std::string_view::npos;
}

/// Also through a link whose target has yet to be made.
[[nodiscard]] inline std::filesystem::path without_links(std::filesystem::path path, std::error_code& error) {
  constexpr int most_links = 40;
  for (int link = 0; link < most_links; ++link) {
    path = std::filesystem::weakly_canonical(plain_path(path), error);
    if (std::error_code ignored; error || !std::filesystem::is_symlink(path, ignored)) return path;
    path = path.parent_path() / std::filesystem::read_symlink(path);
  }
  return error = std::make_error_code(std::errc::too_many_symbolic_link_levels), path;
}

/// From the root, with no link before its last name. One that stands for a folder ends with a slash.
[[nodiscard]] inline std::filesystem::path whole_prefix(const std::filesystem::path& prefix,
                                                        std::error_code& error) {
  const std::filesystem::path name = prefix.filename();
  if (name.empty() || name == "." || name == "..") return without_links(prefix, error) / "";
  return without_links(std::filesystem::absolute(prefix, error).parent_path(), error) / name;
}
/// What the hidden files of a whole prefix are named after. A single file is its own anchor.
[[nodiscard]] inline std::filesystem::path anchor_of_prefix(const std::filesystem::path& prefix) {
  return prefix.has_filename() ? prefix.native() + ".fdsm-files"
                               : prefix.parent_path().native() + ".fdsm-folder";
}

/// The path or prefix, less a folder's slash.
[[nodiscard]] inline std::string name_of_anchor(const std::filesystem::path& anchor) {
  const std::string& name = anchor.native();
  return anchor.extension().native().starts_with(".fdsm-") ? name.substr(0, name.rfind('.')) : name;
}
/// Whether what is kept under that anchor includes the path.
[[nodiscard]] inline bool is_under_anchor(const std::string& path, const std::filesystem::path& anchor) {
  const std::string name = name_of_anchor(anchor);
  return path == name ||
         (name != anchor && path.starts_with(anchor.extension() == ".fdsm-files" ? name : name + "/"));
}

/// Of the anchor's FileNote and Leave. An empty leave is the user's.
inline constexpr const char* note_ending = ".fdsm";
inline constexpr const char* leave_ending = ".fdsm-leave";

/// It may be missing.
[[nodiscard]] inline Result<> remove_durably(const std::filesystem::path& path) {
  if (::unlink(path.c_str()) == 0 ? sync_name(path) : errno == ENOENT) return {};
  return fail_errno("cannot remove " + path.string());
}

}  // namespace fdsm
