#include "client/reserve/name_refusals.h"

#include <cstring>

namespace fdsm {
namespace {

PageId page_of_notes(Connection& connection) { return connection.layout().control_page(job::objection_page); }

}  // namespace

job::Tried<NameRefusals> NameRefusals::read(Connection& connection) {
  const auto page = job::ask(connection, call::Read{page_of_notes(connection)});
  JOB_TRY(page);
  NameRefusals found;
  if (page->bytes) std::memcpy(&found.notes_, &(*page->bytes)[job::name_refusals_offset], sizeof(notes_));
  return found;
}

job::Tried<> NameRefusals::note(Connection& connection, Kind kind, std::uint64_t step, Timeout timeout) {
  JOB_TRY(job::ask(connection, call::AwaitCommit{}, timeout));
  const auto job = job::read_record(connection, timeout);
  JOB_TRY(job);
  // The next run goes on from a synced one.
  if (job->memory.ahead && step != Note::vouched) step = job->step;
  const Operation write{.offset = static_cast<std::uint16_t>(job::name_refusals_offset +
                                                             static_cast<std::size_t>(kind) * sizeof(Note)),
                        .data = job::bytes_of(Note{job->job_id, job->run_id, step})};
  JOB_TRY(job::ask(connection, call::Modify{page_of_notes(connection), write}, timeout));
  return {};
}

const NameRefusals::Note* NameRefusals::of_earlier_run(Kind kind, const job::JobRecord& job) const {
  const Note& note = notes_.at(static_cast<std::size_t>(kind));
  const bool counts =
      job.active() && note.job_id != 0 && note.job_id == job.job_id && note.run_id != job.run_id;
  return counts ? &note : nullptr;
}

bool NameRefusals::is_overruled(Kind kind, const job::JobRecord& job) const {
  if (kind != Kind::rename) return job.resumed && of_earlier_run(kind, job) != nullptr;
  const Note& note = notes_.at(static_cast<std::size_t>(kind));
  return job.resumed && job.active() && note.job_id == job.job_id && note.step == Note::vouched;
}

job::Tried<> NameRefusals::settle_rename(Connection& connection, const job::JobRecord& job,
                                         std::uint64_t restored_step, Timeout timeout) {
  const Note* refusal = of_earlier_run(Kind::rename, job);
  if (!job.resumed || refusal == nullptr || refusal->step != restored_step) return {};
  notes_.at(static_cast<std::size_t>(Kind::rename)).step = Note::vouched;
  return note(connection, Kind::rename, Note::vouched, timeout);
}

bool NameRefusals::stands(Kind kind, const job::JobRecord& job, std::uint64_t step) const {
  const Note* note = of_earlier_run(kind, job);
  return !job.resumed && note != nullptr && note->step == step;
}

}  // namespace fdsm
