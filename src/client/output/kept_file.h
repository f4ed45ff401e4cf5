// A file that the program appends to, and that a restore cuts back. See docs/output.md.
//
// Each rank that keeps it records its end in each checkpoint. What no restore may undo lies in a note beside
// the file: where it ended when the job first came to it, and which restore has last been applied to it.
#pragma once

#include <filesystem>

#include "client/reserve/rank_store.h"
#include "record/record.h"

namespace fdsm {

class KeptFile {
 public:
  /// Changes nothing. The file need not exist yet.
  [[nodiscard]] static arrays::Checked<KeptFile> at(const char* path);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] RankStore::Wish wish() const;

  /// For a rank, before its restore. Cuts what an attempt wrote that failed before the job's first.
  [[nodiscard]] arrays::Checked<void> begin_attempt(Attachment& self, const job::JobRecord& job) const;
  /// Cuts the file, unless another rank has done so for this restore. Flush the process's output first.
  [[nodiscard]] arrays::Checked<void> put_back(Attachment& self, Reserve& reserve, const job::JobRecord& job);
  /// Syncs it, and records its end. Likewise, and make room for wish().
  [[nodiscard]] arrays::Checked<void> take(Attachment& self, RankStore& store, std::uint64_t step);

 private:
  explicit KeptFile(std::filesystem::path path);

  std::filesystem::path path_;
  std::string key_;         ///< In the store. No variable can have it.
  std::uint64_t work_ = 0;  ///< These two are the note's, once it has been read.
  std::uint64_t file_id_ = 0;
  std::uint64_t named_inode_ = 0;  ///< The one whose name has been synced.
};

}  // namespace fdsm
