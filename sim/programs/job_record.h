// The job record, read and changed as launchers and the library do it.
#pragma once

#include "record/events.h"
#include "world/process.h"

namespace fdsm::sim {

using job::JobRecord;

/// These end the process if they fail, and otherwise tell its node the era.
Task read_record(Process& process, JobRecord& record);
/// Stores the event's result. The record must have been read at its current revision.
Task submit(Process& process, JobRecord& record, job::Event event);
/// Stores a record that is one revision ahead of the cluster's.
Task write_record(Process& process, const JobRecord& record);
/// Begins the next run, of which one host has all the ranks, and then its job.
Task begin_run(Process& launcher, JobRecord& record, bool strict);
job::Event job_start(const JobRecord& record, bool same_job);
/// Has every shard run what is due, and begins the next attempt.
Task begin_attempt(Process& launcher, JobRecord& record);
/// The job then starts again if it can, and otherwise has failed.
job::Event attempt_lost(const JobRecord& record);
/// What every program does first, on a node that has not heard of the record.
Task learn_era(Process& process);

/// Never resumes.
Task exit_now(Process& process);

}  // namespace fdsm::sim
