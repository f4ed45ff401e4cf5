// A file on an inherited descriptor shares its offset with the launcher's caller, who may be reading it too.
// So a restart does not rewind that offset, and it learns later how far the ranks have come.
#pragma once

#include <sys/types.h>

#include "system/fd.h"

namespace fdsm::launch {

class CallersOffset {
 public:
  CallersOffset() = default;
  /// For when the ranks have gone.
  ~CallersOffset() { catch_up(); }
  CallersOffset(const CallersOffset&) = delete;
  CallersOffset& operator=(const CallersOffset&) = delete;

  /// Unless `fd` stands at `start`, replaces it by one with an offset of its own that does. False if the file
  /// cannot be opened anew. Give the same arguments each time.
  [[nodiscard]] bool rewind(int fd, off_t start);

 private:
  /// Moves the caller to where the ranks stand, if they have read and nobody else has meanwhile.
  void catch_up();

  Fd callers_;
  Fd ranks_;
  off_t start_ = 0;
  off_t left_at_ = 0;  ///< The caller's offset, when we last had to do with it.
};

}  // namespace fdsm::launch
