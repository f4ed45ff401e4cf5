// What was written after a job was given up, which that job's restore would undo.
#pragma once

#include "dump/transfer.h"

namespace fdsm::dump {

/// While an unfinished job still holds the block, which is about to be kept as it stands. The job's own half
/// step then does not count as a later write.
[[nodiscard]] Result<> note_block_as_left(Cluster cluster, std::uint32_t checkpoint);
/// Whether the block is neither that checkpoint nor as it was noted.
[[nodiscard]] Result<bool> has_later_writes(Cluster cluster, std::uint32_t checkpoint);

}  // namespace fdsm::dump
