// Gives a rank that begins to write an empty shard one of its five seats. One copy of each of its saves then
// stays on its own machine. The other four follow, to the rest of its group (keeping/homing). Only speed
// depends on this: the seat changes hands as in any replacement.
#pragma once

#include "keeping/keeper.h"
#include "keeping/reset.h"

namespace fdsm {

/// The writer's side. Only it knows at once how many seats it has been asking for.
class SeatSeeker {
 public:
  SeatSeeker(const Context& context, const Directory& directory) : context_(context), directory_(directory) {}

  /// This node's ranks are about to write that shard. True if it should ask for a seat.
  [[nodiscard]] bool seeks(ShardId shard);

 private:
  const Context& context_;
  const Directory& directory_;
  boost::container::flat_set<ShardId> sought_;
  std::uint32_t sought_in_ = 0;  ///< These are attempts.
  std::uint32_t sated_in_ = 0;
};

/// For the steward. Empty if the shard has no such writer, or is better left as it is.
[[nodiscard]] std::optional<Replacement> seat_for_writer(const Context& context, const Directory& directory,
                                                         ShardId shard, const KeptShard& kept);

/// The shard is on its way to the group of a writer that has just been seated.
[[nodiscard]] bool follows_writer(const Context& context, const Directory& directory, ShardId shard,
                                  const KeptShard& kept);
/// And its next move is due at once, and has nothing to copy as long as writers wait.
[[nodiscard]] bool holds_writers_back(const Context& context, const Directory& directory, ShardId shard,
                                      const KeptShard& kept);

}  // namespace fdsm
