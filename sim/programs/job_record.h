// The job record, read and changed as launchers and the library do it.
#pragma once

#include "core/job_record.h"
#include "world/process.h"

namespace fdsm::sim {

using job::JobRecord;

/// These end the process if they fail, and otherwise tell its node the era.
Task read_record(Process& process, JobRecord& record);
/// Stores the record, which must have been read at its current revision.
Task write_record(Process& process, JobRecord& record);
/// Makes the record say that its next attempt is running.
Task begin_attempt(Process& launcher, JobRecord& record);
/// What every program does first, on a node that has not heard of the record.
Task learn_era(Process& process);

/// Never resumes.
Task exit_now(Process& process);

}  // namespace fdsm::sim
