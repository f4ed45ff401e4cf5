#pragma once

#include "core/types.h"

namespace fdsm {

/// A page that this node has had to fetch, or to take back from readers, again and again.
struct Contention {
  PageId page{};
  std::uint64_t transfers = 0;
  std::vector<NodeId> rivals;
};

}  // namespace fdsm
