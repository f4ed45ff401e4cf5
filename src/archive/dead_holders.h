// A checkpoint's locks that give FDSM_HOLDER_DIED after a restore. A copy has their half changes, so it
// carries them.
#pragma once

#include "job/record.h"

namespace fdsm::archive {

/// Those of one shard. `changes` is the checkpoint's, as in Rewind.
[[nodiscard]] job::Tried<std::vector<std::uint32_t>> broken_locks_in(Connection& connection,
                                                                     std::uint64_t shard, Pin pin,
                                                                     std::uint32_t changes, Timeout timeout);
/// Through $FDSM_SOCKET. Returns once their next holders are sure to be told of a death.
[[nodiscard]] job::Tried<> break_locks(std::span<const std::uint32_t> locks);

}  // namespace fdsm::archive
