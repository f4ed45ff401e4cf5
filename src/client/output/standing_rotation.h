// A rotation that a restore has left standing. Only the program knows whether it will make that one again,
// and so put a new file in place of the saved text. Until the next checkpoint, .NAME.fdsm-saved has that
// text.
#pragma once

#include <atomic>

#include "client/output/file_end.h"
#include "client/output/move_list.h"

namespace fdsm {

class StandingRotation {
 public:
  /// The checkpoint that it has followed.
  struct Origin {
    std::uint64_t work = 0;
    std::uint64_t step = 0;
    bool operator==(const Origin&) const = default;
  };

  /// `kept` must outlive it.
  explicit StandingRotation(const std::filesystem::path& kept) : kept_(kept) {}

  /// `rotated` may be missing. Its first `length` bytes were saved.
  [[nodiscard]] Result<> record(Origin origin, const ListedMove& move, const AppendedFile& rotated,
                                std::uint64_t length) const;
  /// Whether one is recorded for the checkpoint that has been restored. Removes any other.
  bool expect_repeat(Origin restored);
  /// For each checkpoint. Says whether one is still recorded.
  [[nodiscard]] bool expect_no_repeat();
  void remove_unless_of(Origin committed) const;

  // These neither lock nor allocate.
  /// If the program moves the rotated file on, a repeat will not overwrite it.
  void note_shift(const FileIdentity& file);
  [[nodiscard]] bool is_repeated_by(std::string_view to) const;
  /// Puts the saved text before the kept file's, once for each restore. False with errno set.
  [[nodiscard]] bool prepare_repeat();

 private:
  const std::filesystem::path& kept_;
  std::atomic<std::uint64_t> target_ = 0;  ///< Zero unless a repeat is expected.
  std::atomic<std::uint64_t> inode_ = 0;
};

}  // namespace fdsm
