#include "client/output/undo_file.h"

#define XXH_INLINE_ALL
#include <sys/file.h>
#include <sys/mman.h>
#include <xxhash.h>

#include <ranges>

#include "channel/undo_list.h"
#include "client/connection/process.h"
#include "client/output/hdf5_locks.h"
#include "client/output/library_files.h"
#include "client/output/lone_checkpoint.h"
#include "job/participant.h"
#include "system/files.h"

namespace fdsm {
namespace {

constexpr const char* ending = UndoList::ending;
constexpr std::uint64_t piece_bytes = 64 << 10;
constexpr std::uint64_t most_pieces_ahead = 256;
constexpr std::size_t most_witnessed_bytes = 4096;
/// HDF5's mark of an open file lies in these, and h5clear changes it.
constexpr std::size_t marked_bytes = 48;
/// Between a sharer's touch of the undo file and the write in which it may be killed.
constexpr std::int64_t nanoseconds_to_write = 1'000'000'000;

std::int64_t nanoseconds_of(const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

/// Each locks one byte, as UndoList knows. On a file system with no locks, both always succeed.
enum class Holder : std::uint8_t { writer, mender };
bool lock(const KeptFd& file, Holder holder, short type) {
  struct flock byte{.l_type = type, .l_whence = SEEK_SET, .l_start = raw(holder), .l_len = 1, .l_pid = 0};
  while (::fcntl(file.get(), holder == Holder::mender ? F_OFD_SETLKW : F_OFD_SETLK, &byte) != 0) {
    if (errno != EINTR) return errno != EAGAIN;
  }
  return true;
}

}  // namespace

UndoFile::Piece UndoFile::Piece::of(std::uint64_t at, std::string_view text) {
  return {at, text.size(), text.empty() ? 0 : XXH3_64bits_withSeed(text.data(), text.size(), at)};
}

std::filesystem::path UndoFile::path_for(int descriptor) { return beside(path_behind(descriptor), ending); }

Result<> UndoFile::make(int flags) {
  own_.reset(::open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC | flags, 0600));
  if (!own_) return fail_errno("cannot write " + path_.string());
  lock(own_, Holder::writer, F_RDLCK);
  inode_ = status_behind(own_.get()).st_ino;
  return {};
}

PathRoom UndoFile::whereabouts() const {
  const std::string_view made = path_.native();
  const std::string_view name = made.substr(made.rfind('/'));
  PathRoom room{};
  const auto lies_after = [&](std::size_t folder) {
    if (folder >= room.size() - name.size()) return false;
    room[folder + name.copy(&room[folder], name.size())] = '\0';
    struct stat file{};
    // What cannot be looked at is not known to have gone.
    return ::lstat(room.data(), &file) == 0 ? file.st_ino == inode_ : errno != ENOENT && errno != ENOTDIR;
  };
  if (lies_after(made.copy(room.data(), std::min(made.size() - name.size(), room.size())))) return room;
  return lies_after(path_behind(descriptor_, room).rfind('/')) ? room : PathRoom{};
}

void UndoFile::reopen() {
  if (!own_) own_.reset(::open(whereabouts().data(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
}

bool UndoFile::remove() const { return ::unlink(whereabouts().data()) == 0 || errno == ENOENT; }

void UndoFile::start_from(std::uint64_t length) {
  is_empty_ = false;
  head_.witnesses = {};
  const job::Ticket ticket = job::Ticket::from_environment().value_or(job::Ticket{});
  head_.cluster = ticket.cluster;
  head_.lineage = lineage;
  head_.boot = this_boot();
  head_.attempt = ticket.attempt;
  head_.length = head_.length_before = head_.length_after = length;
  head_.whole_at = nanoseconds_of(status_behind(descriptor_).st_mtim);
  for (std::uint64_t at = marked_bytes; Piece & witness : head_.witnesses) {
    if (at < length) witness = piece_at(at, std::min(most_witnessed_bytes, length - at));
    at += length / head_.witnesses.size();
  }
  is_saved_.assign((length + piece_bytes - 1) / piece_bytes, false);
}

Result<> UndoFile::empty() {
  if (is_empty_) return {};
  reopen();
  if (own_ ? ::ftruncate(own_.get(), 0) != 0 : errno != ENOENT)
    return fail_errno("cannot empty " + path_.string());
  is_empty_ = true;
  return {};
}

Result<UndoFile> UndoFile::begin(int descriptor, bool durable, std::uint64_t lone_checkpoint,
                                 bool is_ended_by_path) {
  UndoFile undo{descriptor};
  undo.head_.only_path = is_ended_by_path ? digest_of_path(undo.path_.native()) : 0;
  undo.head_.lone_checkpoint = lone_checkpoint;
  undo.durable_ = durable;
  ::unlink(undo.path_.c_str());
  FDSM_TRY(undo.make(O_EXCL));
  return undo;
}

Result<UndoFile> UndoFile::join(int descriptor) {
  UndoFile undo{descriptor};
  undo.durable_ = true;
  FDSM_TRY(undo.make(0));
  if (!is_own_file(undo.path_)) return fail_errno("cannot write " + undo.path_.string(), EACCES);
  lock(undo.own_, Holder::mender, F_WRLCK);  // Until the end of its first turn.
  const auto text = read_at(undo.own_.get(), 0, sizeof(Head));
  if (!text) return fail_errno("cannot read " + undo.path_.string());
  const auto head = from_stored<Head>(*text);
  undo.start_from(head ? head->length : length_of(descriptor));
  undo.head_.length_after = UINT64_MAX;
  if (!write_at(undo.own_.get(), 0, stored(undo.head_)) || ::fcntl(undo.own_.get(), F_SETFL, O_APPEND) != 0)
    return fail_errno("cannot write " + undo.path_.string());
  return undo;
}

// Nobody overwrites a piece before it is in the file, so its first copy there has the old bytes.
Result<> UndoFile::save_in_turn(std::uint64_t from, std::uint64_t until) {
  lock(own_, Holder::mender, F_WRLCK);
  const AtExit unlocked{[&] { lock(own_, Holder::mender, F_UNLCK); }};
  // A checkpoint has ended it.
  if (status_behind(own_.get()).st_nlink == 0) return {};
  const std::uint64_t length = length_of(own_.get());
  while (read_until_ < length) {
    const auto text = read_at(own_.get(), read_until_, sizeof(Piece));
    if (!text) return fail_errno("cannot read " + path_.string());
    const auto piece = from_stored<Piece>(*text);
    if (!piece || read_until_ + sizeof(Piece) + piece->bytes > length || piece->at >= head_.length)
      return fail("another process has failed to write " + path_.string());
    is_saved_[piece->at / piece_bytes] = true;
    read_until_ += sizeof(Piece) + piece->bytes;
  }
  return save(from, until);
}

Result<> UndoFile::save(std::uint64_t from, std::uint64_t until) {
  if (from >= std::min(until, head_.length)) return {};
  std::uint64_t first = from / piece_bytes;
  std::uint64_t end = (std::min(until, head_.length) - 1) / piece_bytes + 1;
  while (first < end && is_saved_[first]) ++first;
  if (first == end) return {};
  // Or a large array that is overwritten bit by bit would take a sync for each bit.
  const bool goes_on = first != 0 && is_saved_[first - 1];
  pieces_ahead_ = goes_on ? std::min(2 * pieces_ahead_ + 1, most_pieces_ahead) : 0;
  end = std::min(end + pieces_ahead_, is_saved_.size());
  const auto unsaved = [&](std::uint64_t piece) { return !is_saved_[piece]; };
  for (const std::uint64_t piece : std::views::iota(first, end) | std::views::filter(unsaved)) {
    const std::uint64_t at = piece * piece_bytes;
    const auto text = read_at(descriptor_, at, std::min(piece_bytes, head_.length - at));
    if (!text) return fail_errno("cannot read the file of " + path_.string());
    const std::uint64_t before = length_of(own_.get());
    if (write_at(own_.get(), before, std::string{stored(Piece::of(at, *text))} + *text)) continue;
    const int cause = errno;
    std::ignore = ::ftruncate(own_.get(), static_cast<off_t>(before));
    return fail_errno("cannot write " + path_.string(), cause);
  }
  if (durable_ && (::fdatasync(own_.get()) != 0 || (!has_durable_name_ && !sync_name(path_))))
    return fail_errno("cannot sync " + path_.string());
  has_durable_name_ = durable_;
  while (first < end) is_saved_[first++] = true;
  return {};
}

Result<> UndoFile::before_change(std::uint64_t from, std::uint64_t until, std::uint64_t length) {
  reopen();
  if (!own_) return errno == ENOENT ? Result<>{} : fail_errno("cannot write " + path_.string());
  if (is_empty_) start_from(length_of(descriptor_));
  head_.length_after = length;
  for (Piece& witness : head_.witnesses) {
    if (from < witness.at + witness.bytes && witness.at < until) witness = {};
  }
  if (!write_at(own_.get(), 0, stored(head_))) return fail_errno("cannot write " + path_.string());
  return save(from, until);
}

Result<> UndoFile::before_write(std::uint64_t at, std::uint64_t bytes) {
  return before_change(at, at + bytes, std::max(head_.length_before, at + bytes));
}

void UndoFile::after_change(std::uint64_t at, std::string_view written) {
  auto& witnesses = head_.witnesses;
  if (witnesses[0].bytes == 0) witnesses[0] = piece_at(marked_bytes, most_witnessed_bytes);
  if (!written.empty() && at >= marked_bytes)
    witnesses[at < head_.length ? 1 : 2] = Piece::of(at, written.substr(0, most_witnessed_bytes));
  if (!written.empty()) head_.length_after = std::max(head_.length_before, at + written.size());
  head_.length_before = head_.length_after;
  std::ignore = write_at(own_.get(), 0, stored(head_));
  // A program that has many files open needs the descriptors itself.
  constexpr int share_of_descriptors = 32;
  if (own_.get() <= ::getdtablesize() / share_of_descriptors) return;
  void* const page = lock_holder_ ? MAP_FAILED : ::mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, own_.get(), 0);
  if (page != MAP_FAILED) lock_holder_.reset(page, [](void* mapped) { ::munmap(mapped, 1); });
  own_.reset();
}

UndoFile::Piece UndoFile::piece_at(std::uint64_t at, std::uint64_t bytes) const {
  return Piece::of(at, read_at(descriptor_, at, bytes).value_or(""));
}

Result<> UndoFile::before_resize(std::uint64_t length) { return before_change(length, UINT64_MAX, length); }

bool UndoFile::is_as_left(const Pieces& pieces) const {
  const struct stat file = status_behind(descriptor_);
  const std::int64_t left = nanoseconds_of(status_behind(own_.get()).st_mtim);
  if (nanoseconds_of(file.st_ctim) <= left) return true;
  const bool is_shared = head_.length_after == UINT64_MAX;
  const std::int64_t changed = nanoseconds_of(file.st_mtim);
  // An archive may round times down to seconds.
  if (changed + nanoseconds_of({1, 0}) < head_.whole_at ||
      (is_shared && nanoseconds_of(file.st_ctim) > left + nanoseconds_to_write))
    return false;
  const std::uint64_t length = length_of(descriptor_);
  const auto [least, most] = std::minmax(head_.length_before, head_.length_after);
  // HDF5's tools cut off what has not been flushed.
  if (length != head_.length && (length < least || length > most)) return false;
  return std::ranges::all_of(head_.witnesses, [&](const Piece& one) {
    const auto overlaps = std::bind_front(&Piece::overlaps, one);
    return one.at + one.bytes > length || piece_at(one.at, one.bytes) == one ||
           (is_shared && std::ranges::any_of(pieces | std::views::keys, overlaps));
  });
}

// After the loss of a host, any of the writes since the file's last sync may have arrived, in any order, and
// the head may be older than they are. Only the bytes that have no saved piece are sure to be as they were.
Result<bool> UndoFile::has_lost_writes(const Pieces& pieces) const {
  const std::uint64_t length = length_of(descriptor_);
  const auto [least, most] = std::minmax(head_.length_before, head_.length_after);
  if (length < std::min(head_.length, least)) return false;
  bool is_known = false;
  for (const Piece& one : head_.witnesses) {
    if (one.bytes == 0 || one.at + one.bytes > head_.length ||
        std::ranges::any_of(pieces | std::views::keys, std::bind_front(&Piece::overlaps, one)))
      continue;
    if (piece_at(one.at, one.bytes) != one) return false;
    is_known = true;
  }
  // This very kernel can have lost only what a server has not taken, and one that has grown is another's
  // work.
  if (head_.boot == this_boot()) return is_known && most != UINT64_MAX && length < most;
  // That cannot be told from what somebody has done to the file since, so nothing is thrown away.
  const std::filesystem::path aside = beside(path_behind(descriptor_), ".fdsm-torn");
  const Fd copy{::open(aside.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0600)};
  const auto set_aside = [&](std::uint64_t at) {
    const auto text = read_at(descriptor_, at, piece_bytes);
    return text && write_at(copy.get(), at, *text);
  };
  bool is_aside = std::ranges::all_of(pieces | std::views::keys, set_aside, &Piece::at);
  for (std::uint64_t at = head_.length; is_aside && at < length; at += piece_bytes) is_aside = set_aside(at);
  if (!is_aside || ::fdatasync(copy.get()) != 0) return fail_errno("cannot write " + aside.string());
  say(path_behind(descriptor_).native(),
      " goes back to before its writer's host was lost. The bytes that it loses are at their places in ",
      aside.native());
  return true;
}

bool UndoFile::has_live_writer() const {
  if (::flock(descriptor_, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return true;
  ::flock(descriptor_, LOCK_UN);
  return !lock(own_, Holder::writer, F_WRLCK);
}

Result<UndoFile::Pieces> UndoFile::read_pieces() const {
  Pieces pieces;
  for (std::uint64_t at = sizeof head_;; at += pieces.back().first.bytes) {
    const auto text = read_at(own_.get(), at, sizeof(Piece) + piece_bytes);
    if (!text) return fail_errno("cannot read " + path_.string());
    // What a torn piece was for has not been overwritten.
    const auto piece = from_stored<Piece>(*text);
    if (!piece || piece->bytes == 0 ||
        Piece::of(piece->at, text->substr(sizeof(Piece), piece->bytes)) != piece)
      break;
    pieces.emplace_back(*piece, at += sizeof(Piece));
  }
  return pieces;
}

Result<> UndoFile::put_back(const std::filesystem::path& target, const Pieces& pieces) const {
  const std::string what = "cannot put back the bytes of " + path_.string();
  // From here on the file may be anything between its two states, and a second try must still know it.
  Head head = head_;
  std::tie(head.length_before, head.length_after) =
      std::minmax({head.length, head.length_before, head.length_after, length_of(descriptor_)});
  head.witnesses = {};
  const Fd file{::open(target.c_str(), O_WRONLY | O_CLOEXEC)};
  if (!file || !write_at(own_.get(), 0, stored(head))) return fail_errno(what);
  // Another process may have saved a piece again.
  for (const auto& [piece, at] : pieces | std::views::reverse) {
    const auto text = read_at(own_.get(), at, piece.bytes);
    if (!text || !write_at(file.get(), piece.at, *text)) return fail_errno(what);
  }
  if (::ftruncate(file.get(), static_cast<off_t>(head.length)) != 0 || ::fdatasync(file.get()) != 0)
    return fail_errno(what);
  return {};
}

Result<> UndoFile::recover(int descriptor) {
  const auto ticket = job::Ticket::from_environment();
  const bool writes = (::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
  if (!writes && (!ticket || ticket->attempt < 2)) return {};
  hdf5_locks::await_earlier_writers(descriptor);
  const std::filesystem::path target = path_behind(descriptor);
  UndoFile undo{descriptor};
  if (!is_own_file(undo.path_)) return {};
  undo.own_.reset(::open(undo.path_.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  if (!undo.own_) return errno == ENOENT ? Result<>{} : fail_errno("cannot open " + undo.path_.string());
  lock(undo.own_, Holder::mender, F_WRLCK);
  if (status_behind(undo.own_.get()).st_nlink == 0) return {};
  const auto text = read_at(undo.own_.get(), 0, sizeof(Head));
  if (!text) return fail_errno("cannot read " + undo.path_.string());
  const auto head = from_stored<Head>(*text);
  undo.head_ = head.value_or(Head{});
  // A lock may not cross hosts, and a lost host may still hold one. The attempt tells more.
  const bool is_of_this_job = ticket && ticket->cluster == undo.head_.cluster;
  const bool may_mend = writes || (lineage != 0 && undo.head_.lineage == lineage);
  const bool follows_worker = writes && undo.head_.boot == this_boot() &&
                              undo.head_.length_after != UINT64_MAX &&
                              UndoList::is_abandoned(undo.own_.get());
  if (is_of_this_job ? undo.head_.attempt >= ticket->attempt && !follows_worker
                     : !may_mend || undo.has_live_writer())
    return {};
  const std::string_view format = stored(undo.head_.format);
  if (head && (format == stored(Head{}.format) || format == "fdundo2\n") &&
      (length_of(descriptor) != 0 || head->length_after == 0)) {
    const auto pieces = undo.read_pieces();
    FDSM_TRY(pieces);
    const std::int64_t written_at = nanoseconds_of(status_behind(undo.own_.get()).st_mtim);
    const bool is_outdated =
        (head->lone_checkpoint != 0 && !lone_checkpoint::is_last(head->lone_checkpoint, written_at)) ||
        (head->only_path != 0 && head->only_path != digest_of_path(undo.path_.native()));
    Result<bool> fits = !is_outdated && undo.is_as_left(*pieces);
    if (!is_outdated && !*fits) fits = undo.has_lost_writes(*pieces);
    FDSM_TRY(fits);
    if (!*fits) {
      const std::string unused = undo.path_.string() + "-unused";
      if (pieces->empty()) return ::unlink(undo.path_.c_str()), Result<>{};
      say(target.native(),
          is_outdated ? " may belong to a later checkpoint than its killed writer's"
                      : " has changed since its writer was killed",
          ", so its last writes are not undone. If it is the same file, and damaged, copy " + unused +
              " to " + undo.path_.string());
      undo.head_.lone_checkpoint = undo.head_.only_path = 0;
      if (is_outdated) std::ignore = write_at(undo.own_.get(), 0, stored(undo.head_));
      return ::rename(undo.path_.c_str(), unused.c_str()) == 0 ? Result<>{}
                                                               : fail_errno("cannot write " + unused);
    }
    FDSM_TRY(undo.put_back(target, *pieces));
  }
  // Emptied first, since NFS only renames a file that is open.
  if (::ftruncate(undo.own_.get(), 0) != 0 || ::fsync(undo.own_.get()) != 0)
    return fail_errno("cannot remove " + undo.path_.string());
  ::unlink(undo.path_.c_str());
  return {};
}

void UndoFile::recover_folder(const std::filesystem::path& folder) {
  if (job::Ticket::from_environment().value_or(job::Ticket{}).attempt < 2) return;
  static constinit std::array<std::atomic<std::size_t>, 256> searched{};
  if (const std::size_t mark = hash_value(folder); searched[mark % searched.size()].exchange(mark) == mark)
    return;
  for_each_in(folder, [&](const std::filesystem::path& path) {
    if (path.extension() != ending || !path.filename().native().starts_with('.')) return;
    const std::filesystem::path target = folder / path.stem().native().substr(1);
    bool is_in_use = false;
    flushing::for_each_open_file(
        [&](flushing::Inode, int open) { is_in_use |= path_behind(open) == target; });
    if (is_in_use) return;
    const Fd file{::open(target.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC)};
    if (const Result<> whole = file ? recover(file.get()) : Result<>{}; !whole) say(whole.error().message);
  });
}

}  // namespace fdsm
