// How two checkpoints are related, on whichever clusters or in whichever archive they are.
#pragma once

#include "record/record.h"

namespace fdsm::job {

/// The checkpoint of `later` is that of `earlier`, or was computed from it. False where that cannot be shown:
/// see JobRecord::legs.
[[nodiscard]] bool descends_from(const JobRecord& later, const JobRecord& earlier);
[[nodiscard]] bool have_same_checkpoint(const JobRecord& one, const JobRecord& other);

/// See JobRecord::run_id.
[[nodiscard]] constexpr bool is_outsiders(std::uint64_t run_id) { return run_id != 0 && run_id % 2 == 0; }

/// Just before the record gets a checkpoint of its `run_id`.
void extend_legs(JobRecord& record);

/// For what a version that kept no legs has stored. All runs of its lineage pass for one.
void infer_ancestry(JobRecord& record);
[[nodiscard]] bool has_inferred_ancestry(const JobRecord& record);

}  // namespace fdsm::job
