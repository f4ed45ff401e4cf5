// The process's side of Unmaps.
#pragma once

#include <mutex>

#include "channel/unmaps.h"
#include "system/fd.h"

namespace fdsm {

class Unmapper {
 public:
  /// `base` is where this process maps the block.
  explicit Unmapper(std::uintptr_t base) : base_(base) {}

  /// Unmaps what the node has asked for. Any thread may call it.
  void catch_up(Unmaps& unmaps);

 private:
  std::uintptr_t base_;
  Fd self_;  ///< Closed if the kernel cannot unmap several runs in one call, as before Linux 6.13.
  bool opened_ = false;
  std::mutex busy_;
};

}  // namespace fdsm
