#include "dump/step.h"

#include "dump/stock.h"

namespace fdsm::dump {
namespace {

constexpr std::size_t pages_at_once = 2048;

Result<bool> written_since(Cluster cluster, std::uint32_t checkpoint, std::span<const Extent> spared) {
  const std::uint64_t pages = cluster.connection.layout().block_pages();
  const auto stock = Stock::take(cluster, {.bytes = pages * page_size});
  FDSM_TRY(stock);
  for (std::uint64_t page = 0; page < pages;) {
    const std::uint64_t first = page;
    std::vector<Call> calls;
    for (; page < pages && calls.size() < pages_at_once; ++page) {
      const std::uint64_t at = page * page_size;
      const bool counts = std::ranges::none_of(
          spared, [at](const Extent& one) { return at >= one.in_block && at < one.in_block + one.bytes; });
      if (counts && !stock->blank(PageId{page})) calls.emplace_back(call::Where{PageId{page}});
    }
    if (calls.empty()) break;
    for (const Answer& answer : cluster.connection.call_all(calls, cluster.timeout)) {
      if (answer.outcome != Outcome::ok)
        return fail(out_of_reach({.in_block = first * page_size, .bytes = (page - first) * page_size}));
      if (answer.value >= checkpoint) return true;
    }
  }
  return false;
}

}  // namespace

Result<std::optional<std::uint64_t>> step_of_block(Cluster cluster, const job::JobRecord& record,
                                                   std::span<const Extent> replaced) {
  if (record.active() || record.erasing() || (record.loading() && replaced.empty())) return std::nullopt;
  // A first restore takes the block as it finds it for step zero. Until then, all writes are initial values.
  const bool counts_steps = record.attempt != 0 || record.restore != 0 || record.step != 0;
  if (!record.has_checkpoint || !counts_steps) return 0;
  const auto written = written_since(cluster, record.checkpoint, replaced);
  FDSM_TRY(written);
  return *written ? std::nullopt : std::optional{record.step};
}

}  // namespace fdsm::dump
