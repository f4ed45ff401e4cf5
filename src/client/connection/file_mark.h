// A program may close descriptors that it did not open, and get their numbers again for files of its own.
#pragma once

#include <sys/types.h>

#include <string_view>

namespace fdsm {

inline constexpr std::string_view closed_files = "it closed the library's descriptors";

/// Remembers which file a descriptor stands for. Takes no lock and allocates nothing.
class FileMark {
 public:
  FileMark() = default;
  explicit FileMark(int fd);

  [[nodiscard]] int fd() const { return fd_; }
  /// Always true for a negative descriptor.
  [[nodiscard]] bool intact() const;

 private:
  int fd_ = -1;
  dev_t device_ = 0;
  ino_t inode_ = 0;
};

/// While it lives, each child of fork closes that descriptor at once.
class KeptFromChildren {
 public:
  explicit KeptFromChildren(int fd);
  KeptFromChildren(const KeptFromChildren&) = delete;
  KeptFromChildren& operator=(const KeptFromChildren&) = delete;
  ~KeptFromChildren();

  struct Entry;

 private:
  Entry* entry_;
};

}  // namespace fdsm
