#include "client/output/appender.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace fdsm {
namespace {

ino_t inode_of(int descriptor) {
  struct stat status{};
  ::fstat(descriptor, &status);
  return status.st_ino;
}

/// Not by RWF_APPEND, which some network file systems ignore.
ssize_t append(int descriptor, const iovec& all) {
  const int flags = ::fcntl(descriptor, F_GETFL);
  if (::fcntl(descriptor, F_SETFL, flags | O_APPEND) != 0) return -1;
  const ssize_t count = ::writev(descriptor, &all, 1);
  ::fcntl(descriptor, F_SETFL, flags);
  return count;
}

}  // namespace

void Appender::follow(int descriptor, off_t end) {
  inode_ = inode_of(descriptor);
  end_ = end;
  unbroken_from_ = shift_ = 0;
  descriptor_ = descriptor;
}

bool Appender::follows(int descriptor) const {
  return descriptor >= 0 && descriptor == descriptor_ && inode_of(descriptor) == inode_;
}

int Appender::truncate(off_t length, int (*plain)(int, off_t)) {
  if (length == end_) return 0;  // Whatever follows is not the unit's.
  if (length < unbroken_from_) return errno = entangled, -1;
  end_ = length;
  return plain(descriptor_, length + shift_);
}

ssize_t Appender::write(void* data, std::size_t bytes) {
  const int descriptor = descriptor_;
  const off_t place = ::lseek(descriptor, 0, SEEK_CUR);
  const bool adds = place == end_;
  const bool skips = !adds && place + static_cast<off_t>(bytes) > end_;
  if (place < unbroken_from_ || (skips && shift_ != 0)) return errno = entangled, -1;
  const iovec all{data, bytes};
  const ssize_t count = adds ? append(descriptor, all) : ::pwritev(descriptor, &all, 1, place + shift_);
  if (count <= 0) return count;
  const off_t shift = adds ? ::lseek(descriptor, 0, SEEK_CUR) - count - place : shift_;
  if (std::exchange(shift_, shift) != shift) unbroken_from_ = place;
  end_ = std::max(end_, place + count);
  ::lseek(descriptor, place + count, SEEK_SET);
  return count;
}

}  // namespace fdsm
