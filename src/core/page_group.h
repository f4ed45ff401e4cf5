// Sets of pages, as masks of aligned groups. A group lies in one shard, and its bytes fit in one message.
#pragma once

#include <algorithm>
#include <bit>

#include "core/page_run.h"

namespace fdsm {

struct PageGroup {
  using Mask = std::uint16_t;
  static constexpr std::uint64_t size = 16;

  PageId first{};
  Mask pages = 0;

  [[nodiscard]] static PageGroup of(PageId page) {
    return {PageId{raw(page) / size * size}, static_cast<Mask>(1U << raw(page) % size)};
  }
  [[nodiscard]] bool has(PageId page) const {
    return of(page).first == first && (of(page).pages & pages) != 0;
  }
  void add(PageId page) { pages |= of(page).pages; }
  void remove(Mask others) { pages &= static_cast<Mask>(~others); }
  void remove(PageId page) { remove(of(page).pages); }

  /// In ascending order.
  template <class Visit>
  void for_each(Visit&& visit) const {
    for (unsigned rest = pages; rest != 0; rest &= rest - 1)
      visit(PageId{raw(first) + static_cast<unsigned>(std::countr_zero(rest))});
  }
};

/// Visits the groups of a run's pages below `limit`, in ascending order.
template <class Visit>
void for_each_group(PageRun run, std::uint64_t limit, Visit&& visit) {
  std::uint64_t from = std::min(raw(run.first), limit);
  for (const std::uint64_t end = from + std::min(run.count, limit - from); from < end;) {
    const std::uint64_t first = from / PageGroup::size * PageGroup::size;
    const std::uint64_t to = std::min(end, first + PageGroup::size);
    visit(PageGroup{PageId{first},
                    static_cast<PageGroup::Mask>((1U << (to - first)) - (1U << (from - first)))});
    from = to;
  }
}

}  // namespace fdsm
