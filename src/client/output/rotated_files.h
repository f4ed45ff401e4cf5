// Where the renamings since a checkpoint have put a kept file. Each file is known by its identity, and no
// other is touched.
#pragma once

#include <functional>

#include "client/output/file_end.h"
#include "client/output/move_list.h"

namespace fdsm {

class RotatedFiles {
 public:
  /// A file that has been the kept one since the checkpoint. The first has the saved text.
  struct Part {
    enum class Fate : std::uint8_t {
      found,
      dropped,  ///< A later one has taken its name, as happens to a handler's last backup.
      lost,     ///< It may have been compressed or moved.
    };

    ListedMove rotation;
    std::string path;  ///< Where it was last put, unless it is found at an earlier one.
    Fate fate = Fate::lost;
    std::uint64_t length = 0;
  };

  /// `end` is the file's at the checkpoint. Changes nothing.
  [[nodiscard]] static Result<RotatedFiles> find(const AppendedFile& file, const std::filesystem::path& kept,
                                                 const FileEnd& end, std::vector<ListedMove> moves);

  [[nodiscard]] const std::vector<Part>& parts() const { return parts_; }
  /// Whether the saved text has the kept name, although it was rotated.
  [[nodiscard]] bool is_back() const { return is_back_; }
  [[nodiscard]] bool is_any_lost() const;
  [[nodiscard]] bool has_unsaved_text() const;
  /// Whether parts from before the checkpoint have been renamed since.
  [[nodiscard]] bool has_shifts() const { return !shifts_.empty(); }

  using Action = std::function<Result<>(const std::string& path)>;
  /// `bring_back` moves or copies the first part. `set_aside` gets each later one before it is removed.
  [[nodiscard]] Result<> take_back(const Action& bring_back, const Action& set_aside) const;

 private:
  std::filesystem::path kept_;
  std::uint64_t saved_length_ = 0;
  std::vector<ListedMove> shifts_;  ///< Of files that were rotated before the checkpoint.
  std::vector<Part> parts_;
  bool is_back_ = false;
};

}  // namespace fdsm
