#include "dump/stock.h"

namespace fdsm::dump {
namespace {

// Each holds up its steward for a moment.
constexpr std::size_t shards_at_once = 64;

}  // namespace

Result<Stock> Stock::take(Cluster cluster, Extent extent) {
  Stock stock;
  if (extent.bytes == 0) return stock;
  stock.shard_pages_ = cluster.connection.layout().shard_pages();
  const std::uint64_t shard_bytes = stock.shard_pages_ * page_size;
  stock.first_shard_ = extent.in_block / shard_bytes;
  const std::uint64_t last = (extent.in_block + extent.bytes - 1) / shard_bytes;
  for (std::uint64_t shard = stock.first_shard_; shard <= last;) {
    std::vector<Call> calls;
    while (shard <= last && calls.size() < shards_at_once)
      calls.emplace_back(call::Stocktake{static_cast<ShardId>(shard++)});
    for (Answer& answer : cluster.connection.call_all(calls, cluster.timeout)) {
      const std::uint64_t start = (stock.first_shard_ + stock.shards_.size()) * shard_bytes;
      if (answer.outcome != Outcome::ok) return fail(out_of_reach({.in_block = start, .bytes = shard_bytes}));
      stock.shards_.push_back(std::move(answer.bytes));
    }
  }
  return stock;
}

bool Stock::blank(PageId page) const {
  const SharedBytes& bits = shards_[raw(page) / shard_pages_ - first_shard_];
  const std::uint64_t index = raw(page) % shard_pages_;
  return !bits || ((*bits)[index / 8] >> (index % 8) & std::byte{1}) == std::byte{0};
}

}  // namespace fdsm::dump
