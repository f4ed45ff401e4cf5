// Logs are rotated in signal handlers and coroutines, so `rename` takes no lock, no memory and little stack.
#include "client/output/renames.h"

#include <sys/syscall.h>

#include <charconv>

#include "client/interpose/interposed.h"
#include "client/output/file_bytes.h"
#include "client/output/flushing.h"
#include "client/output/kept_paths.h"
#include "system/files.h"

namespace fdsm::renames {
namespace {

/// No point of cancellation.
int bare(long number, auto... arguments) {
  return static_cast<int>(unchecked_syscall(number, {static_cast<std::uintptr_t>(arguments)...}));
}

void sync(const std::filesystem::path& path, int flags = 0) {
  const int file = bare(SYS_openat, AT_FDCWD, word(path.c_str()), flags | O_NONBLOCK | O_CLOEXEC, 0600);
  if (file >= 0) bare(SYS_fsync, file), bare(SYS_close, file);
}

/// The same on each host. Inodes are soon used again, so it has the time of birth. Empty for a missing file.
std::array<char, 24> lasting_name(const KeptPath& kept) {
  struct statx file{};
  std::array<char, 24> name{};
  if (bare(SYS_statx, AT_FDCWD, word(kept.path().c_str()), 0, STATX_INO | STATX_BTIME, word(&file)) != 0)
    return name;
  const auto birth = static_cast<std::uint64_t>(file.stx_btime.tv_sec) << 32 | file.stx_btime.tv_nsec;
  std::to_chars(name.data(), &name.back(), file.stx_ino + ((file.stx_mask & STATX_BTIME) != 0 ? birth : 0));
  return name;
}

std::pair<dev_t, ino_t> identity(int folder, const char* path) {
  struct stat status{};
  bare(SYS_newfstatat, folder, word(path), word(&status), AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH);
  return {status.st_dev, status.st_ino};
}

int rename_with(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  const auto moved = identity(from_folder, from);
  const KeptPath* const kept = KeptPath::find([&](const KeptPath& one) {
    return KeptPath::keeper_of(one.path().native()) == &one && !one.is_prefix() && moved.second != 0 &&
           identity(AT_FDCWD, one.path().c_str()) == moved;
  });
  const bool is_first = kept != nullptr && identity(AT_FDCWD, kept->mark().c_str()).second == 0;
  if (is_first) sync(kept->mark(), O_CREAT | O_NOFOLLOW), sync(kept->folder());
  const int result =
      bare(flags == 0 ? SYS_renameat : SYS_renameat2, from_folder, word(from), to_folder, word(to), flags);
  const int cause = errno;
  // It may have failed, or have moved another link to the file.
  if (is_first && identity(AT_FDCWD, kept->path().c_str()) == moved)
    bare(SYS_unlinkat, AT_FDCWD, word(kept->mark().c_str()), 0);
  errno = cause;
  return report_new_name(result, to_folder, to);
}

int rename_at(int from_folder, const char* from, int to_folder, const char* to) {
  return rename_with(from_folder, from, to_folder, to, 0);
}
int rename_here(const char* from, const char* to) { return rename_at(AT_FDCWD, from, AT_FDCWD, to); }

}  // namespace

void watch() {
  [[maybe_unused]] static const bool done = divert(std::to_array<Route>({
      {flushing::libc().find<void>("rename"), at<void>(word(rename_here))},
      {flushing::libc().find<void>("renameat"), at<void>(word(rename_at))},
      {flushing::libc().find<void>("renameat2"), at<void>(word(rename_with))},
  }));
}

void note_first_file(KeptPath& kept) {
  const auto name = lasting_name(kept);
  kept.awaits_file = name[0] == '\0';
  if (kept.awaits_file) return;
  const int file =
      bare(SYS_openat, AT_FDCWD, word(kept.witness().c_str()), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (file < 0) return;
  bare(SYS_write, file, word(name.data()), std::strlen(name.data())), bare(SYS_close, file);
  sync(kept.witness()), sync(kept.folder());
}

void note_opening(int descriptor) {
  const int before = errno;
  KeptPath* const kept = KeptPath::find([&](const KeptPath& one) {
    return one.awaits_file && identity(AT_FDCWD, one.path().c_str()) == identity(descriptor, "");
  });
  if (kept != nullptr) note_first_file(*kept);
  errno = before;
}

bool has_first_file_gone(const KeptPath& kept) {
  const std::string first = read_own_file(kept.witness()).value_or("");
  return !first.empty() && first[0] != '\0' && first != lasting_name(kept).data();
}

bool is_marked(const std::filesystem::path& file) { return is_own_file(beside(file, ".fdsm-renamed")); }

bool is_listed_since(const std::filesystem::path& file, const FileEnd& end) {
  struct Move {
    std::array<char, 8> format;
    std::uint64_t place;
    std::uint64_t mark;  ///< A record has the upper half of the last one's.
    std::uint64_t kind;  ///< Its lower half is zero where a restore has closed the list off.
  };
  const std::string list = read_own_file(beside(file, ".fdsm-moves")).value_or("");
  const auto last = from_stored<Move>(list.substr(std::min(list.rfind("fdmove3\n"), list.size())));
  return last && static_cast<std::uint32_t>(last->kind) != 0 &&
         (last->mark ^ (end.length == 0 ? end.digest : end.inode)) > UINT32_MAX;
}

Result<> forget(const std::filesystem::path& file) {
  for (const char* ending : {".fdsm-moves", ".fdsm-first"}) FDSM_TRY(remove_durably(beside(file, ending)));
  return remove_durably(beside(file, ".fdsm-renamed"));
}

Result<> move(const std::filesystem::path& from, const std::filesystem::path& to) {
  if (bare(SYS_renameat, AT_FDCWD, word(from.c_str()), AT_FDCWD, word(to.c_str())) == 0) return {};
  return fail_errno("cannot move " + from.string() + " aside");
}

}  // namespace fdsm::renames
