// With --no-kill, Slurm leaves a job running that has lost the host of its batch script. Its output then goes
// nowhere, and it keeps its hosts until the time limit. So the launchers have it requeued. The same
// goes for a reboot of that host early in the job, when Slurm takes the missing script for a late one.
#pragma once

#include <atomic>
#include <ctime>
#include <thread>

#include "cluster/site.h"

namespace fdsm::launch {

/// Whether that machine accepts or refuses a connection within 2 s.
[[nodiscard]] bool host_answers(const std::string& address, std::uint16_t port);

class BatchHostWatch {
 public:
  /// Does nothing outside a step of Slurm's. Signals must be blocked already.
  BatchHostWatch(const Site& site, Time launched_at);
  /// Call it until it is false, whenever an attempt could finish. True while its last output would be
  /// dropped, and a requeue may come, which would find the job done.
  [[nodiscard]] bool holds_finish_back();
  /// Once the job has ended: if that host is silent, stays until it answers or Slurm has marked it down.
  void see_out();

 private:
  /// Slurm is asked while the host is silent, and ever more seldom otherwise. False if there is no cause to
  /// ask again soon.
  bool look();
  [[nodiscard]] bool requeue_may_come();
  [[nodiscard]] Duration pause() const;

  std::string address_;  ///< Of the host that runs srun.
  std::uint16_t port_;
  std::size_t hosts_;
  std::time_t launched_at_;
  Time next_question_;  ///< Whether a host that answers has rebooted. On most hosts it is never.
  const bool asks_ = next_question_ != never;
  Time finish_due_ = never;
  bool may_be_requeued_ = false;            ///< Slurm has said so.
  std::atomic<bool> has_answered_ = false;  ///< If it never has, a firewall may be the cause.
  std::jthread thread_;
};

}  // namespace fdsm::launch
