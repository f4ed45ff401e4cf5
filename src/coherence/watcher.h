// What the exchange hears of copies that writers take away.
#pragma once

#include "coherence/page.h"

namespace fdsm {

class PageWatcher {
 public:
  virtual ~PageWatcher() = default;

  /// The copy is about to go, for a write.
  virtual void copy_invalidated(const Page& page, const Notice& notice) = 0;
};

}  // namespace fdsm
