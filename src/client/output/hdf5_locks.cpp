#include "client/output/hdf5_locks.h"

#include <fcntl.h>
#include <sys/file.h>

#include "client/connection/process.h"
#include "client/output/file_bytes.h"
#include "client/output/file_systems.h"
#include "job/participant.h"
#include "system/clock.h"

namespace fdsm::hdf5_locks {
namespace {

using namespace std::chrono_literals;

constexpr Duration longest_server_lease = 150s;

/// That of the cluster's attempt zero.
off_t first_byte(const job::Ticket& ticket) {
  return (off_t{1} << 62) + static_cast<off_t>(ticket.cluster % (1U << 29) << 32);
}

struct flock range(int type, off_t from, off_t bytes) {
  return {static_cast<short>(type), SEEK_SET, from, bytes, 0};
}

/// Where another's lock begins that would keep off one of that type. Zero bytes are all that follow.
std::optional<off_t> obstacle(int descriptor, int type, off_t from, off_t bytes) {
  struct flock found = range(type, from, bytes);
  if (::fcntl(descriptor, F_OFD_GETLK, &found) != 0 || found.l_type == F_UNLCK) return std::nullopt;
  return found.l_start;
}

bool has_earlier_holder(int descriptor, int type, const job::Ticket& ticket) {
  return obstacle(descriptor, type, first_byte(ticket), ticket.attempt) > first_byte(ticket);
}

FileSystem system_of(int descriptor) {
  struct statfs status{};
  ::fstatfs(descriptor, &status);
  return FileSystem::of(status);
}

}  // namespace

int lock(int descriptor, int how) {
  const auto ticket = job::Ticket::from_environment();
  if (!ticket) return ::flock(descriptor, how);
  const int type = (how & LOCK_UN) != 0 ? F_UNLCK : (how & LOCK_EX) != 0 ? F_WRLCK : F_RDLCK;
  const off_t first = first_byte(*ticket);
  const off_t own = first + ticket->attempt;
  const auto mark = [&] {
    const struct flock byte = range(type, own, 1);
    return ::fcntl(descriptor, F_OFD_SETLK, &byte) == 0;
  };
  if (type == F_UNLCK) return mark(), ::flock(descriptor, how);
  if (system_of(descriptor).flock_is_byte_lock) {
    // A flock would swallow the byte, which keeps others' off by itself.
    if (obstacle(descriptor, type, 0, first) || obstacle(descriptor, type, own, 0))
      return errno = EWOULDBLOCK, -1;
    return mark() ? 0 : ::flock(descriptor, how);
  }
  // Its holder may have passed over the flock.
  if (obstacle(descriptor, type, own, 1) == own) return errno = EWOULDBLOCK, -1;
  if (::flock(descriptor, how) == 0) return mark(), 0;
  const int cause = errno;
  return cause == EWOULDBLOCK && has_earlier_holder(descriptor, type, *ticket) && mark()
             ? 0
             : (errno = cause, -1);
}

void await_earlier_writers(int descriptor) {
  const auto ticket = job::Ticket::from_environment();
  const auto is_held = [&] { return ticket && has_earlier_holder(descriptor, F_RDLCK, *ticket); };
  if (!is_held() || system_of(descriptor).is_local) return;
  static const Time until = boot_time() + longest_server_lease;
  if (boot_time() < until)
    say("waiting until the server has dropped a lost host's lock on ", path_behind(descriptor).native());
  while (boot_time() < until && is_held()) std::this_thread::sleep_for(100ms);
}

}  // namespace fdsm::hdf5_locks
