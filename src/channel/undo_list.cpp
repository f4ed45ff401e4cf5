#include "channel/undo_list.h"

#include <cstring>

#include "channel/channel.h"
#include "system/files.h"
#include "system/robust_mutex.h"

namespace fdsm {
namespace {

bool has_taken(pthread_mutex_t& mutex, int code) {
  return (code == EOWNERDEAD ? ::pthread_mutex_consistent(&mutex) : code) == 0;
}

Result<> end_undo_of(const std::filesystem::path& path, bool is_for_good) {
  const Fd file{::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (file && ::fdatasync(file.get()) != 0 && errno != EINVAL)
    return fail_errno("cannot sync " + path.string());
  const auto undo = path.parent_path() / ("." + path.filename().string() + UndoList::ending);
  if (file && !is_for_good &&
      UndoList::is_abandoned(Fd{::open(undo.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)}.get())) {
    return fail("a process has ended with " + path.string() +
                " open and changed, so it may be half written; have that process close it. To take the file "
                "back to its last flush, open it for writing, or go on from the last checkpoint");
  }
  if ((::unlink(undo.c_str()) != 0 && errno != ENOENT) || !sync_name(undo))
    return fail_errno("cannot remove " + undo.string());
  return {};
}

}  // namespace

void UndoList::Entry::lock() { has_taken(mutex, ::pthread_mutex_lock(&mutex)); }
bool UndoList::Entry::try_lock() { return has_taken(mutex, ::pthread_mutex_trylock(&mutex)); }
void UndoList::Entry::unlock() { ::pthread_mutex_unlock(&mutex); }

bool UndoList::is_abandoned(int undo) {
  struct flock writer{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = 0, .l_len = 1, .l_pid = 0};
  struct stat status{};
  return ::fcntl(undo, F_OFD_GETLK, &writer) == 0 && writer.l_type == F_UNLCK &&
         ::fstat(undo, &status) == 0 && status.st_size != 0 && status.st_nlink != 0;
}

void UndoList::set_up() {
  static_assert(most_ranks == Channel::max_ranks);
  for (Entry& entry : entries_) make_robust(entry.mutex);
}

void UndoList::count_checkpoints(Rank rank, int change) {
  std::atomic<Stage>& stage = stages_[rank.number % most_ranks];
  for (Stage old = stage; old.attempt <= rank.attempt;) {
    const int before = old.attempt == rank.attempt ? old.checkpoints : 0;
    if (stage.compare_exchange_weak(old, {rank.attempt, before + change})) return;
  }
}

void UndoList::note_steps(Rank rank) { count_checkpoints(rank, 0); }

bool UndoList::has_steps(Rank rank) const {
  return stages_[rank.number % most_ranks].load().attempt == rank.attempt;
}

std::unique_lock<UndoList::Entry> UndoList::add(Rank rank, std::uint64_t process, int own_checkpoints,
                                                const std::filesystem::path& file) {
  const auto will_be_seen = [&] {
    const Stage stage = stages_[rank.number % most_ranks];
    return stage.attempt == rank.attempt && stage.checkpoints <= own_checkpoints;
  };
  if (!will_be_seen() || file.native().size() >= path_bytes) return {};
  for (std::size_t index = 0; index < most_files; ++index) {
    Entry& entry = entries_[index];
    const auto is_vacant = [&] { return entry.id == 0 || entry.rank.load().attempt < rank.attempt; };
    if (!is_vacant()) continue;
    std::unique_lock lock{entry, std::try_to_lock};
    if (!lock || !is_vacant()) continue;
    std::memcpy(paths_[index].data(), file.c_str(), file.native().size() + 1);
    entry.process = process;
    entry.rank = rank;
    entry.id = ++last_id_;
    // A checkpoint counts itself first, and looks next.
    if (will_be_seen()) return lock;
    entry.id = 0;
    break;
  }
  return {};
}

bool UndoList::is_others(std::size_t index, Rank rank, std::uint64_t process) const {
  const Entry& entry = entries_[index];
  return entry.id != 0 && entry.rank.load() == rank && entry.process != process;
}

bool UndoList::has_others(Rank rank, std::uint64_t process) const {
  for (std::size_t index = 0; index < most_files && last_id_ != 0; ++index) {
    if (is_others(index, rank, process)) return true;
  }
  return false;
}

Result<> UndoList::end_others(Rank rank, std::uint64_t process) {
  for (std::size_t index = 0; index < most_files && last_id_ != 0; ++index) {
    if (!is_others(index, rank, process)) continue;
    const std::lock_guard lock{entries_[index]};
    if (!is_others(index, rank, process)) continue;
    FDSM_TRY(end_undo_of(paths_[index].data(), process == 0));
    entries_[index].id = 0;
  }
  return {};
}

Result<> UndoList::finish(Rank rank) {
  begin_checkpoint(rank);
  return end_others(rank, 0);
}

}  // namespace fdsm
