#include "arrays/stamp.h"

#include "arrays/connected.h"
#include "record/encoding.h"

namespace fdsm::arrays {
namespace {

/// The stored form.
struct Page {
  std::uint64_t headings = 0;
  std::uint64_t loads = 0;
  std::uint64_t openings = 0;
  job::Text<sizeof(Array::name)> opening;
};

Checked<void> count(const Reach& reach, std::uint16_t offset) {
  const call::Modify add{reach.connection.layout().control_page(stamp_page),
                         {.kind = Operation::Kind::fetch_add, .offset = offset, .operand = 1}};
  return ask(reach.connection, add, reach.timeout).map([](const Answer&) {});
}

Checked<void> name_opening(const Reach& reach, std::uint64_t known, std::uint64_t openings,
                           std::string_view name) {
  Page page{.openings = openings};
  page.opening.set(name);
  const auto bytes = std::as_bytes(std::span{&page, 1}).subspan(offsetof(Page, openings));
  const call::Modify swap{reach.connection.layout().control_page(stamp_page),
                          {.kind = Operation::Kind::compare_write,
                           .offset = offsetof(Page, openings),
                           .operand = known,
                           .data = {bytes.begin(), bytes.end()}}};
  return ask(reach.connection, swap, reach.timeout).map([](const Answer&) {});
}

Stamp::Job job_of(const job::JobRecord& record) {
  if (!record.active()) return Stamp::Job::none;
  if (!record.restores || !record.has_checkpoint) return Stamp::Job::running;
  return record.attempt_restored() ? Stamp::Job::restored : Stamp::Job::yet_to_restore;
}

}  // namespace

Checked<Stamp> Stamp::read(const Reach& reach) {
  const Layout& layout = reach.connection.layout();
  const std::array<Call, 2> reads{call::Read{layout.control_page(stamp_page)},
                                  call::Read{layout.control_page(job::record_page)}};
  const auto pages = ask_all(reach.connection, reads, reach.timeout);
  ARRAYS_TRY(pages);
  const auto record = job::decode(*pages->back().bytes);
  if (!record) return refuse("the job record was written by a later version of fdsm");
  Page page;
  std::memcpy(static_cast<void*>(&page), pages->front().bytes->data(), sizeof page);
  return Stamp{.headings = page.headings,
               .restoring = record->rewinding,
               .job = job_of(*record),
               .block = record->block.now,
               .arrangement = {static_cast<std::uint32_t>(page.openings + page.loads), record->restore},
               .loads = page.loads,
               .openings = page.openings,
               .opening = page.opening.get()};
}

Checked<void> Stamp::change(const Reach& reach) { return count(reach, offsetof(Page, headings)); }

Checked<void> Stamp::tell_node(Connection& connection) const {
  const Outcome raised = connection.raise_era({.arrangement = arrangement});
  if (raised != Outcome::ok) return refuse(last_error(), raw(raised));
  return {};
}

Checked<void> Stamp::note_load(const Reach& reach) {
  ARRAYS_TRY(count(reach, offsetof(Page, loads)));
  return read(reach).and_then([&](const Stamp& stamp) { return stamp.tell_node(reach.connection); });
}

Checked<Stamp> Stamp::begin_opening(const Reach& reach, std::string_view name) {
  const auto before = read(reach);
  ARRAYS_TRY(before);
  ARRAYS_TRY(name_opening(reach, before->openings, before->openings + 1, name));
  return read(reach);
}

Checked<void> Stamp::end_opening(const Reach& reach) const {
  return name_opening(reach, openings, openings, {});
}

}  // namespace fdsm::arrays
