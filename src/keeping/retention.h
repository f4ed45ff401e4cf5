// Which of a page's versions its keepers hold: the newest from before the committed checkpoint, the newest of
// each interval since, and the newest from before a checkpoint that is being dumped.
#pragma once

#include <algorithm>

#include "core/types.h"

namespace fdsm {

class Retention {
 public:
  /// An era that is out of date only makes it keep more. One checkpoint at most is ever under way, so the
  /// page's newest version shows how far out of date it can be.
  Retention(const Era& era, Version newest)
      : committed_(era.informed ? era.checkpoint
                                : std::max(era.checkpoint, std::max(newest.interval, 1U) - 1)),
        pinned_(era.pin.checkpoint) {}

  /// Of the versions in one span, only the newest is needed. Later versions are never in earlier spans.
  [[nodiscard]] std::uint32_t span_of(Version version) const {
    if (version.interval >= committed_) return version.interval;
    return version.interval >= pinned_ ? pinned_ : 0;
  }

 private:
  std::uint32_t committed_;
  std::uint32_t pinned_;
};

}  // namespace fdsm
