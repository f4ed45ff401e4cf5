#include "client/guard/sleepers.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include "client/guard/thread_timers.h"
#include "client/interpose/interposed.h"
#include "client/mapped_range.h"
#include "system/clock.h"

namespace fdsm {
namespace {

constexpr Duration forget_after = std::chrono::seconds{10};

bool wake_if_asleep(ListedThread thread) {
  const auto wait = futex_wait_of(thread);
  if (!wait || wait->address - block_address >= mapped_bytes) return false;
  if (wait->is_private) {
    unchecked_syscall(SYS_futex, {wait->address, FUTEX_WAKE_PRIVATE, INT_MAX});
  } else {
    // Waking it would take the page. After a signal the kernel starts the wait anew, and looks at the word.
    thread_timers::nudge(thread.id, at<void>(wait->address));
  }
  return true;
}

}  // namespace

void Sleepers::consider(ListedThread thread) {
  const auto same = [&](const Sleeper& sleeper) { return sleeper.thread.id == thread.id; };
  if (std::ranges::none_of(known_, same) && wake_if_asleep(thread) && known_.size() < known_.capacity())
    known_.push_back({thread, boot_time()});
}

bool Sleepers::wake() {
  const Time now = boot_time();
  for (auto sleeper = known_.begin(); sleeper != known_.end();) {
    if (wake_if_asleep(sleeper->thread)) sleeper->last_asleep = now;
    sleeper = now > sleeper->last_asleep + forget_after ? known_.erase(sleeper) : sleeper + 1;
  }
  return !known_.empty();
}

}  // namespace fdsm
