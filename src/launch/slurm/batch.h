// `fdsm batch`: all that a Slurm batch script has to do. It starts itself again on each host, as a launcher.
#pragma once

#include "launch/run.h"

namespace fdsm::launch {

struct BatchOptions {
  RunOptions run;  ///< Its command still begins with the number of ranks.
  bool chain = false;

  // What a launcher is told by the command in the script.
  std::string launch;  ///< Empty in that command itself.
  std::string all_hosts;
  bool has_spent_fresh = false;  ///< See Submission.
  bool dir_is_taken = false;     ///< See is_taken_by_other_member().
  bool rejoins = false;          ///< The job has begun, so nothing may be erased or given up any more.
};

/// Returns the job's exit status. Call it before any thread is started.
[[nodiscard]] Result<int> run_batch(BatchOptions options);

}  // namespace fdsm::launch
