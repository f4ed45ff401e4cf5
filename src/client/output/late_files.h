// The files that a rank has kept after its restore, as at their first use. A later attempt may not come to
// that call before it stops, and a checkpoint may be from before it. So a hidden file in the working folder
// lists them.
#pragma once

#include "client/output/kept.h"

namespace fdsm {

/// Only within a job. A refusal of an idle file is left to the call that keeps it.
class LateFiles {
 public:
  using Files = std::span<const std::unique_ptr<Kept>>;

  /// At a restore. False if the list is empty.
  [[nodiscard]] bool find(Attachment& self);
  /// Before the rank writes to it.
  [[nodiscard]] arrays::Checked<void> add(const Kept& file);
  /// Those that are not among `kept`, and that the rank may have written to since the checkpoint.
  void put_back(Attachment& self, Reserve& reserve, const job::JobRecord& job, Files kept);
  /// For the checkpoint of a stop, which leaves these to the user too.
  void take_if_last(Attachment& self, RankStore& store, std::uint64_t step, Files kept);

 private:
  struct Entry {
    std::uint32_t run = 0;   ///< That has kept it since it was last put back, or zero.
    std::uint64_t step = 0;  ///< To which it was.
    std::string label;       ///< As Kept::label(), from the list's folder, so a copy of the tree has its own.
    std::string name;        ///< As the program gave it.
  };

  [[nodiscard]] Result<> write() const;
  /// Null unless it is still this work's, and only this list has it.
  [[nodiscard]] std::unique_ptr<Kept> idle(const Entry& entry, Files kept) const;

  std::filesystem::path path_;
  std::uint64_t work_ = 0;
  std::uint32_t run_ = 0;
  std::vector<Entry> entries_;
};

}  // namespace fdsm
