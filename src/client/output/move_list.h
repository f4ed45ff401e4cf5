// .NAME.fdsm-moves: how ranks have renamed a kept file, and the files that it has been before.
#pragma once

#include <sys/stat.h>

#include <array>
#include <filesystem>
#include <optional>
#include <vector>

#include "client/output/file_bytes.h"
#include "system/fd.h"
#include "system/result.h"

namespace fdsm {

/// The same on each host, and under each name.
struct FileIdentity {
  std::uint64_t inode = 0;
  std::uint64_t birth = 0;  ///< Zero if the file system does not say. Inodes are soon used again.

  /// None but of a regular file.
  [[nodiscard]] static std::optional<FileIdentity> at(int folder, const char* path);
  [[nodiscard]] bool is(const FileIdentity& other) const {
    return inode == other.inode && (birth == other.birth || birth == 0 || other.birth == 0);
  }
  [[nodiscard]] bool lies_at(const std::string& path) const;
};

/// The stored form. Each follows its two paths, so that the list is read from its end.
struct Move {
  // NOLINTBEGIN(performance-enum-size)
  enum class Kind : std::uint32_t {
    boundary,  ///< None before it will be taken back.
    rotation,  ///< Of the kept file.
    shift,     ///< Of a file that an earlier move has put there.
  };
  /// What has followed the last move.
  enum class Sequel : std::uint32_t { unknown, detach, failure_after_detach, good_exit, brought_back };
  // NOLINTEND(performance-enum-size)

  std::array<char, 8> format{'f', 'd', 'm', 'o', 'v', 'e', '3', '\n'};
  std::uint64_t place = 0;  ///< Stands for the file at its new path.
  std::uint64_t mark = 0;
  Kind kind = Kind::boundary;
  Sequel sequel = Sequel::unknown;
  FileIdentity file;
  std::uint64_t kept_path = 0;    ///< Its digest. A copy of the folder has the list of the original's files.
  std::uint64_t kept_length = 0;  ///< Just before.
  std::uint64_t step = 0;         ///< The last that its process had told of.
  std::uint32_t from_bytes = 0;
  std::uint32_t to_bytes = 0;
};

struct ListedMove : Move {
  std::string from;
  std::string to;
};

class MoveList {
 public:
  // These four neither lock nor allocate, since logs are rotated in signal handlers.
  /// One that is missing, or another user's, is empty and takes nothing. `flags` may be O_CREAT.
  explicit MoveList(std::string_view kept, int flags = 0);
  /// Whether one of its last thousand or so moves has put that file there.
  [[nodiscard]] bool has_put(const FileIdentity& file, std::string_view path) const;
  /// Durably, or not at all. It sets the move's place, mark and sizes.
  void add(Move move, std::string_view from, std::string_view to) const;
  /// Takes out what has been added since it was opened. Leaves errno alone.
  void take_out() const;

  /// Changes with each move, and in a copy of the folder.
  [[nodiscard]] static std::uint64_t mark_of(const std::filesystem::path& kept);
  /// The earliest first. They also end at a boundary.
  [[nodiscard]] Result<std::vector<ListedMove>> since(std::uint64_t mark) const;
  /// A boundary if there is none.
  [[nodiscard]] Move last() const { return last_before(length_).first; }
  [[nodiscard]] Result<> note(Move::Sequel sequel) const;
  /// Puts a new list in its place, which ends with a boundary.
  [[nodiscard]] Result<> close_off() const;

 private:
  [[nodiscard]] std::pair<Move, std::uint64_t> last_before(std::uint64_t end) const;

  PathRoom path_;
  Fd fd_;
  std::uint64_t length_ = 0;
};

}  // namespace fdsm
