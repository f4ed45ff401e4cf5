// A file that the program appends to, and that a restore cuts back. See docs/output.md.
#pragma once

#include "client/output/kept.h"

namespace fdsm {

class KeptFile : public Kept {
 public:
  /// Changes nothing. The file need not exist yet. `name` is as the program has given it.
  [[nodiscard]] static arrays::Checked<std::unique_ptr<Kept>> at(const char* path, std::string name);

  arrays::Checked<void> begin_attempt(Attachment& self, const job::JobRecord& job) override;
  arrays::Checked<void> put_back(Attachment& self, Reserve& reserve, const job::JobRecord& job,
                                 Moment moment) override;
  arrays::Checked<void> take(Attachment& self, RankStore& store, std::uint64_t step) override;

 private:
  KeptFile(KeptPath& kept, std::string name) : Kept(kept, std::move(name), kept.path()), path_(kept.path()) {}

  /// Leaves it so that a new writer can go on from there, or removes it. Says whether that has changed it.
  /// `in_doubt` means that the rest may not be of steps that will be repeated, and so must be set aside.
  [[nodiscard]] Result<bool> cut(const AppendedFile& file, const FileEnd& end, bool in_doubt) const;
  /// Makes the file as it is the note's first end.
  [[nodiscard]] Result<> adopt(const AppendedFile& file, FileNote& note) const;
  /// The same, and the checkpoint's records of it no longer count.
  [[nodiscard]] Result<> begin_anew(const AppendedFile& file, FileNote& note, std::uint64_t step) const;
  [[nodiscard]] arrays::Checked<void> settle(Attachment& self, Reserve& reserve, const job::JobRecord& job,
                                             NoteVisit& visit, bool same_run) const;
  /// Whether the file that had that end_of() still has its name and its text.
  [[nodiscard]] Result<bool> has_only_grown(const AppendedFile& file, const FileEnd& end) const;
  [[nodiscard]] FileEnd end_of(const AppendedFile& file) const;
  [[nodiscard]] bool is_as_left(const AppendedFile& file, const Leave& leave) const;
  [[nodiscard]] arrays::Checked<void> stop_for_rotation(Attachment& self, job::JobRecord& job) const;
  /// What a compressor of this process has written, and will not write again.
  [[nodiscard]] Result<std::string> own_gzip_header(const AppendedFile& file) const;
  [[nodiscard]] Result<> check_no_relay(std::uint64_t length);
  [[nodiscard]] Result<> check_frames(const AppendedFile& file);

  const std::filesystem::path& path_;
  std::uint64_t work_ = 0;  ///< These two are the note's, once it has been read.
  std::uint64_t file_id_ = 0;
  /// How long it was when relays were first looked for. They are once more when it has grown.
  std::optional<std::uint64_t> length_at_look_;
  FileEnd whole_frames_;           ///< As far as they have been read.
  FileEnd last_end_;               ///< At the last checkpoint or restore.
  std::uint64_t named_inode_ = 0;  ///< The one whose name has been synced.
};

}  // namespace fdsm
