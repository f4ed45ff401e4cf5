// Moves pages between the block and a file, with many requests in flight.
#pragma once

#include <functional>

#include "arrays/tiled.h"
#include "dump/file.h"

namespace fdsm::dump {

/// Bytes of the block, from the start of a page, and where they lie in the file.
struct Extent {
  std::uint64_t in_block = 0;
  std::uint64_t in_file = 0;
  std::uint64_t bytes = 0;
};

/// Told of each further amount of bytes done, by one thread at a time.
using OnProgress = std::function<void(std::uint64_t bytes)>;

/// What an extent holds. The checksum is the sum of each non-zero page's XXH3, seeded with its number in the
/// extent, so pieces can be summed in any order and holes cost nothing.
struct Summary {
  std::uint64_t checksum = 0;
  std::uint64_t used_bytes = 0;  ///< To the end of the last page that is not all zeros.
};

/// A cluster, and how long to wait for each batch of its pages.
using Cluster = arrays::Reach;

/// For when a call about those bytes of the block has just failed.
[[nodiscard]] Error out_of_reach(Extent extent);

/// Leaves holes for pages of zeros.
[[nodiscard]] Result<Summary> copy_out(Cluster from, const OutputFile& to, Extent extent,
                                       const OnProgress& progress);
/// Writes no zeros over zeros, so a sparse block stays sparse.
[[nodiscard]] Result<Summary> copy_in(const InputFile& from, Cluster to, Extent extent,
                                      const OnProgress& progress);
/// Fills `to` with the bytes of an extent that follow the first `skipped`. Threads call it at once.
using Source = std::function<void(std::uint64_t skipped, std::span<std::byte> to)>;
[[nodiscard]] Result<Summary> copy_in(const Source& from, Cluster to, Extent extent,
                                      const OnProgress& progress);
/// Uses only the extent's place in the block.
[[nodiscard]] Result<> fill_with_zeros(Cluster cluster, Extent extent, const OnProgress& progress);
/// Uses only the extent's place in the file.
[[nodiscard]] Result<Summary> summarise(const InputFile& file, Extent extent, const OnProgress& progress);
[[nodiscard]] Result<Summary> summarise(const Source& source, Extent extent, const OnProgress& progress);

}  // namespace fdsm::dump
