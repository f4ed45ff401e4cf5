// One file of a copy's pages. docs/archive-format.md has the layout.
#pragma once

#include <bitset>
#include <filesystem>
#include <mutex>
#include <span>

#include "core/types.h"
#include "system/fd.h"
#include "system/result.h"

namespace fdsm::archive {

using Path = std::filesystem::path;

/// CRC-32, which any language can check.
[[nodiscard]] std::uint32_t checksum_of(std::span<const std::byte> bytes);
/// Makes it, and syncs it.
[[nodiscard]] Result<> write_new_file(const Path& path, std::string_view text);

/// What tells a file from one that is damaged, or of another copy.
struct Seal {
  std::uint64_t bytes = 0;
  std::uint32_t checksum = 0;  ///< For a part, of its index.
  bool operator==(const Seal&) const = default;
};

/// Those of some neighbouring pages that are not all zeros. This is the stored form.
struct Piece {
  static constexpr std::size_t most_pages = 256;

  std::uint64_t in_file = 0;
  std::uint32_t first_page = 0;
  std::uint32_t checksum = 0;
  std::bitset<most_pages> present;

  [[nodiscard]] std::size_t bytes() const { return present.count() * page_size; }
};
static_assert(sizeof(Piece) == 48 && std::is_trivially_copyable_v<Piece>);

class PartWriter {
 public:
  [[nodiscard]] Result<> create(const Path& path);
  /// `pages` are the piece's present ones. Threads may call it at once.
  [[nodiscard]] Result<> add(Piece piece, std::span<const std::byte> pages);
  /// Writes the index, and syncs.
  [[nodiscard]] Result<Seal> finish();

 private:
  Path path_;
  Fd file_;
  std::mutex mutex_;
  std::uint64_t end_ = 0;
  std::vector<Piece> index_;
};

class PartReader {
 public:
  /// Reads the index.
  [[nodiscard]] static Result<PartReader> open(const Path& path);

  [[nodiscard]] const Seal& seal() const { return seal_; }
  /// In the order of their pages.
  [[nodiscard]] const std::vector<Piece>& pieces() const { return index_; }
  /// Checks them too.
  [[nodiscard]] Result<> read(const Piece& piece, std::vector<std::byte>& pages) const;
  /// Takes the file out of the kernel's cache, which would hide damage from a check.
  void evict() const;

 private:
  [[nodiscard]] Result<> read_at(std::uint64_t at, std::span<std::byte> to) const;

  Path path_;
  Fd file_;
  Seal seal_;
  std::vector<Piece> index_;
};

}  // namespace fdsm::archive
