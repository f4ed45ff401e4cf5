#include "job/loading.h"

namespace fdsm::job {

Tried<> take_load_lock(Connection& connection, Timeout patience) {
  const auto taken = ask(connection, call::Lock{load_lock}, patience);
  if (!taken && connection.usable())
    return refuse("a load is running, or the cluster is out of reach; try again later, or see `fdsm status`");
  JOB_TRY(taken);
  const auto record = read_record(connection, patience).and_then([&](const JobRecord& found) {
    return change_record(connection, found, FenceLoader{}, patience);
  });
  if (!record) JOB_TRY(release_load_lock(connection, patience));
  JOB_TRY(record);
  return {};
}

Tried<> release_load_lock(Connection& connection, Timeout timeout) {
  JOB_TRY(ask(connection, call::Unlock{load_lock}, timeout));
  return {};
}

Tried<JobRecord> undo_load(Connection& connection, Timeout timeout, const MendNames& mend_names) {
  auto record = read_record(connection, timeout);
  while (record && record->loading()) {
    const JobRecord found = *record;
    if (!found.has_checkpoint || found.load.names == Load::Names::replaced) {
      return refuse(
          "a load was cut short, and there is no checkpoint with its arrays' names to go back to; load it "
          "again, or erase the block with `fdsm run --fresh`");
    }
    const bool renamed = found.load.names != Load::Names::kept;
    if (renamed && !mend_names) return refuse(why_not(BlockUse::restore, Block::loading));
    JOB_TRY(ask(connection, call::Checkpoint{{.kind = Purpose::Kind::restore}}, timeout));
    JOB_TRY(record = read_record(connection, timeout));
    if (record->block == found.block && renamed) JOB_TRY(mend_names(found.load));
    record = change_record(connection, *record, UndoLoad{Seen::in(found)}, timeout);
  }
  return record;
}

}  // namespace fdsm::job
