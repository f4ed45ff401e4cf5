// `fdsm run`, from options to exit status.
#pragma once

#include "launch/launcher.h"

namespace fdsm::launch {

struct RunOptions {
  SiteOptions site;  ///< With no folder, a temporary one is used.
  Order order;
  Limits limits;
  bool label = false;
  bool unbound = false;
  bool quiet = false;
  bool keep_nodes_down = false;
  std::function<void()> on_end = [] {
  };  ///< Called if the job has ended, and not only this host's part in it.
};

/// Returns the job's exit status. Call it before any thread is started.
[[nodiscard]] Result<int> run_job(RunOptions options);

}  // namespace fdsm::launch
