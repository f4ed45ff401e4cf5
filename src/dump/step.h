// Whether the block's bytes are still those of its last checkpoint, and so may be given that one's step.
#pragma once

#include <optional>

#include "dump/transfer.h"
#include "job/record.h"

namespace fdsm::dump {

/// The step that the block is at, or nothing if it has been written since its last checkpoint: only the
/// program knows how far it got. `replaced` is what the caller is about to load, and does not count.
[[nodiscard]] Result<std::optional<std::uint64_t>> step_of_block(Cluster cluster,
                                                                 const job::JobRecord& record,
                                                                 std::span<const Extent> replaced = {});

}  // namespace fdsm::dump
