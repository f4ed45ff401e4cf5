// Follows each of this node's ranks: its step, its rate, and whether its machine lets it run.
#pragma once

#include <deque>
#include <random>

#include "programs/timesheet.h"

namespace fdsm {

/// It keeps the ranks of the last attempt that had any here.
class ProgressLog {
 public:
  /// Of one of a rank's processes, which is on the timesheet.
  struct Sighting {
    std::uint32_t rank = 0;
    std::uint32_t attempt = 0;
    int pid = 0;
    std::uint64_t next_step = 0;  ///< As in its Channel.
  };

  ProgressLog(NodeId node, Timesheet& timesheet)
      : node_(node), timesheet_(timesheet), random_(raw(node) + 1U) {}

  /// For a process that comes or goes. `checkpoint` is the era's.
  void see(const Sighting& process, std::uint32_t checkpoint, Time now);
  /// With all processes, the oldest first. Call it at next_sample(), and before read().
  void follow(const std::vector<Sighting>& processes, std::uint32_t checkpoint, Time now);
  [[nodiscard]] Time next_sample() const { return next_sample_; }
  [[nodiscard]] NodeProgress read(Time now);

 private:
  struct Mark {
    Time time{};
    std::uint64_t step = 0;
    RankTimes times;
  };
  struct Rank {
    RankProgress progress;
    int stepper = 0;  ///< The process that has given its step.
    Duration starved{};
    Duration queued{};  ///< In all, by the kernel's count.
    Time sampled_at{};
    Mark first_step;
    Mark last_step;
    std::deque<Mark> marks;  ///< Where `lately` begins, and will. At ends of steps, once there are any.
  };

  void note_step(Rank& rank, std::uint64_t step, Time now);
  void note_checkpoint(std::uint32_t checkpoint, Time now);
  void sample(Rank& rank, Time now);
  [[nodiscard]] Mark mark_of(const Rank& rank, Time now);
  static void keep(Rank& rank, const Mark& mark);

  NodeId node_;
  Timesheet& timesheet_;
  std::minstd_rand random_;
  std::uint32_t attempt_ = 0;
  std::map<std::uint32_t, Rank> ranks_;
  Time next_sample_ = never;
  std::uint32_t checkpoint_ = 0;
  Time committed_at_ = never;
};

}  // namespace fdsm
