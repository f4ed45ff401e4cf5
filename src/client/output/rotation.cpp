#include "client/output/rotation.h"

#include <sys/syscall.h>

#include <map>
#include <ranges>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/output/file_bytes.h"
#include "client/output/flushing.h"
#include "client/output/gzip_member.h"
#include "system/files.h"

namespace fdsm::rotation {
namespace {

namespace fs = std::filesystem;

/// The stored form. The new path follows it.
struct MoveHead {
  FileEnd end;
  std::uint64_t path_bytes = 0;
};
struct Move {
  std::uint64_t mark = 0;
  FileEnd end;
  fs::path target;
};

fs::path list_of(const fs::path& path) { return beside(path, ".fdsm-moves"); }

/// Zeros unless it is a regular file.
struct stat status_at(const char* path, int folder = AT_FDCWD) {
  struct stat status{};
  if (::fstatat(folder, path, &status, AT_SYMLINK_NOFOLLOW) != 0 || !S_ISREG(status.st_mode)) status = {};
  return status;
}

Result<> note_move(KeptPath& kept, const fs::path& target) {
  const auto file = AppendedFile::open(kept.path(), O_RDONLY);
  FDSM_TRY(file);
  std::ignore = kept.sync(*file);  // No checkpoint will find it.
  kept.note_end(file->end());
  const fs::path path = list_of(kept.path());
  const Fd list{::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600)};
  const std::string text =
      std::string{stored(MoveHead{file->end(), target.native().size()})} + target.native();
  if (!list) return fail_errno("cannot write " + path.string());
  const std::uint64_t before = length_of(list.get());
  if (write_at(list.get(), before, text) && ::fdatasync(list.get()) == 0) return {};
  const int cause = errno;
  std::ignore = ::ftruncate(list.get(), static_cast<off_t>(before));
  return fail_errno("cannot write " + path.string(), cause);
}

int rename_file(int old_folder, const char* from, int new_folder, const char* to, unsigned flags) {
  const struct stat moved = status_at(from, old_folder);
  KeptPath* const kept = KeptPath::find([&](const KeptPath& one) {
    if (moved.st_ino == 0) return false;
    const char* const slash = std::strrchr(from, '/');
    if (!one.path().native().ends_with(slash != nullptr ? slash : from)) return false;
    const struct stat own = status_at(one.path().c_str());
    return own.st_ino == moved.st_ino && own.st_dev == moved.st_dev;
  });
  if (std::error_code ignored; kept != nullptr) {
    const fs::path folder = new_folder == AT_FDCWD ? fs::current_path(ignored) : path_behind(new_folder);
    if (const Result<> noted = note_move(*kept, folder / to); !noted) say(noted.error().message);
  }
  return static_cast<int>(unchecked_syscall(
      SYS_renameat2,
      {static_cast<unsigned>(old_folder), word(from), static_cast<unsigned>(new_folder), word(to), flags}));
}

Result<std::vector<Move>> moves_of(const fs::path& path) {
  const Result<std::string> text = read_own_file(list_of(path));
  if (!text && text.error().code != ENOENT) return fail(text.error());
  std::vector<Move> moves;
  for (std::string_view rest = text ? std::string_view{*text} : "";
       const auto head = from_stored<MoveHead>(rest);) {
    if (head->path_bytes > rest.size() - sizeof *head) break;
    moves.push_back({text->size() - rest.size(), head->end, rest.substr(sizeof *head, head->path_bytes)});
    rest.remove_prefix(sizeof *head + head->path_bytes);
  }
  return moves;
}

/// The files in folders, and in those just below.
class Folders {
 public:
  [[nodiscard]] const std::map<ino_t, fs::path>& near(const fs::path& path) {
    constexpr int most_names = 200'000;
    const auto [files, is_new] = known_.try_emplace(path.parent_path());
    if (!is_new) return files->second;
    std::error_code error;
    fs::recursive_directory_iterator next{files->first, fs::directory_options::skip_permission_denied, error};
    for (int names = 0; !error && next != end(next) && names < most_names; next.increment(error), ++names) {
      if (next.depth() != 0) next.disable_recursion_pending();
      if (const ino_t inode = status_at(next->path().c_str()).st_ino) files->second[inode] = next->path();
    }
    return files->second;
  }

  /// Empty unless that very file is there, and still begins so.
  [[nodiscard]] fs::path find(const FileEnd& end, const fs::path& last_path) {
    if (end.inode == 0) return "";
    fs::path path = last_path;
    if (status_at(path.c_str()).st_ino != end.inode)
      path = near(path).contains(end.inode) ? near(path).at(end.inode) : "";
    // Nothing else tells an empty one from a stranger that has been given its inode.
    const bool is_known = end.length != 0 || path == last_path || path.stem() == last_path.stem();
    return is_known && holds(path, end) ? path : "";
  }

  [[nodiscard]] static bool holds(const fs::path& path, const FileEnd& end) {
    const auto has_grown = [&](const AppendedFile& file) { return file.has_grown_from(end); };
    return AppendedFile::open(path, O_RDONLY).and_then(has_grown).value_or(false);
  }

 private:
  std::map<fs::path, std::map<ino_t, fs::path>> known_;
};

/// Such as model.log.1 and model.log-20270109.gz, the newest first. One with a note is somebody's own log.
std::vector<fs::path> namesakes_of(const fs::path& path, Folders& folders) {
  const std::string name = path.filename();
  std::multimap<fs::file_time_type, fs::path, std::greater<>> found;
  for (const fs::path& other : folders.near(path) | std::views::values) {
    const std::string longer = other.filename();
    const bool is_namesake = longer.starts_with(name + '.') || longer.starts_with(name + '-');
    if (std::error_code ignored; is_namesake && is_own_file(other) && !is_own_file(beside(other, ".fdsm")))
      found.emplace(fs::last_write_time(other, ignored), other);
  }
  const auto paths = found | std::views::values;
  return {paths.begin(), paths.end()};
}

class Undoing {
 public:
  Undoing(const fs::path& path, const Saved& saved) : path_(path), saved_(saved) {}

  Result<bool> operator()() {
    auto moves = moves_of(path_);
    FDSM_TRY(moves);
    const auto mark = saved_.end.length == 0 ? saved_.mark : first_unsaved(*moves);
    std::erase_if(*moves, [&](const Move& move) { return move.mark < mark; });
    std::vector<fs::path> files;
    for (const Move& move : *moves) files.push_back(folders_.find(move.end, move.target));
    if (files.empty() && (saved_.end.length == 0 || !Folders::holds(path_, saved_.end)))
      files.push_back(rotated_by_others());
    std::erase_if(files, [&](const fs::path& file) { return file.empty() || is_kept_itself(file); });
    if (files.empty()) return false;
    // The one with the saved text comes last, so that a restore which is killed here can be repeated.
    for (const fs::path& file : files | std::views::reverse)
      FDSM_TRY(empty(file, file == files.front() ? saved_.end.length : 0));
    if (saved_.end.length != 0) FDSM_TRY(refill(status_at(files.front().c_str()).st_mode));
    if (!moves->empty() && ::truncate(list_of(path_).c_str(), static_cast<off_t>(mark)) != 0)
      return fail_errno("cannot cut back " + list_of(path_).string());
    say(path_.native(), " is as at the checkpoint again, when it had not been rotated to ",
        files.front().native());
    return true;
  }

 private:
  [[nodiscard]] bool is_kept_itself(const fs::path& file) const {
    std::error_code missing;
    return fs::equivalent(file, path_, missing);
  }

  /// The mark of the move that has taken the saved text away. After an earlier undoing it has another inode.
  [[nodiscard]] std::uint64_t first_unsaved(const std::vector<Move>& moves) {
    for (const bool by_inode : {true, false}) {
      for (const Move& move : moves | std::views::reverse) {
        if (by_inode && move.end.inode != saved_.end.inode) continue;
        const fs::path file = folders_.find(move.end, move.target);
        if (!is_kept_itself(file) && Folders::holds(file, saved_.end)) return move.mark;
      }
      if (Folders::holds(path_, saved_.end)) break;
    }
    return UINT64_MAX;
  }

  [[nodiscard]] fs::path rotated_by_others() {
    fs::path found = folders_.find(saved_.end, path_);
    if (saved_.end.length == 0) return found;
    if (found.empty())
      found = folders_.find({saved_.end.length, saved_.end.digest, saved_.later_inode}, path_);
    bool has_unpacked = false;
    const bool is_half_done = Folders::holds(copy_, saved_.end);
    for (const fs::path& other : namesakes_of(path_, folders_)) {
      if (!found.empty()) break;
      if (Folders::holds(other, saved_.end)) {
        found = other;
      } else if (other.extension() == ".gz" && !std::exchange(has_unpacked, true)) {
        is_packed_ = unpack_gzip(other, unpacked_) && Folders::holds(unpacked_, saved_.end);
        if (is_packed_) found = other;
      }
    }
    if (found.empty()) return is_half_done ? copy_ : "";
    // Between two runs it is the user's to put away, unless it has steps that will be repeated.
    const off_t length = status_at((is_packed_ ? unpacked_ : found).c_str()).st_size;
    return saved_.is_of_this_run || std::cmp_greater(length, saved_.end.length) ? found : "";
  }

  /// So many of its first bytes go into the copy.
  [[nodiscard]] Result<> empty(const fs::path& path, std::uint64_t saved_bytes) const {
    if (path == copy_) return {};
    const bool is_packed = is_packed_ && path != path_;
    const auto file = AppendedFile::open(path, O_RDWR);
    FDSM_TRY(file);
    const auto text = AppendedFile::open(is_packed ? unpacked_ : path, O_RDONLY);
    FDSM_TRY(text);
    if (text->end().length == 0) return {};
    if (saved_bytes != 0) {
      ::unlink(copy_.c_str());
      FDSM_TRY(text->copy(0, saved_bytes, copy_));
    }
    FDSM_TRY(text->copy(saved_bytes, text->end().length, beside(path_, ".fdsm-cut")));
    return file->replace_tail(0, is_packed ? empty_gzip_member : "");
  }

  /// Not by a rename, since the ranks may have opened the file again.
  [[nodiscard]] Result<> refill(mode_t mode) const {
    FDSM_TRY(empty(path_, 0));
    const Fd made{::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode)};
    FDSM_TRY(AppendedFile::open(copy_, O_RDONLY).and_then([&](const AppendedFile& copy) {
      return copy.copy(0, saved_.end.length, path_);
    }));
    ::unlink(copy_.c_str());
    return {};
  }

  const fs::path& path_;
  const Saved& saved_;
  const fs::path copy_ = beside(path_, ".fdsm-saved");
  const fs::path unpacked_ = beside(path_, ".fdsm-unpacked");
  const AtExit<std::function<void()>> tidied_{[this] { ::unlink(unpacked_.c_str()); }};
  Folders folders_;
  bool is_packed_ = false;
};

}  // namespace

void watch_renames() {
  [[maybe_unused]] static const bool done = [] {
    auto* const plain =
        +[](const char* from, const char* to) { return rename_file(AT_FDCWD, from, AT_FDCWD, to, 0); };
    auto* const in_folders = +[](int old_folder, const char* from, int new_folder, const char* to) {
      return rename_file(old_folder, from, new_folder, to, 0);
    };
    const flushing::Runtime libc = flushing::libc();
    return divert(std::to_array<Route>({{libc.find<void>("rename"), at<void>(word(plain))},
                                        {libc.find<void>("renameat"), at<void>(word(in_folders))},
                                        {libc.find<void>("renameat2"), at<void>(word(rename_file))}}));
  }();
}

std::uint64_t mark(const fs::path& path) {
  return static_cast<std::uint64_t>(status_at(list_of(path).c_str()).st_size);
}

void forget(const fs::path& path) { ::unlink(list_of(path).c_str()); }

std::optional<fs::path> followed(const KeptPath& kept) {
  const FileEnd last = kept.last_end();
  const struct stat named = status_at(kept.path().c_str());
  if (last.inode == 0 || named.st_ino == last.inode || named.st_size != 0) return std::nullopt;
  std::optional<fs::path> found;
  for (const int descriptor : flushing::open_descriptors().value_or(std::vector<int>{})) {
    if ((::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY) continue;
    if (KeptPath::of(descriptor) == &kept) return std::nullopt;
    const struct stat file = status_behind(descriptor);
    if (file.st_ino == last.inode && std::cmp_greater(file.st_size, last.length) && file.st_nlink != 0 &&
        Folders::holds(path_behind(descriptor), last))
      found = path_behind(descriptor);
  }
  return found;
}

Result<bool> undo(const fs::path& path, const Saved& saved) { return Undoing{path, saved}(); }

}  // namespace fdsm::rotation
