#include "cli/lost_shards.h"

#include <fmt/format.h>

#include <set>

namespace fdsm::cli {
namespace {

void append(std::vector<ByteRange>& ranges, ByteRange part) {
  if (part.begin >= part.end) return;
  if (ranges.empty() || ranges.back().end != part.begin) ranges.push_back(part);
  ranges.back().end = part.end;
}

}  // namespace

std::vector<ByteRange> lost_ranges(const Health& health, const ClusterConfig& config, ByteRange within) {
  const Layout layout{config.size / page_size, config.founders};
  within.end = std::min(within.end, config.size);
  const std::uint64_t shard_bytes = layout.shard_pages() * page_size;
  std::vector<ByteRange> ranges;
  for (const ShardId shard : health.lost) {
    append(ranges, {std::max(within.begin, raw(shard) * shard_bytes),
                    std::min(within.end, (raw(shard) + 1) * shard_bytes)});
  }
  return ranges;
}

std::vector<ByteRange> copyless_ranges(const Health& health, const ClusterConfig& config) {
  std::vector<ByteRange> ranges;
  for (const PageId page : health.copyless)
    append(ranges, {raw(page) * page_size, std::min(config.size, (raw(page) + 1) * page_size)});
  return ranges;
}

std::vector<ByteRange> unreadable_ranges(dump::Cluster cluster, ByteRange within) {
  const Answer survey = cluster.connection.call(call::Survey{}, cluster.timeout);
  const auto* const health = std::get_if<Health>(&survey.report);
  if (health == nullptr) return {};
  std::vector<ByteRange> parts;
  std::vector<Call> reads;
  for (const PageId page : std::set(health->copyless.begin(), health->copyless.end())) {
    const ByteRange part{std::max(within.begin, raw(page) * page_size),
                         std::min(within.end, (raw(page) + 1) * page_size)};
    if (part.begin >= part.end) continue;
    parts.push_back(part);
    reads.emplace_back(call::Read{page});
  }
  // Keepers try a damaged copy again every lease.
  const auto patience = std::chrono::ceil<Timeout>(2 * cluster.connection.lease());
  const std::vector<Answer> answers = cluster.connection.call_all(reads, patience);
  std::vector<ByteRange> ranges;
  for (std::size_t index = 0; index < answers.size(); ++index) {
    if (answers[index].outcome != Outcome::ok) append(ranges, parts[index]);
  }
  return ranges;
}

std::string describe(std::span<const ByteRange> ranges) {
  constexpr std::size_t most_named = 4;
  std::string text = "bytes";
  std::uint64_t total = 0;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    total += ranges[index].end - ranges[index].begin;
    if (index < most_named)
      text += fmt::format("{} {} to {}", index == 0 ? "" : ",", ranges[index].begin, ranges[index].end);
  }
  if (ranges.size() > most_named)
    text += fmt::format(" and {} more ranges, which `fdsm status --json` lists", ranges.size() - most_named);
  return fmt::format("{} of the block ({})", format_size(total), text);
}

Result<> salvage(dump::Cluster from, const dump::OutputFile& to, dump::Extent extent,
                 std::span<const ByteRange> lost, const dump::OnProgress& progress) {
  const auto in_file = [&](std::uint64_t in_block) { return extent.in_file + in_block - extent.in_block; };
  std::uint64_t at = extent.in_block;
  const auto copy_until = [&](std::uint64_t end) {
    return dump::copy_out(from, to, {at, in_file(at), end - at}, progress);
  };
  const std::vector filler(std::size_t{1} << 20, std::byte{0xff});
  for (const ByteRange& range : lost) {
    FDSM_TRY(copy_until(range.begin));
    for (at = range.begin; at < range.end;) {
      const std::uint64_t bytes = std::min<std::uint64_t>(filler.size(), range.end - at);
      FDSM_TRY(to.write(in_file(at), std::span{filler}.first(bytes)));
      progress(bytes);
      at += bytes;
    }
  }
  FDSM_TRY(copy_until(extent.in_block + extent.bytes));
  return {};
}

}  // namespace fdsm::cli
