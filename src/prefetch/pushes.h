#pragma once

#include <functional>

#include "core/types.h"

namespace fdsm {

/// Pages that one node rewrites and others reread in step are pushed, which beats any prefetching.
struct Pushes {
  std::function<void(ProcessId, PageId, Access)> wanted;
  std::function<bool(PageId)> handles;
};

}  // namespace fdsm
