#include "link/job_patience.h"

#include "core/planted.h"

namespace fdsm {

void RestartCost::follow(const Context& context) {
  const Time now = context.now;
  if (std::exchange(attempt_, context.attempt) != context.attempt) {
    joined_at_ = saved_at_ = now;
    restored_at_ = never;
  }
  if (std::exchange(checkpoint_, context.era.checkpoint) != context.era.checkpoint) saved_at_ = now;
  stake_ = {};
  if (attempt_ <= context.era.ended || context.era.exclusive % 2 == 0) return;
  if (restored_at_ == never && context.lending()) saved_at_ = restored_at_ = now;
  const Duration start = restored_at_ != never ? restored_at_ - joined_at_ : Duration{};
  stake_ = {
      attempt_,
      now - std::max(saved_at_, planted("patience-ignores-memory") ? Time{} : context.in_memory_at) + start};
}

Duration JobPatience::beyond_lease(const Context& context, Time since, Time urged_until) const {
  if (planted("ended-attempt-waited-for") ? attempt_ == 0 : attempt_ <= context.era.ended) return {};
  if (!planted("outsider-cannot-urge") && context.now < urged_until) return {};
  const Duration lease = context.timing.lease;
  if (planted("waiting-counts-as-work")) since = context.now;
  return std::max(std::min(since - work_began_, most_patience), least_patient_leases * lease) - lease;
}

}  // namespace fdsm
