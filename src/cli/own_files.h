// Telling the files that fdsm keeps from a user's.
#pragma once

#include "config/config.h"

namespace fdsm::cli {

/// Refuses a path that any cluster or archive uses, however it is spelled. Links from `folder` to its nodes'
/// data are followed too.
[[nodiscard]] Result<> check_may_replace(const std::filesystem::path& file, const ClusterFolder& folder);

}  // namespace fdsm::cli
