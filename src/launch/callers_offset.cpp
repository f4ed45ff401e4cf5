#include "launch/callers_offset.h"

#include "launch/descriptors.h"

namespace fdsm::launch {

bool CallersOffset::rewind(int fd, off_t start) {
  if (offset_of(fd) == start) return true;
  catch_up();
  if (!callers_) {
    callers_.reset(::fcntl(fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
    left_at_ = offset_of(fd);
  }
  start_ = start;
  ranks_ = reopen(fd);
  return ranks_ && ::lseek(ranks_.get(), start, SEEK_SET) == start && ::dup2(ranks_.get(), fd) == fd;
}

void CallersOffset::catch_up() {
  if (!ranks_) return;
  const off_t reached = offset_of(ranks_.get());
  if (reached != start_ && offset_of(callers_.get()) == left_at_)
    left_at_ = ::lseek(callers_.get(), reached, SEEK_SET);
}

}  // namespace fdsm::launch
