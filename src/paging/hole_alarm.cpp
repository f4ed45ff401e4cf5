#include "paging/hole_alarm.h"

#include <fcntl.h>
#include <sys/inotify.h>

namespace fdsm {

Result<HoleAlarm> HoleAlarm::set(int file, const Region& own) {
  HoleAlarm alarm;
  const std::string path = "/proc/self/fd/" + std::to_string(file);
  // It appends for the same reason as the original.
  alarm.watched_.reset(::open(path.c_str(), O_RDWR | O_APPEND | O_CLOEXEC));
  alarm.events_.reset(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  if (!alarm.watched_ || !alarm.events_ || ::inotify_add_watch(alarm.fd(), path.c_str(), IN_MODIFY) < 0)
    return fail_errno("cannot watch the block's file with inotify");

  const auto heard = [&](int through) {
    constexpr int punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    return ::fallocate(through, punch, static_cast<off_t>(own.size()), page_size) == 0 && alarm.rang();
  };
  if (!heard(alarm.watched_file())) return fail("inotify does not report holes in shared memory");
  alarm.hears_node_ = heard(file);

  // The alarm comes after the hole, and in between the node might send or save its zeros.
  auto filler = Userfault::forbid_holes(own);
  FDSM_TRY(filler);
  alarm.filler_ = std::move(*filler);
  return alarm;
}

bool HoleAlarm::rang() const {
  std::array<std::byte, 16 * sizeof(inotify_event)> events;  // NOLINT(*-member-init): the kernel fills it.
  return ::read(fd(), events.data(), sizeof events) > 0;
}

}  // namespace fdsm
