// A program may close descriptors that it did not open, and get their numbers again for files of its own.
#pragma once

#include <sys/types.h>

#include <initializer_list>
#include <string_view>

#include "system/fd.h"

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

/// Owns a descriptor that the library keeps between calls. It is empty once the program has closed that.
class KeptFd {
 public:
  KeptFd() = default;
  explicit KeptFd(Fd file) : mark_(file.release()) {}
  KeptFd(KeptFd&& other) noexcept : mark_(std::exchange(other.mark_, {})) {}
  KeptFd& operator=(KeptFd&& other) noexcept;
  KeptFd(const KeptFd&) = delete;
  KeptFd& operator=(const KeptFd&) = delete;
  ~KeptFd() { reset(); }

  /// It asks the kernel each time, and leaves errno alone.
  [[nodiscard]] int get() const;
  explicit operator bool() const { return get() >= 0; }
  void reset(int fd = -1);

 private:
  FileMark mark_;
};

/// This thread, and those that it starts, get a table of descriptors of their own, with only those that are
/// `kept`. The program cannot close them there. False if the system forbids that.
[[nodiscard]] bool leave_descriptors(std::initializer_list<int> kept);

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
