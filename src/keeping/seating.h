// Gives a rank that begins to write an empty shard one of its five seats. One copy of each of its saves then
// stays on its own machine. Only speed depends on this: the seat changes hands as in any replacement.
#pragma once

#include "keeping/keeper.h"
#include "keeping/reset.h"

namespace fdsm {

/// For the steward. Empty if the shard has no such writer, or is better left as it is.
[[nodiscard]] std::optional<Replacement> seat_for_writer(const Context& context, const Directory& directory,
                                                         ShardId shard, const KeptShard& kept);

}  // namespace fdsm
