#include "link/lease.h"

#include "core/planted.h"

namespace fdsm {

void Lease::meet(Incarnation incarnation) {
  if (promise_.incarnation != Incarnation{}) wait_out();
  echo_ = answered_ = leased_from_ = Time{};
  waiting_since_ = unechoed_since_ = never;
  deaf_ = stands_aside_ = false;
  promise_ = {.incarnation = incarnation};
  met_at_ = renewed_at_ = context_.now;
}

// A node that is heard but cannot hear would keep its pages and copies for ever if it were renewed.
void Lease::take_heartbeat(const Batch& batch, Leeway leeway) {
  const Time now = context_.now;
  const Timing& timing = context_.timing;
  const bool newest = batch.sent_at > echo_;
  Time sent_by = now;
  // Only the newest batch is echoed, and that one has had its renewal unless its sender passed for deaf.
  const bool renews =
      (deaf_ && !planted("overtaken-straggler-never-renews")) || planted("overtaken-straggler-renews");
  if (batch.sent_at < echo_) sent_by = renews ? heard_at_ : renewed_at_;
  // A straggler from before a silence gives its sender no lease from later than it was sent.
  if (newest && echo_ != Time{} && !planted("straggler-renews") && overdue(heard_at_, leeway)) {
    const Duration apart = batch.sent_at - echo_;
    sent_by = std::min(sent_by, heard_at_ + apart + apart / 16);
  }
  echo_ = std::max(echo_, batch.sent_at);
  if (newest) heard_at_ = now;
  if (newest) stands_aside_ = batch.stands_aside;

  // An echo of something older does not answer for the last batch. Nor is one that has come late, from a
  // node in search of a way, any sign that it hears now.
  const bool old = now - std::max(batch.echo, unechoed_since_) > timing.heartbeat + leeway.grace;
  const bool hears = batch.echo > answered_ &&
                     !((batch.unanswered || batch.searching) && old && !planted("old-echo-renews"));
  if (hears) unechoed_since_ = sent_at_ > batch.echo ? sent_at_ : never;
  if (now - sent_at_ > timing.interest) unechoed_since_ = never;
  // Each renewal meanwhile adds to the wait for its lease. A wrong guess lasts only until its next echo.
  const bool ignores_us =
      unechoed_since_ != never && now - unechoed_since_ > timing.reply + leeway.grace + leeway.slack;
  const bool misses_us = batch.searching && now - batch.echo > timing.suspect + leeway.grace;
  deaf_ = stands_aside_ || (!hears && (ignores_us || misses_us));
  if (!deaf_) {
    renewed_at_ = std::max(sent_by, renewed_at_);
  } else if (newest && batch.unanswered && batch.to.incarnation == context_.self.incarnation) {
    // Its lease is no newer than what it last heard. A first contact gets one lease to complete.
    const Time newest_lease =
        !planted("idle-echo-prolongs") && batch.stands_aside ? batch.leased_from : batch.echo;
    renewed_at_ = std::min(
        renewed_at_, std::max({newest_lease, met_at_, planted("leap-ends-deaf-lease") ? Time{} : forgiven_to_,
                               planted("deafness-undoes-pulse") ? Time{} : pulsed_from_}));
  }
}

bool Lease::take_answer(const Batch& batch, Leeway leeway) {
  if (batch.session > promise_.session)
    promise_ = {promise_.incarnation, batch.session, Time{}, promise_.session != 0 ? context_.now : Time{}};
  const bool renews = batch.session != 0 && batch.echo >= forgone_before_;
  if (renews && batch.session == promise_.session && batch.echo != Time{}) {
    if (promise_.until <= context_.now) unbroken_since_ = context_.now;
    promise_.until = std::max(promise_.until, batch.echo + context_.timing.lease);
    leased_from_ = std::max(leased_from_, batch.sent_at - batch.held);
  }
  if (batch.echo <= answered_) return true;
  answered_ = batch.echo;
  if (waiting_since_ < context_.now - context_.timing.lease - leeway.grace) mended_at_ = context_.now;
  waiting_since_ = never;
  return renews;
}

void Lease::stamp(Batch& batch, Leeway leeway) {
  const Time now = context_.now;
  batch.unanswered = batch.stands_aside || overdue(waiting_since_, leeway);
  if (batch.unanswered) forgone_before_ = now;
  if (batch.stands_aside) batch.leased_from = leased_from_;
  batch.sent_at = sent_at_ = now;
  batch.echo = echo_;
  batch.held = now - heard_at_;
  batch.session = deaf_ ? 0 : session_;
  if (batch.wants_answer) waiting_since_ = std::min(waiting_since_, now);
  unechoed_since_ = std::min(unechoed_since_, now);
}

bool Lease::renew_by_pulse(Time from) {
  if (renewed_at_ + context_.timing.given_lease <= context_.now || renewed_at_ == Time{}) return false;
  pulsed_from_ = std::max(pulsed_from_, from);
  renewed_at_ = std::max(renewed_at_, from);
  return true;
}

// Only a promise that has run all the while shows that the keeper found a lease to renew, in the same
// session.
bool Lease::prolong_by_pulse(Time from) {
  if ((promise_.until <= context_.now || unbroken_since_ >= from) && !planted("pulse-revives-lease"))
    return false;
  prolonged_from_ = std::max(prolonged_from_, from);
  promise_.until = std::max(promise_.until, from + context_.timing.lease);
  return true;
}

void Lease::forgive(Duration gap) {
  // Longer leases are always safe.
  if (renewed_at_ + context_.timing.given_lease > context_.now - gap) forgiven_to_ = renewed_at_ += gap;
  if (waiting_since_ != never) waiting_since_ += gap;
  if (unechoed_since_ != never) unechoed_since_ += gap;
}

void Lease::renew_own() { answered_ = renewed_at_ = context_.now; }

void Lease::wait_out() { closed_end_ = std::max(closed_end_, renewed_at_ + context_.timing.given_lease); }

void Lease::close_session() {
  wait_out();
  ++session_;
}

}  // namespace fdsm
