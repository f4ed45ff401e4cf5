#include "launch/join/enlistment.h"

#include "job/presence.h"
#include "launch/order.h"
#include "launch/story.h"
#include "record/placement.h"

namespace fdsm::launch {

using job::JobRecord;
using job::Roll;
using job::State;
using job::Tried;

Tried<std::string> Enlistment::advance() {
  const auto record = job::read_record(connection_, call_timeout_);
  JOB_TRY(record);
  record_ = *record;
  const bool ours = run_ != 0 && record_.run == run_ && record_.unlaunched;
  if (ours && record_.attempts != 0) return "";
  if (ours && record_.state == State::failed) return job::refuse(record_.reason.get());
  if (ours && enlisted_in_ != run_) {
    JOB_TRY(object_to_starting_over(connection_, record_, order_, call_timeout_));
    JOB_TRY(job::enlist(connection_, run_, raw(self_), call_timeout_));
    enlisted_in_ = run_;
  }
  if (self_ != NodeId{}) return follow();
  if (ours && record_.active()) return lead();
  JOB_TRY(begin_next_run());
  return "the job to start";
}

Tried<> Enlistment::begin_next_run() {
  if (record_.active()) {
    const auto after = job::await_sign_of_life(connection_, record_);
    JOB_TRY(after);
    record_ = *after;
  }
  if (record_.active()) return job::refuse("another job is running on this cluster");
  JOB_TRY(check_order());
  JOB_TRY(hold_lock(record_.run + 1));
  job::BeginRun begin = run_start(record_, order_, site_.config);
  begin.unlaunched = true;
  begin.launchers = 1;
  return submit(begin);
}

Tried<std::string> Enlistment::lead() {
  const auto missing = job::yet_to_answer(connection_, Roll::arrived, job::stand_ins_for_hosts(order_.ranks),
                                          job::arrival(run_), call_timeout_);
  JOB_TRY(missing);
  if (!missing->empty()) {
    const std::vector<NodeId>& late = *missing;
    (void)job::await_answer(connection_, Roll::arrived, late.back(), job::arrival(run_), call_timeout_);
    return some_of(late, name_of_rank) +
           " to join, from the same launch and with the same command, build and working folder";
  }
  JOB_TRY(preparation_.prepare_block(connection_, record_));
  const std::optional<Era> era = connection_.era();
  if (!era) return tl::unexpected{Outcome::unavailable};
  const auto repeats = record_.begun ? false : repeats_erasure(connection_, record_, order_, call_timeout_);
  JOB_TRY(repeats);
  Order order = order_;
  JOB_TRY(hear_objection(connection_, record_, order.missing_work, call_timeout_));
  if (!record_.begun) JOB_TRY(preparation_.complete_findings(connection_, record_, order));
  // What the job's start decides on, such as an erasure, is done in the next round.
  const job::Event next = record_.begun
                              ? job::BeginAttempt{run_, record_.attempt, record_.restore, era->ended}
                              : job_start(record_, order, *repeats);
  const std::string how = describe_start(record_, order_);
  if (std::holds_alternative<job::BeginJob>(next) && !how.empty()) say("{}", how);
  JOB_TRY(submit(next));
  return "the job to start";
}

// The run that it finds may be one whose rank zero has died. Ours then begins the next.
Tried<std::string> Enlistment::follow() {
  if (!record_.active()) JOB_TRY(check_order());
  if (record_.run != run_ && record_.unlaunched && record_.state == State::starting &&
      is_same_run(record_, order_)) {
    JOB_TRY(hold_lock(record_.run));
  } else {
    const call::Wait next{.page = connection_.layout().control_page(job::record_page),
                          .value = record_.revision + 1};
    (void)job::ask(connection_, next, call_timeout_);
  }
  return "rank 0 to start the job";
}

Tried<> Enlistment::hold_lock(std::uint32_t run) {
  if (run != run_) JOB_TRY(job::ask(connection_, call::Lock{job::presence_lock(run, self_)}, call_timeout_));
  run_ = run;
  return {};
}

Tried<> Enlistment::check_order() const {
  const Result<> allowed = check_may_follow(record_, order_);
  return allowed ? Tried<>{} : job::refuse(allowed.error().message);
}

Tried<bool> Enlistment::still_runs(Timeout patience) {
  const auto runs = [&] { return record_.run == run_ && record_.active(); };
  if (!runs()) return false;
  if (patience != Timeout{}) (void)job::await_bell(connection_, rings_heard_, patience);
  const auto rings = job::await_bell(connection_, UINT64_MAX, call_timeout_);  // At once.
  JOB_TRY(rings);
  // Whoever ends the job may die before it rings, but then the nodes know.
  if (*rings == rings_heard_ && connection_.era().value_or(Era{}).ended < record_.attempt) return true;
  const auto record = job::read_record(connection_, call_timeout_);
  JOB_TRY(record);
  record_ = *record;
  rings_heard_ = *rings;
  return runs();
}

int Enlistment::status() const {
  return record_.run == run_ ? record_.status : record_.run == run_ + 1 ? record_.previous_status : 1;
}

Tried<> Enlistment::report_done() {
  if (record_.run != run_) return {};
  JOB_TRY(job::answer_roll(connection_, Roll::done, self_, record_.attempt, call_timeout_));
  const auto busy = job::yet_to_answer(connection_, Roll::done, job::stand_ins_for_hosts(order_.ranks),
                                       record_.attempt, call_timeout_);
  JOB_TRY(busy);
  return busy->empty() ? close(0, "") : Tried<>{};
}

bool Enlistment::stop_after_loss(int status, const std::string& why) {
  record_ = job::read_record(connection_, call_timeout_).value_or(record_);
  // With no restarts left, since nobody would start the ranks again.
  const job::LoseAttempt loss{run_, {record_.state, record_.attempt}, {status, why, 0}};
  const auto next = job::apply(record_, loss);
  if (!next || !next->stopped()) return false;
  (void)submit(loss);
  return true;
}

Tried<> Enlistment::close(int status, const std::string& why, job::Blame blame) {
  return submit(job::EndRun{.run = run_, .status = status, .why = why, .blame = blame});
}

Tried<> Enlistment::submit(const job::Event& event) {
  return job::change_record(connection_, record_, event, call_timeout_).map([&](const JobRecord& latest) {
    record_ = latest;
  });
}

}  // namespace fdsm::launch
