#include "launch/host_loss.h"

#include "link/job_patience.h"

namespace fdsm::launch {

HostIs judge_host(const HostSigns& signs, Duration lease) {
  if (signs.has_answered_roll) return HostIs::there;
  if (signs.nodes == HostSigns::Nodes::without_launcher) return HostIs::lost;
  // A launcher that runs may still be out of the cluster's reach.
  const Duration patience = signs.nodes == HostSigns::Nodes::with_launcher ? least_patient_leases * lease
                            : signs.costs_attempt                          ? lease
                                                                           : Duration{};
  return signs.waited < patience ? HostIs::in_doubt : HostIs::lost;
}

}  // namespace fdsm::launch
