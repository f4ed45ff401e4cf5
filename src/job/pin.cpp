#include "job/pin.h"

#include "job/presence.h"

namespace fdsm::job {
namespace {

// How often a pinner makes sure that the job's launchers are still there.
constexpr Timeout recheck_interval = std::chrono::seconds{5};
constexpr Timeout silent_wait = std::chrono::seconds{2};

Tried<JobRecord> next_revision(Connection& connection, const JobRecord& known, Timeout timeout) {
  const call::Wait change{.page = connection.layout().control_page(record_page), .value = known.revision + 1};
  return ask(connection, change, recheck_interval) ? read_record(connection, timeout)
                                                   : current_job(connection, timeout);
}

}  // namespace

Tried<std::optional<Pinned>> pin(Connection& connection, Timeout timeout,
                                 const std::function<void()>& waiting) {
  if (const auto at_once = ask(connection, call::Lock{pin_lock}, silent_wait); !at_once) {
    // With any other outcome the request has not even reached the lock's line.
    if (at_once.error() == Outcome::unknown) waiting();
    // The other may take any time, but the cluster must serve.
    for (Tried<Answer> taken; !(taken = ask(connection, call::Lock{pin_lock}, timeout));) {
      if (taken.error() != Outcome::unknown) return tl::unexpected{taken.error()};
      JOB_TRY(read_record(connection, timeout));
    }
  }
  auto record = current_job(connection, timeout);
  JOB_TRY(record);
  const Event take = PinCheckpoint{record->checkpoint};
  while (true) {
    record = change_record(connection, *record, take, timeout);
    JOB_TRY(record);
    if (record->pinned.checkpoint != 0)
      return Pinned{record->pinned, record->step, record->changes_at_checkpoint};
    if (!record->active()) break;
    JOB_TRY(record = next_revision(connection, *record, timeout));
  }
  JOB_TRY(ask(connection, call::Unlock{pin_lock}, timeout));
  return std::nullopt;
}

Tried<bool> unpin(Connection& connection, const Pinned& held, Timeout timeout) {
  const auto record = read_record(connection, timeout);
  JOB_TRY(record);
  const auto kept = submit(connection, *record, Unpin{held.pin}, timeout);
  JOB_TRY(kept);
  JOB_TRY(ask(connection, call::Unlock{pin_lock}, timeout));
  return kept->applied;
}

}  // namespace fdsm::job
