// Removes old copies. Only a copy that has just been read, and found whole, counts among those that stay.
#pragma once

#include "archive/board.h"
#include "archive/claim.h"

namespace fdsm::archive {

/// Is told when the archive last answered.
using WorthWaiting = std::function<bool(Time)>;

/// Removes all that are older than the newest `keep` whole ones, and names the damaged. With no claim, or if
/// no copy has been published since the last pruning that came to its end, it does nothing.
void prune(const Post& post, std::shared_ptr<Claim> claim, std::size_t keep, const WorthWaiting& waits);
/// Call it with each new copy. It may hang with the file system.
void note_pruning_due(const Path& archive);

}  // namespace fdsm::archive
