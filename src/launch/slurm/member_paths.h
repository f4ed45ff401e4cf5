// Each member of a job array has a folder and an archive of its own.
#pragma once

#include "cluster/site.h"

namespace fdsm::launch {

/// The path with that index added, unless it has it already and is not `taken`. An empty index adds nothing.
[[nodiscard]] std::string for_member(const std::string& path, const std::string& index, bool taken = false);
/// Several members may find their index in $FDSM_DIR, as in "/disk1/run2". The first to ask keeps it for
/// good.
[[nodiscard]] Result<bool> is_taken_by_other_member(const SiteOptions& site, const std::string& index);

}  // namespace fdsm::launch
