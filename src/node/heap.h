#pragma once

#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "system/huge_page.h"

namespace fdsm {

/// Sets the allocator up for a node, which touches a few bytes each of many scattered records. With small
/// pages, most of those miss the TLB, which is costly in a virtual machine. An idle node keeps to small
/// pages, because it would waste most of a huge one.
class Heap {
 public:
  Heap() {
    // By default each large batch would be mapped, faulted in and unmapped again.
    ::mallopt(M_MMAP_THRESHOLD, 8 << 20);
    ::mallopt(M_TRIM_THRESHOLD, 32 << 20);
    ::mallopt(M_TOP_PAD, 16 << 20);
    // What one thread has freed is then of use to the other, and the store's thread gets huge pages too.
    ::mallopt(M_ARENA_MAX, 1);
    // What the node allocates first, it uses most, so that must not lie before the first huge page.
    filler_ = std::make_unique_for_overwrite<Bytes>(filler_bytes_);
  }

  /// A few times a second, with the node's count of turns.
  void note_pace(std::uint64_t turns) {
    const bool fast = turns - std::exchange(turns_, turns) > busy_turns;
    if (!busy())
      fast_spells_ = fast && ::mallinfo2().uordblks > filler_bytes_ + tiny_heap ? fast_spells_ + 1 : 0;
    slow_spells_ = fast ? 0 : std::min(slow_spells_ + 1, idle_spells);
    if (slow_spells_ == idle_spells) give_back();
  }

  /// After each turn, so that little is left to be copied into huge pages. It makes a system call only if the
  /// heap has grown.
  void tend() {
    std::byte* const end = top();
    if (end - advised_ < huge_page || (!busy() && end - start_ <= small_until_)) return;
    ::madvise(start_, end - start_, MADV_HUGEPAGE);
    std::byte* const whole = end - (end - start_) % huge_page;
    std::byte* const from = whole - std::min(whole - advised_, most_collapsed);
    ::madvise(from, end - from, collapse);
    advised_ = whole;
  }

 private:
  using Bytes = std::byte[];  // NOLINT(*-avoid-c-arrays)

  /// So little fits the TLB anyway, and a huge page can stop the node for several milliseconds.
  static constexpr std::size_t tiny_heap = 4 << 20;
  static constexpr std::ptrdiff_t small_heap = 30 << 20;
  /// A start on a full block takes gigabytes at once, and copying those would stop the node for seconds. The
  /// kernel gets round to the rest.
  static constexpr std::ptrdiff_t most_collapsed = 64 << 20;
  static constexpr std::size_t idle_heap = 16 << 20;
  /// Going through the free parts of a larger heap would stop the node for too long.
  static constexpr std::ptrdiff_t most_searched = 128 << 20;
  static constexpr long pages_worth_returning = 256;
  static constexpr int idle_spells = 8;
  static constexpr std::uint64_t busy_turns = 50;
  static constexpr int collapse =
      25;  ///< MADV_COLLAPSE, from Linux 6.1. Older kernels get round to it later.

  /// For longer than a cluster takes to start.
  [[nodiscard]] bool busy() const { return fast_spells_ == 4; }
  static std::byte* top() { return static_cast<std::byte*>(::sbrk(0)); }

  /// A burst, such as the resets of all shards at a start, can take as much again as an idle node needs.
  void give_back() {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    if (usage.ru_minflt - faults_ < pages_worth_returning) return;
    faults_ = usage.ru_minflt;
    if (top() - start_ > most_searched || ::mallinfo2().uordblks > idle_heap) return;
    // Or the kernel would fill the gaps again.
    ::madvise(start_, top() - start_, MADV_NOHUGEPAGE);
    ::malloc_trim(0);
    small_until_ = std::max(small_heap, top() - start_);
    advised_ = start_;
    fast_spells_ = 0;
  }

  std::byte* start_ = top() + (huge_page - reinterpret_cast<std::uintptr_t>(top()) % huge_page);
  std::byte* advised_ = start_;
  std::ptrdiff_t small_until_ = small_heap;
  std::size_t filler_bytes_ = start_ - top();
  std::unique_ptr<Bytes> filler_;
  std::uint64_t turns_ = 0;
  long faults_ = 0;  ///< Of the process, when it last gave memory back.
  int fast_spells_ = 0;
  int slow_spells_ = 0;
};

}  // namespace fdsm
