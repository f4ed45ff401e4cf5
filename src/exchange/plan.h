// What a learner may propose. A wrong plan costs time, and never an answer.
#pragma once

#include <vector>

#include "core/messages/pages.h"
#include "core/page_run.h"

namespace fdsm {

/// What is to happen at one beat of one process. Runs may be of any length, in any order, and may overlap.
struct Plan {
  struct Fetch {
    PageRun run;
    /// If this names a word that the run's owner has too, the run comes at its writer's first beat at which
    /// the word has reached that value. Otherwise at its first beat with a later name than the proposer's.
    Gate when{};
    bool mapped = true;  ///< Otherwise the first load faults, without a message.
  };
  /// Other nodes write these before the beat, and the process reads them after it. They are asked for as
  /// soon as the plan is proposed. A copy that is still here is then given up, unless it was fetched for
  /// the beat that the process is at, or another process here has yet to finish with it.
  std::vector<Fetch> fetch;
  /// The process has finished with these copies by the beat, and unmaps them as it comes there. Their owners
  /// then open them for stores.
  std::vector<PageRun> drop;
};

}  // namespace fdsm
