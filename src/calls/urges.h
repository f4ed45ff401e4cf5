// Keeps the bound on a request from outside a job that restores. Keepers wait long for such a job's silent
// hosts, unless they hear that somebody else is waiting too.
#pragma once

#include <boost/container/flat_set.hpp>
#include <map>

#include "coherence/coherence.h"
#include "keeping/directory.h"

namespace fdsm {

class Urges {
 public:
  Urges(Context& context, Links& links, Directory& directory, Coherence& coherence)
      : context_(context), links_(links), directory_(directory), coherence_(coherence) {}

  /// Of a process outside the job.
  void note_fault(ProcessId process, PageId page);
  /// Before each tick, for each unanswered call of such a process.
  void note_call(const Call& call, Time since);
  void tick();

 private:
  [[nodiscard]] bool job_may_wait() const;
  void urge(ShardId shard);

  Context& context_;
  Links& links_;
  Directory& directory_;
  Coherence& coherence_;
  std::map<std::pair<PageId, ProcessId>, Time> faults_;
  boost::container::flat_set<NodeId> keepers_;  ///< To be urged.
  Time urged_at_{};
};

}  // namespace fdsm
