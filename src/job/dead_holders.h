// The locks that give FDSM_HOLDER_DIED after a restore. A copy or an image has their half changes, so it
// carries them.
#pragma once

#include <set>

#include "job/record.h"

namespace fdsm::job {

/// Those of one shard. `changes` is the checkpoint's, as in Rewind.
[[nodiscard]] Tried<std::vector<std::uint32_t>> broken_locks_in(Connection& connection, std::uint64_t shard,
                                                                Pin pin, std::uint32_t changes,
                                                                Timeout timeout);
/// Those of all shards. With no pin: as they stand, and so also those that are held now.
[[nodiscard]] Tried<std::set<std::uint32_t>> broken_locks(Connection& connection, Pin pin,
                                                          std::uint32_t changes, Timeout timeout);
/// Takes all of them, or after a failure none.
[[nodiscard]] Tried<> hold_locks(Connection& holder, std::span<const std::uint32_t> locks,
                                 Timeout timeout = {});
/// As they were found.
void give_locks_back(Connection& holder, std::span<const std::uint32_t> locks, Timeout timeout);
/// Returns once their next holders are sure to be told of a death.
[[nodiscard]] Tried<> break_locks(Connection& holder, std::span<const std::uint32_t> locks,
                                  Timeout timeout = {});

}  // namespace fdsm::job
