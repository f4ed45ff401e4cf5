// Small private files, read and replaced whole.
#pragma once

#include <fcntl.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <filesystem>
#include <vector>

#include "system/fd.h"
#include "system/result.h"

namespace fdsm {

/// From the root, with no "." or "..". As for the kernel, ".." after a link leaves the link's target.
[[nodiscard]] inline std::filesystem::path plain_path(const std::filesystem::path& path) {
  std::filesystem::path plain;
  for (const std::filesystem::path& name : std::filesystem::absolute(path)) {
    if (std::error_code ignored; name == ".." && std::filesystem::is_symlink(plain, ignored))
      plain = std::filesystem::weakly_canonical(plain);
    if (name == "..") {
      plain = plain.parent_path();
    } else if (name != "." && !name.empty()) {
      plain /= name;
    }
  }
  return plain;
}

/// Reads to the end.
[[nodiscard]] inline Result<std::string> read_all(int fd, const std::string& name) {
  constexpr std::size_t most = std::size_t{64} << 20;
  std::string text;
  std::array<char, 4096> chunk{};
  while (text.size() <= most) {
    const ssize_t count = ::read(fd, chunk.data(), chunk.size());
    if (count == 0) return text;
    if (count > 0) {
      text.append(chunk.data(), static_cast<std::size_t>(count));
    } else if (errno != EINTR) {
      return fail_errno("cannot read " + name);
    }
  }
  return fail(name + " is too large");
}

[[nodiscard]] inline Result<std::string> read_file(const std::filesystem::path& path) {
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file) return fail_errno("cannot open " + path.string());
  return read_all(file.get(), path.string());
}

/// True if that name exists, and this user has made it. For a folder in which others may make files too.
[[nodiscard]] inline bool is_own_file(const std::filesystem::path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 && status.st_uid == ::geteuid();
}

/// As read_file(), but what another user has put there counts as absent.
[[nodiscard]] inline Result<std::string> read_own_file(const std::filesystem::path& path) {
  struct stat status{};
  const auto is_foreign = [&](int found) { return found == 0 && status.st_uid != ::geteuid(); };
  const std::string what = "cannot open " + path.string();
  if (is_foreign(::lstat(path.c_str(), &status))) return fail_errno(what, ENOENT);  // A pipe would block.
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW)};
  if (!file) return fail_errno(what);
  return is_foreign(::fstat(file.get(), &status)) ? fail_errno(what, ENOENT)
                                                  : read_all(file.get(), path.string());
}

/// Makes the name of a new file or folder durable. False with errno set. A folder that cannot be read, or a
/// file system that cannot sync one, is left as it is.
[[nodiscard]] inline bool sync_name(const std::filesystem::path& path) {
  const Fd folder{::open(path.has_parent_path() ? path.parent_path().c_str() : ".", O_RDONLY | O_CLOEXEC)};
  return !folder || ::fsync(folder.get()) == 0 || errno == EINVAL;
}

/// True if that is a group of this user alone, as most systems make one for each user.
[[nodiscard]] inline bool is_own_group(gid_t id) {
  std::vector<char> group_text(1 << 14);
  std::vector<char> user_text(1 << 14);
  group entry{};
  passwd user{};
  group* found_group = nullptr;
  passwd* found_user = nullptr;
  ::getgrgid_r(id, &entry, group_text.data(), group_text.size(), &found_group);
  ::getpwuid_r(::geteuid(), &user, user_text.data(), user_text.size(), &found_user);
  if (found_group == nullptr || found_user == nullptr) return false;
  const std::string_view name = user.pw_name;
  for (char** member = entry.gr_mem; *member != nullptr; ++member) {
    if (name != *member) return false;
  }
  return user.pw_gid == id && name == entry.gr_name;
}

[[nodiscard]] inline bool others_may_write(const std::filesystem::path& path, const struct stat& status) {
  // With an access list, the group's bits bound what the users in that list may do.
  return (status.st_mode & S_IWOTH) != 0 ||
         ((status.st_mode & S_IWGRP) != 0 &&
          (::getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0 ||
           !is_own_group(status.st_gid)));
}

/// Refuses a folder in which another user could replace files.
[[nodiscard]] inline Result<> check_own_folder(const std::filesystem::path& folder) {
  struct stat status{};
  if (::stat(folder.c_str(), &status) != 0) return fail_errno("cannot open the folder " + folder.string());
  if (status.st_uid != ::geteuid()) {
    return fail(folder.string() + " belongs to another user (" + std::to_string(status.st_uid) +
                "), who could replace the key and the data; name a folder of your own, or one that does not "
                "exist yet");
  }
  if (others_may_write(folder, status)) {
    return fail("other users may write in " + folder.string() +
                ", and could replace the key and the data; run `chmod go-w` on it, or name a new folder");
  }
  return {};
}

/// Durably, and under the same name.
[[nodiscard]] inline Result<> move_aside(const std::filesystem::path& path,
                                         const std::filesystem::path& folder) {
  if (::rename(path.c_str(), (folder / path.filename()).c_str()) == 0 && sync_name(path)) return {};
  return fail_errno("cannot move " + path.string() + " aside");
}

/// Durably makes a folder that only this user can enter, and any missing parents. One that exists keeps its
/// mode, and must pass check_own_folder().
[[nodiscard]] inline Result<> make_private_folder(const std::filesystem::path& path) {
  const std::filesystem::path whole =
      !path.has_filename() && path.has_relative_path() ? path.parent_path() : path;
  std::filesystem::path folder;
  for (const std::filesystem::path& part : whole) {
    folder /= part;
    const bool made = ::mkdir(folder.c_str(), folder == whole ? 0700 : 0755) == 0;
    if (made && sync_name(folder)) continue;
    const int cause = errno;
    if (std::error_code ignored; made || !std::filesystem::is_directory(folder, ignored)) {
      return fail_errno("cannot make the folder " + whole.string(), cause);
    }
  }
  return check_own_folder(whole);
}

/// For when fcntl has just failed to lock a file in a cluster's folder, and not because another holds it.
[[nodiscard]] inline tl::unexpected<Error> fail_to_lock(const std::filesystem::path& path, int code = errno) {
  Error error = fail_errno("cannot lock " + path.string(), code).value();
  if (code == ENOLCK || code == ENOSYS || code == EOPNOTSUPP || code == EINVAL) {
    error.message +=
        ". Its file system has no fcntl locks; give a --dir on a local disk, or mount it with locks (Lustre: "
        "flock; NFS: a running lockd)";
  }
  return fail(std::move(error));
}

enum class IfExists : std::uint8_t { replace, keep };

/// Writes a file with mode 0600, durably and at one stroke: readers see all of it or none.
[[nodiscard]] inline Result<> write_private_file(const std::filesystem::path& path, std::string_view text,
                                                 IfExists if_exists = IfExists::replace) {
  const std::string what = "cannot write " + path.string();
  std::string draft = path.string() + ".XXXXXX";
  const Fd file{::mkostemp(draft.data(), O_CLOEXEC)};
  if (!file) return fail_errno(what);
  while (!text.empty()) {
    const ssize_t count = ::write(file.get(), text.data(), text.size());
    if (count < 0 && errno != EINTR) break;
    if (count > 0) text.remove_prefix(static_cast<std::size_t>(count));
  }
  const bool done =
      text.empty() && ::fsync(file.get()) == 0 &&
      (if_exists == IfExists::replace ? ::rename(draft.c_str(), path.c_str()) == 0
                                      : ::link(draft.c_str(), path.c_str()) == 0 || errno == EEXIST);
  const int cause = errno;
  ::unlink(draft.c_str());
  if (!done) return fail_errno(what, cause);
  if (!sync_name(path)) return fail_errno(what);
  return {};
}

/// This process's command line, exactly as it was given.
[[nodiscard]] inline Result<std::vector<std::string>> own_arguments() {
  return read_file("/proc/self/cmdline").map([](const std::string& line) {
    std::vector<std::string> words;
    for (std::size_t at = 0; at < line.size(); at += words.back().size() + 1) words.emplace_back(&line[at]);
    return words;
  });
}

}  // namespace fdsm
