// A dump of the whole block: its bytes, then a trailer that names its arrays. docs/data.md has the format.
#pragma once

#include <optional>
#include <vector>

#include "arrays/array.h"
#include "dump/file.h"

namespace fdsm::dump {

struct Image {
  std::uint64_t block_bytes = 0;
  std::optional<std::uint64_t> step;  ///< Only if the bytes are exactly that checkpoint.
  std::uint64_t checksum = 0;         ///< Of the block, as in Summary.
  std::vector<arrays::Array> arrays;
  std::vector<std::uint32_t> broken_locks{};  ///< See job/dead_holders.h.
  /// Format 1 gave every image the step of the last checkpoint, even one with later bytes.
  bool step_unchecked = false;
};

[[nodiscard]] std::vector<std::byte> image_trailer(const Image& image);

/// Reads and checks the trailer, but not the block before it.
[[nodiscard]] Result<Image> inspect_image(const InputFile& file);

}  // namespace fdsm::dump
