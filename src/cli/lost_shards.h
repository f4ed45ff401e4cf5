// The parts of the block that went with three of their keepers, in the user's terms.
#pragma once

#include "config/config.h"
#include "core/calls.h"
#include "dump/transfer.h"

namespace fdsm::cli {

/// Bytes of the block, from `begin` up to `end`.
struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

/// In order, with neighbours joined, and cut to `within`.
[[nodiscard]] std::vector<ByteRange> lost_ranges(const Health& health, const ClusterConfig& config,
                                                 ByteRange within = {0, Layout::max_block_bytes});
/// The same, for the block's pages that have no good copy.
[[nodiscard]] std::vector<ByteRange> copyless_ranges(const Health& health, const ClusterConfig& config);
/// The same, for those of them that cannot be read now. Others have only lost an earlier version. Empty if
/// the node does not answer a survey.
[[nodiscard]] std::vector<ByteRange> unreadable_ranges(dump::Cluster cluster, ByteRange within);
/// The control pages are among what is lost.
[[nodiscard]] inline bool names_are_lost(const Health& health) {
  return !health.lost.empty() && health.lost.front() == ShardId{0};
}
/// Names the first few, and how much they all come to.
[[nodiscard]] std::string describe(std::span<const ByteRange> ranges);

/// Copies what is left of the extent, and fills the lost ranges' places with bytes of 0xff, which are NaN in
/// floating point. Zeros would pass for data.
[[nodiscard]] Result<> salvage(dump::Cluster from, const dump::OutputFile& to, dump::Extent extent,
                               std::span<const ByteRange> lost, const dump::OnProgress& progress);

}  // namespace fdsm::cli
