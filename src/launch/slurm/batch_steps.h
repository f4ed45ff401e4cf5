// A batch job's launchers, each in a Slurm step of its own. srun ends a whole step when one of its hosts
// reboots, whatever its options, and cannot start a task again.
#pragma once

#include "cluster/site.h"
#include "launch/slurm/batch_news.h"

namespace fdsm::launch {

using Tend = std::function<void(const BatchStory&)>;

/// Runs `fdsm batch WORDS` on every host, and again on those that come back, until the job has ended or no
/// launcher is left. `signals` is from take_signals(). `tend` is called after any news, and twice a second.
[[nodiscard]] Result<BatchStory> run_steps(const std::vector<std::string>& words, const SiteOptions& site,
                                           const Fd& signals, const Tend& tend);

}  // namespace fdsm::launch
