// The paths that this process has ever kept, and whether a write to one has failed. Runtimes drop what they
// cannot write, and Fortran's does not even say so.
//
// Nothing that takes a descriptor locks or allocates, since it runs inside the program's `write`.
#pragma once

#include <sys/uio.h>

#include <atomic>
#include <filesystem>
#include <span>

#include "client/output/appender.h"
#include "client/output/file_end.h"
#include "client/output/standing_rotation.h"

namespace fdsm {

/// Never destroyed.
class KeptPath {
 public:
  /// `path` has no links in it.
  [[nodiscard]] static KeptPath& add(const std::filesystem::path& path, std::uint64_t length);
  [[nodiscard]] static bool is_any() { return newest != nullptr; }
  [[nodiscard]] static KeptPath* find(const auto& matches) {
    KeptPath* kept = newest;
    while (kept != nullptr && !matches(*kept)) kept = kept->older_;
    return kept;
  }
  /// Null unless the descriptor is open on one.
  [[nodiscard]] static KeptPath* of(int descriptor);
  /// Null unless one follows the descriptor.
  [[nodiscard]] static KeptPath* appended_through(int descriptor);
  /// Returns `count`, which is a write's result, and leaves errno alone.
  static ssize_t note_write(int descriptor, ssize_t count);
  /// Likewise. It also finishes a short one, which may be a full disk's only sign. `place` is -1 for none.
  static ssize_t finish_write(int descriptor, std::span<const iovec> buffers, off_t place, ssize_t count);
  /// Flushes and syncs them all, and fails if one lacks output.
  [[nodiscard]] static Result<> finish_all();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  void note_failure(int error);
  [[nodiscard]] Result<> check() const;
  /// And then checks. The kernel reports a failed write-back only once.
  [[nodiscard]] Result<> sync(const AppendedFile& file);
  void forget_failure() { failure_ = 0; }
  /// The last handle that keeps it detaches. That holds until it is added again.
  void let_go();
  [[nodiscard]] bool is_let_go() const { return is_let_go_; }

  /// This process has written nothing before that.
  std::atomic<std::uint64_t> first_own_byte;
  /// It has restored, saved or renamed the file. Only then does its end tell anything about a rotation.
  std::atomic<bool> has_worked = false;
  Appender appender;
  StandingRotation standing_rotation{path_};

 private:
  KeptPath(std::filesystem::path path, std::uint64_t length)
      : first_own_byte(length), path_(std::move(path)) {}
  [[nodiscard]] static Result<> sync_all();
  void note_end(Move::Sequel end) const;
  static void check_exit(int status, void* nothing);

  static constinit inline std::atomic<KeptPath*> newest{nullptr};
  static const int hears_exit;
  const std::filesystem::path path_;
  std::atomic<int> failure_ = 0;
  std::atomic<bool> is_let_go_ = false;
  KeptPath* older_ = nullptr;
};

}  // namespace fdsm
