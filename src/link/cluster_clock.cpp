#include "link/cluster_clock.h"

#include "core/planted.h"

namespace fdsm {

void ClusterClock::take(const Batch& batch) {
  const Time zero = context_.now - batch.cluster_time.elapsed;
  if (batch.cluster_time.origin == origin_ && zero < zero_) gained_ += std::exchange(zero_, zero) - zero;
  // After a reading that was slow to come, the next would look like a leap.
  const bool fresh = batch.echo != Time{} && context_.now - batch.echo - batch.held < context_.timing.reply &&
                     batch.held < context_.timing.lease;
  if (batch.cluster_time.origin < origin_ && fresh) {
    origin_ = batch.cluster_time.origin;
    zero_ = zero;
  }
}

void ClusterClock::vouch(Time until) {
  if (until >= next_.at) vouched_ = std::exchange(next_, {context_.now, gained_});
  if (until == context_.now) vouched_ = next_;
}

Duration ClusterClock::leap() const {
  const Duration beyond_drift = gained_ - vouched_.gained - (context_.now - vouched_.at) / 32;
  if (planted("stopped-clock-no-witness")) return {};
  return beyond_drift > context_.timing.standstill ? beyond_drift : Duration{};
}

}  // namespace fdsm
