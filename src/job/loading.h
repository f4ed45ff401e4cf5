// The load lock, and the way back from a load that was cut short. See Block::loading.
#pragma once

#include "job/record.h"

namespace fdsm::job {

/// Waits that long for a load that is running. Unless the block is `loading`, the holder cannot write to it.
[[nodiscard]] Tried<> take_load_lock(Connection& connection, Timeout patience);
[[nodiscard]] Tried<> release_load_lock(Connection& connection, Timeout timeout);

/// Makes the arrays' names what they were before that load.
using MendNames = std::function<Tried<>(const Load&)>;

/// For the lock's holder. If a load was cut short, puts the checkpoint from before it back with its
/// names, and opens the block. Returns the record as it then stands.
[[nodiscard]] Tried<JobRecord> undo_load(Connection& connection, Timeout timeout,
                                         const MendNames& mend_names = {});

}  // namespace fdsm::job
