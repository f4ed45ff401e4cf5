#include "arrays/stamp.h"

#include "arrays/connected.h"
#include "core/job_record.h"

namespace fdsm::arrays {
namespace {

Stamp::Job job_of(const job::JobRecord& record) {
  if (!record.active()) return Stamp::Job::none;
  if (!record.restores || !record.has_checkpoint) return Stamp::Job::running;
  const bool restored = record.lender == record.attempt || record.settled == record.attempt;
  return restored ? Stamp::Job::restored : Stamp::Job::yet_to_restore;
}

}  // namespace

Checked<Stamp> Stamp::read(const Reach& reach) {
  const Layout& layout = reach.connection.layout();
  const std::array<Call, 2> reads{call::Read{layout.control_page(stamp_page)},
                                  call::Read{layout.control_page(job::record_page)}};
  const auto pages = ask_all(reach.connection, reads, reach.timeout);
  ARRAYS_TRY(pages);
  const auto record = job::JobRecord::from(*pages->back().bytes);
  if (!record) return refuse("the job record was written by a later version of fdsm");
  Stamp stamp{.restores = record->restore, .restoring = record->rewinding, .job = job_of(*record)};
  std::memcpy(&stamp.headings, pages->front().bytes->data(), sizeof stamp.headings);
  return stamp;
}

Checked<void> Stamp::change(const Reach& reach) {
  const call::Modify add{reach.connection.layout().control_page(stamp_page),
                         {.kind = Operation::Kind::fetch_add, .operand = 1}};
  return ask(reach.connection, add, reach.timeout).map([](const Answer&) {});
}

}  // namespace fdsm::arrays
