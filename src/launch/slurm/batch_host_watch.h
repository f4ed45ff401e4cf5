// With --no-kill, Slurm leaves a job running that has lost the host of its batch script. Its output then goes
// nowhere, and it keeps its hosts until the time limit. So the launchers have it requeued.
#pragma once

#include <thread>

#include "launch/cluster/site.h"

namespace fdsm::launch {

/// Whether that machine accepts or refuses a connection within 2 s.
[[nodiscard]] bool host_answers(const std::string& address, std::uint16_t port);

class BatchHostWatch {
 public:
  /// Does nothing outside a step of Slurm's. Signals must be blocked already.
  explicit BatchHostWatch(const Site& site);
  /// Once the job has ended: if that host is silent, stays until it answers or Slurm has marked it down.
  void see_out();

 private:
  /// Slurm is asked only while the host is silent. False if there is no cause to ask again.
  bool look();
  [[nodiscard]] Duration pause() const;

  std::string address_;  ///< Of the host that runs srun.
  std::uint16_t port_;
  std::size_t hosts_;
  bool has_answered_ = false;  ///< If it never has, a firewall may be the cause.
  std::jthread thread_;
};

}  // namespace fdsm::launch
