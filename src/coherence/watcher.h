// What the exchange hears of copies that writers take away.
#pragma once

#include "coherence/page.h"

namespace fdsm {

class PageWatcher {
 public:
  virtual ~PageWatcher() = default;

  /// The copy is about to go, for a write after the owner's `beat`.
  virtual void copy_invalidated(const Page& page, std::uint64_t beat) = 0;
};

}  // namespace fdsm
