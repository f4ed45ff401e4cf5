// Runtimes start a thread for each core that they see, and the count of threads decides the order of a sum.
// So a rank keeps the count of cores that it had when its job began.
#pragma once

#include <map>

#include "job/record.h"

namespace fdsm::job {

/// By rank.
using CoreCounts = std::map<std::uint32_t, std::uint16_t>;

/// Has a rank's count, if its host cannot give it so many.
inline constexpr const char* lacking_cores_variable = "FDSM_CORES";

/// Those that the record's job has noted for these ranks. They go by Build::since and the number of ranks.
[[nodiscard]] Tried<CoreCounts> noted_core_counts(Connection& connection, const JobRecord& record,
                                                  const CoreCounts& wanted, Timeout timeout = {});
/// The same for all its ranks.
[[nodiscard]] Tried<CoreCounts> all_core_counts(Connection& connection, const JobRecord& record,
                                                Timeout timeout = {});
[[nodiscard]] Tried<> note_core_counts(Connection& connection, const JobRecord& record,
                                       const CoreCounts& counts, Timeout timeout = {});
/// What these ranks must get. Those that have no count yet keep the one that is `offered`.
[[nodiscard]] Tried<CoreCounts> settle_core_counts(Connection& connection, const JobRecord& record,
                                                   CoreCounts offered, Timeout timeout);

}  // namespace fdsm::job
