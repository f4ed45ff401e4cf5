// The file behind the Holdings. Even a look at it takes memory, so parts that show no page are given back.
#pragma once

#include "channel/region.h"

namespace fdsm {

/// Makes a memory file, and maps it for writing.
[[nodiscard]] Result<> share_memory(const char* name, std::uint64_t bytes, Fd& file, Region& region);

class TableFile {
 public:
  [[nodiscard]] Result<> create(std::uint64_t pages);

  [[nodiscard]] std::byte* data() const { return region_.data(); }
  [[nodiscard]] int for_programs() const { return read_only_.get(); }
  /// Call it often, with Holdings::changes(), on the one thread that writes the table.
  void trim(std::uint64_t changes);

 private:
  [[nodiscard]] std::uint64_t bytes_in_memory() const;

  Fd file_;
  Fd read_only_;
  Region region_;
  std::uint64_t looked_at_ = 0;  ///< In changes.
  std::uint64_t bytes_kept_ = 0;
};

}  // namespace fdsm
