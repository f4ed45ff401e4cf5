// What a command that runs under `fdsm rehearse` uses in place of the user's cluster and archive. Outside a
// rehearsal the last two do nothing.
#pragma once

#include "job/rehearsal.h"
#include "launch/join/join.h"

namespace fdsm::rehearsal {

/// For the folder of a cluster or an archive. It is blank at the start of each run. Refuses a process that
/// has been started outside the run's confinement.
[[nodiscard]] Result<std::filesystem::path> stand_in_for(const job::Rehearsal& run,
                                                         const std::filesystem::path& path);
/// A new cluster gets the size of the one that it stands for.
void take_size(launch::SiteOptions& site);
/// Starts the cluster if there is none, and has the job go on if the rehearsal has killed it.
[[nodiscard]] Result<> prepare_join(launch::JoinOptions& options, bool has_launcher);

}  // namespace fdsm::rehearsal
