#include "job/record.h"

#include <cstring>

namespace fdsm::job {
namespace {

constexpr std::uint64_t first_format = 0x3162'6f6a'6d73'6466;  // "fdsmjob1"

// Format 1 is the start of today's, with zeros after it. A run then took the block over at once.
void upgrade_first_format(JobRecord& record) {
  record.format = JobRecord::current_format;
  record.begun = true;
  record.last_job = {.command_digest = record.command_digest,
                     .ranks = record.ranks,
                     .finished = record.state == State::finished};
}

Tried<JobRecord> announce(Connection& connection, const JobRecord& record) {
  if (const Outcome outcome = connection.raise_era(record.era()); outcome != Outcome::ok) {
    return tl::unexpected{outcome};
  }
  return record;
}

bool concerns_launchers(const JobRecord& before, const JobRecord& after) {
  return before.state != after.state || before.run != after.run || before.launchers != after.launchers ||
         before.usable != after.usable;
}

}  // namespace

Era JobRecord::era() const {
  return {.ended = state == State::running ? attempt - 1 : attempt,
          .checkpoint = checkpoint,
          .exclusive = exclusive,
          .informed = true,
          .lender = lender,
          .settled = settled,
          .pin = pinned};
}

void JobRecord::set_exclusive(bool wanted) {
  if ((exclusive % 2 == 1) != wanted) ++exclusive;
}

void JobRecord::close(State final_state, int exit_status, std::string_view why) {
  state = final_state;
  if (final_state == State::finished) last_job.finished = true;
  // An attempt that never restored has not made good what an earlier one lost.
  if (final_state == State::finished && lender == attempt) settle();
  status = static_cast<std::uint8_t>(exit_status);
  reason.set(why);
  pin = PinState::none;
  set_exclusive(false);
}

Tried<Answer> ask(Connection& connection, const Call& call, Timeout timeout) {
  Answer answer = connection.call(call, timeout);
  if (answer.outcome == Outcome::ok || answer.outcome == Outcome::holder_died) return answer;
  return tl::unexpected{answer.outcome};
}

tl::unexpected<Outcome> refuse(std::string_view cause) {
  fail(Outcome::invalid, cause);
  return tl::unexpected{Outcome::invalid};
}

Tried<JobRecord> decode_record(std::span<const std::byte, page_size> page) {
  JobRecord record;
  std::memcpy(static_cast<void*>(&record), page.data(), sizeof record);
  if (record.format == first_format) upgrade_first_format(record);
  if (record.revision != 0 && record.format != JobRecord::current_format) {
    return refuse("the job record was written by another version of fdsm");
  }
  return record;
}

Tried<JobRecord> read_record(Connection& connection, Timeout timeout) {
  const auto page = ask(connection, call::Read{connection.layout().control_page(record_page)}, timeout);
  JOB_TRY(page);
  const Tried<JobRecord> record = page->bytes ? decode_record(*page->bytes) : JobRecord{};
  JOB_TRY(record);
  return announce(connection, *record);
}

Tried<JobRecord> change_record(Connection& connection, JobRecord known,
                               const std::function<bool(JobRecord&)>& edit, Timeout timeout) {
  // A round is lost only to another change that went through, so the record as a whole always moves on.
  while (true) {
    JobRecord next = known;
    if (!edit(next)) return known;
    next.revision = known.revision + 1;
    next.format = JobRecord::current_format;
    const Operation swap{
        .kind = Operation::Kind::compare_write, .operand = known.revision, .data = bytes_of(next)};
    const auto before =
        ask(connection, call::Modify{connection.layout().control_page(record_page), swap}, timeout);
    JOB_TRY(before);
    if (before->value == known.revision) {
      JOB_TRY(announce(connection, next));
      if (concerns_launchers(known, next)) JOB_TRY(ring_bell(connection, timeout));
      return next;
    }
    const auto newer = read_record(connection, timeout);
    JOB_TRY(newer);
    known = *newer;
  }
}

Tried<std::uint64_t> await_bell(Connection& connection, std::uint64_t heard, Timeout timeout) {
  const call::Wait wait{.page = connection.layout().control_page(bell_page), .value = heard + 1};
  return ask(connection, wait, timeout).map([](const Answer& answer) { return answer.value; });
}

Tried<> ring_bell(Connection& connection, Timeout timeout) {
  const Operation ring{.kind = Operation::Kind::fetch_add, .operand = 1};
  JOB_TRY(ask(connection, call::Modify{connection.layout().control_page(bell_page), ring}, timeout));
  return {};
}

}  // namespace fdsm::job
