// Programs write pages in sweeps, so a list of versions is far shorter as runs. One reset sends several.
#pragma once

#include <algorithm>

#include "core/types.h"

namespace fdsm {

/// Consecutive pages with the same version.
struct VersionRun {
  PageId first{};
  std::uint32_t pages = 0;
  Version version;

  [[nodiscard]] std::uint64_t end() const { return raw(first) + pages; }
  void for_each(auto visit) const {
    for (std::uint64_t page = raw(first); page < end(); ++page) visit(PageId{page});
  }
};

/// For pages that come in order. Each may have a few versions, so any of the last few runs may go on.
inline void append(std::vector<VersionRun>& runs, PageId page, Version version) {
  constexpr std::ptrdiff_t open_runs = 4;
  const auto last = runs.rbegin() + std::min(open_runs, std::ssize(runs));
  const auto run = std::find_if(runs.rbegin(), last, [&](const VersionRun& open) {
    return open.end() == raw(page) && open.version == version;
  });
  if (run == last) return runs.push_back({page, 1, version});
  ++run->pages;
}

/// For runs in order, with one version a page.
[[nodiscard]] inline bool covers(const std::vector<VersionRun>& runs, PageId page) {
  const auto run = std::ranges::upper_bound(runs, raw(page), {}, &VersionRun::end);
  return run != runs.end() && run->first <= page;
}

}  // namespace fdsm
