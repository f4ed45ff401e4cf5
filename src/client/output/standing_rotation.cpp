#include "client/output/standing_rotation.h"

#include <sys/sendfile.h>

#include "client/connection/process.h"
#include "client/output/file_bytes.h"
#include "system/files.h"

namespace fdsm {
namespace {

constexpr const char* ending = ".fdsm-saved";

/// The stored form. The text follows, if it could be had.
struct Head {
  StandingRotation::Origin origin;
  std::uint64_t target = 0;
  std::uint64_t inode = 0;
  std::uint64_t length = 0;
  std::uint64_t unsaved = 0;
  std::uint64_t has_moved_on = 0;  ///< Then the target may be a temporary name, which each rotation uses.
  std::uint64_t step = 0;          ///< The last before the rotation.
  std::uint64_t ended_at = UINT64_MAX;  ///< The first checkpoint that no repeat follows. It may have failed.
};

struct Saved {
  explicit Saved(std::string_view kept)
      : path(room_beside(kept, ending)),
        fd(::open(path.data(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC)) {
    if (status_behind(fd.get()).st_uid != ::geteuid() ||
        ::pread(fd.get(), &head, sizeof head, 0) != sizeof head)
      fd.reset();
  }

  [[nodiscard]] Result<> end_at(std::uint64_t step) {
    if (std::exchange(head.ended_at, step) == step) return {};
    if (write_at(fd.get(), 0, stored(head)) && ::fdatasync(fd.get()) == 0) return {};
    return fail_errno("cannot write " + std::string{path.data()});
  }

  PathRoom path;
  Fd fd;
  Head head;
};

/// To the end of `from`.
bool copy(const Fd& from, std::uint64_t first, const Fd& to, std::uint64_t place) {
  if (::lseek(to.get(), static_cast<off_t>(place), SEEK_SET) < 0) return false;
  for (auto at = static_cast<off_t>(first);;) {
    const ssize_t count = ::sendfile(to.get(), from.get(), &at, INT_MAX / 2);
    if (count == 0 || (count < 0 && errno != EINTR)) return count == 0;
  }
}

/// As when it has only the heading that the program gives each empty log.
bool is_start_of(const Saved& saved, const Fd& file) {
  std::array<std::array<char, 512>, 2> room{};
  const std::uint64_t length = length_of(file.get());
  for (std::uint64_t at = 0; at < length && length <= saved.head.length; at += room[0].size()) {
    const ssize_t bytes = static_cast<ssize_t>(std::min(room[0].size(), length - at));
    if (::pread(file.get(), room[0].data(), bytes, static_cast<off_t>(at)) != bytes ||
        ::pread(saved.fd.get(), room[1].data(), bytes, static_cast<off_t>(sizeof(Head) + at)) != bytes ||
        room[0] != room[1])
      return false;
  }
  return length <= saved.head.length;
}

/// Than came before the rotation.
bool has_more_output(const Saved& saved, const std::filesystem::path& kept) {
  struct stat status{};
  if (::stat(kept.c_str(), &status) != 0 || std::cmp_less_equal(status.st_size, saved.head.unsaved))
    return false;
  return !is_start_of(saved, Fd{::open(kept.c_str(), O_RDONLY | O_CLOEXEC)});
}

}  // namespace

Result<> StandingRotation::record(Origin origin, const ListedMove& move, const AppendedFile& rotated,
                                  std::uint64_t length, std::uint64_t unsaved) const {
  const std::filesystem::path path = beside(kept_, ending);
  FDSM_TRY(write_private_file(path, stored(Head{origin, digest_of_path(move.to), move.file.inode, length,
                                                unsaved, move.file.lies_at(move.to) ? 0U : 1U, move.step})));
  // With no room for it, only a repeat fails.
  std::ignore = rotated.copy_tail(0, path);
  return {};
}

Result<bool> StandingRotation::expect_repeat(Origin restored) {
  Saved saved{kept_.native()};
  const Head& head = saved.head;
  is_open_ = saved.fd && head.origin.work == restored.work &&
             (restored.step == head.origin.step ||
              (restored.step > head.origin.step && restored.step < head.ended_at));
  inode_ = head.inode;
  target_ = is_open_ ? head.target : 0;
  return is_open_ ? saved.end_at(UINT64_MAX).map([] { return true; }) : false;
}

Result<> StandingRotation::note_checkpoint(std::uint64_t step) {
  if (!is_open_) return {};
  Saved saved{kept_.native()};
  const Head& head = saved.head;
  if (!saved.fd || head.ended_at != UINT64_MAX || step < head.origin.step ||
      (step > head.step && has_more_output(saved, kept_)))
    target_ = 0;
  if (target_ != 0) return {};
  if (saved.fd) FDSM_TRY(saved.end_at(std::min(step, head.ended_at)));
  is_open_ = false;
  return {};
}

void StandingRotation::note(const Move& move) {
  if (move.kind == Move::Kind::rotation || move.file.inode == inode_) target_ = 0;
}

bool StandingRotation::is_repeated_by(std::string_view to, std::uint64_t step) const {
  if (target_ != digest_of_path(to)) return false;
  const Saved saved{kept_.native()};
  const Head& head = saved.head;
  if (head.has_moved_on == 0) return true;
  // That may be a line for each start. With no copy of the saved text, only a later step rules that out.
  return !has_more_output(saved, kept_) ||
         (length_of(saved.fd.get()) < sizeof(Head) + head.length && step <= head.step);
}

bool StandingRotation::prepare_repeat() {
  const Saved saved{kept_.native()};
  if (!saved.fd) return true;
  const std::uint64_t end = sizeof(Head) + saved.head.length;
  // Through a temporary name, a period with no output looks just like a repeat.
  if (length_of(saved.fd.get()) < end || saved.head.has_moved_on != 0) {
    say("a log is not rotated a second time, since saved steps may be overwritten; to allow it, remove ",
        saved.path.data());
    return errno = EEXIST, false;
  }
  // In place, since the program may yet flush lines to it.
  const Fd file{::open(kept_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666)};
  const auto length = static_cast<off_t>(saved.head.length + length_of(file.get()));
  if (!file || ::ftruncate(saved.fd.get(), static_cast<off_t>(end)) != 0) return false;
  // No step has written before such a rotation.
  const bool adds_nothing = saved.head.unsaved == 0 && is_start_of(saved, file);
  if (!adds_nothing && !copy(file, 0, saved.fd, end)) return false;
  // A full disk must not leave it half rewritten.
  if (::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, length + 1) != 0 && errno != EOPNOTSUPP) return false;
  target_ = 0;
  say(kept_.native(), " is taken to be rotated a second time, so its saved text is put back at its start");
  return copy(saved.fd, sizeof(Head), file, 0) && ::fdatasync(file.get()) == 0;
}

}  // namespace fdsm
