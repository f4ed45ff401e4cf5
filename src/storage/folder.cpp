#include "storage/folder.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <xxhash.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "system/files.h"

namespace fdsm::storage {
namespace {

constexpr const char* label_name = "identity";
constexpr const char* unstarted_name = "unstarted";
constexpr std::array file_names{label_name, "log", "witness"};
constexpr std::string_view format_line = "fdsm store format 6\n";
/// Each format reads the entries of those before, so the label is all that has to change.
constexpr std::array<std::string_view, 6> known_formats{"fdsm store format 1\n", "fdsm store format 2\n",
                                                        "fdsm store format 3\n", "fdsm store format 4\n",
                                                        "fdsm store format 5\n", format_line};

std::uint64_t hash(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

std::string with_checksum(std::string_view text) {
  return fmt::format("{}checksum {:016x}\n", text, hash(text));
}

std::string owner_line(const Identity& identity) {
  return fmt::format("node {} of cluster {}\n", raw(identity.node), identity.cluster);
}

// A name that cannot be looked up is not known to be absent.
bool may_exist(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::exists(path, error) || error;
}

/// No copy of the folder has the same, and neither has a snapshot after a reboot.
std::string formatting_note(const std::filesystem::path& folder, long formatter) {
  struct stat label{};
  const auto boot = read_file("/proc/sys/kernel/random/boot_id");
  if (!boot || ::stat((folder / label_name).c_str(), &label) != 0) return {};
  return fmt::format("{} {} {}.{} {}", formatter, label.st_ino, label.st_ctim.tv_sec, label.st_ctim.tv_nsec,
                     *boot);
}

}  // namespace

bool is_blank(const std::filesystem::path& folder) {
  return std::ranges::none_of(file_names, [&](const char* name) { return may_exist(folder / name); });
}

bool is_unused(const std::filesystem::path& folder) {
  std::error_code error;
  return is_blank(folder) ||
         (std::filesystem::exists(folder / unstarted_name, error) &&
          (!may_exist(folder / "log") || std::filesystem::is_empty(folder / "log", error)));
}

bool awaits_first_start(const std::filesystem::path& folder, const Identity& identity) {
  return is_unused(folder) &&
         read_file(folder / label_name).value_or("").find(owner_line(identity)) != std::string::npos;
}

void discard(const std::filesystem::path& folder) {
  for (const char* name : file_names) ::unlink((folder / name).c_str());
  for (const char* name : {unstarted_name, "parity", "outline", "mirror"}) ::unlink((folder / name).c_str());
}

Result<Folder> Folder::lock(const std::filesystem::path& path, const Identity& identity) {
  if (identity.cluster.empty() ||
      !std::ranges::all_of(identity.cluster, [](char letter) { return letter > ' ' && letter <= '~'; })) {
    return fail("a cluster id must be printable text without spaces");
  }
  FDSM_TRY(make_private_folder(path));
  Fd fd{::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!fd) return fail_errno("cannot open the folder " + path.string());
  // Some network file systems cannot lock a folder at all.
  if (::flock(fd.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return fail("the folder " + path.string() + " is in use by another node");
  }
  return Folder(path, identity, std::move(fd));
}

std::string Folder::label(std::string_view format, Origin origin) const {
  return with_checksum(fmt::format("{}{}origin {}\n", format, owner_line(identity_),
                                   origin == Origin::founder ? "founder" : "replacement"));
}

Result<std::optional<Label>> Folder::read_label() const {
  const Result<std::string> text = read_file(path_ / label_name);
  if (!text) return text.error().code == ENOENT ? Result<std::optional<Label>>{} : fail(text.error());
  for (const Origin origin : {Origin::founder, Origin::replacement}) {
    for (const std::string_view format : known_formats) {
      if (*text == label(format, origin)) return Label{.origin = origin, .outdated = format != format_line};
    }
  }
  if (*text != with_checksum(text->substr(0, text->rfind("checksum ")))) return std::nullopt;

  const auto line_at = [](std::string_view rest) { return std::string(rest.substr(0, rest.find('\n'))); };
  if (std::ranges::none_of(known_formats,
                           [&](std::string_view format) { return text->starts_with(format); })) {
    return fail(
        fmt::format("{} holds '{}', and this fdsm reads nothing after '{}'; use the fdsm that wrote it",
                    path_.string(), line_at(*text), line_at(format_line)));
  }
  return fail(fmt::format("{} belongs to {}, and this is {}; give this node its own folder", path_.string(),
                          line_at(text->substr(format_line.size())), line_at(owner_line(identity_))));
}

bool Folder::has_label() const { return may_exist(path_ / label_name); }

Result<> Folder::write_label(Origin origin) const {
  return write_private_file(path_ / label_name, label(format_line, origin));
}

std::uint64_t Folder::identity_hash() const { return hash(owner_line(identity_)); }

Result<> Folder::mark_unstarted() const { return write_private_file(path_ / unstarted_name, ""); }

bool Folder::unstarted() const { return ::faccessat(fd_.get(), unstarted_name, F_OK, 0) == 0; }

// Without it, the start only takes longer.
void Folder::note_formatter() const {
  std::ofstream{path_ / unstarted_name} << formatting_note(path_, ::getpid());
}

bool Folder::just_formatted() const {
  const std::string note = read_file(path_ / unstarted_name).value_or("");
  const long formatter = std::strtol(note.c_str(), nullptr, 10);
  return formatter > 0 && note == formatting_note(path_, formatter) &&
         ::kill(static_cast<pid_t>(formatter), 0) == 0;
}

Result<> Folder::mark_started() const {
  // The folder may have been copied into place a moment ago, and saves are about to depend on all of it.
  for (const char* name : file_names) {
    const Fd file{::openat(fd_.get(), name, O_RDONLY | O_CLOEXEC)};
    if (file && ::fsync(file.get()) != 0) return fail_errno("cannot sync " + (path_ / name).string());
  }
  if (!sync_name(path_) || (::unlinkat(fd_.get(), unstarted_name, 0) != 0 && errno != ENOENT) ||
      (::fsync(fd_.get()) != 0 && errno != EINVAL)) {
    return fail_errno("cannot note the start in " + path_.string());
  }
  return {};
}

}  // namespace fdsm::storage
