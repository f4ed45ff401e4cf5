#include "client/output/set_aside.h"

#include <algorithm>
#include <map>

#include "client/output/file_bytes.h"
#include "client/output/file_reader.h"
#include "client/output/renames.h"

namespace fdsm {
namespace {

namespace fs = std::filesystem;

constexpr const char* repeats_mark = ".fdsm-repeated";

/// Zero if it is missing. Another host may have changed it just now.
ino_t inode_of(const fs::path& path) {
  struct statx now{};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_INO, &now);
  return now.stx_ino;
}

std::optional<fs::path> find_aside(const KeptPath& kept, const Holder& holder) {
  std::optional<fs::path> found;
  fs::path top = kept.folder();
  for (const fs::path& part : fs::path{holder.path}.lexically_relative(kept.folder())) {
    for_each_in(top / kept.undone().filename(), [&](const fs::path& place) {
      const fs::path path = place / fs::path{holder.path}.lexically_relative(top);
      if (inode_of(path) == holder.inode) found = path;
    });
    top /= part;
  }
  return found;
}

/// Its old text stays aside, if there is room. With no model it is empty, or all zeros if it is mapped.
Result<> recall(const fs::path& aside, const fs::path& path, bool has_model, bool is_mapped) {
  const fs::path text = aside.native() + ".fdsm-text";
  const auto file = AppendedFile::open(aside, O_RDWR);
  FDSM_TRY(file);
  const auto length = static_cast<off_t>(file->end().length);
  if (!copy_file_text(aside, text)) ::unlink(text.c_str());
  FDSM_TRY(has_model ? copy_file_text(path, aside) : file->replace_tail(0, ""));
  if (!has_model && is_mapped && ::ftruncate(file->descriptor().get(), length) != 0)
    return fail_errno("cannot put back " + path.string());
  std::error_code ignored;
  if (has_model) fs::permissions(aside, fs::status(path, ignored).permissions(), ignored);
  FDSM_TRY(renames::move(aside, path));
  std::ignore = renames::move(text, aside);
  return {};
}

/// Descriptors that have shared an offset go on so.
class Reopener {
 public:
  Result<> reopen(const Holder& holder) {
    const int descriptor = holder.descriptor;
    const int flags = holder.flags & (O_ACCMODE | O_APPEND | O_SYNC | O_PATH);
    const struct stat old = status_behind(descriptor);
    const auto [twin, is_first] = reopened_.try_emplace({holder.inode, flags, holder.place}, descriptor);
    const mode_t mode = old.st_mode & ACCESSPERMS;
    const Fd file{is_first ? ::open(holder.path.c_str(), flags | O_CREAT | O_CLOEXEC, mode)
                           : ::fcntl(twin->second, F_DUPFD_CLOEXEC, 0)};
    const bool adds = holder.writes() && holder.place >= old.st_size;
    adds ? ::lseek(file.get(), 0, SEEK_END) : ::lseek(file.get(), holder.place, SEEK_SET);
    Appender* const appender = KeptPath::appender_of(descriptor);
    if (::dup3(file.get(), descriptor, ::fcntl(descriptor, F_GETFD) == FD_CLOEXEC ? O_CLOEXEC : 0) < 0)
      return fail_errno("cannot open " + holder.path + " again");
    if (appender != nullptr) appender->follow(descriptor, old.st_size);
    return {};
  }

 private:
  std::map<std::tuple<ino_t, int, off_t>, int> reopened_;
};

}  // namespace

AsidePlace::AsidePlace(const KeptPath& kept, bool repeats) : kept_(kept), repeats_(repeats) {
  std::error_code missing;
  for (std::uint64_t number = 1; place_.empty() || fs::exists(place_, missing); ++number)
    place_ = kept.undone() / std::to_string(number);
}

Result<fs::path> AsidePlace::room_for(const std::string& name) const {
  FDSM_TRY(make_private_folder(kept_.undone()));
  return make_private_folder((place_ / name).parent_path()).map([&] { return place_ / name; });
}

Result<> AsidePlace::take(const std::string& name) const {
  const fs::path path = kept_.folder() / name;
  fs::path top = kept_.folder();
  for (const fs::path& part : fs::path{name}) {
    const fs::path undone = top / kept_.undone().filename();
    const fs::path to = undone / place_.filename() / path.lexically_relative(top);
    FDSM_TRY(make_private_folder(undone).and_then([&] { return make_private_folder(to.parent_path()); }));
    if (Result<> moved = renames::move(path, to); moved || moved.error().code != EXDEV) return moved;
    top /= part;
  }
  return fail_errno("cannot move " + path.string() + " aside", EXDEV);
}

void AsidePlace::drop_earlier(const std::string& name) const {
  if (!repeats_) return;
  for_each_in(kept_.undone(), [&](const fs::path& place) {
    if (is_own_file(place / repeats_mark)) ::unlink((place / name).c_str());
  });
}

void AsidePlace::close() const {
  if (repeats_ && is_own_file(place_)) std::ignore = write_private_file(place_ / repeats_mark, "");
}

Result<std::vector<Holder>> holders_of(const KeptPath& kept) {
  auto found = holders();
  FDSM_TRY(found);
  const std::string undone = "/" + kept.undone().filename().native() + "/";
  for (Holder& holder : *found) {
    const std::size_t at = holder.path.find(undone);
    if (at == std::string::npos) continue;
    holder.path.erase(at, holder.path.find('/', at + undone.size()) - at);
    holder.is_deleted = false;
    holder.is_aside = true;
  }
  std::erase_if(*found, [&](const Holder& holder) { return holder.is_deleted || !kept.covers(holder.path); });
  return found;
}

bool is_displaced(const Holder& holder) {
  const ino_t named = inode_of(holder.path);
  return named != holder.inode && (named != 0 || holder.writes());
}

Result<> recall_displaced(const KeptPath& kept, std::span<const Holder> holders,
                          const MayReplace& may_replace) {
  Reopener reopener;
  for (const Holder& holder : holders) {
    if (!is_displaced(holder)) continue;
    std::error_code ignored;
    fs::create_directories(fs::path{holder.path}.parent_path(), ignored);
    const bool is_mapped = std::ranges::any_of(holders, [&](const Holder& other) {
      return other.kind == Holder::Kind::mapping && other.inode == holder.inode;
    });
    const bool is_taken = inode_of(holder.path) != 0;
    const auto aside = find_aside(kept, holder);
    // Another name may be that of an input, which was linked here.
    if (aside && (is_taken ? may_replace && may_replace(holder)
                           : fs::hard_link_count(*aside, ignored) == 1 || fs::is_empty(*aside, ignored))) {
      FDSM_TRY(recall(*aside, holder.path, is_taken, is_mapped));
    } else if (holder.kind == Holder::Kind::own_descriptor) {
      FDSM_TRY(reopener.reopen(holder));
    } else if (aside || holder.is_aside ||
               !is_mapped) {  // A stacked file system lists other inodes for maps.
      return fail(holder.path + " is replaced by the restore while " +
                  (is_mapped ? "it is mapped" : "a worker has it open") + "; open it after fdsm_restore");
    }
  }
  return {};
}

}  // namespace fdsm
