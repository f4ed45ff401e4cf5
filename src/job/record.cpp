#include "job/record.h"

#include "record/encoding.h"

namespace fdsm::job {
namespace {

Tried<JobRecord> announce(Connection& connection, const JobRecord& record) {
  if (const Outcome outcome = connection.raise_era(record.era()); outcome != Outcome::ok) {
    return tl::unexpected{outcome};
  }
  return record;
}

bool concerns_launchers(const JobRecord& before, const JobRecord& after) {
  return before.state != after.state || before.run != after.run || before.launchers != after.launchers ||
         before.usable != after.usable || before.stop != after.stop || before.move != after.move ||
         before.drained != after.drained || before.stopper != after.stopper;
}

}  // namespace

Tried<Answer> ask(Connection& connection, const Call& call, Timeout timeout) {
  Answer answer = connection.call(call, timeout);
  if (answer.outcome == Outcome::ok || answer.outcome == Outcome::holder_died) return answer;
  return tl::unexpected{answer.outcome};
}

tl::unexpected<Outcome> refuse(std::string_view cause) {
  fail(Outcome::invalid, cause);
  return tl::unexpected{Outcome::invalid};
}

Tried<JobRecord> read_record(Connection& connection, Timeout timeout) {
  const auto page = ask(connection, call::Read{connection.layout().control_page(record_page)}, timeout);
  JOB_TRY(page);
  const auto record = page->bytes ? decode(*page->bytes) : JobRecord{};
  if (!record) return refuse("the job record was written by another version of fdsm");
  return announce(connection, *record);
}

Tried<Submitted> submit(Connection& connection, JobRecord known, const Event& event, Timeout timeout,
                        const std::function<void()>& on_stored) {
  // A round is lost only to another change that went through, so the record as a whole always moves on.
  while (true) {
    const auto next = job::apply(known, event);
    if (!next) return Submitted{known, false};
    const auto before = ask(connection, swap_in(*next, connection.layout()), timeout);
    JOB_TRY(before);
    if (before->value == known.revision) {
      on_stored();
      JOB_TRY(announce(connection, *next));
      if (concerns_launchers(known, *next)) JOB_TRY(ring_bell(connection, timeout));
      return Submitted{*next, true};
    }
    const auto newer = read_record(connection, timeout);
    JOB_TRY(newer);
    known = *newer;
  }
}

Tried<JobRecord> change_record(Connection& connection, const JobRecord& known, const Event& event,
                               Timeout timeout) {
  return submit(connection, known, event, timeout).map([](const Submitted& done) { return done.record; });
}

Tried<JobRecord> finish_restore(Connection& connection, const JobRecord& record, Timeout timeout) {
  if (!record.rewinding) return record;
  JOB_TRY(ask(connection, call::Restore{record.rewind_due()}, timeout));
  return change_record(connection, record, Rewound{record.restore}, timeout);
}

Tried<std::uint64_t> await_bell(Connection& connection, std::uint64_t heard, Timeout timeout) {
  const call::Wait wait{.page = connection.layout().control_page(bell_page), .value = heard + 1};
  return ask(connection, wait, timeout).map([](const Answer& answer) { return answer.value; });
}

Tried<> ring_bell(Connection& connection, Timeout timeout) {
  JOB_TRY(ask(connection, bell_ring(connection.layout()), timeout));
  return {};
}

}  // namespace fdsm::job
