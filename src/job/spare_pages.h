// Control pages that only the largest jobs of `fdsm join` need for their rolls. They are those of the pulses,
// which may hold anything: the last eight of each book, from the last book backwards. See presence.cpp.
#pragma once

#include "record/record.h"

namespace fdsm::job {

inline constexpr std::uint64_t spare_pages_per_book = 8;

/// The first have ranks' counts of cores, and the rest a note of inputs.
inline constexpr std::uint64_t spare_pages_for_cores = 32;
inline constexpr std::uint64_t spare_pages_for_inputs = 8;

[[nodiscard]] constexpr PageId spare_page(const Layout& layout, std::uint64_t index) {
  constexpr std::uint64_t pages_per_book =
      (Layout::control_pages - first_further_roll_page) / (most_ranks / most_nodes);
  return layout.control_page(Layout::control_pages - 1 - index / spare_pages_per_book * pages_per_book -
                             index % spare_pages_per_book);
}

/// Whether the record's job leaves so many free.
[[nodiscard]] inline bool has_spare_pages(const JobRecord& record, std::uint64_t count) {
  const std::uint64_t used_books = record.unlaunched ? (record.ranks - 1) / most_nodes : 0;
  return count <= (most_ranks / most_nodes - used_books) * spare_pages_per_book;
}

}  // namespace fdsm::job
