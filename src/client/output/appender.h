// Fortran's position='append' only seeks to the end once, so ranks that share a file write over each other.
// A lasting O_APPEND is no cure, since the runtime goes back to fill in a record's length.
//
// This follows one such unit. What it adds goes to the file's true end, what it fills in goes where that
// record really lies, and the unit is none the wiser. One that has its file to itself writes as ever.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cerrno>
#include <cstddef>

namespace fdsm {

/// The unit's lock keeps the calls apart. Nothing here locks or allocates.
class Appender {
 public:
  /// The errno of a write whose place is unknown, because others' output has come in between.
  static constexpr int entangled = ENOTUNIQ;

  /// The unit takes `end` for the file's end.
  void follow(int descriptor, off_t end);
  void stop() { descriptor_ = -1; }
  /// For a follow() that is to come. False unless it is idle.
  [[nodiscard]] bool take() {
    int idle = -1;
    return descriptor_.compare_exchange_strong(idle, -2);
  }
  [[nodiscard]] bool follows(int descriptor) const;

  // As the system calls.
  [[nodiscard]] int truncate(off_t length, int (*plain)(int, off_t));
  [[nodiscard]] ssize_t write(void* data, std::size_t bytes);

 private:
  std::atomic<int> descriptor_ = -1;
  ino_t inode_ = 0;
  // These two are places as the unit knows them.
  off_t end_ = 0;
  off_t unbroken_from_ = 0;
  off_t shift_ = 0;  ///< How much further on the bytes between them really lie.
};

}  // namespace fdsm
