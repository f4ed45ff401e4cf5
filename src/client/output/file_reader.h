// Goes through a file's bytes, or a link's target, from the start.
#pragma once

#include <memory>

#include "client/output/file_end.h"

namespace fdsm {

class FileReader {
 public:
  [[nodiscard]] static Result<FileReader> open(const std::filesystem::path& path, bool is_link = false);
  FileReader(FileReader&&) noexcept;
  FileReader& operator=(FileReader&&) = delete;
  ~FileReader();

  /// Whether it begins with the text that has that length and digest.
  [[nodiscard]] Result<bool> begins_with(std::uint64_t length, std::uint64_t wanted);
  /// Makes that file the same from here on, durably, and ends it at `until` or this one's end. Only pieces
  /// that differ are written, so holes stay holes. It is never shorter meanwhile, since it may be mapped.
  [[nodiscard]] Result<> copy_until(std::uint64_t until, const std::filesystem::path& to);

  [[nodiscard]] const AppendedFile& file() const { return file_; }
  [[nodiscard]] std::uint64_t place() const { return place_; }
  /// Of all before that.
  [[nodiscard]] std::uint64_t digest() const;

 private:
  struct Digest;

  FileReader(AppendedFile file, std::string target);
  /// Empty at `until`, or at the end.
  [[nodiscard]] Result<std::string> next_piece(std::uint64_t until);

  AppendedFile file_;
  std::string target_;
  std::uint64_t place_ = 0;
  std::unique_ptr<Digest> digest_;
};

/// All of it, as by copy_until().
[[nodiscard]] Result<> copy_file_text(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace fdsm
