#include "programs/job_record.h"

#include "record/encoding.h"
#include "world/cluster.h"

namespace fdsm::sim {
namespace {
PageId record_page(Process& process) { return process.machine().cluster().layout().control_page(0); }
}  // namespace

Task exit_now(Process& process) {
  process.kill();
  co_await std::suspend_always{};
}

Task read_record(Process& process, JobRecord& record) {
  const Answer answer = co_await process.read(record_page(process));
  if (answer.outcome != Outcome::ok) co_await exit_now(process);
  record = answer.bytes ? job::decode(*answer.bytes).value() : JobRecord{};
  process.machine().input().raise_era(record.era());
}

Task write_record(Process& process, const JobRecord& record) {
  const Call change = job::swap_in(record, process.machine().cluster().layout());
  const Answer answer = co_await process.call(change);
  if (answer.outcome != Outcome::ok || answer.value + 1 != record.revision) co_await exit_now(process);
  process.machine().input().raise_era(record.era());
}

Task submit(Process& process, JobRecord& record, job::Event event) {
  const auto next = job::apply(record, event);
  if (!next && next.error() == job::Refused::needless) co_return;
  if (!next) co_await exit_now(process);
  record = *next;
  co_await write_record(process, record);
}

Task begin_run(Process& launcher, JobRecord& record, bool strict) {
  return submit(
      launcher, record,
      job::BeginRun{
          .last_run = record.run, .ranks = 1, .homes = 1, .launchers = 1, .usable = 1, .strict = strict});
}

job::Event job_start(const JobRecord& record, bool same_job) {
  return job::BeginJob{record.revision, job::BeginJob::Start::resume, same_job};
}

Task begin_attempt(Process& launcher, JobRecord& record) {
  const Answer serving = co_await launcher.call(call::Restore{record.rewind_due()});
  if (serving.outcome != Outcome::ok) co_await exit_now(launcher);
  const job::Event begin =
      job::BeginAttempt{record.run, record.attempt, record.restore, launcher.machine().engine().era().ended};
  co_await submit(launcher, record, begin);
}

job::Event attempt_lost(const JobRecord& record) {
  return job::LoseAttempt{record.run, {record.state, record.attempt}, {.most_stalls = UINT32_MAX}};
}

Task learn_era(Process& process) {
  JobRecord record;
  if (!process.machine().engine().era().informed) co_await read_record(process, record);
}

}  // namespace fdsm::sim
