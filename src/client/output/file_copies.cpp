#include "client/output/file_copies.h"

#define XXH_INLINE_ALL
#include <linux/magic.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <ranges>

#include "client/connection/process.h"
#include "client/output/file_bytes.h"
#include "client/output/renames.h"
#include "system/files.h"

namespace fdsm {
namespace {

namespace fs = std::filesystem;

/// How often a look is made again because a process has made or moved a file meanwhile.
constexpr int most_looks = 8;

/// Goes through a file's bytes, or a link's target, from the start.
class Reader {
 public:
  [[nodiscard]] static Result<Reader> open(const fs::path& path, bool is_link = false) {
    auto file = AppendedFile::open(is_link ? "" : path, O_RDONLY);
    FDSM_TRY(file);
    std::error_code missing;
    return Reader{std::move(*file), is_link ? fs::read_symlink(path, missing).native() : ""};
  }

  [[nodiscard]] static Result<bool> has_text(const fs::path& path, bool is_link, std::uint64_t length,
                                             std::uint64_t digest) {
    return open(path, is_link).and_then([&](Reader text) { return text.begins_with(length, digest); });
  }

  /// Or to the end. It writes them to the same place of `to`, if there is one.
  [[nodiscard]] Result<> read_until(std::uint64_t until, const Fd& to = {}, const fs::path& name = {}) {
    constexpr std::uint64_t piece = 128 << 10;
    while (at < until) {
      const std::uint64_t bytes = std::min(piece, until - at);
      const auto text = target_.empty() ? file.read(at, bytes) : target_.substr(at, bytes);
      FDSM_TRY(text);
      if (text->empty()) break;
      if (to && !write_at(to.get(), at, *text)) return fail_errno("cannot write " + name.string());
      XXH3_64bits_update(state_.get(), text->data(), text->size());
      at += text->size();
    }
    return {};
  }
  [[nodiscard]] std::uint64_t digest() const { return XXH3_64bits_digest(state_.get()); }
  [[nodiscard]] Result<bool> begins_with(std::uint64_t length, std::uint64_t wanted) {
    return read_until(length).map([&] { return at == length && digest() == wanted; });
  }

  AppendedFile file;
  std::uint64_t at = 0;

 private:
  Reader(AppendedFile opened, std::string target) : file(std::move(opened)), target_(std::move(target)) {
    XXH3_64bits_reset(state_.get());
  }

  std::string target_;
  std::unique_ptr<XXH3_state_t> state_ = std::make_unique<XXH3_state_t>();
};

std::int64_t nanoseconds_of(auto time) { return std::int64_t{time.tv_sec} * 1'000'000'000 + time.tv_nsec; }

/// The file system's own. Zero for one in memory, where a store through a mapping changes no time.
std::int64_t time_in(const fs::path& folder) {
  struct statfs system{};
  struct stat status{};
  if (::statfs(folder.c_str(), &system) != 0 || system.f_type == TMPFS_MAGIC ||
      ::utimensat(AT_FDCWD, folder.c_str(), nullptr, 0) != 0 || ::stat(folder.c_str(), &status) != 0)
    return 0;
  return nanoseconds_of(status.st_ctim);
}

Result<> sync_folder(const fs::path& folder) {
  return sync_name(folder / "") ? Result<>{} : fail_errno("cannot sync " + folder.string());
}

/// A restore would take the job's own data away.
bool holds_checkpoints(const fs::path& path) {
  std::error_code missing;
  return (path.filename() == "cluster.toml" && fs::exists(path.parent_path() / "key", missing)) ||
         (path.filename() == "holder" && path.parent_path().filename().native().starts_with("writer-"));
}

}  // namespace

FileCopies::FileCopies(const KeptPath& kept, const fs::path& anchor)
    : kept_(kept), store_(beside(anchor, ".fdsm-copies")) {}

fs::path FileCopies::in_store(const char* kind, std::uint64_t id) const {
  return store_ / (kind + std::to_string(id));
}

Result<> FileCopies::walk(const std::string& folder, Found& found) const {
  std::error_code error;
  for (fs::directory_iterator next{kept_.folder() / folder, error}; !error && next != end(next);
       next.increment(error)) {
    const fs::path& path = next->path();
    const std::string name = path.filename();
    if (is_hidden(name)) {
      if (kept_.covers((path.parent_path() / name.substr(1, name.find(".fdsm") - 1)).native()))
        found.hidden.push_back(path);
      continue;
    }
    if (!kept_.covers(path.native())) continue;
    if (holds_checkpoints(path))
      return fail("cannot keep " + path.parent_path().string() +
                  ", which has checkpoints; narrow the prefix");
    // Another host may have changed it just now.
    struct statx file{};
    if (::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS,
                &file) != 0) {
      if (errno == ENOENT) continue;
      return fail_errno("cannot read " + path.string());
    }
    if (S_ISDIR(file.stx_mode)) {
      found.files[folder + name] = {.mode = file.stx_mode};
      FDSM_TRY(walk(folder + name + "/", found));
    } else if (S_ISREG(file.stx_mode) || S_ISLNK(file.stx_mode)) {
      found.files[folder + name] = {.mode = file.stx_mode,
                                    .links = file.stx_nlink,
                                    .length = file.stx_size,
                                    .inode = file.stx_ino,
                                    .changed_at = nanoseconds_of(file.stx_ctime)};
    }
  }
  if (error && error.value() != ENOENT)
    return fail_errno("cannot list " + (kept_.folder() / folder).string(), error.value());
  return {};
}

Result<FileCopies::List> FileCopies::read_list(ListId id) const {
  const auto text = read_own_file(in_store("list-", id));
  if (!text && text.error().code != ENOENT) return fail(text.error());
  if (!text || (XXH3_64bits(text->data(), text->size()) | 1) != id)
    return fail(Error{store_.string() + " lacks the checkpoint's list of files", inexact});
  List list;
  std::string_view rest = *text;
  while (const auto entry = from_stored<Entry>(rest)) {
    list.emplace(rest.substr(sizeof(Entry), entry->name_bytes), *entry);
    rest.remove_prefix(sizeof(Entry) + entry->name_bytes);
  }
  return list;
}

Result<bool> FileCopies::has_copy(const Entry& entry) const {
  return Reader::has_text(in_store("copy-", entry.copy), false, entry.length, entry.digest);
}

Result<> FileCopies::copy(const std::string& name, Entry& entry, const Entry* old) const {
  auto text = Reader::open(kept_.folder() / name, S_ISLNK(entry.mode));
  FDSM_TRY(text);
  // First, since a store through a mapping changes the time only of a file that has been synced.
  FDSM_TRY(text->file.sync());
  if (old != nullptr) {
    // The rest of a longer copy is another list's.
    std::error_code missing;
    const std::uint64_t copied = fs::file_size(in_store("copy-", old->copy), missing);
    const bool may_serve = !missing && entry.length >= old->length &&
                           (entry.length == old->length ? copied >= old->length : copied == old->length);
    const auto has_grown = may_serve ? text->begins_with(old->length, old->digest) : false;
    FDSM_TRY(has_grown);
    if (!*has_grown) return copy(name, entry, nullptr);
  }
  entry.copy = old != nullptr ? old->copy : random_name();
  if (old == nullptr || entry.length > old->length) {
    const fs::path to = in_store("copy-", entry.copy);
    const Fd file{::open(to.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600)};
    if (!file) return fail_errno("cannot write " + to.string());
    FDSM_TRY(text->read_until(entry.length, file, to));
    if (::fdatasync(file.get()) != 0) return fail_errno("cannot write " + to.string());
  }
  entry.length = text->at;
  entry.digest = text->digest();
  return {};
}

Result<FileCopies::ListId> FileCopies::look(ListId last, bool trusts_times) const {
  FDSM_TRY(make_private_folder(store_));
  List before = read_list(last).value_or(List{});
  for (int round = 0; round < most_looks; ++round, trusts_times = true) {
    const std::int64_t now = time_in(store_);
    Found found;
    FDSM_TRY(walk("", found));
    std::map<std::uint64_t, const Entry*> by_inode;  // For those that have been renamed.
    for (const auto& [name, entry] : before) by_inode[entry.inode] = &entry;
    std::string text;
    std::set<fs::path> folders;
    for (auto& [name, entry] : found.files) {
      const auto namesake = before.find(name);
      const Entry* old = by_inode[entry.inode];
      if (old == nullptr && namesake != before.end()) old = &namesake->second;
      const bool is_same = trusts_times && namesake != before.end() && old != nullptr &&
                           old->inode == entry.inode && old->changed_at == entry.changed_at &&
                           old->length == entry.length;
      if (!is_same) folders.insert((kept_.folder() / name).parent_path());
      if (is_same && !S_ISDIR(entry.mode)) {
        std::tie(entry.digest, entry.copy) = std::tie(old->digest, old->copy);
      } else if (!S_ISDIR(entry.mode)) {
        const bool may_build_on_it = old != nullptr && (trusts_times || has_copy(*old).value_or(false));
        FDSM_TRY(copy(name, entry, may_build_on_it ? old : nullptr));
        if (entry.changed_at >= now) entry.changed_at = 0;
      }
      entry.name_bytes = name.size();
      text.append(stored(entry)).append(name);
    }
    for (const std::string& name : before | std::views::keys) {
      if (!found.files.contains(name)) folders.insert((kept_.folder() / name).parent_path());
    }
    for (const fs::path& folder : folders) FDSM_TRY(sync_folder(folder));
    // A part that is being compressed could otherwise be missed under both its names.
    Found after;
    FDSM_TRY(walk("", after));
    before = std::move(found.files);
    if (!std::ranges::equal(before | std::views::keys, after.files | std::views::keys)) continue;
    const ListId id = XXH3_64bits(text.data(), text.size()) | 1;
    // That syncs the names of the copies too.
    if (id != last || !trusts_times) FDSM_TRY(write_private_file(in_store("list-", id), text));
    return id;
  }
  return fail("files that begin with " + kept_.path().string() +
              " keep coming and going during the checkpoint; wait for what writes them");
}

Result<> FileCopies::bring_back(const std::string& name, const Entry& entry) const {
  const fs::path path = kept_.folder() / name;
  const std::string what = "cannot put back " + path.string();
  if (S_ISDIR(entry.mode)) return ::mkdir(path.c_str(), S_IRWXU) == 0 ? Result<>{} : fail_errno(what);
  auto text = Reader::open(in_store("copy-", entry.copy));
  FDSM_TRY(text);
  if (S_ISLNK(entry.mode)) {
    return text->file.read(0, entry.length).and_then([&](const std::string& target) {
      return ::symlink(target.c_str(), path.c_str()) == 0 ? Result<>{} : fail_errno(what);
    });
  }
  // A rank that has yet to keep it may have opened it just now.
  const Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600)};
  if (!file) return fail_errno(what);
  FDSM_TRY(text->read_until(entry.length, file, path));
  return ::fdatasync(file.get()) == 0 ? Result<>{} : fail_errno(what);
}

Result<bool> FileCopies::put_back(ListId id) const {
  const auto list = read_list(id);
  FDSM_TRY(list);
  Found found;
  FDSM_TRY(walk("", found));
  std::set<std::string> stays;
  for (const auto& [name, entry] : *list) {
    const auto there = found.files.find(name);
    const Entry now = there != found.files.end() ? there->second : Entry{};
    // Cutting a file would cut it under its other names too.
    const bool may_be_cut = S_ISREG(now.mode) && now.links == 1 && (now.mode & S_IWUSR) != 0;
    Result<bool> fits = (now.mode & S_IFMT) == (entry.mode & S_IFMT) &&
                        (now.length == entry.length || (now.length > entry.length && may_be_cut));
    if (*fits && !S_ISDIR(entry.mode))
      fits = Reader::has_text(kept_.folder() / name, S_ISLNK(entry.mode), entry.length, entry.digest);
    FDSM_TRY(fits);
    if (*fits) stays.insert(name);
    if (*fits || S_ISDIR(entry.mode)) continue;
    fits = has_copy(entry);
    FDSM_TRY(fits);
    if (!*fits) {
      return fail(Error{(kept_.folder() / name).string() + " has changed since the checkpoint, and " +
                            store_.string() + " lacks its copy",
                        inexact});
    }
  }

  // They would take a file back to another time.
  for (const fs::path& path : found.hidden) {
    if (path.extension() == ".fdsm-undo") FDSM_TRY(remove_durably(path));
  }
  const fs::path aside = kept_.next_aside();
  bool has_changed = stays.size() != list->size();
  for (const auto& [name, now] : found.files) {
    const fs::path path = kept_.folder() / name;
    const fs::path folder = fs::path{name}.parent_path();
    const bool has_gone_with_its_folder = !folder.empty() && !stays.contains(folder);
    if (has_gone_with_its_folder || (stays.contains(name) && now.length == list->at(name).length)) continue;
    has_changed = true;
    const auto room = kept_.room_in(aside, name);
    FDSM_TRY(room);
    if (!stays.contains(name)) {
      FDSM_TRY(renames::move(path, *room));
      continue;
    }
    const auto file = AppendedFile::open(path, O_RDWR);
    FDSM_TRY(file);
    // On a full disk, the cut may be what lets the job go on.
    const Result<> saved = file->copy_tail(list->at(name).length, *room);
    if (!saved && saved.error().code != ENOSPC && saved.error().code != EDQUOT) return fail(saved.error());
    if (!saved) say(path.native(), " is cut back, and there is no room to set the rest aside");
    FDSM_TRY(file->replace_tail(list->at(name).length, ""));
  }
  for (const auto& [name, entry] : *list) {
    if (!stays.contains(name)) FDSM_TRY(bring_back(name, entry));
  }
  for (const auto& [name, entry] : *list | std::views::reverse) {
    if (!S_ISLNK(entry.mode) && (!stays.contains(name) || found.files[name].mode != entry.mode))
      ::chmod((kept_.folder() / name).c_str(), static_cast<mode_t>(entry.mode) & ALLPERMS);
  }
  return has_changed;
}

void FileCopies::keep_only(const std::set<ListId>& ids) const {
  std::set<fs::path> needed;
  for (const ListId id : ids) {
    const auto list = read_list(id);
    if (!list && list.error().code != inexact) return;
    needed.insert(in_store("list-", id));
    for (const auto& [name, entry] : list.value_or(List{})) needed.insert(in_store("copy-", entry.copy));
  }
  for_each_in(store_, [&](const fs::path& path) {
    const std::string name = path.filename();
    if ((name.starts_with("list-") || name.starts_with("copy-")) && !needed.contains(path))
      ::unlink(path.c_str());
  });
}

Result<std::vector<fs::path>> FileCopies::anchors_within() const {
  Found found;
  FDSM_TRY(walk("", found));
  std::vector<fs::path> anchors;
  for (const fs::path& path : found.hidden) {
    if (path.extension() == note_ending)
      anchors.push_back(path.parent_path() / path.stem().native().substr(1));
  }
  return anchors;
}

}  // namespace fdsm
