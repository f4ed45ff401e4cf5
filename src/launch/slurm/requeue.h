// A batch job goes back into Slurm's queue unless it has finished or failed, or its user has ended it.
#pragma once

#include "launch/slurm/batch_news.h"
#include "launch/slurm/slurm_control.h"
#include "system/fd.h"

namespace fdsm::launch {

struct RequeueVerdict {
  bool requeue = false;
  std::string why;  ///< Empty if that needs no telling.
};

/// `idle_starts`: how many in a row, up to this one, have saved no new step.
[[nodiscard]] RequeueVerdict judge_requeue(const BatchStory& story, const slurm::JobStatus& job, bool chain,
                                           unsigned idle_starts);

class Requeuer {
 public:
  /// `signals` is from take_signals().
  Requeuer(bool chain, const Fd& signals) : chain_(chain), signals_(signals) {}

  /// Call it often while launchers run. It acts if there is no time to wait for them.
  void tend(const BatchStory& story, unsigned idle_starts);
  /// Says what it decides, once. It keeps trying while Slurm does not answer, until a signal comes.
  void decide(const BatchStory& story, unsigned idle_starts);

 private:
  [[nodiscard]] bool time_is_up();
  /// False if a signal has told us to end.
  [[nodiscard]] bool rest() const;

  const bool chain_;
  const Fd& signals_;
  bool decided_ = !slurm::has_controller();
  Time limit_ = never;
  Time next_question_{};
};

}  // namespace fdsm::launch
