// Sparse shared files, and mappings of them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "system/fd.h"
#include "system/result.h"

namespace fdsm {

/// A file in memory whose size nobody can change, and whose bytes only a mapping can. It takes room only for
/// pages that are touched.
[[nodiscard]] Result<Fd> create_memory_file(const char* name, std::uint64_t bytes);

/// As mmap, but also where mlockall(MCL_FUTURE) would count it against the user's limit on locked memory.
[[nodiscard]] void* map_beyond_lock_limit(void* address, std::size_t bytes, int protection, int flags,
                                          int fd);

/// Owns a mapping of a file. Children of fork do not inherit it, and core dumps leave it out.
class Region {
 public:
  Region() = default;
  Region(Region&& other) noexcept { swap(other); }
  Region& operator=(Region&& other) noexcept {
    swap(other);
    return *this;
  }
  Region(const Region&) = delete;
  Region& operator=(const Region&) = delete;
  ~Region();

  /// With an `address`, there or nowhere.
  [[nodiscard]] static Result<Region> map(int fd, std::uint64_t bytes, int protection,
                                          void* address = nullptr);
  /// Read-only. It shows the file, except where a userfaultfd puts pages of the process's own.
  [[nodiscard]] static Result<Region> map_privately(int fd, std::uint64_t bytes);
  [[nodiscard]] Result<> set_protection(int protection);
  /// Copies into whole pages, which may be holes. False if there is no memory for them. Unlike a write to the
  /// file, it never makes the kernel allocate a huge page.
  [[nodiscard]] bool write(std::uint64_t offset, std::span<const std::byte> bytes);

  [[nodiscard]] std::byte* data() const { return data_; }
  [[nodiscard]] std::uint64_t size() const { return size_; }

 private:
  [[nodiscard]] static Result<Region> map_as(int sharing, int fd, std::uint64_t bytes, int protection,
                                             void* address);
  void swap(Region& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  std::byte* data_ = nullptr;
  std::uint64_t size_ = 0;
};

}  // namespace fdsm
