// Nothing that runs inside `rename` waits for a lock or allocates, since logs are rotated in signal handlers.
#include "client/output/rotations.h"

#include <sys/syscall.h>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/output/flushing.h"
#include "client/output/kept_paths.h"
#include "client/output/move_list.h"
#include "system/files.h"

namespace fdsm::rotations {
namespace {

namespace fs = std::filesystem;

constinit std::atomic<std::uint64_t> last_step{0};

int plain_rename(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  const Arguments arguments{static_cast<unsigned>(from_folder), word(from), static_cast<unsigned>(to_folder),
                            word(to), flags};
  const long result = unchecked_syscall(flags == 0 ? SYS_renameat : SYS_renameat2, arguments);
  return report_new_name(static_cast<int>(result), to_folder, to);
}

/// From the root, and with no link before its last name. Empty if its folder is missing.
std::string_view resolve(int start, std::string_view path, PathRoom& room) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  room[path.copy(room.data(), std::min(path.size() - name.size(), room.size() - 1))] = '\0';
  const Fd folder{::openat(start, room[0] != '\0' ? room.data() : ".", O_PATH | O_CLOEXEC)};
  std::size_t bytes = path_behind(folder.get(), room).size();
  if (bytes == 0 || bytes + 1 + name.size() > room.size()) return {};
  if (bytes > 1) room[bytes++] = '/';
  return {room.data(), bytes + name.copy(&room[bytes], name.size())};
}

int rename_with(int from_folder, const char* from_name, int to_folder, const char* to_name, unsigned flags) {
  const auto rename = [&] { return plain_rename(from_folder, from_name, to_folder, to_name, flags); };
  if ((flags & ~RENAME_NOREPLACE) != 0 || from_name == nullptr || to_name == nullptr) return rename();
  auto file = FileIdentity::at(from_folder, from_name);
  if (!file && errno != ENOENT) return rename();
  const Uncancellable whole;
  std::array<PathRoom, 2> room{};
  const std::string_view from = resolve(from_folder, from_name, room[0]);
  const std::string_view to = resolve(to_folder, to_name, room[1]);
  KeptPath* kept = KeptPath::find([&](const KeptPath& one) { return one.path().native() == from; });
  if (kept != nullptr && flags == 0 && kept->standing_rotation.is_repeated_by(to, last_step))
    return kept->standing_rotation.prepare_repeat() ? rename() : -1;
  // A repeat to a new name would not find the log that it has moved already.
  if (!file && kept != nullptr && kept->standing_rotation.is_expected() &&
      ::faccessat(to_folder, to_name, F_OK, 0) != 0) {
    const Fd empty{::openat(from_folder, from_name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666)};
    file = FileIdentity::at(from_folder, from_name);
  }
  if (!file) return rename();

  const Move::Kind kind = kept != nullptr ? Move::Kind::rotation : Move::Kind::shift;
  if (kept == nullptr) {
    kept = KeptPath::find(
        [&](const KeptPath& one) { return MoveList{one.path().native()}.has_put(*file, from); });
  }
  if (kept == nullptr) return rename();
  struct stat now{};
  ::stat(kept->path().c_str(), &now);
  kept->has_worked = true;
  // One that cannot be noted goes ahead, as it may be what frees the disk.
  const MoveList list{kept->path().native(), O_CREAT};
  const Move move{.kind = kind,
                  .sequel = kept->is_let_go() ? Move::Sequel::detach : Move::Sequel::unknown,
                  .file = *file,
                  .kept_path = digest_of_path(kept->path().native()),
                  .kept_length = static_cast<std::uint64_t>(now.st_size),
                  .step = last_step};
  list.add(move, from, to);
  if (rename() != 0) return list.take_out(), -1;
  kept->standing_rotation.note(move);
  return 0;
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

void note_step(std::uint64_t step) { last_step.store(step, std::memory_order_relaxed); }

Result<> move(const fs::path& from, const fs::path& to) {
  if (plain_rename(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), 0) == 0 && sync_name(to)) return {};
  return fail_errno("cannot move " + from.string() + " back");
}

}  // namespace fdsm::rotations
