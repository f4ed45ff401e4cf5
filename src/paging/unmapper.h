// The process's side of Unmaps.
#pragma once

#include <mutex>
#include <span>

#include "channel/unmaps.h"

namespace fdsm {

/// MADV_DONTNEED_LOCKED, which old headers lack. The kernel refuses the plain kind after mlock.
inline constexpr int unmap_advice = 24;

class Unmapper {
 public:
  /// `base` is where this process maps the block.
  explicit Unmapper(std::uintptr_t base) : base_(base) {}

  /// Before a meeting. A few pages are unmapped at once. Many would hold up whatever the node has to send, so
  /// they are left for finish(). Any thread may call these.
  void begin(Unmaps& unmaps);
  /// Once the node has been told of the meeting, or will not be.
  void finish(Unmaps& unmaps);
  /// For an object that only one thread uses. False if some may still be mapped.
  [[nodiscard]] bool unmap(std::span<const PageRun> runs);

 private:
  void unmap(Unmaps& unmaps);

  std::uintptr_t base_;
  std::uint64_t asked_ = 0;  ///< When it began. Later runs are for the next meeting.
  bool batches_ = true;  ///< False if the kernel cannot unmap several runs in one call, as before Linux 6.15.
  std::mutex busy_;
};

}  // namespace fdsm
