// Making the files what a list says. A file is written in place, so that whatever holds it goes on with it.
#include <ranges>

#include "client/connection/process.h"
#include "client/output/cached_files.h"
#include "client/output/file_bytes.h"
#include "client/output/file_copies.h"
#include "client/output/file_reader.h"
#include "client/output/set_aside.h"

namespace fdsm {

namespace fs = std::filesystem;

class FileCopies::Restore {
 public:
  Restore(const FileCopies& copies, const Wish& wish, List list, Found found)
      : copies_(copies), wish_(wish), list_(std::move(list)), found_(std::move(found)) {}

  Result<bool> run() {
    if (wish_.only_cached) leave_out_uncached();
    find_twins();
    FDSM_TRY(compare());
    FDSM_TRY(check_others());
    if (!changed_.empty()) FDSM_TRY(note_cached());
    open_modes();
    // They would take a file back to another time.
    for (const fs::path& path : found_.hidden) {
      if (path.extension() == ".fdsm-undo") FDSM_TRY(remove_durably(path));
    }
    for (const auto& [name, now] : found_.files) {
      if (changed_.contains(name)) FDSM_TRY(take_away(name, now));
    }
    aside_.close();
    for (const auto& [name, entry] : list_) {
      if (!stays_.contains(name) && !twins_.contains(name)) FDSM_TRY(bring_back(name, entry));
    }
    for (const std::string& name : twins_ | std::views::keys) FDSM_TRY(bring_back(name, list_.at(name)));
    for (const auto& [name, entry] : list_ | std::views::reverse) {
      if (!S_ISLNK(entry.mode) && (!stays_.contains(name) || found_.files[name].mode != entry.mode))
        ::chmod(path_of(name).c_str(), static_cast<mode_t>(entry.mode) & ALLPERMS);
    }
    return !changed_.empty();
  }

 private:
  [[nodiscard]] fs::path path_of(const std::string& name) const { return copies_.kept_.folder() / name; }
  [[nodiscard]] fs::path copy_of(const Entry& entry) const { return copies_.in_store("copy-", entry.copy); }

  /// Not if that would change it under a name that it has gained since, as an input or a backup may have.
  [[nodiscard]] bool may_be_written(const std::string& name, const Entry& now) const {
    const auto then = list_.find(name);
    return then != list_.end() && S_ISREG(then->second.mode) && S_ISREG(now.mode) && !twins_.contains(name) &&
           (now.links == 1 || (now.inode == then->second.inode && now.links <= then->second.links));
  }

  void leave_out_uncached() {
    std::erase_if(list_, [&](const auto& file) {
      return !S_ISDIR(file.second.mode) && !cached_files::has_format(copy_of(file.second));
    });
    std::erase_if(found_.files, [&](const auto& file) { return !list_.contains(file.first); });
    std::erase_if(found_.hidden, [&](const fs::path& path) {
      const fs::path owner = path.parent_path() / path.stem().native().substr(1);
      return !list_.contains(owner.lexically_relative(copies_.kept_.folder()));
    });
  }

  /// Of the names that one file had, one gets its text, and the others are linked to that unless they still
  /// are.
  void find_twins() {
    std::map<std::pair<std::uint64_t, std::uint64_t>, std::vector<std::string>> files;
    for (const auto& [name, entry] : list_) {
      if (S_ISREG(entry.mode) && entry.links > 1) files[{entry.inode, entry.digest}].push_back(name);
    }
    for (const auto& [file, names] : files) {
      const auto now = [&](const std::string& name) {
        return found_.files.contains(name) ? found_.files.at(name) : Entry{};
      };
      const std::string main = std::ranges::max(names, {}, [&](const std::string& name) {
        return std::pair{may_be_written(name, now(name)), now(name).inode == file.first};
      });
      for (const std::string& name : names) {
        const bool is_linked = now(name).inode == now(main).inode && now(main).inode != 0;
        // If the file has gained a name, it goes aside under all of these.
        const bool is_swapped = !may_be_written(main, now(main)) &&
                                (now(main).length != list_.at(main).length ||
                                 !has_text(path_of(main), false, list_.at(main)).value_or(false));
        if (name != main && (!is_linked || is_swapped)) twins_[name] = main;
      }
    }
  }

  Result<> compare() {
    for (const auto& [name, entry] : list_) {
      const auto there = found_.files.find(name);
      const Entry now = there != found_.files.end() ? there->second : Entry{};
      Result<bool> fits =
          (now.mode & S_IFMT) == (entry.mode & S_IFMT) &&
          (now.length == entry.length || (now.length > entry.length && may_be_written(name, now)));
      if (twins_.contains(name)) fits = false;
      if (*fits && !S_ISDIR(entry.mode)) fits = has_text(path_of(name), S_ISLNK(entry.mode), entry);
      FDSM_TRY(fits);
      if (*fits) stays_.insert(name);
      if (!*fits || now.length != entry.length) changed_.insert(name);
      if (*fits || S_ISDIR(entry.mode)) continue;
      fits = copies_.has_copy(entry);
      FDSM_TRY(fits);
      if (!*fits) {
        return fail(Error{path_of(name).string() + " has changed since the checkpoint, and " +
                              copies_.store_.string() + " lacks its copy",
                          inexact});
      }
    }
    for (const std::string& name : found_.files | std::views::keys) {
      if (!list_.contains(name)) changed_.insert(name);
    }
    return {};
  }

  [[nodiscard]] Result<> check_others() const {
    for (const fs::path& anchor : wish_.others) {
      for (const std::string& name : changed_) {
        if (!is_under_anchor(path_of(name), anchor)) continue;
        return fail(Error{path_of(name).string() +
                              " has been kept by another job since the checkpoint, and a restore would take "
                              "its output away. Move that job's files elsewhere, with the hidden ones",
                          inexact});
      }
    }
    return {};
  }

  /// For the ranks that come later.
  [[nodiscard]] Result<> note_cached() const {
    std::string names;
    for (const std::string& name : changed_) {
      const auto then = list_.find(name);
      const fs::path copy = then != list_.end() ? copy_of(then->second) : "";
      if ((cached_files::has_format(path_of(name)) || cached_files::has_format(copy)) &&
          !cached_files::lacks_only_mark(path_of(name), copy))
        names.append(name).push_back('\0');
    }
    const fs::path note = copies_.store_ / "changed";
    return names.empty() || wish_.only_cached ? remove_durably(note) : write_private_file(note, names);
  }

  void open_modes() {
    for (auto& [name, now] : found_.files) {
      const bool is_written = changed_.contains(name) && may_be_written(name, now);
      const mode_t needed = S_ISDIR(now.mode) ? S_IRWXU : is_written ? S_IRUSR | S_IWUSR : 0;
      if (changed_.empty() || (now.mode & needed) == needed) continue;
      now.mode |= needed;
      ::chmod(path_of(name).c_str(), static_cast<mode_t>(now.mode) & ALLPERMS);
    }
  }

  Result<> take_away(const std::string& name, const Entry& now) {
    aside_.drop_earlier(name);
    const fs::path folder = fs::path{name}.parent_path();
    if (!folder.empty() && !stays_.contains(folder)) return {};  // It has gone with its folder.
    if (!may_be_written(name, now)) return aside_.take(name);
    const fs::path path = path_of(name);
    const bool is_cut = stays_.contains(name);
    const std::uint64_t length = list_.at(name).length;
    const auto file = AppendedFile::open(path, O_RDWR);
    FDSM_TRY(file);
    const auto room = aside_.room_for(name);
    Result<> saved = room.and_then(
        [&](const fs::path& to) { return is_cut ? file->copy_tail(length, to) : copy_file_text(path, to); });
    if (!saved) {
      if (saved.error().code != ENOSPC && saved.error().code != EDQUOT) return saved;
      if (room) ::unlink(room->c_str());
      // On a full disk this may be what lets the job go on. But the text may be the only copy of a user's.
      if (!is_cut && !wish_.repeats) return saved;
      say(path.native(), " is put back, and there is no room to set the rest aside");
    }
    return is_cut ? file->replace_tail(length, "") : Result<>{};
  }

  Result<> bring_back(const std::string& name, const Entry& entry) const {
    const fs::path path = path_of(name);
    const std::string what = "cannot put back " + path.string();
    if (S_ISDIR(entry.mode)) return ::mkdir(path.c_str(), S_IRWXU) == 0 ? Result<>{} : fail_errno(what);
    if (twins_.contains(name) && ::link(path_of(twins_.at(name)).c_str(), path.c_str()) == 0) return {};
    auto text = FileReader::open(copy_of(entry));
    FDSM_TRY(text);
    if (!S_ISLNK(entry.mode)) return text->copy_until(entry.length, path);
    return text->file().read(0, entry.length).and_then([&](const std::string& target) {
      return ::symlink(target.c_str(), path.c_str()) == 0 ? Result<>{} : fail_errno(what);
    });
  }

  const FileCopies& copies_;
  const Wish& wish_;
  List list_;
  Found found_;
  const AsidePlace aside_{copies_.kept_, wish_.repeats};
  std::set<std::string> stays_;  ///< Those that begin with the list's text.
  std::set<std::string> changed_;
  std::map<std::string, std::string> twins_;  ///< Each is to be linked to the second.
};

Result<bool> FileCopies::put_back(ListId id, const Wish& wish) const {
  auto list = read_list(id);
  FDSM_TRY(list);
  Found found;
  FDSM_TRY(walk("", found));
  return Restore{*this, wish, std::move(*list), std::move(found)}.run();
}

std::set<std::string> FileCopies::changed_cached_files() const {
  std::set<std::string> names;
  const std::string text = read_own_file(store_ / "changed").value_or("");
  for (const auto name : std::views::split(text, '\0')) {
    if (!name.empty()) names.emplace(name.begin(), name.end());
  }
  return names;
}

bool FileCopies::has_inode(ListId id, const fs::path& path, std::uint64_t inode) const {
  const List list = read_list(id).value_or(List{});
  const auto entry = list.find(path.lexically_relative(kept_.folder()));
  return entry != list.end() && entry->second.inode == inode;
}

bool FileCopies::is_older(ListId id, const fs::path& other) const {
  std::error_code missing;
  return fs::last_write_time(in_store("list-", id), missing) < fs::last_write_time(other, missing);
}

}  // namespace fdsm
