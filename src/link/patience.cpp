#include "link/patience.h"

namespace fdsm {
namespace {

/// Bounds the wait for a node that runs and gets nowhere.
constexpr int most_leases = 8;
constexpr int least_questions = 3;
constexpr int leases_between_greetings = 4;

}  // namespace

void Patience::take_request(const Context& context, Duration wanted, bool known) {
  heard_at_ = context.now;
  reachable_ = reachable_ || known;
  // A batch from the end of a long turn was made before the node knew that it was late.
  const Duration least = context.now < vouched_until_ ? grace_ : Duration{};
  grace_ = std::max(least, std::min(wanted, most_leases * context.settings.lease));
  excused_ = {};
  unanswered_since_ = never;
  gone_ = false;
}

bool Patience::review(const Context& context, Duration missed, Duration slowest, int thrift) {
  const Time now = context.now;
  const Duration lease = context.settings.lease;
  const Duration notice = context.timing.silence;
  if (missed < notice) {
    unanswered_since_ = never;
    return false;
  }
  if (missed > lease + grace(context.grace)) return false;
  if (unanswered_since_ == never) {
    const bool running_out = missed > lease - notice + grace(context.grace);
    return now - answered_at_ >= notice * (running_out ? 1 : thrift);
  }

  const Duration allowance = 3 * std::max(slowest - context.timing.ordinary_delay, Duration{});
  gone_ = gone_ || (reachable_ && unanswered_ >= least_questions &&
                    now - unanswered_since_ > lease - notice + allowance);
  return now - asked_at_ >= context.lease_over(8) + allowance / 3;
}

bool Patience::needs_greeting(const Context& context, bool neighbour) const {
  return unproved(neighbour) &&
         (asked_at_ == Time{} || context.now - asked_at_ > leases_between_greetings * context.settings.lease);
}

void Patience::note_question(Time now) {
  first_asked_at_ = std::min(first_asked_at_, now);
  asked_at_ = now;
  unanswered_ = unanswered_since_ == never ? 1 : unanswered_ + 1;
  unanswered_since_ = std::min(unanswered_since_, now);
}

bool Patience::take_answer(const Context& context, const DeputyAnswer& answer, Duration missed) {
  const Time asked_at = answer.asked_at;
  const Duration lease = context.settings.lease;
  // Each question is answered once. A copy of the answer says nothing about the node now.
  if (asked_at > asked_at_ || asked_at <= answered_question_ || context.now - asked_at > most_leases * lease)
    return false;
  answered_question_ = asked_at;
  answered_at_ = context.now;
  reachable_ = true;
  // Nor does an answer that has waited while the node itself came back.
  if (asked_at < heard_at_) return false;
  unanswered_since_ = never;
  gone_ = false;
  // An answer that was slow shows a node that is there, behind a full network.
  if (!answer.held_up && context.now - asked_at < context.timing.ordinary_delay) return true;
  vouched_until_ = context.now + lease;
  if (answer.headway) excused_ = missed;
  grace_ = std::max(grace_, std::min(missed + lease, excused_ + most_leases * lease));
  return true;
}

void Patience::forgive(Duration gap) {
  if (unanswered_since_ != never) unanswered_since_ += gap;
}

}  // namespace fdsm
