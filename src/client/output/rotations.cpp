// Nothing that runs inside `rename` waits for a lock or allocates, since logs are rotated in signal handlers.
#include "client/output/rotations.h"

#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <ranges>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/output/file_bytes.h"
#include "client/output/flushing.h"
#include "client/output/kept_paths.h"
#include "system/files.h"

namespace fdsm::rotations {
namespace {

namespace fs = std::filesystem;
using Path = std::array<char, PATH_MAX>;

constexpr const char* ending = ".fdsm-moves";
constexpr std::uint64_t folder_bits = UINT32_MAX;  ///< Of a mark.

/// The stored form. Each follows its two paths, so that the list is read from its end.
struct Move {
  enum class Stage : std::uint32_t { made, copied_back, taken_back };  // NOLINT(performance-enum-size)

  std::array<char, 8> format{'f', 'd', 'm', 'o', 'v', 'e', '1', '\n'};
  std::uint64_t mark = 0;
  std::uint16_t is_kept = 0;  ///< Or else an older file has made way.
  std::uint16_t has_good_exit = 0;
  Stage stage = Stage::made;
  std::uint64_t inode = 0;  ///< Zero at the start of a list.
  std::uint64_t length = 0;
  std::uint32_t from_bytes = 0;
  std::uint32_t to_bytes = 0;

  [[nodiscard]] std::uint64_t bytes() const { return sizeof(Move) + from_bytes + to_bytes; }
  [[nodiscard]] bool has(std::uint64_t other) const { return ((mark ^ other) & ~folder_bits) == 0; }
  [[nodiscard]] bool lies_at(const std::string& path) const {
    struct stat file{};
    return ::lstat(path.c_str(), &file) == 0 && file.st_ino == inode &&
           std::cmp_greater_equal(file.st_size, length);
  }
};

/// The last other renamings, of which each has freed the name that the next has taken.
struct Chain {
  std::array<char, 128 << 10> text;
  std::size_t bytes;
  std::string_view freed;
};
constinit Chain chain{};
constinit std::atomic_flag is_chain_in_use;

int plain_rename(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  const Arguments arguments{static_cast<unsigned>(from_folder), word(from), static_cast<unsigned>(to_folder),
                            word(to), flags};
  return static_cast<int>(unchecked_syscall(flags == 0 ? SYS_renameat : SYS_renameat2, arguments));
}

/// From the root, and with no link before its last name. Empty if its folder is missing.
std::string_view resolve(int start, std::string_view path, Path& room) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  room[path.copy(room.data(), std::min(path.size() - name.size(), room.size() - 1))] = '\0';
  const Fd folder{::openat(start, room[0] != '\0' ? room.data() : ".", O_PATH | O_CLOEXEC)};
  std::array<char, 40> link{};
  std::ignore = std::snprintf(link.data(), link.size(), "/proc/thread-self/fd/%d", folder.get());
  const ssize_t count = ::readlink(link.data(), room.data(), room.size());
  if (count <= 0 || count + 1 + name.size() > room.size()) return {};
  std::size_t bytes = count;
  if (bytes > 1) room[bytes++] = '/';
  return {room.data(), bytes + name.copy(&room[bytes], name.size())};
}

/// A rotation that cannot be noted goes ahead, as it may be what frees the disk.
int rotate(std::string_view kept, std::span<const std::string_view> note, const auto& rename) {
  const int folder = static_cast<int>(kept.rfind('/')) + 1;
  Path path{};
  std::ignore = std::snprintf(path.data(), path.size(), "%.*s.%.*s%s", folder, kept.data(),
                              static_cast<int>(kept.size()) - folder, &kept[folder], ending);
  Fd list{::open(path.data(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600)};
  if (status_behind(list.get()).st_uid != ::geteuid()) list.reset();
  const auto take_out = [&, before = static_cast<off_t>(length_of(list.get()))] {
    const int cause = errno;
    std::ignore = ::ftruncate(list.get(), before);
    errno = cause;
  };
  const auto add = [&](std::string_view part) { return write_at(list.get(), length_of(list.get()), part); };
  if (!std::ranges::all_of(note, add) || ::fdatasync(list.get()) != 0) take_out();
  const int result = rename();
  if (result != 0) take_out();
  return result;
}

/// As from log.1 to log.2, or run.1.txt to run.2.txt. That is noted at once, as a kill may come before the
/// rest.
const KeptPath* renumbered_copy_of(std::string_view from, std::string_view to) {
  const auto letters = std::views::filter([](char one) { return one < '0' || one > '9'; });
  if (!std::ranges::equal(from | letters, to | letters)) return nullptr;
  const auto name_in = [](std::string_view path) { return path.substr(path.rfind('/') + 1); };
  const KeptPath* closest = nullptr;
  std::ignore = KeptPath::find([&](const KeptPath& kept) {
    const std::string_view name = name_in(kept.path().native());
    const std::string_view stem = name.substr(0, name.rfind('.'));
    if (name_in(from).starts_with(stem) &&
        name_in(from).find(name.substr(stem.size()), stem.size()) != std::string_view::npos &&
        (closest == nullptr ||
         std::pair{from.starts_with(kept.path().native()), name.size()} >
             std::pair{from.starts_with(closest->path().native()), name_in(closest->path().native()).size()}))
      closest = &kept;
    return false;
  });
  return closest;
}

int rename_with(int from_folder, const char* from_name, int to_folder, const char* to_name, unsigned flags) {
  const auto rename = [&] { return plain_rename(from_folder, from_name, to_folder, to_name, flags); };
  struct stat file{};
  if ((flags & ~RENAME_NOREPLACE) != 0 || from_name == nullptr || to_name == nullptr ||
      ::fstatat(from_folder, from_name, &file, AT_SYMLINK_NOFOLLOW) != 0 || !S_ISREG(file.st_mode))
    return rename();
  const Uncancellable whole;
  std::array<Path, 2> room{};
  const std::string_view from = resolve(from_folder, from_name, room[0]);
  const std::string_view to = resolve(to_folder, to_name, room[1]);
  const bool is_kept =
      KeptPath::find([&](const KeptPath& kept) { return kept.path().native() == from; }) != nullptr;
  const Move move{.mark = random_name(),
                  .is_kept = static_cast<std::uint16_t>(is_kept),
                  .inode = file.st_ino,
                  .length = static_cast<std::uint64_t>(file.st_size),
                  .from_bytes = static_cast<std::uint32_t>(from.size()),
                  .to_bytes = static_cast<std::uint32_t>(to.size())};

  if (const KeptPath* const kept = is_kept ? nullptr : renumbered_copy_of(from, to))
    return rotate(kept->path().native(), std::array{from, to, stored(move)}, rename);
  const bool has_chain = !is_chain_in_use.test_and_set();
  const AtExit released{[&] {
    if (has_chain) is_chain_in_use.clear();
  }};
  if (has_chain && std::exchange(chain.freed, {}) != to) chain.bytes = 0;
  const std::array note{std::string_view{chain.text.data(), has_chain ? chain.bytes : 0}, from, to,
                        stored(move)};
  if (is_kept) return rotate(from, note, rename);
  const int result = rename();
  if (result != 0 || !has_chain || chain.bytes + move.bytes() > chain.text.size()) return result;
  chain.freed = {&chain.text[chain.bytes], from.size()};
  for (const std::string_view part : std::span{note}.subspan(1))
    chain.bytes += part.copy(&chain.text[chain.bytes], part.size());
  return 0;
}

int rename_at(int from_folder, const char* from, int to_folder, const char* to) {
  return rename_with(from_folder, from, to_folder, to, 0);
}
int rename_here(const char* from, const char* to) { return rename_at(AT_FDCWD, from, AT_FDCWD, to); }

Fd open_list(const fs::path& kept) {
  const fs::path path = beside(kept, ending);
  return Fd{is_own_file(path) ? ::open(path.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC) : -1};
}

/// And where it ends. A kill may have left a part of one more, which has not been made.
std::pair<Move, std::uint64_t> last_in(const Fd& list, std::uint64_t before = UINT64_MAX) {
  const std::uint64_t length = std::min(before, length_of(list.get()));
  const std::uint64_t from = length - std::min<std::uint64_t>(length, 4 * sizeof(Path));
  const auto tail = read_at(list.get(), from, length - from);
  if (!tail || tail->size() < sizeof(Move)) return {};
  const Move none;
  const std::size_t at = tail->rfind(stored(none.format), tail->size() - sizeof(Move));
  if (at == std::string::npos) return {};
  return {from_stored<Move>(std::string_view{*tail}.substr(at)).value_or(none), from + at + sizeof(Move)};
}

}  // namespace

void watch() {
  [[maybe_unused]] static const bool done = divert(std::to_array<Route>({
      {flushing::libc().find<void>("rename"), at<void>(word(rename_here))},
      {flushing::libc().find<void>("renameat"), at<void>(word(rename_at))},
      {flushing::libc().find<void>("renameat2"), at<void>(word(rename_with))},
  }));
}

std::uint64_t mark_of(const fs::path& kept) {
  struct stat folder{};
  ::stat(kept.parent_path().c_str(), &folder);
  return (last_in(open_list(kept)).first.mark & ~folder_bits) | (folder.st_ino & folder_bits);
}

void note_good_exit(const fs::path& kept) {
  const Fd list = open_list(kept);
  auto [last, end] = last_in(list);
  last.has_good_exit = 1;
  if (last.inode != 0 && write_at(list.get(), end - sizeof(Move), stored(last))) ::fdatasync(list.get());
}

bool has_good_exit(const fs::path& kept) {
  const Move last = last_in(open_list(kept)).first;
  return last.inode == 0 || last.has_good_exit != 0;
}

bool has_any_since(const fs::path& kept, std::uint64_t mark) {
  const Move last = last_in(open_list(kept)).first;
  return last.inode != 0 && !last.has(mark);
}

// A kill may come anywhere in this, and the next restore goes on from there.
Result<bool> take_back(const fs::path& kept, std::uint64_t mark, const BringBack& bring_back) {
  const Fd list = open_list(kept);
  bool rotation_follows = false;
  for (std::uint64_t before = UINT64_MAX;;) {
    auto [last, end] = last_in(list, before);
    if (last.inode == 0 || last.has(mark)) return true;
    before = end - std::min(last.bytes(), end);
    const auto paths = read_at(list.get(), before, end - before);
    if (!paths || paths->size() != last.bytes()) return fail("cannot read " + beside(kept, ending).string());
    const std::string from = paths->substr(0, last.from_bytes);
    const std::string to = paths->substr(last.from_bytes, last.to_bytes);
    const auto is_away = [&, move = last] { return move.lies_at(to) && !move.lies_at(from); };
    auto note = [&, move = last, at = end - sizeof(Move)](Move::Stage stage) mutable {
      move.stage = stage;
      const bool done = write_at(list.get(), at, stored(move)) && ::fdatasync(list.get()) == 0;
      return done ? Result<>{} : fail_errno("cannot write " + beside(kept, ending).string());
    };
    rotation_follows = rotation_follows || last.is_kept != 0;
    if (last.stage == Move::Stage::taken_back) continue;
    if (last.is_kept == 0) {
      const bool made_way = rotation_follows || from.starts_with(kept.native() + ".");
      if (made_way && is_away() && ::access(from.c_str(), F_OK) != 0) FDSM_TRY(rotations::move(to, from));
    } else if (last.stage == Move::Stage::made) {
      if (from != kept || !(is_away() || last.lies_at(from))) return false;
      if (is_away()) FDSM_TRY(bring_back(to).and_then([&] { return note(Move::Stage::copied_back); }));
    }
    if (last.is_kept != 0 && from == kept && is_away() && (::unlink(to.c_str()) != 0 || !sync_name(to)))
      return fail_errno("cannot remove " + to);
    FDSM_TRY(note(Move::Stage::taken_back));
  }
}

Result<> forget(const fs::path& kept) {
  return write_private_file(beside(kept, ending), stored(Move{.mark = random_name()}));
}

Result<> move(const fs::path& from, const fs::path& to) {
  if (plain_rename(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), 0) == 0 && sync_name(to)) return {};
  return fail_errno("cannot move " + from.string() + " back");
}

}  // namespace fdsm::rotations
