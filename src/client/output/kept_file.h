// A file that the program appends to, and that a restore cuts back. See docs/output.md.
//
// Each rank that keeps it records its end in each checkpoint. The rest is in its FileNote.
#pragma once

#include <filesystem>

#include "client/output/file_end.h"
#include "client/output/file_note.h"
#include "client/output/kept_paths.h"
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
  [[nodiscard]] arrays::Checked<void> begin_attempt(Attachment& self, const job::JobRecord& job);
  /// Cuts the file, unless another rank has done so for this restore. Flush the process's output first.
  [[nodiscard]] arrays::Checked<void> put_back(Attachment& self, Reserve& reserve, const job::JobRecord& job,
                                               std::uint64_t restored_step);
  /// Syncs it, and records its end. Likewise, and make room for wish().
  [[nodiscard]] arrays::Checked<void> take(Attachment& self, RankStore& store, std::uint64_t step);
  void let_go() const { kept_->let_go(); }

 private:
  /// What has become of the steps since the file's last restore.
  enum class Past : std::uint8_t {
    ended,    ///< Their program or job has ended well, and may have put the file away.
    stopped,  ///< As `failed`, but its user has had the file since.
    failed,
    detached,  ///< The job record does not tell. Their program has detached, and then has not called `exit`.
    unknown,
  };
  /// What a restore has done about rotations since the checkpoint.
  enum class Rotation : std::uint8_t { none, taken_back, left, refused };

  KeptFile(KeptPath& kept, std::string name);

  /// Leaves it so that a new writer can go on from there. Says whether that has changed it.
  /// `in_doubt` means that the rest may not be of steps that will be repeated, and so must be set aside.
  [[nodiscard]] Result<bool> cut(const AppendedFile& file, std::uint64_t length, bool in_doubt) const;
  /// The same for one of which nothing is to go. Returns its end.
  [[nodiscard]] Result<FileEnd> adopt(const AppendedFile& file) const;
  [[nodiscard]] Past past_of(const FileNote& note, const Attachment& self, const job::JobRecord& job) const;
  /// For a file that had that end and mark at the checkpoint.
  [[nodiscard]] Result<Rotation> settle_rotations(AppendedFile& file, const FileEnd& end, std::uint64_t mark,
                                                  StandingRotation::Origin origin, Past past,
                                                  bool in_doubt) const;
  /// Gives it the text of that file, which it was before a rotation.
  [[nodiscard]] Result<> bring_back(const std::filesystem::path& rotated, bool in_doubt) const;
  /// What a compressor of this process has written, and will not write again.
  [[nodiscard]] Result<std::string> own_gzip_header(const AppendedFile& file) const;
  [[nodiscard]] Result<> check_no_relay(std::uint64_t length);
  [[nodiscard]] Result<> check_frames(const AppendedFile& file);
  [[nodiscard]] Result<> claim(const Attachment& self, std::uint64_t work);

  KeptPath* kept_;
  std::filesystem::path path_;
  std::string name_;        ///< As the program gave it.
  std::string key_;         ///< In the store. No variable can have it.
  std::uint64_t work_ = 0;  ///< These two are the note's, once it has been read.
  std::uint64_t file_id_ = 0;
  /// How long it was when relays were first looked for. They are once more when it has grown.
  std::optional<std::uint64_t> length_at_look_;
  FileEnd whole_frames_;  ///< As far as they have been read.
  bool is_claimed_ = false;
  std::uint64_t named_inode_ = 0;  ///< The one whose name has been synced.
};

}  // namespace fdsm
