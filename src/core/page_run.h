#pragma once

#include <algorithm>
#include <ranges>

#include "core/types.h"

namespace fdsm {

struct PageRun {
  PageId first{};
  std::uint64_t count = 1;
  bool operator==(const PageRun&) const = default;

  [[nodiscard]] static PageRun between(PageId first, PageId end) { return {first, raw(end) - raw(first)}; }
  [[nodiscard]] PageId end() const { return PageId{raw(first) + count}; }
  [[nodiscard]] auto pages() const {
    return std::views::iota(raw(first), raw(end())) |
           std::views::transform([](std::uint64_t page) { return PageId{page}; });
  }
  /// For one that it overlaps.
  [[nodiscard]] PageRun within(PageRun other) const {
    return between(std::max(first, other.first), std::min(end(), other.end()));
  }
  [[nodiscard]] bool overlaps(PageRun other) const {
    return raw(first) < raw(other.first) + other.count && raw(other.first) < raw(first) + count;
  }
};

}  // namespace fdsm
