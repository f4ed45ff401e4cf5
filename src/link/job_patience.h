// A job waits for a silent host about as long as going on without it would cost. The host's programs stop
// when its lease ends, as anybody's do. Only the verdict that takes its pages and locks, and so ends the
// attempt, comes later.
#pragma once

#include "core/context.h"
#include "core/messages.h"

namespace fdsm {

inline constexpr int least_patient_leases = 4;
inline constexpr Duration most_patience = std::chrono::seconds{60};

/// What a restart would cost this node's ranks.
class RestartCost {
 public:
  [[nodiscard]] Stake stake() const { return stake_; }
  /// Call it in every turn.
  void follow(const Context& context);

 private:
  Stake stake_;
  std::uint32_t attempt_ = 0;
  std::uint32_t checkpoint_ = 0;
  Time joined_at_{};
  Time restored_at_ = never;
  Time saved_at_{};
};

/// With one other node.
class JobPatience {
 public:
  /// From its newest batch.
  void take(Stake stake, Time now) {
    attempt_ = stake.attempt;
    work_began_ = now - stake.cost;
  }
  /// From a pulse, since a quiet link does not tell of its checkpoints.
  void follow(Stake stake, Time now) {
    if (stake.attempt == attempt_) take(stake, now);
  }
  [[nodiscard]] bool has_ranks(const Context& context) const { return attempt_ > context.era.ended; }
  /// It is dead, unless it is heard again.
  void note_refusal() { attempt_ = 0; }
  /// How much longer than its lease it is waited for. The time `since` the trouble began is no work.
  [[nodiscard]] Duration beyond_lease(const Context& context, Time since, Time urged_until) const;

 private:
  std::uint32_t attempt_ = 0;
  Time work_began_{};
};

}  // namespace fdsm
