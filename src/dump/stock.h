// Which pages are worth reading. Most of a large block has often never been touched.
#pragma once

#include "dump/transfer.h"

namespace fdsm::dump {

class Stock {
 public:
  /// Covers the extent's place in the block.
  [[nodiscard]] static Result<Stock> take(Cluster cluster, Extent extent);

  /// The page held zeros at some moment while the stock was taken.
  [[nodiscard]] bool blank(PageId page) const;

 private:
  std::uint64_t shard_pages_ = 1;
  std::uint64_t first_shard_ = 0;
  std::vector<SharedBytes> shards_;
};

}  // namespace fdsm::dump
