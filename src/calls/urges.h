// Keeps the bound on a request from outside a job that restores. Keepers wait long for such a job's silent
// hosts, unless they hear that somebody else is waiting too.
#pragma once

#include <boost/container/flat_set.hpp>
#include <deque>

#include "coherence/coherence.h"
#include "keeping/directory.h"

namespace fdsm {

class Urges {
 public:
  Urges(Context& context, Links& links, Directory& directory, Coherence& coherence)
      : context_(context), links_(links), directory_(directory), coherence_(coherence) {}

  /// Of a process outside the job. An idle node may hear of the job only while the fault waits.
  void note_fault(ProcessId process, PageId page);
  /// Before each tick, for each unanswered call of such a process.
  void note_call(const Call& call, Time since);
  [[nodiscard]] bool job_may_wait() const;
  /// Its keepers hear of it at a coming tick.
  void urge(ShardId shard);
  void tick();

 private:
  using Fault = std::pair<PageId, ProcessId>;

  /// Null once it has been served.
  [[nodiscard]] const Demand* demand_of(const Fault& fault);
  void follow_faults();
  void urge_all();

  Context& context_;
  Links& links_;
  Directory& directory_;
  Coherence& coherence_;
  std::deque<std::pair<Time, Fault>> young_faults_;
  boost::container::flat_set<Fault> old_faults_;
  boost::container::flat_set<NodeId> keepers_;  ///< To be urged.
  boost::container::flat_set<ShardId> shards_;  ///< To be named to theirs.
  Time urged_at_{};
  Time all_urged_for_lock_at_{};
};

}  // namespace fdsm
