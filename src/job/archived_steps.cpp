#include "job/archived_steps.h"

#include <algorithm>
#include <cstring>

namespace fdsm::job {

static_assert(archived_steps_offset + sizeof(ArchivedSteps) <= page_size);

Tried<ArchivedSteps> read_archived_steps(Connection& connection, Timeout timeout) {
  return ask(connection, call::Read{connection.layout().control_page(archive_task_page)}, timeout)
      .map([](const Answer& page) {
        ArchivedSteps found;
        if (page.bytes)
          std::memcpy(static_cast<void*>(&found), &(*page.bytes)[archived_steps_offset], sizeof found);
        return found;
      });
}

Tried<> post_archived_steps(Connection& connection, const ArchivedSteps& known, const JobRecord& record,
                            std::vector<std::uint64_t> steps, Timeout timeout) {
  std::ranges::sort(steps, std::greater{});
  ArchivedSteps next{known.serial + 1, record.lineage, record.run, static_cast<std::uint32_t>(steps.size())};
  std::copy_n(steps.begin(), next.listed().size(), next.steps.begin());
  const Operation swap{.kind = Operation::Kind::compare_write,
                       .offset = archived_steps_offset,
                       .operand = known.serial,
                       .data = bytes_of(next)};
  JOB_TRY(ask(connection, call::Modify{connection.layout().control_page(archive_task_page), swap}, timeout));
  const auto now = read_archived_steps(connection, timeout);
  JOB_TRY(now);
  return bytes_of(*now) == swap.data ? Tried<>{} : refuse("another host writes to the archive");
}

}  // namespace fdsm::job
