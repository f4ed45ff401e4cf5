#include "client/connection/file_mark.h"

#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

#include "client/connection/process.h"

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
  ::fstat(fd, &status);
  device_ = status.st_dev;
  inode_ = status.st_ino;
}

bool FileMark::intact() const {
  const FileMark now{fd_};
  return now.device_ == device_ && now.inode_ == inode_;
}

KeptFromChildren::KeptFromChildren(int fd) : entry_(claim_entry()) {
  entry_->file = FileMark{fd};
  entry_->state = Entry::State::kept;
}

KeptFromChildren::~KeptFromChildren() { entry_->state = Entry::State::free; }

}  // namespace fdsm
