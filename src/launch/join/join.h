// `fdsm join`, from options to exit status: one rank of a job that mpirun or srun starts.
#pragma once

#include "cluster/site.h"
#include "launch/order.h"

namespace fdsm::launch {

struct JoinOptions {
  SiteOptions site;
  Order order;
  bool give_up_on_ranks = false;  ///< As in Limits.
};

/// Runs the program as this process's rank, and returns the job's exit status. Call it before any thread is
/// started.
[[nodiscard]] Result<int> join_job(JoinOptions options);

}  // namespace fdsm::launch
