#include "calls/leftovers.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// By then the job's launchers have probably gone too.
constexpr int leases_left = 24;
/// A launcher ends its ranks before it says so, which may take a reset.
constexpr int leases_put_off = 3;

}  // namespace

bool Leftovers::review() {
  const Era& era = context_.era;
  if (era.lender == context_.attempt) lender_ = context_.attempt;
  // Only the attempt's ranks have been able to store since it restored, and the job goes on.
  const bool between_attempts = era.exclusive % 2 == 1;
  if (context_.attempt <= era.ended && std::exchange(ended_, context_.attempt) < context_.attempt &&
      between_attempts && era.lender == ended_) {
    coherence_.frames().abandon();
    left_until_ = context_.now + leases_left * context_.settings.lease;
    put_off_until_ = never;
  }
  if (context_.now > put_off_until_) {
    put_off_until_ = never;
    coherence_.frames().save_all();
  }
  if (!left_until_) return false;
  if (!between_attempts || era.lender > ended_ || context_.now > *left_until_ ||
      !coherence_.frames().abandoned())
    save();
  return left_until_.has_value();
}

void Leftovers::put_off() {
  put_off_until_ = std::min(put_off_until_, context_.now + leases_put_off * context_.settings.lease);
}

void Leftovers::save() {
  if (!std::exchange(left_until_, std::nullopt)) return;
  if (!planted("leftovers-never-saved")) coherence_.debts().call_in(coherence_.frames().flush());
  coherence_.local().retry_stalled();
}

}  // namespace fdsm
