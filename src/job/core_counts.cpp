#include "job/core_counts.h"

#include <cstring>

#include "job/spare_pages.h"

namespace fdsm::job {
namespace {

/// A count, below as many bits of its job's mark as there is room for.
using Entry = std::uint32_t;
constexpr Entry count_mask = (1 << 11) - 1;
constexpr std::size_t per_page = page_size / sizeof(Entry);

Entry mark_of(const JobRecord& record) {
  return ((record.build.since >> 1) + record.ranks) * (count_mask + 1);
}

bool keeps_counts(const JobRecord& record) {
  return record.build.since != 0 && record.ranks <= spare_pages_for_cores * per_page;
}

}  // namespace

Tried<CoreCounts> noted_core_counts(Connection& connection, const JobRecord& record, const CoreCounts& wanted,
                                    Timeout timeout) {
  CoreCounts noted;
  if (!keeps_counts(record)) return noted;
  std::array<Entry, per_page> entries{};
  std::optional<std::size_t> loaded;
  for (const auto& [rank, unused] : wanted) {
    if (std::exchange(loaded, rank / per_page) != rank / per_page) {
      const PageId page = spare_page(connection.layout(), rank / per_page);
      const auto found = ask(connection, call::Read{page}, timeout);
      JOB_TRY(found);
      entries.fill(0);
      if (found->bytes) std::memcpy(entries.data(), found->bytes->data(), page_size);
    }
    const Entry count = entries[rank % per_page] ^ mark_of(record);
    if (count != 0 && count <= count_mask) noted[rank] = static_cast<std::uint16_t>(count);
  }
  return noted;
}

Tried<CoreCounts> all_core_counts(Connection& connection, const JobRecord& record, Timeout timeout) {
  CoreCounts all;
  for (std::uint32_t rank = 0; rank < record.ranks; ++rank) all[rank] = 0;
  return noted_core_counts(connection, record, all, timeout);
}

Tried<> note_core_counts(Connection& connection, const JobRecord& record, const CoreCounts& counts,
                         Timeout timeout) {
  if (!keeps_counts(record)) return {};
  for (auto next = counts.begin(); next != counts.end() && next->first < record.ranks;) {
    // One write takes all that lie side by side in a page.
    const std::uint32_t first = next->first;
    Operation note{.offset = static_cast<std::uint16_t>(first % per_page * sizeof(Entry))};
    for (std::uint32_t rank = first;
         next != counts.end() && next->first == rank && rank / per_page == first / per_page; ++rank, ++next)
      std::ranges::copy(bytes_of(Entry{mark_of(record) | next->second}), std::back_inserter(note.data));
    const PageId page = spare_page(connection.layout(), first / per_page);
    JOB_TRY(ask(connection, call::Modify{page, std::move(note)}, timeout));
  }
  return {};
}

Tried<CoreCounts> settle_core_counts(Connection& connection, const JobRecord& record, CoreCounts offered,
                                     Timeout timeout) {
  if (record.filling != 0) return offered;
  auto counts = noted_core_counts(connection, record, offered, timeout);
  JOB_TRY(counts);
  std::erase_if(offered, [&](const auto& entry) { return counts->contains(entry.first); });
  JOB_TRY(note_core_counts(connection, record, offered, timeout));
  counts->merge(offered);
  return counts;
}

}  // namespace fdsm::job
