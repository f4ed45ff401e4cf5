#include "paging/unmapper.h"

#include <sched.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <span>

#include "system/raw_call.h"

namespace fdsm {
namespace {

/// PIDFD_SELF, which old headers lack. A real descriptor could become one of the program's.
constexpr int pidfd_self = -10000;
constexpr long sys_process_madvise = 440;
constexpr std::size_t runs_a_call = 64;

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
  unmaps.begun = asked_;
  for (std::uint64_t done = unmaps.done; done < asked_;) {
    std::array<PageRun, runs_a_call> runs;
    std::size_t count = 0;
    std::uint64_t pages = 0;
    for (; done < asked_ && count < runs.size() && pages < Unmaps::longest_run; ++done, ++count) {
      runs[count] = unmaps.runs[done % Unmaps::capacity];
      pages += runs[count].count;
    }
    if (pages >= Unmaps::longest_run) ::sched_yield();
    // What is not reported as done, the node punches.
    if (!unmap({runs.data(), count})) return;
    unmaps.done.store(done, std::memory_order_release);
  }
}

bool Unmapper::unmap(std::span<const PageRun> runs) {
  while (!runs.empty()) {
    std::array<iovec, runs_a_call> room;  // NOLINT(*-member-init): filled next.
    const std::span ranges{room.data(), std::min(room.size(), runs.size())};
    long bytes = 0;
    for (iovec& range : ranges) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      range = {reinterpret_cast<void*>(base_ + raw(runs[0].first) * page_size), runs[0].count * page_size};
      bytes += static_cast<long>(range.iov_len);
      runs = runs.subspan(1);
    }
    batches_ = batches_ && raw_call(sys_process_madvise, pidfd_self, ranges.data(), ranges.size(),
                                    unmap_advice, 0) == bytes;
    for (const iovec& range : batches_ ? std::span<iovec>{} : ranges) {
      if (raw_call(SYS_madvise, range.iov_base, range.iov_len, unmap_advice) != 0) return false;
    }
  }
  return true;
}

}  // namespace fdsm
