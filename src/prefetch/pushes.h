#pragma once

#include <functional>

#include "core/types.h"

namespace fdsm {

/// Pages that one node rewrites and others reread in step are pushed, which beats any prefetching.
struct Pushes {
  std::function<void(ProcessId, PageId, Access)> wanted;
  std::function<bool(PageId)> handles;
  /// The copy must stay until it is invalidated, or that will never be learnt.
  std::function<bool(PageId)> watches;
  /// It may only ever be read here, so no guess is to take it from its writer.
  std::function<bool(PageId)> spares;
};

}  // namespace fdsm
