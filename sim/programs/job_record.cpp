#include "programs/job_record.h"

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
  record = answer.bytes ? JobRecord::from(*answer.bytes).value() : JobRecord{};
  process.machine().input().raise_era(record.era());
}

Task write_record(Process& process, JobRecord& record) {
  const Call change = record.swap_in(process.machine().cluster().layout());
  const Answer answer = co_await process.call(change);
  if (answer.outcome != Outcome::ok || answer.value + 1 != record.revision) co_await exit_now(process);
  process.machine().input().raise_era(record.era());
}

Task begin_attempt(Process& launcher, JobRecord& record) {
  record.hand_block_to_attempt();
  record.attempt = std::max(record.attempt, launcher.machine().engine().era().ended) + 1;
  record.state = job::State::running;
  co_await write_record(launcher, record);
}

Task learn_era(Process& process) {
  JobRecord record;
  if (!process.machine().engine().era().informed) co_await read_record(process, record);
}

}  // namespace fdsm::sim
