// A rotation that a restore has left standing. Only the program knows whether it will make that one again,
// and so put a new file in place of the saved text. .NAME.fdsm-saved has that text.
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
  };

  /// `kept` must outlive it.
  explicit StandingRotation(const std::filesystem::path& kept) : kept_(kept) {}

  /// `rotated` may be missing. Its first `length` bytes were saved, and it had `unsaved` more.
  [[nodiscard]] Result<> record(Origin origin, const ListedMove& move, const AppendedFile& rotated,
                                std::uint64_t length, std::uint64_t unsaved) const;
  /// Whether a repeat may follow the checkpoint that has been restored.
  [[nodiscard]] Result<bool> expect_repeat(Origin restored);
  /// A repeat is expected until one has a later step than the rotation, and more output than came before it.
  /// Attempts need not take their checkpoints at the same steps.
  [[nodiscard]] Result<> note_checkpoint(std::uint64_t step);

  // These neither lock nor allocate.
  /// After another rotation, or a shift of the rotated file, no repeat will overwrite that.
  void note(const Move& move);
  [[nodiscard]] bool is_expected() const { return target_ != 0; }
  [[nodiscard]] bool is_repeated_by(std::string_view to, std::uint64_t step) const;
  /// Puts the saved text before the kept file's, once for each restore. False with errno set.
  [[nodiscard]] bool prepare_repeat();

 private:
  const std::filesystem::path& kept_;
  std::atomic<std::uint64_t> target_ = 0;  ///< Zero unless a repeat is expected.
  std::atomic<std::uint64_t> inode_ = 0;
  std::atomic<bool> is_open_ = false;  ///< No checkpoint has ended it yet.
};

}  // namespace fdsm
