#include "paging/unmapper.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <span>

namespace fdsm {
namespace {

constexpr long bytes_between_yields = Unmaps::longest_run * page_size;
constexpr long sys_pidfd_open = 434;
constexpr long sys_process_madvise = 440;

/// The library stands in front of madvise and syscall, and they leave the block alone.
long direct_call(long number, long first, long second, long third, long fourth = 0) {
  register long r10 __asm__("r10") = fourth;
  register long r8 __asm__("r8") = 0;
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8)
                   : "rcx", "r11", "memory");
  return number;
}

}  // namespace

void Unmapper::begin(Unmaps& unmaps) {
  if (unmaps.done.load(std::memory_order_relaxed) == unmaps.asked.load(std::memory_order_relaxed)) return;
  const std::unique_lock lock{busy_, std::try_to_lock};
  if (!lock) return;
  asked_ = unmaps.asked.load(std::memory_order_acquire);
  std::uint64_t pages = 0;
  for (std::uint64_t run = unmaps.done; run < asked_ && pages < Unmaps::longest_run; ++run)
    pages += unmaps.runs[run % Unmaps::capacity].count;
  pages < Unmaps::longest_run ? unmap(unmaps) : unmaps.under_way.store(true);
}

void Unmapper::finish(Unmaps& unmaps) {
  if (!unmaps.under_way.load(std::memory_order_relaxed)) return;
  const std::lock_guard lock{busy_};
  unmap(unmaps);
  unmaps.under_way = false;
}

void Unmapper::unmap(Unmaps& unmaps) {
  if (!std::exchange(opened_, true))
    self_.reset(static_cast<int>(std::max(direct_call(sys_pidfd_open, ::getpid(), 0, 0), -1L)));
  unmaps.begun = asked_;
  for (std::uint64_t done = unmaps.done; done < asked_;) {
    std::array<iovec, 64> room;  // NOLINT(*-member-init): filled next.
    std::size_t count = 0;
    long bytes = 0;
    for (; done < asked_ && count < room.size() && bytes < bytes_between_yields; ++done, ++count) {
      const PageRun run = unmaps.runs[done % Unmaps::capacity];
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      room[count] = {reinterpret_cast<void*>(base_ + raw(run.first) * page_size), run.count * page_size};
      bytes += static_cast<long>(room[count].iov_len);
    }
    const std::span ranges{room.data(), count};
    if (bytes >= bytes_between_yields) ::sched_yield();
    if (self_ && direct_call(sys_process_madvise, self_.get(), reinterpret_cast<long>(ranges.data()),
                             std::ssize(ranges), MADV_DONTNEED) != bytes) {
      self_.reset();
    }
    for (const iovec& range : self_ ? std::span<iovec>{} : ranges) {
      // What is not reported as done, the node punches.
      if (direct_call(SYS_madvise, reinterpret_cast<long>(range.iov_base), static_cast<long>(range.iov_len),
                      MADV_DONTNEED) != 0)
        return;
    }
    unmaps.done.store(done, std::memory_order_release);
  }
}

}  // namespace fdsm
