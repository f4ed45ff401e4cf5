// `fdsm join`, from options to exit status: one rank of a job that mpirun or srun starts.
#pragma once

#include "launch/order.h"
#include "launch/site.h"

namespace fdsm::launch {

struct JoinOptions {
  SiteOptions site;
  Order order;
};

/// Runs the program as this process's rank, and returns its exit status. Call it before any thread is
/// started.
[[nodiscard]] Result<int> join_job(JoinOptions options);

}  // namespace fdsm::launch
