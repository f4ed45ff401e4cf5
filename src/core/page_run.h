#pragma once

#include "core/types.h"

namespace fdsm {

struct PageRun {
  PageId first{};
  std::uint64_t count = 1;
  bool operator==(const PageRun&) const = default;

  [[nodiscard]] bool overlaps(PageRun other) const {
    return raw(first) < raw(other.first) + other.count && raw(other.first) < raw(first) + count;
  }
};

}  // namespace fdsm
