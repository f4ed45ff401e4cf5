// Notices holes that a program punches in the block's file, by a madvise that the library does not see.
// A userfaultfd can report those, but it then holds up every harmless unmapping too.
#pragma once

#include "paging/userfault.h"

namespace fdsm {

class HoleAlarm {
 public:
  /// `own` is the node's mapping of `file`. From now on the node dies if it touches a hole through that.
  /// Fails if the user has no inotify instance left, or if a trial hole goes unnoticed.
  [[nodiscard]] static Result<HoleAlarm> set(int file, const Region& own);

  /// The file as programs must map it. Recent kernels report nothing that is done through the original.
  [[nodiscard]] int watched_file() const { return watched_.get(); }
  /// Readable once a hole has been punched.
  [[nodiscard]] int fd() const { return events_.get(); }
  /// True if one has been, since the last call.
  [[nodiscard]] bool rang() const;
  /// The node's own punches ring it too, so it must call rang() before and after each.
  [[nodiscard]] bool hears_node() const { return hears_node_; }
  /// The only way for the node to fill a hole through its mapping.
  [[nodiscard]] const Userfault& filler() const { return filler_; }

 private:
  Fd watched_;
  Fd events_;
  Userfault filler_;
  bool hears_node_ = false;
};

}  // namespace fdsm
