// A batch job's launchers, each in a Slurm step of its own. srun ends a whole step when one of its hosts
// reboots, whatever its options, and cannot start a task again.
#pragma once

#include "launch/cluster/site.h"

namespace fdsm::launch {

/// srun's status does not tell a lost host from a failed job, so a launcher says which, on standard error.
enum class StepNews : char { attempt = 'a', progress = 'p', job_ended = 'e', left = 'l' };
void tell_batch(const std::string& launch, StepNews news, int status = 0);

struct BatchEnd {
  int status = 0;
  bool began = false;        ///< Some attempt has.
  bool dismissed = false;    ///< A signal has told us to end.
  bool lacks_hosts = false;  ///< The job has not ended, and Slurm has taken some of them away.
};

/// Runs `fdsm batch WORDS` on every host, and again on those that come back, until the job has ended or no
/// launcher is left. `signals` is from take_signals(). Once the job has saved a new step, `tend` is called,
/// and again at the time that it returns.
[[nodiscard]] Result<BatchEnd> run_steps(const std::vector<std::string>& words, const SiteOptions& site,
                                         const Fd& signals, const std::function<Time()>& tend);

}  // namespace fdsm::launch
