// A store's folder: whose it is, whether it has ever been started, and that only one process uses it.
#pragma once

#include "storage/store.h"
#include "system/fd.h"

namespace fdsm::storage {

enum class Origin : std::uint8_t {
  founder,      ///< Made by format().
  replacement,  ///< Took the place of a folder that was lost.
};

struct Label {
  Origin origin{};
  bool outdated = false;  ///< It names an earlier format.
};

class Folder {
 public:
  /// Makes it if it is missing. It stays locked for as long as this object lives.
  [[nodiscard]] static Result<Folder> lock(const std::filesystem::path& path, const Identity& identity);

  /// Empty if the label is missing or damaged; an error if it is sound and not this node's.
  [[nodiscard]] Result<std::optional<Label>> read_label() const;
  [[nodiscard]] Result<> write_label(Origin origin) const;
  [[nodiscard]] std::uint64_t identity_hash() const;

  [[nodiscard]] Result<> mark_unstarted() const;
  [[nodiscard]] bool unstarted() const;
  void note_formatter() const;
  /// It is the very folder that was formatted, by a process that still runs. Any other that is unstarted may
  /// have been put back after the cluster has run.
  [[nodiscard]] bool just_formatted() const;
  /// Also makes every new name in the folder durable.
  [[nodiscard]] Result<> mark_started() const;

  [[nodiscard]] std::filesystem::path log() const { return path_ / "log"; }
  [[nodiscard]] std::filesystem::path witness() const { return path_ / "witness"; }
  [[nodiscard]] std::filesystem::path parity() const { return path_ / "parity"; }
  [[nodiscard]] std::filesystem::path outline() const { return path_ / "outline"; }
  [[nodiscard]] std::filesystem::path mirror() const { return path_ / "mirror"; }
  [[nodiscard]] std::filesystem::path damaged_log() const { return path_ / "log.damaged"; }
  [[nodiscard]] std::filesystem::path damaged_witness() const { return path_ / "witness.damaged"; }
  [[nodiscard]] bool has_label() const;

  [[nodiscard]] Fd take_lock() && { return std::move(fd_); }

 private:
  Folder(std::filesystem::path path, Identity identity, Fd fd)
      : path_(std::move(path)), identity_(std::move(identity)), fd_(std::move(fd)) {}
  [[nodiscard]] std::string label(std::string_view format, Origin origin) const;

  std::filesystem::path path_;
  Identity identity_;
  Fd fd_;
};

}  // namespace fdsm::storage
