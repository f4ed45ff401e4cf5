// Keeps frames of a memory file alive while a hole is punched there, so that they can be read once no store
// can reach them any more.
#pragma once

#include <functional>

#include "core/page_run.h"
#include "system/fd.h"
#include "system/result.h"

namespace fdsm {

class FrameHolder {
 public:
  /// Fails unless a trial shows that the kernel lends frames to a pipe, and does not copy them.
  [[nodiscard]] static Result<FrameHolder> create();
  /// Runs `punch`, and then copies what the page held at its end.
  [[nodiscard]] bool read_after(int file, PageId page, const std::function<void()>& punch,
                                PageBytes& bytes) const;

 private:
  Fd out_;
  Fd in_;
};

}  // namespace fdsm
