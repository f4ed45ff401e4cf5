#include "launch/admission.h"

#include "job/presence.h"
#include "launch/story.h"
#include "record/placement.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

using job::JobRecord;
using job::Tried;

// Between the hosts' inquiries into a job that may be abandoned. The first usually settles it for all.
constexpr Duration inquiry_stagger = std::chrono::milliseconds{20};

Error describe_rival(const JobRecord& record, const Order& order, const ClusterConfig& config) {
  if (record.unlaunched) return {"a job that was started with `fdsm join` is running on this cluster"};
  if (is_same_job(record, order) && !is_same_run(record, order)) {
    return {
        "this cluster's other hosts run this command in another working folder or Slurm step, or with "
        "another choice of --archive, --from, --lending or --max-lost"};
  }
  if (is_same_job(record, order) && !has_same_hosts(record, config))
    return {"the job's other hosts go by another host list; give the same `fdsm cluster` commands on each"};
  if (is_same_job(record, order)) {
    return {fmt::format("other hosts wait to start this job {} --fresh; give the same command on every host",
                        record.fresh ? "with" : "without")};
  }
  if (is_same_command(record, order))
    return {"the job's other hosts have another build of its program than this one has"};
  if (!record.begun) return {"other hosts wait to start another job on this cluster"};
  return {fmt::format("another job is running on this cluster: {} of `{}`", counted(record.ranks, "rank"),
                      record.command.get())};
}

}  // namespace

Tried<Admission::Verdict> Admission::seek(Connection& connection, JobRecord& record) {
  return record.active() ? join_active_run(connection, record) : begin_next_run(connection, record);
}

Tried<Admission::Verdict> Admission::join_active_run(Connection& connection, JobRecord& record) {
  // A host that lacks some of the run's nodes might own them, and would never start their ranks.
  const bool same =
      is_same_run(record, order_) && !record.unlaunched && record.homes <= site_.config.hosts.size();
  // The launchers of a run that gathers may all have given up, so joining it is as good as beginning it.
  const bool agreed = record.fresh == (record.begun ? order_.fresh : erases(record, order_));
  // But only a launcher that lives can vouch for a job that it has begun from a checkpoint.
  const bool unasked = record.begun && record.has_checkpoint && !asks_to_continue(record, order_);
  if (same && agreed && !unasked && has_same_hosts(record, site_.config) && record.attempts == 0 &&
      working_hosts(site_.config).size() != 1) {
    const Result<> allowed = record.begun ? Result<>{} : check_may_follow(record, order_);
    if (!allowed) return allowed.error();
    return record.begun ? join_job(connection, record) : join_gathering(connection, record);
  }

  inquiry_due_ = inquiry_due_.value_or(boot_time() + site_.position() * inquiry_stagger);
  if (const Duration left = *inquiry_due_ - boot_time(); left > Duration{}) return AskAgain{left};
  const auto after = inquire(connection, record);
  JOB_TRY(after);
  if (std::exchange(record, *after).run != after->run) return AskAgain{};
  if (!record.active()) {
    // It ended while this host was coming back. Starting it again would find the other hosts gone.
    if (!same || !record.begun || record.state == job::State::abandoned) return AskAgain{};
    return may_mean_next_run(connection, record).map([](bool next) {
      return next ? Verdict{AskAgain{}} : Ended{};
    });
  }
  if (same && record.begun) return join_job(connection, record);
  if (same && agreed && check_may_follow(record, order_)) return Join{};
  return describe_rival(record, order_, site_.config);
}

// A script whose launcher was lost goes on to its next run, which may differ only in its inputs.
Tried<bool> Admission::may_mean_next_run(Connection& connection, const JobRecord& record) const {
  if ((!order_.fresh && !order_.resume) || order_.is_unit) return false;
  return has_arrived(connection, record);
}

Tried<bool> Admission::has_arrived(Connection& connection, const JobRecord& record) const {
  return job::await_answer(connection, job::Roll::arrived, site_.host(), 0, call_timeout_)
      .map([&](std::uint64_t answer) { return answer >= job::arrival(record.run); });
}

Tried<Admission::Verdict> Admission::join_job(Connection& connection, const JobRecord& record) const {
  const auto next = may_mean_next_run(connection, record);
  JOB_TRY(next);
  if (!*next) return Join{};
  return Error{
      fmt::format("a job with this command still runs on this cluster, and this host has taken part in it. "
                  "To rejoin it, leave out {}",
                  order_.fresh         ? "--fresh"
                  : order_.accept_loss ? "--accept-loss"
                                       : "--resume")};
}

// A run that has lost this host may have lost them all. It would not wait for those that have left, and would
// count on those that were killed. So all must arrive again: launchers that live follow to the next run.
Tried<Admission::Verdict> Admission::join_gathering(Connection& connection, JobRecord& record) const {
  const auto arrived = has_arrived(connection, record);
  JOB_TRY(arrived);
  if (!*arrived && record.launchers[raw(site_.host())]) return Join{};
  const auto latest =
      job::change_record(connection, record, run_start(record, order_, site_.config), call_timeout_);
  JOB_TRY(latest);
  record = *latest;
  return AskAgain{};
}

Tried<JobRecord> Admission::inquire(Connection& connection, const JobRecord& record) const {
  // The lock on this host's folder has shown that its last launcher is dead.
  const bool only_this_host =
      !record.unlaunched && (record.launchers & ~job::set_of(std::array{site_.host()})).none();
  return only_this_host ? job::close_abandoned(connection, record, call_timeout_)
                        : job::await_sign_of_life(connection, record);
}

Tried<Admission::Verdict> Admission::begin_next_run(Connection& connection, JobRecord& record) const {
  if (const Result<> allowed = check_may_follow(record, order_); !allowed) return allowed.error();
  const std::uint32_t last_run = record.run;
  const bool fresh = erases(record, order_);
  const auto begun =
      job::change_record(connection, record, run_start(record, order_, site_.config), call_timeout_);
  JOB_TRY(begun);
  record = *begun;
  const bool ours = record.run == last_run + 1 && is_same_run(record, order_) &&
                    has_same_hosts(record, site_.config) && record.fresh == fresh && !record.unlaunched;
  return record.active() && ours ? Verdict{Join{}} : AskAgain{};
}

}  // namespace fdsm::launch
