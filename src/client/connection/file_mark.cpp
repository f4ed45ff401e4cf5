#include "client/connection/file_mark.h"

#include <linux/close_range.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <set>

#include "client/connection/process.h"
#include "system/raw_call.h"

namespace fdsm {

/// Entries are used again and never freed, so that a fork finds the list whole at any moment.
struct KeptFromChildren::Entry {
  enum class State : std::uint8_t { free, filling, kept };
  std::atomic<State> state{State::filling};
  FileMark file;
  Entry* next = nullptr;
};

namespace {

using Entry = KeptFromChildren::Entry;

constinit std::atomic<Entry*> entries{nullptr};

[[maybe_unused]] const bool closes_in_child = run_in_children([] {
  for (Entry* entry = entries; entry != nullptr; entry = entry->next) {
    if (entry->state.exchange(Entry::State::filling) == Entry::State::kept && entry->file.intact())
      ::close(entry->file.fd());
  }
});

Entry* claim_entry() {
  for (Entry* entry = entries; entry != nullptr; entry = entry->next) {
    if (auto seen = Entry::State::free; entry->state.compare_exchange_strong(seen, Entry::State::filling))
      return entry;
  }
  auto* const fresh = new Entry;
  while (!entries.compare_exchange_weak(fresh->next, fresh)) {
  }
  return fresh;
}

}  // namespace

FileMark::FileMark(int fd) : fd_(fd) {
  struct stat status{};
  if (fd >= 0) ::fstat(fd, &status);
  device_ = status.st_dev;
  inode_ = status.st_ino;
}

bool FileMark::intact() const {
  const FileMark now{fd_};
  return now.device_ == device_ && now.inode_ == inode_;
}

KeptFd& KeptFd::operator=(KeptFd&& other) noexcept {
  reset();
  mark_ = std::exchange(other.mark_, {});
  return *this;
}

int KeptFd::get() const {
  const int before = errno;
  const bool is_ours = mark_.intact();
  errno = before;
  return is_ours ? mark_.fd() : -1;
}

void KeptFd::reset(int fd) {
  // The same file may have got the same number again.
  if (const int old = get(); old >= 0 && old != fd) ::close(old);
  mark_ = FileMark{Fd{fd}.release()};
}

bool leave_descriptors(std::initializer_list<int> kept) {
  std::set<int> sorted{kept};
  sorted.insert(-1);
  if (raw_call(SYS_close_range, *sorted.rbegin() + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) != 0) return false;
  for (int first = 0; const int fd : sorted) {
    if (fd > first) raw_call(SYS_close_range, first, fd - 1, 0);
    first = fd + 1;
  }
  return true;
}

KeptFromChildren::KeptFromChildren(int fd) : entry_(claim_entry()) {
  entry_->file = FileMark{fd};
  entry_->state = Entry::State::kept;
}

KeptFromChildren::~KeptFromChildren() { entry_->state = Entry::State::free; }

}  // namespace fdsm
