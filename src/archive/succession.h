// A job adds a copy only after one that its checkpoint has come from. It asks each time, since it may have
// been paused, or unable to see the archive, while another job had it.
#pragma once

#include "archive/claim.h"

namespace fdsm::archive {

/// The newest copy that the record's checkpoint descends from, opened, or nothing. Fails with EBUSY if a
/// newer one is of other work, or is whole. `progress` is as for Copy::verify(). It may hang with the file
/// system.
[[nodiscard]] Result<std::optional<Copy>> find_predecessor(
    const Path& archive, const job::JobRecord& record, const std::function<void(std::uint64_t)>& progress);

/// Steps can be run again, and a load cannot. So if the record has come from that copy through a checkpoint
/// outside any job, this marks the copy's job as given up, as the folder's was. It may hang too.
[[nodiscard]] Result<> note_outsiders_changes(const Claim& claim, Copy copy, const job::JobRecord& record);

}  // namespace fdsm::archive
