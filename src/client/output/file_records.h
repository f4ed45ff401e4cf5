// The ends of kept files in a checkpoint, and finding those of one file among all ranks'.
#pragma once

#include <functional>

#include "client/output/file_end.h"
#include "client/reserve/rank_store.h"
#include "record/record.h"

namespace fdsm {

/// The stored form.
struct FileRecord {
  std::uint64_t work = 0;
  std::uint64_t file_id = 0;
  std::uint64_t step = 0;
  FileEnd end;
};

struct FoundRecord : FileRecord {
  /// A load, or a program that does not restore, has since taken a checkpoint of another step.
  bool is_outdated = false;
};

/// In a rank's store. No variable can have it.
[[nodiscard]] std::string file_key(const std::filesystem::path& path);
/// Its upper half is a digest of the name by which the program has kept the file.
[[nodiscard]] std::uint64_t new_file_id(std::string_view name);

/// Whether any rank has kept a file.
[[nodiscard]] bool has_file_records(Reserve& reserve);

/// Each search gives the latest first.
class FileRecords {
 public:
  using Found = arrays::Checked<std::vector<FoundRecord>>;

  FileRecords(Reserve& reserve, const job::JobRecord& job, Duration lease)
      : reserve_(reserve), job_(job), lease_(lease) {}

  /// `file_id` finds those under other keys: a folder may be moved, or have another path on another host.
  [[nodiscard]] Found of_file(const std::string& key, std::uint64_t file_id,
                              std::optional<std::uint32_t> only_rank) const;
  /// That rank's, of whatever it has kept by that name in a place where it keeps nothing now.
  [[nodiscard]] Found of_name(std::string_view name, std::uint32_t rank) const;
  /// For one that has lost both its path and its note. It is known by its name and its bytes.
  [[nodiscard]] Found of_moved_file(const std::filesystem::path& path, std::string_view name,
                                    const AppendedFile& file, std::uint32_t rank) const;

 private:
  using Matches = std::function<bool(std::string_view key, const FileRecord&)>;
  [[nodiscard]] Found find(std::optional<std::uint32_t> only_rank, const Matches& matches) const;
  [[nodiscard]] Found read(std::uint32_t rank, const Matches& matches) const;

  Reserve& reserve_;
  const job::JobRecord& job_;
  Duration lease_;
};

}  // namespace fdsm
