#include "client/output/move_list.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "client/connection/process.h"
#include "system/files.h"

namespace fdsm {
namespace {

constexpr std::uint64_t folder_bits = UINT32_MAX;  ///< Of a mark.
/// A file whose last move lies further back is no longer followed.
constexpr std::uint64_t remembered_bytes = 256 << 10;

std::uint64_t place_of(const FileIdentity& file, std::string_view path) {
  return XXH3_64bits_withSeed(path.data(), path.size(), file.inode);
}

}  // namespace

std::optional<FileIdentity> FileIdentity::at(int folder, const char* path) {
  struct statx file{};
  if (::statx(folder, path, AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_INO | STATX_BTIME, &file) != 0 ||
      !S_ISREG(file.stx_mode))
    return std::nullopt;
  const auto birth = static_cast<std::uint64_t>(file.stx_btime.tv_sec) << 32 | file.stx_btime.tv_nsec;
  return FileIdentity{file.stx_ino, (file.stx_mask & STATX_BTIME) != 0 ? birth : 0};
}

bool FileIdentity::lies_at(const std::string& path) const {
  const auto there = at(AT_FDCWD, path.c_str());
  return there && is(*there);
}

MoveList::MoveList(std::string_view kept, int flags)
    : path_(room_beside(kept, ".fdsm-moves")),
      fd_(::open(path_.data(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC | flags, 0600)) {
  if (status_behind(fd_.get()).st_uid != ::geteuid()) fd_.reset();
  length_ = length_of(fd_.get());
}

bool MoveList::has_put(const FileIdentity& file, std::string_view path) const {
  const Move wanted{.place = place_of(file, path)};
  const std::string_view head = stored(wanted).substr(0, offsetof(Move, mark));
  std::array<char, 2048> room{};
  for (std::uint64_t end = length_; end >= sizeof(Move) && length_ - end < remembered_bytes;) {
    const std::uint64_t from = end - std::min<std::uint64_t>(end, room.size());
    const std::string_view text{room.data(), end - from};
    if (::pread(fd_.get(), room.data(), text.size(), static_cast<off_t>(from)) != std::ssize(text)) break;
    if (const std::size_t at = text.rfind(head, text.size() - sizeof(Move)); at != std::string_view::npos)
      return from_stored<Move>(text.substr(at)).value_or(Move{}).file.is(file);
    end = from + sizeof(Move) - 1;
  }
  return false;
}

void MoveList::add(Move move, std::string_view from, std::string_view to) const {
  move.place = place_of(move.file, to);
  move.mark = random_name();
  move.from_bytes = static_cast<std::uint32_t>(from.size());
  move.to_bytes = static_cast<std::uint32_t>(to.size());
  const auto append = [&](std::string_view part) { return write_at(fd_.get(), length_of(fd_.get()), part); };
  if (!append(from) || !append(to) || !append(stored(move)) || ::fdatasync(fd_.get()) != 0) take_out();
}

void MoveList::take_out() const {
  const int cause = errno;
  std::ignore = ::ftruncate(fd_.get(), static_cast<off_t>(length_));
  errno = cause;
}

// And where it ends. A kill may have left a part of one more, which has not been made.
std::pair<Move, std::uint64_t> MoveList::last_before(std::uint64_t end) const {
  const std::uint64_t from = end - std::min<std::uint64_t>(end, 4 * sizeof(PathRoom));
  const auto tail = read_at(fd_.get(), from, end - from);
  if (!tail || tail->size() < sizeof(Move)) return {};
  const Move none;
  const std::size_t at = tail->rfind(stored(none.format), tail->size() - sizeof(Move));
  if (at == std::string::npos) return {};
  return {from_stored<Move>(std::string_view{*tail}.substr(at)).value_or(none), from + at + sizeof(Move)};
}

std::uint64_t MoveList::mark_of(const std::filesystem::path& kept) {
  struct stat folder{};
  ::stat(kept.parent_path().c_str(), &folder);
  return (MoveList{kept.native()}.last().mark & ~folder_bits) | (folder.st_ino & folder_bits);
}

Result<std::vector<ListedMove>> MoveList::since(std::uint64_t mark) const {
  std::vector<ListedMove> moves;
  for (std::uint64_t before = length_;;) {
    const auto [move, end] = last_before(before);
    if (move.kind == Move::Kind::boundary || ((move.mark ^ mark) & ~folder_bits) == 0) break;
    const std::uint64_t bytes = sizeof(Move) + move.from_bytes + move.to_bytes;
    before = end - std::min(bytes, end);
    const auto paths = read_at(fd_.get(), before, end - before);
    if (!paths || paths->size() != bytes) return fail("cannot read " + std::string{path_.data()});
    moves.push_back({move, paths->substr(0, move.from_bytes), paths->substr(move.from_bytes, move.to_bytes)});
  }
  std::ranges::reverse(moves);
  return moves;
}

Result<> MoveList::note(Move::Sequel sequel) const {
  const auto [move, end] = last_before(length_);
  if (move.kind == Move::Kind::boundary || move.sequel == sequel || move.sequel == Move::Sequel::brought_back)
    return {};
  if (write_at(fd_.get(), end - sizeof(Move) + offsetof(Move, sequel), stored(sequel)) &&
      ::fdatasync(fd_.get()) == 0)
    return {};
  return fail_errno("cannot write " + std::string{path_.data()});
}

Result<> MoveList::close_off() const {
  const std::uint64_t end = last_before(length_).second;
  const std::uint64_t bytes = std::min(end, remembered_bytes);
  std::string text = read_at(fd_.get(), end - bytes, bytes).value_or("");
  return write_private_file(path_.data(), text.append(stored(Move{.mark = random_name()})));
}

}  // namespace fdsm
